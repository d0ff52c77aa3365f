package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.server.PostgresRole;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Refuses the writes that bypass the table's gate, from a handoff to the end of its vote. Every
 * method runs in the caller's transaction.
 */
public record DirectWriteFence(TableLayout layout) {
  /** Returns the statements that create the trigger. {@link #allowWrites} must precede them. */
  public String buildTriggerScript(String table) {
    return """
    CREATE OR REPLACE TRIGGER %1$s AFTER INSERT OR UPDATE OR DELETE ON %2$s FOR EACH ROW
      WHEN (SESSION_USER IN (%3$s, %4$s)) EXECUTE FUNCTION %5$s();
    ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$s
    """
        .formatted(
            quoteIdentifier(layout.getTemporaryName("direct_writes")),
            table,
            quoteLiteral(PostgresRole.AGENT.getRoleName()),
            quoteLiteral(PostgresRole.ADMIN.getRoleName()),
            getFunction());
  }

  /**
   * The caller must block the writers at its commit. They see the new body when they acquire their
   * lock.
   */
  public void refuseWrites(Connection connection, String reason) throws SQLException {
    Jdbc.execute(
        connection,
        CaptureTriggers.buildFunction(
            getFunction(),
            "",
            "BEGIN RAISE EXCEPTION 'cannot write to \"%%\": %s', TG_TABLE_NAME USING ERRCODE = '55006'; END"
                .formatted(reason)));
  }

  public void allowWrites(Connection connection) throws SQLException {
    Jdbc.execute(
        connection, CaptureTriggers.buildFunction(getFunction(), "", CaptureTriggers.EMPTY_BODY));
  }

  /** An abort disables each function with this prefix. */
  private String getFunction() {
    return layout.qualifyWork(PartitionTables.FUNCTION_PREFIX + "direct_writes");
  }
}
