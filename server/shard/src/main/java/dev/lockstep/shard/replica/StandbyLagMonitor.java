package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.StandbyLagPolicy;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Applies a {@link StandbyLagPolicy} to the standbys of one primary. Thread-safe. */
public final class StandbyLagMonitor {
  /** An adopted server can have asynchronous standbys that are delayed deliberately. */
  private static final String QUERY =
      """
      SELECT application_name, min(replay_lsn) - '0/0',
             pg_catalog.pg_current_wal_flush_lsn() - min(replay_lsn)
      FROM (SELECT *, max(replay_lsn) OVER () AS highest_lsn
            FROM pg_catalog.pg_stat_replication WHERE replay_lsn IS NOT NULL) standby
      WHERE sync_state <> 'async' OR replay_lsn = highest_lsn
      GROUP BY application_name
      """;

  /**
   * A commit waits until a standby has flushed all earlier WAL. flush_lag keeps its last value on
   * an idle server, so it counts only with a backlog.
   */
  private static final String QUERY_DELAYS_COMMITS =
      """
      SELECT bool_and(flush_lag > interval '40 ms' AND pg_catalog.pg_current_wal_flush_lsn() - flush_lsn > 1 << 20)
      FROM pg_catalog.pg_stat_replication WHERE sync_state <> 'async'
      """;

  private final StandbyLagPolicy policy = new StandbyLagPolicy();

  /** Describes the lag for which bulk work must wait. {@code connection} is to the primary. */
  public Optional<String> findDelay(Connection connection) throws SQLException {
    List<StandbyLagPolicy.Sample> samples =
        Jdbc.queryList(
            connection,
            QUERY,
            row -> new StandbyLagPolicy.Sample(row.getString(1), row.getLong(2), row.getLong(3)));
    Optional<String> replayDelay = findReplayDelay(samples);
    return replayDelay.isEmpty()
            && Jdbc.queryOne(connection, QUERY_DELAYS_COMMITS, row -> row.getBoolean(1))
        ? Optional.of("a standby to flush the WAL")
        : replayDelay;
  }

  private Optional<String> findReplayDelay(List<StandbyLagPolicy.Sample> samples) {
    synchronized (policy) {
      return policy
          .findExcessiveLag(samples, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()))
          .stream()
          .mapToObj(lagBytes -> "a standby to replay " + (lagBytes >> 20) + " MiB of WAL")
          .findFirst();
    }
  }
}
