package dev.lockstep.postgres.change.cutover;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * Keeps the drop of the retired namespace from taking rows that exist nowhere else. Every method
 * runs in the caller's transaction.
 */
record RetiredTables(TableLayout layout) {
  private static final String QUERY_PENDING_DETACHMENTS =
      """
      SELECT format('ALTER TABLE %s DETACH PARTITION %s FINALIZE', inhparent::regclass, inhrelid::regclass)
      FROM pg_inherits JOIN pg_class ON oid = inhparent WHERE inhdetachpending AND relnamespace = to_regnamespace(?)
      """;

  /** Unlike pg_partition_tree, pg_inherits has every table that is dropped with its parent. */
  private static final String QUERY_DROPPED_TABLES =
      """
      WITH RECURSIVE dropped(oid) AS (
        SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass
          AND refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace(?)
        UNION SELECT inhrelid FROM pg_inherits JOIN dropped ON oid = inhparent)
      SELECT oid::bigint, relname, oid::regclass::text FROM dropped JOIN pg_class USING (oid) WHERE relkind = 'r'
      """;

  private record DroppedTable(long oid, String name, String qualifiedName) {}

  /**
   * Completes each interrupted DETACH CONCURRENTLY. The swap has left such a partition in its
   * namespace, and attached to the retired parent.
   */
  void finalizeDetachments(Connection connection) throws SQLException {
    for (String statement :
        Jdbc.queryList(
            connection, QUERY_PENDING_DETACHMENTS, row -> row.getString(1), getNamespace())) {
      Jdbc.execute(connection, WriterLocks.SET_SHORT_LOCK_TIMEOUT + "; " + statement);
    }
  }

  /**
   * Throws 55000 if the drop would include a table that has rows and no successor.
   *
   * @param copiedOids the partitions whose copies the swap has checked and made live
   * @param movedNames the partitions that are live on other shards
   */
  void checkSuccessors(Connection connection, Set<Long> copiedOids, List<String> movedNames)
      throws SQLException {
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    for (DroppedTable table :
        Jdbc.queryList(
            connection,
            QUERY_DROPPED_TABLES,
            row -> new DroppedTable(row.getLong(1), row.getString(2), row.getString(3)),
            getNamespace())) {
      if (!copiedOids.contains(table.oid())
          && !movedNames.contains(table.name())
          && Jdbc.queryOne(
              connection,
              "SELECT EXISTS (SELECT FROM ONLY " + table.qualifiedName() + ")",
              row -> row.getBoolean(1))) {
        throw new SQLException(
            "table %s has rows that the change did not copy: save them, and then drop the table"
                .formatted(table.qualifiedName()),
            SqlState.NOT_IN_PREREQUISITE_STATE);
      }
    }
  }

  private String getNamespace() {
    return Sql.quoteIdentifier(layout.retiredNamespace());
  }
}
