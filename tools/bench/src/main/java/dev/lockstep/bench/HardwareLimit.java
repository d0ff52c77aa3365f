package dev.lockstep.bench;

import dev.lockstep.bench.load.FailoverRetry;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The least time that the hosts need for a change: PostgreSQL's own work on all shards at once, one
 * partition per processor, until the standbys have replayed it. It requires a table without
 * clients.
 */
record HardwareLimit(ClusterConnection cluster, Table table, StandardChange change) {
  private static final Logger LOG = LoggerFactory.getLogger(HardwareLimit.class);
  private static final Duration REPLAY_TIMEOUT = Duration.ofHours(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * Returns the seconds of each shard that has a partition, and leaves no object behind. The work
   * has no throttle, so a slow host can lose its primary; that shard is omitted.
   */
  List<Double> measureShards(ToIntFunction<String> processorCountByHost)
      throws IOException, InterruptedException {
    if (change == StandardChange.CONTROL) {
      return List.of();
    }
    Map<Integer, SqlEndpoint> primaries =
        table.partitions().stream()
            .map(Partition::shardId)
            .distinct()
            .collect(Collectors.toMap(shardId -> shardId, cluster::getPrimaryEndpoint));
    Map<String, Long> primaryCounts =
        primaries.values().stream()
            .collect(Collectors.groupingBy(SqlEndpoint::host, Collectors.counting()));
    List<Optional<Double>> seconds =
        Parallel.map(
            primaries.entrySet(),
            entry -> {
              String host = entry.getValue().host();
              long workerCount =
                  processorCountByHost.applyAsInt(host) / primaryCounts.getOrDefault(host, 1L);
              try {
                return Optional.of(
                    measureShard(entry.getValue(), Math.clamp(workerCount, 1, Integer.MAX_VALUE)));
              } catch (SQLException | IOException failure) {
                if (!FailoverRetry.isTransient(failure)) {
                  throw failure;
                }
                LOG.warn("the limit omits shard {}: {}", entry.getKey(), failure.getMessage());
                return Optional.empty();
              }
            });
    // The removal must not disturb the measurement of a slower shard.
    Parallel.forEach(
        primaries.keySet(),
        shardId ->
            FailoverRetry.executeWork(_ -> dropObjects(cluster.getPrimaryEndpoint(shardId))));
    return seconds.stream().flatMap(Optional::stream).toList();
  }

  private double measureShard(SqlEndpoint primary, int workerCount)
      throws SQLException, IOException, InterruptedException {
    long startNanos = System.nanoTime();
    if (change == StandardChange.B) {
      new CopyRoofline(primary, getLiveTable(), workerCount).copyPartitions();
    } else {
      new IndexScript(primary, getLiveTable()).createIndexesExclusively(workerCount);
    }
    awaitReplay(primary);
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private void dropObjects(SqlEndpoint primary)
      throws SQLException, IOException, InterruptedException {
    if (change == StandardChange.B) {
      new CopyRoofline(primary, getLiveTable(), 1).dropCopies();
    } else {
      new IndexScript(primary, getLiveTable()).dropIndexesExclusively();
    }
    awaitReplay(primary);
  }

  private String getLiveTable() {
    return Sql.qualifyName(table.getNamespace(), table.name());
  }

  private static void awaitReplay(SqlEndpoint primary) throws SQLException, InterruptedException {
    try (Connection connection = primary.openConnection()) {
      String position =
          Jdbc.queryOne(connection, "SELECT pg_current_wal_lsn()", row -> row.getString(1));
      String query = "SELECT count(*) = 0 FROM pg_stat_replication WHERE replay_lsn < ?::pg_lsn";
      if (!Polling.waitUntil(
          REPLAY_TIMEOUT,
          POLL_INTERVAL,
          () -> Jdbc.queryOne(connection, query, row -> row.getBoolean(1), position))) {
        throw new IllegalStateException(
            "the standbys of %s did not replay %s within %s"
                .formatted(primary, position, REPLAY_TIMEOUT));
      }
    }
  }
}
