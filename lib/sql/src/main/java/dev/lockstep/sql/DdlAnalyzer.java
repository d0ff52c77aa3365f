package dev.lockstep.sql;

import java.util.ArrayList;
import java.util.List;

/** Analyzes table, index and trigger DDL. Every other statement is a {@link Statement.Utility}. */
final class DdlAnalyzer {
  private DdlAnalyzer() {}

  static Statement analyzeDdl(String sql, TokenRange tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    if (cursor.acceptWords("create", "table")) {
      return analyzeCreateTable(sql, tokens, cursor);
    } else if (cursor.acceptWords("create", "index")) {
      return analyzeCreateIndex(sql, cursor, false);
    } else if (cursor.acceptWords("create", "unique", "index")) {
      return analyzeCreateIndex(sql, cursor, true);
    } else if (cursor.acceptWords("alter", "table")) {
      return analyzeAlterTable(sql, cursor);
    } else if (cursor.acceptWords("alter", "index")) {
      boolean ifExists = cursor.acceptWords("if", "exists");
      return new Statement.AlterIndex(sql, cursor.readName(), ifExists, cursor.getRemainder());
    } else if (cursor.acceptWords("drop", "index")) {
      boolean concurrently = cursor.acceptWords("concurrently");
      boolean ifExists = cursor.acceptWords("if", "exists");
      return new Statement.DropIndex(
          sql, cursor.readNames(), concurrently, ifExists, readCascade(cursor));
    } else if (cursor.acceptWords("drop", "table")) {
      boolean ifExists = cursor.acceptWords("if", "exists");
      return new Statement.DropTable(sql, cursor.readNames(), ifExists, readCascade(cursor));
    } else if (cursor.acceptWords("comment", "on")) {
      return analyzeComment(sql, tokens, cursor);
    } else if (cursor.acceptWords("truncate")) {
      return analyzeTruncate(sql, cursor);
    } else if (cursor.acceptWords("create", "trigger")
        || cursor.acceptWords("create", "or", "replace", "trigger")
        || cursor.acceptWords("drop", "trigger")) {
      return analyzeTrigger(sql, tokens, cursor);
    } else if (cursor.acceptWords("create")) {
      checkCreateModifiers(sql, tokens, cursor);
    } else if (cursor.acceptWords("alter", "role") || cursor.acceptWords("alter", "user")) {
      throw SqlException.createUnsupported(
          "ALTER ROLE is not supported",
          "Use SET or startup options for settings, and GRANT for privileges.");
    } else if (cursor.acceptWords("alter", "system")) {
      throw SqlException.createUnsupported(
          "ALTER SYSTEM is not supported: it would configure one replica of one shard",
          "Add the setting to postgresql.conf in the cluster directory, or configure adopted"
              + " servers directly.");
    }
    return new Statement.Utility(sql, tokens);
  }

  private static void checkCreateModifiers(String sql, TokenRange tokens, TokenCursor cursor) {
    cursor.acceptWords("or", "replace");
    if (!cursor.acceptWords("global")) {
      cursor.acceptWords("local");
    }
    if (cursor.acceptWords("temp") || cursor.acceptWords("temporary")) {
      throw SqlException.createUnsupported(
          "temporary objects are not supported",
          "Shard connections are pooled; use an unpartitioned table or a WITH query.");
    } else if (cursor.acceptWords("aggregate")) {
      throw SqlException.createUnsupported(
          "user-defined aggregates are not supported", "Use PostgreSQL's built-in aggregates.");
    } else if (cursor.acceptWords("unlogged", "table")
        && !(analyzeCreateTable(sql, tokens, cursor) instanceof Statement.Utility)) {
      throw SqlException.createUnsupported(
          "a partitioned table or partition cannot be UNLOGGED", "Omit UNLOGGED.");
    }
  }

  private static Statement analyzeCreateTable(String sql, TokenRange tokens, TokenCursor cursor) {
    boolean ifNotExists = cursor.acceptWords("if", "not", "exists");
    QualifiedName table = cursor.readName();
    if (cursor.acceptWords("partition", "of")) {
      return analyzeCreatePartition(sql, table, ifNotExists, cursor);
    }
    int clauseIndex = tokens.findKeywords("partition", "by");
    if (clauseIndex == tokens.size()) {
      return new Statement.Utility(sql, tokens);
    }
    PartitionClauses.readKey(new TokenCursor(tokens.sliceFrom(clauseIndex + 2)));
    checkPublicSchema(table);
    return new Statement.CreatePartitionedTable(sql, table, ifNotExists);
  }

  private static Statement analyzeCreatePartition(
      String sql, QualifiedName partition, boolean ifNotExists, TokenCursor cursor) {
    checkPublicSchema(partition);
    QualifiedName parent = cursor.readName();
    if (cursor.peekToken().isWord("default") || cursor.peekToken().isSymbol("(")) {
      throw createPartitionClauseError(cursor);
    }
    BoundClause bound = PartitionClauses.readBound(cursor);
    Statement.KeyClause key =
        cursor.acceptWords("partition", "by") ? PartitionClauses.readKey(cursor) : null;
    if (!cursor.isAtEnd()) {
      throw createPartitionClauseError(cursor);
    }
    return new Statement.CreatePartition(sql, partition, ifNotExists, parent, bound, key);
  }

  private static SqlException createPartitionClauseError(TokenCursor cursor) {
    return SqlException.createUnsupported(
        "partition clause \"" + cursor.getRemainder().getText() + "\" is not supported",
        "Use CREATE TABLE name PARTITION OF parent FOR VALUES ... [PARTITION BY ...].");
  }

  private static void checkPublicSchema(QualifiedName table) {
    if (!table.isInPublicSchema()) {
      throw SqlException.createUnsupported(
          "partitioned table or partition \"" + table + "\" is not in schema public",
          "Create it in schema public.");
    }
  }

  private static Statement analyzeCreateIndex(String sql, TokenCursor cursor, boolean unique) {
    boolean concurrently = cursor.acceptWords("concurrently");
    boolean ifNotExists = cursor.acceptWords("if", "not", "exists");
    String indexName = cursor.peekToken().isWord("on") ? null : cursor.readIdentifier();
    cursor.expectWords("on");
    boolean only = cursor.acceptWords("only");
    return new Statement.CreateIndex(
        sql, indexName, cursor.readName(), unique, concurrently, ifNotExists, only);
  }

  private static Statement analyzeAlterTable(String sql, TokenCursor cursor) {
    boolean ifExists = cursor.acceptWords("if", "exists");
    boolean only = cursor.acceptWords("only");
    QualifiedName table = cursor.readName();
    cursor.acceptSymbol("*");
    if (cursor.isAtEnd()) {
      throw cursor.createSyntaxError();
    }
    return new Statement.AlterTable(
        sql, table, ifExists, only, List.copyOf(cursor.getRemainder().splitAtCommas()));
  }

  private static Statement analyzeComment(String sql, TokenRange tokens, TokenCursor cursor) {
    int nameEndIndex = tokens.findKeywords("is");
    if (cursor.acceptWords("index")) {
      return new Statement.Comment(sql, cursor.readName(), true);
    } else if (cursor.acceptWords("table")) {
      return new Statement.Comment(sql, cursor.readName(), false);
    } else if (cursor.acceptWords("column") && tokens.get(nameEndIndex - 2).isSymbol(".")) {
      TokenRange table = tokens.slice(cursor.getIndex(), nameEndIndex - 2);
      return new Statement.Comment(sql, new TokenCursor(table).readName(), false);
    } else if (cursor.acceptWords("constraint")) {
      cursor.readIdentifier();
      cursor.expectWords("on");
      QualifiedName table = cursor.readName();
      // ON DOMAIN has one more name.
      if (cursor.getIndex() == nameEndIndex) {
        return new Statement.Comment(sql, table, false);
      }
    }
    return new Statement.Utility(sql, tokens);
  }

  private static Statement analyzeTrigger(String sql, TokenRange tokens, TokenCursor cursor) {
    boolean drops = tokens.get(0).isWord("drop");
    if (!drops
        && !tokens.containsKeywords("for", "each", "row")
        && !tokens.containsKeywords("for", "row")) {
      return new Statement.Utility(sql, tokens);
    }
    cursor.acceptWords("if", "exists");
    String triggerName = cursor.readIdentifier();
    TokenCursor target = new TokenCursor(tokens.sliceFrom(tokens.findKeywords("on") + 1));
    QualifiedName table = target.readName();
    TokenRange clauses = target.getRemainder();
    return new Statement.TriggerDdl(
        sql, triggerName, table, clauses.sliceFrom(clauses.findKeywords("execute")).getText());
  }

  private static Statement analyzeTruncate(String sql, TokenCursor cursor) {
    cursor.acceptWords("table");
    List<QualifiedName> tables = new ArrayList<>();
    boolean only = false;
    do {
      only |= cursor.acceptWords("only");
      tables.add(cursor.readName());
      cursor.acceptSymbol("*");
    } while (cursor.acceptSymbol(","));
    boolean restartIdentity =
        !cursor.acceptWords("continue", "identity") && cursor.acceptWords("restart", "identity");
    return new Statement.Truncate(
        sql, List.copyOf(tables), only, restartIdentity, readCascade(cursor));
  }

  private static boolean readCascade(TokenCursor cursor) {
    boolean cascade = !cursor.acceptWords("restrict") && cursor.acceptWords("cascade");
    cursor.expectEnd();
    return cascade;
  }
}
