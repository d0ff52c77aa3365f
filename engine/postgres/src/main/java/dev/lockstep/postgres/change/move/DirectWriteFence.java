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
 * Refuses the writes to moving partitions that bypass the table's gate, from a handoff to the end
 * of its vote. Every method runs in the caller's transaction.
 */
record DirectWriteFence(TableLayout layout) {
  private static final String REFUSAL_BODY =
      "BEGIN RAISE EXCEPTION 'cannot write to \"%\": it is moving to another shard', TG_TABLE_NAME"
          + " USING ERRCODE = '55006'; END";

  /** Returns the statements that create the trigger. {@link #allowWrites} must precede them. */
  String buildTriggerScript(PartitionTables partition) {
    return """
    CREATE OR REPLACE TRIGGER %1$s AFTER INSERT OR UPDATE OR DELETE ON %2$s FOR EACH ROW
      WHEN (SESSION_USER IN (%3$s, %4$s)) EXECUTE FUNCTION %5$s();
    ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$s
    """
        .formatted(
            quoteIdentifier(layout.getTemporaryName("direct_writes")),
            partition.getLiveTable(),
            quoteLiteral(PostgresRole.AGENT.getRoleName()),
            quoteLiteral(PostgresRole.ADMIN.getRoleName()),
            getFunction());
  }

  /**
   * The caller must block the writers at its commit. They see the new body when they acquire their
   * lock.
   */
  void refuseWrites(Connection connection) throws SQLException {
    Jdbc.execute(connection, CaptureTriggers.buildFunction(getFunction(), "", REFUSAL_BODY));
  }

  void allowWrites(Connection connection) throws SQLException {
    Jdbc.execute(
        connection, CaptureTriggers.buildFunction(getFunction(), "", CaptureTriggers.EMPTY_BODY));
  }

  /** An abort disables each function with this prefix. */
  private String getFunction() {
    return layout.qualifyWork(PartitionTables.FUNCTION_PREFIX + "direct_writes");
  }
}
