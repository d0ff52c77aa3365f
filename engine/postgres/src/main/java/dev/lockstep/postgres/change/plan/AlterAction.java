package dev.lockstep.postgres.change.plan;

import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.sql.SQLException;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One action of an ALTER TABLE statement, classified by its effect on the values of existing rows.
 */
public sealed interface AlterAction {
  /** Returns the tokens of the whole action. */
  TokenRange tokens();

  /** ALTER COLUMN ... TYPE; {@code using} is empty without a USING clause. */
  record ChangeType(TokenRange tokens, String column, TokenRange using) implements AlterAction {}

  /** SET EXPRESSION, which recomputes a generated column. */
  record ChangeExpression(TokenRange tokens, String column) implements AlterAction {}

  /** SET DEFAULT or ADD GENERATED, which affect only rows that are inserted later. */
  record ChangeDefault(TokenRange tokens) implements AlterAction {}

  /** Any action whose effect on rows the catalog shows. */
  record Other(TokenRange tokens) implements AlterAction {}

  /**
   * Classifies an action.
   *
   * @throws SQLException with state 0A000 if it cannot be applied safely
   */
  static AlterAction parseAction(TokenRange tokens) throws SQLException {
    checkTableAction(tokens);
    TokenCursor cursor = new TokenCursor(tokens);
    if (!cursor.acceptWords("alter") || cursor.acceptWords("constraint")) {
      return new Other(tokens);
    }
    cursor.acceptWords("column");
    String column = cursor.readIdentifier();
    if (cursor.acceptWords("type") || cursor.acceptWords("set", "data", "type")) {
      TokenRange definition = cursor.getRemainder();
      return new ChangeType(
          tokens, column, definition.sliceFrom(definition.findKeywords("using") + 1));
    }
    if (cursor.acceptWords("set", "default") || cursor.acceptWords("add", "generated")) {
      return new ChangeDefault(tokens);
    }
    if (cursor.acceptWords("set", "expression")) {
      return new ChangeExpression(tokens, column);
    }
    TokenRange options = cursor.getRemainder();
    if (options.containsKeywords("restart")
        || Stream.of("increment", "start", "minvalue", "maxvalue", "cycle", "no")
            .anyMatch(option -> options.containsKeywords("set", option))) {
      throw SqlFailures.createRefusal(
          "the identity sequence of column \"%s\" cannot be altered: each shard generates its own subset of values"
              .formatted(column));
    }
    // SET GENERATED must stay behind an ADD GENERATED of the same statement.
    return options.matchesWords(0, "set", "generated")
        ? new ChangeDefault(tokens)
        : new Other(tokens);
  }

  private static void checkTableAction(TokenRange tokens) throws SQLException {
    if (tokens.matchesWords(0, "add") && tokens.containsKeywords("references")) {
      throw SqlFailures.createRefusal(ForeignKey.REFUSAL_MESSAGE);
    }
    if (tokens.matchesWords(0, "rename", "to")
        || tokens
            .get(0)
            .isAnyWord(
                Set.of(
                    "attach", "detach", "set", "reset", "owner", "inherit", "no", "of", "not",
                    "enable", "disable", "force", "cluster"))) {
      throw SqlFailures.createRefusal(
          "ALTER TABLE ... %s is not supported: a change alters columns, constraints and indexes"
              .formatted(tokens.slice(0, 2).getText()));
    }
  }
}
