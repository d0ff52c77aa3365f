package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;

/**
 * Refuses DDL with a constant such as {@code 'now'}, which each shard would resolve by its own
 * clock. Only PostgreSQL knows the type of a constant, so the DDL is run with the keyword replaced
 * by a word that is valid as text and invalid as a time.
 */
public final class RelativeTimeCheck {
  private static final String INVALID_DATETIME_FORMAT = "22007";

  /** Runs DDL in the transaction that is being checked. */
  @FunctionalInterface
  public interface DdlRunner {
    void runScript(String script) throws SQLException;
  }

  private RelativeTimeCheck() {}

  /** Throws 0A000 if {@code script} has such a constant. Leaves the open transaction unchanged. */
  public static void checkScript(Connection connection, String script, DdlRunner runner)
      throws SQLException {
    TokenRange tokens = TokenRange.tokenize(script);
    SqlEditor editor = new SqlEditor(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      boolean isText = tokens.get(index + 1).isSymbol("::") && tokens.get(index + 2).isWord("text");
      if (RelativeTime.isConstant(token) && !isText) {
        editor.replaceToken(
            token, " " + Sql.quoteLiteral(RelativeTime.replaceKeywords(token.value(), "qqq")));
      }
    }
    String probe = editor.renderText();
    if (!probe.equals(tokens.getText())
        && hasInvalidTime(connection, probe, runner)
        && !hasInvalidTime(connection, script, runner)) {
      throw SqlFailures.createRefusal(
          "a constant such as 'now' or 'today' would differ between shards: use now(), current_date"
              + " or an explicit time");
    }
  }

  private static boolean hasInvalidTime(Connection connection, String script, DdlRunner runner)
      throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    try {
      runner.runScript(script);
      return false;
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      }
      return INVALID_DATETIME_FORMAT.equals(failure.getSQLState());
    } finally {
      connection.rollback(savepoint);
    }
  }
}
