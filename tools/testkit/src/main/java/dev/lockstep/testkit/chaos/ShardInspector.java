package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.history.Row;
import dev.lockstep.testkit.history.ShardContents;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reads the final state of a shard from its PostgreSQL servers. Thread-safe.
 *
 * @param movedOwners by partition name, the target of its last committed move
 */
record ShardInspector(ClusterConnection cluster, Map<String, Integer> movedOwners) {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(1);
  private static final long POLL_INTERVAL_MILLIS = 500;

  private static final String QUERY_LIVE_TABLE =
      """
      SELECT format('%I.chaos', schemaname) FROM pg_tables
      WHERE tablename = 'chaos' AND schemaname ~ '^lockstep_t[0-9]+$'
      """;
  private static final String QUERY_INDEXES =
      """
      SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid
      WHERE indrelid = ?::regclass AND indisvalid AND NOT indisprimary
      """;
  private static final String QUERY_LEFTOVERS =
      """
      SELECT 'schema ' || nspname FROM pg_namespace WHERE nspname ~ '^lockstep_t[0-9]+_'
      UNION ALL SELECT format('trigger %s on %s', tgname, relname)
        FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid WHERE relname ~ '^chaos'
      UNION ALL SELECT format('%s indexes on %s', count(*), tablename)
        FROM pg_indexes WHERE tablename ~ '^chaos' GROUP BY tablename HAVING count(*) <> 2
      UNION ALL SELECT 'column ' || attname FROM pg_attribute WHERE attname ~ '^lockstep_t[0-9]+_'
      UNION ALL SELECT 'constraint ' || conname FROM pg_constraint WHERE conname ~ '^lockstep_t[0-9]+_'
      UNION ALL SELECT 'marker of ' || change_id FROM lockstep.change_state WHERE marked
      UNION ALL SELECT 'prepared transaction ' || gid FROM pg_prepared_xacts
      """;
  private static final String QUERY_STEPS =
      """
      SELECT coalesce(change_id, ''), step, coalesce(step_epoch, 0) FROM lockstep.step_audit
      WHERE applied ORDER BY sequence_number
      """;
  private static final String QUERY_COMMITS =
      "SELECT change_id FROM lockstep.change_state WHERE phase = 'COMMITTED'";

  /** Repeats the read until the asynchronous cleanup and replay have ended, or time out. */
  ShardContents readSettledContents(int shardId) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < CLEANUP_TIMEOUT.toNanos()) {
      try {
        ShardContents contents = readContents(shardId);
        if (contents.leftovers().isEmpty() && contents.divergentReplicas().isEmpty()) {
          return contents;
        }
      } catch (SQLException | IllegalStateException _) {
        // The primary is moving back to its preferred node.
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return readContents(shardId);
  }

  private ShardContents readContents(int shardId) throws SQLException {
    try (Connection primary = cluster.getPrimaryEndpoint(shardId).openConnection()) {
      // This read precedes that of the rows, which a prepared transaction can still modify.
      List<String> leftovers = new ArrayList<>(queryStrings(primary, QUERY_LEFTOVERS));
      queryStrings(primary, "SELECT tablename FROM pg_tables").stream()
          .filter(name -> movedOwners.getOrDefault(name, shardId) != shardId)
          .forEach(
              name -> leftovers.add("partition " + name + " of shard " + movedOwners.get(name)));
      String table = Jdbc.queryOne(primary, QUERY_LIVE_TABLE, row -> row.getString(1));
      List<Row> rows = readRows(primary, table);
      return new ShardContents(
          shardId,
          rows,
          Jdbc.queryList(primary, "SELECT DISTINCT marker FROM " + table, row -> row.getLong(1)),
          queryStrings(primary, QUERY_INDEXES, table),
          leftovers,
          Jdbc.queryList(
              primary,
              QUERY_STEPS,
              row ->
                  new ShardContents.AppliedStep(
                      row.getString(1), row.getString(2), row.getLong(3))),
          queryStrings(primary, QUERY_COMMITS),
          findDivergentReplicas(shardId, table, rows));
    }
  }

  private List<String> findDivergentReplicas(int shardId, String table, List<Row> expectedRows)
      throws SQLException {
    List<String> nodeNames = new ArrayList<>();
    for (NodeConfig node : cluster.config().getReplicas(shardId)) {
      try (Connection replica = cluster.getReplicaEndpoint(node.name(), shardId).openConnection()) {
        if (!readRows(replica, table).equals(expectedRows)) {
          nodeNames.add(node.name());
        }
      }
    }
    return nodeNames;
  }

  private static List<Row> readRows(Connection connection, String table) throws SQLException {
    return Jdbc.queryList(
        connection,
        "SELECT id, value FROM " + table + " ORDER BY id",
        row -> new Row(row.getLong(1), row.getLong(2)));
  }

  private static List<String> queryStrings(Connection connection, String sql, Object... parameters)
      throws SQLException {
    return Jdbc.queryList(connection, sql, row -> row.getString(1), parameters);
  }
}
