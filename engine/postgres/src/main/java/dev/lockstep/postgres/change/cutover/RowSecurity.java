package dev.lockstep.postgres.change.cutover;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The shadow, the logs and the retired relations of an adopted table have row security without a
 * policy. Members of pg_read_all_data need no grant to read them, and a direct client can enable
 * row security on the live table while no agent runs. See journal/shadow-row-security.md.
 */
public record RowSecurity(TableLayout layout) {
  /** A copy that does not exist has a null flag. */
  private static final String QUERY_UNPROTECTED =
      """
      SELECT format('ALTER TABLE IF EXISTS %I.%I ENABLE ROW LEVEL SECURITY', namespace, name)
      FROM pg_class live, LATERAL (VALUES (?::text, live.relname::text), (?, 'log_' || live.oid),
        (?, 'log_' || live.oid || '_alternate')) copy(namespace, name)
      WHERE live.oid = ANY (ARRAY(SELECT to_regclass(?)::oid UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = to_regclass(?)))
        AND NOT (SELECT relrowsecurity FROM pg_class WHERE oid = to_regclass(format('%I.%I', namespace, name)))
      """;

  private static final String QUERY_SWAP_STATEMENTS =
      """
      SELECT format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY', oid::regclass) FROM pg_class
      WHERE oid IN (SELECT relid FROM pg_partition_tree(?::regclass)) AND relrowsecurity
        AND relname NOT IN (SELECT relname FROM pg_partition_tree(?::regclass) JOIN pg_class ON oid = relid WHERE relrowsecurity)
      UNION ALL SELECT format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', oid::regclass) FROM pg_class
      WHERE oid IN (SELECT relid FROM pg_partition_tree(?::regclass)) AND NOT relrowsecurity
      """;

  /**
   * Protects the relations of a change that release 0.2.0 began. Skips each locked table until the
   * next call, because writers queue behind the lock request.
   */
  public void protectCopies(ChangeConnections connections)
      throws SQLException, InterruptedException {
    if (!layout.sharesNamespace()) {
      return;
    }
    for (String statement : connections.callWithConnection(this::readEnableStatements)) {
      try {
        connections.runInTransaction(
            Durability.LOCAL,
            connection ->
                VerbatimSql.executeAll(
                    connection, List.of(WriterLocks.SET_SHORT_LOCK_TIMEOUT, statement)));
      } catch (SQLException failure) {
        if (!SqlFailures.isTransient(failure)) {
          throw failure;
        }
      }
    }
  }

  private List<String> readEnableStatements(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_UNPROTECTED,
        row -> row.getString(1),
        layout.shadowNamespace(),
        layout.workNamespace(),
        layout.workNamespace(),
        layout.getLiveTable(),
        layout.getLiveTable());
  }

  /**
   * Returns the statements that give the shadow the live table's flags, and protect the live one.
   */
  List<String> readSwapStatements(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_SWAP_STATEMENTS,
        row -> row.getString(1),
        layout.getShadowTable(),
        layout.getLiveTable(),
        layout.getLiveTable());
  }
}
