package dev.lockstep.postgres.change.retain;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Vacuums the log of a reverse change, and measures its disk space. One thread samples. */
final class RetentionMonitor {
  private static final long ENTRIES_PER_VACUUM = 20_000;

  private static final String QUERY_BYTES =
      """
      SELECT coalesce(sum(pg_total_relation_size(oid)), 0)::bigint FROM pg_class
      WHERE relkind = 'r' AND relnamespace IN (to_regnamespace(?), to_regnamespace(?))
      """;

  private final ChangeConnections connections;
  private final RetentionState state;
  private final Set<Long> droppedOids = ConcurrentHashMap.newKeySet();
  private long vacuumedPosition;
  private volatile long retainedBytes;
  private volatile List<String> partitionNames = List.of();

  RetentionMonitor(ChangeConnections connections, RetentionState state) {
    this.connections = connections;
    this.state = state;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the partitions that this shard retains. */
  List<String> getPartitionNames() {
    return partitionNames;
  }

  /** Makes the next sample delete the log entries of a dropped partition. Thread-safe. */
  void discardEntries(long liveOid) {
    droppedOids.add(liveOid);
  }

  void takeSample() throws SQLException, InterruptedException {
    connections.callWithConnection(
        connection -> {
          partitionNames =
              state.readPartitions(connection).stream()
                  .filter(RetentionState.PartitionRecord::hasRetainedTable)
                  .map(RetentionState.PartitionRecord::name)
                  .toList();
          retainedBytes =
              Jdbc.queryOne(
                  connection,
                  QUERY_BYTES,
                  row -> row.getLong(1),
                  state.layout().shadowNamespace(),
                  state.layout().workNamespace());
          for (long oid : List.copyOf(droppedOids)) {
            Jdbc.update(
                connection,
                "DELETE FROM " + state.getLogTable() + " WHERE partition_oid = ?::oid",
                oid);
            droppedOids.remove(oid);
          }
          vacuumLog(connection);
          return true;
        });
  }

  /** Each round scans the index entries of the deleted log entries, and autovacuum is too rare. */
  private void vacuumLog(Connection connection) throws SQLException {
    long position =
        Jdbc.queryOne(
            connection,
            "SELECT last_value FROM " + state.getPositionSequence(),
            row -> row.getLong(1));
    if (position - vacuumedPosition >= ENTRIES_PER_VACUUM) {
      Jdbc.execute(connection, "VACUUM (INDEX_CLEANUP ON, SKIP_LOCKED) " + state.getLogTable());
      vacuumedPosition = position;
    }
  }
}
