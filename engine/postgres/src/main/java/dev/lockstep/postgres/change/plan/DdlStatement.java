package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.qualifyName;

import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SequenceDdl;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.StatementSplitter;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One statement of a change, parsed only as far as is needed to redirect it to another namespace.
 * PostgreSQL checks the rest of its syntax.
 *
 * @param targets the names of the table, the indexes or the sequence
 * @param actions the actions of an ALTER TABLE statement, otherwise empty
 */
public record DdlStatement(
    Kind kind, String text, List<QualifiedName> targets, List<AlterAction> actions) {
  /** The statements that a change can contain. */
  public enum Kind {
    ALTER_TABLE,
    TABLE_COMMENT,
    INDEX_COMMENT,
    CREATE_INDEX,
    DROP_INDEX,
    ALTER_INDEX,
    ALTER_SEQUENCE,
    /** Its targets are the sequence and the table. */
    SEQUENCE_OWNERSHIP,
    DROP_SEQUENCE,
    TRIGGER_DDL
  }

  /** Each statement adds up to two nested subqueries to the row mapping. */
  public static final int MAX_STATEMENT_COUNT = 100;

  /**
   * Parses {@code scripts}, each of one or more statements on the table of {@code layout}.
   *
   * @throws SQLException with state 0A000 for a statement that a change cannot contain
   */
  public static List<DdlStatement> parseStatements(List<String> scripts, TableLayout layout)
      throws SQLException {
    List<DdlStatement> statements = new ArrayList<>();
    try {
      for (String script : scripts) {
        for (String text : StatementSplitter.splitStatements(script)) {
          DdlStatement statement = parseStatement(removeConcurrently(text));
          statement.checkTargets(layout);
          statements.add(statement);
        }
      }
    } catch (SqlException failure) {
      throw new SQLException(failure.getMessage(), failure.getSqlState(), failure);
    }
    if (statements.isEmpty() || statements.size() > MAX_STATEMENT_COUNT) {
      throw SqlFailures.createRefusal(
          "a change must have 1 to %d statements, but has %d"
              .formatted(MAX_STATEMENT_COUNT, statements.size()));
    }
    return statements;
  }

  /** Returns this statement for the table or indexes of the same names in {@code namespace}. */
  public String redirectTo(String namespace) {
    String sql = text;
    for (QualifiedName target : targets.reversed()) {
      sql = target.replaceIn(sql, " " + qualifyName(namespace, target.name()) + " ");
    }
    return sql;
  }

  /** Includes the indexes of unique constraints and primary keys. */
  long countNewIndexes() {
    return kind == Kind.CREATE_INDEX
        ? 1
        : actions.stream()
            .map(AlterAction::tokens)
            .filter(tokens -> tokens.matchesWords(0, "add"))
            .filter(
                tokens ->
                    tokens.containsKeywords("unique") || tokens.containsKeywords("primary", "key"))
            .count();
  }

  /** Removes CONCURRENTLY, which is redundant in a change and invalid in a transaction. */
  private static String removeConcurrently(String text) {
    TokenCursor cursor = new TokenCursor(TokenRange.tokenize(text));
    boolean isIndexStatement = acceptCreateIndex(cursor) || cursor.acceptWords("drop", "index");
    Token next = cursor.peekToken();
    return isIndexStatement && next.isWord("concurrently")
        ? text.substring(0, next.start()) + text.substring(next.end())
        : text;
  }

  private static boolean acceptCreateIndex(TokenCursor cursor) {
    return cursor.acceptWords("create", "index") || cursor.acceptWords("create", "unique", "index");
  }

  static DdlStatement parseStatement(String text) throws SQLException {
    TokenRange tokens = TokenRange.tokenize(text);
    TokenCursor cursor = new TokenCursor(tokens);
    if (cursor.acceptWords("alter", "table")) {
      cursor.acceptWords("if", "exists");
      QualifiedName table = readTableName(cursor);
      List<AlterAction> actions = new ArrayList<>();
      for (TokenRange action : cursor.getRemainder().splitAtCommas()) {
        actions.add(AlterAction.parseAction(action));
      }
      return new DdlStatement(Kind.ALTER_TABLE, text, List.of(table), actions);
    }
    if (acceptCreateIndex(cursor)) {
      QualifiedName table =
          readTableName(new TokenCursor(tokens.sliceFrom(tokens.findKeywords("on") + 1)));
      return new DdlStatement(Kind.CREATE_INDEX, text, List.of(table), List.of());
    }
    if (cursor.peekToken().isWord("comment")
        && Analyzer.analyzeStatement(text) instanceof Statement.Comment comment) {
      Kind kind = comment.onIndex() ? Kind.INDEX_COMMENT : Kind.TABLE_COMMENT;
      return new DdlStatement(kind, text, List.of(comment.relation()), List.of());
    }
    if (cursor.acceptWords("drop", "index")) {
      cursor.acceptWords("if", "exists");
      return new DdlStatement(Kind.DROP_INDEX, text, cursor.readNames(), List.of());
    }
    if (cursor.acceptWords("alter", "index")) {
      cursor.acceptWords("if", "exists");
      QualifiedName index = cursor.readName();
      if (cursor.acceptWords("rename")) {
        return new DdlStatement(Kind.ALTER_INDEX, text, List.of(index), List.of());
      }
    }
    if (tokens.slice(0, 4).containsKeywords("trigger")
        && Analyzer.analyzeStatement(text) instanceof Statement.TriggerDdl trigger) {
      if (trigger.triggerName().startsWith("lockstep_")) {
        throw SqlFailures.createRefusal(
            "trigger name \"%s\" has the reserved prefix lockstep_"
                .formatted(trigger.triggerName()));
      }
      return new DdlStatement(Kind.TRIGGER_DDL, text, List.of(trigger.table()), List.of());
    }
    Optional<SequenceDdl> sequenceDdl = SequenceDdl.parseStatement(tokens);
    if (sequenceDdl.isPresent()) {
      sequenceDdl.get().checkSupported();
      Optional<QualifiedName> owner = sequenceDdl.get().findOwningTable();
      if (owner.isPresent()) {
        return new DdlStatement(
            Kind.SEQUENCE_OWNERSHIP,
            text,
            List.of(sequenceDdl.get().sequences().getFirst(), owner.get()),
            List.of());
      }
      return new DdlStatement(
          sequenceDdl.get().drops() ? Kind.DROP_SEQUENCE : Kind.ALTER_SEQUENCE,
          text,
          sequenceDdl.get().sequences(),
          List.of());
    }
    throw SqlFailures.createRefusal(
        "a change consists of ALTER TABLE, COMMENT, CREATE INDEX, DROP INDEX, ALTER SEQUENCE, DROP"
            + " SEQUENCE, CREATE TRIGGER ... FOR EACH ROW, DROP TRIGGER and ALTER INDEX ... RENAME"
            + " statements, but one starts with: "
            + tokens.slice(0, 4).getText());
  }

  private static QualifiedName readTableName(TokenCursor cursor) throws SQLException {
    if (cursor.acceptWords("only")) {
      throw SqlFailures.createRefusal("ONLY is not supported: a change applies to every partition");
    }
    QualifiedName table = cursor.readName();
    cursor.acceptSymbol("*");
    return table;
  }

  private void checkTargets(TableLayout layout) throws SQLException {
    if (kind == Kind.TRIGGER_DDL && layout.sharesNamespace()) {
      throw SqlFailures.createRefusal(
          "a change cannot create or drop a trigger of adopted table \"%s\": do that directly on every server"
              .formatted(layout.tableName()));
    }
    boolean namesTable =
        kind == Kind.TRIGGER_DDL
            || kind == Kind.ALTER_TABLE
            || kind == Kind.CREATE_INDEX
            || kind == Kind.TABLE_COMMENT;
    for (QualifiedName target : targets) {
      boolean inNamespace =
          target.isInPublicSchema() || layout.liveNamespace().equals(target.schema());
      boolean isTable =
          namesTable || (kind == Kind.SEQUENCE_OWNERSHIP && target.equals(targets.getLast()));
      if (!inNamespace || (isTable && !target.name().equals(layout.tableName()))) {
        throw SqlFailures.createRefusal(
            "a change applies to one table, \"%s\", but a statement names \"%s\""
                .formatted(layout.tableName(), target));
      }
    }
  }
}
