package dev.lockstep.bench;

import dev.lockstep.bench.ChangeProfile.LastShard;
import dev.lockstep.bench.load.LatencyLog;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records what one shard does for a change. Thread-safe, with one thread that samples the activity.
 */
final class ShardSampler implements AutoCloseable {
  private static final int NETWORK_TIMEOUT_MILLIS = 10_000;

  /** The sampler has the agent's role, under which all work of a change runs. */
  private static final String QUERY_ACTIVITIES =
      """
      SELECT CASE WHEN wait_event IS NULL THEN 'running or runnable'
        WHEN wait_event = 'SyncRep' THEN 'waiting for a standby'
        WHEN wait_event_type = 'IO' OR wait_event LIKE 'WAL%' THEN 'waiting for the disk'
        WHEN wait_event_type = 'Client' THEN 'waiting for the agent or the network'
        WHEN wait_event_type IN ('Lock', 'LWLock') THEN 'waiting for a lock'
        ELSE 'other waits' END
      FROM pg_stat_activity WHERE usename = current_user AND state = 'active' AND pid <> pg_backend_pid()
      """;

  private static final String QUERY_STEPS =
      """
      SELECT step, (extract(epoch FROM CASE step WHEN 'Begin' THEN min(recorded_at) ELSE max(recorded_at) END) * 1000)::bigint
      FROM lockstep.step_audit WHERE change_id = ? AND applied GROUP BY step
      """;

  private record ActivitySample(long nanos, List<String> activities) {}

  private final ClusterConnection cluster;
  private final int shardId;
  private final Queue<ActivitySample> samples = new ConcurrentLinkedQueue<>();
  private final Queue<String> delays = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Connection connection;
  private @Nullable Long readyNanos;
  private long rowCount;

  ShardSampler(ClusterConnection cluster, int shardId) {
    this.cluster = cluster;
    this.shardId = shardId;
  }

  /** Records no sample while the primary is unavailable. */
  void sampleActivity() throws SQLException {
    try {
      Connection open = connection;
      if (open == null) {
        open = cluster.connectToPrimary(shardId);
        connection = open;
        open.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
      }
      samples.add(
          new ActivitySample(
              System.nanoTime(),
              Jdbc.queryList(open, QUERY_ACTIVITIES, row -> row.getString(1).intern())));
    } catch (SQLException unavailable) {
      close();
    }
  }

  synchronized void addReport(ShardReport report) {
    if (report.phase() == ShardPhase.COPYING) {
      readyNanos = null;
      // The figures in a reason differ between reports.
      delays.add(report.waitingFor() == null ? "" : report.waitingFor().replaceAll("[0-9.]+", "N"));
    } else if (readyNanos == null
        && (report.phase() == ShardPhase.READY || report.phase() == ShardPhase.PREPARED)) {
      readyNanos = System.nanoTime();
    }
    rowCount =
        Math.max(
            rowCount, report.partitions().stream().mapToLong(PartitionProgress::totalRows).sum());
  }

  /** Returns the {@link System#nanoTime} of each step of the audit log, and of "Ready". */
  synchronized Map<String, Long> readStepTimes(String changeId)
      throws SQLException, InterruptedException {
    Map<String, Long> stepTimes = new HashMap<>();
    cluster
        .readFromPrimary(
            shardId,
            primary ->
                Jdbc.queryList(
                    primary,
                    QUERY_STEPS,
                    row -> Map.entry(row.getString(1), row.getLong(2)),
                    changeId))
        .forEach(
            step -> stepTimes.put(step.getKey(), LatencyLog.convertToNanoTime(step.getValue())));
    if (readyNanos != null) {
      stepTimes.put("Ready", readyNanos);
    }
    // The vote can start between two reports.
    Long prepareNanos = stepTimes.get("Prepare");
    if (prepareNanos != null) {
      stepTimes.merge("Ready", prepareNanos, Math::min);
    }
    return stepTimes;
  }

  /** Adds the weight 1 for each sample of the interval, divided among its activities. */
  void addActivityWeights(
      Map<String, Double> weights, Map<String, Long> stepTimes, long startNanos, long endNanos) {
    for (ActivitySample sample : samples) {
      if (sample.nanos() < startNanos || sample.nanos() > endNanos) {
        continue;
      }
      List<String> activities = sample.activities();
      if (activities.isEmpty()) {
        activities =
            List.of(
                sample.nanos() < stepTimes.getOrDefault("Begin", Long.MAX_VALUE)
                    ? "waiting for Begin"
                    : sample.nanos() >= stepTimes.getOrDefault("Ready", Long.MAX_VALUE)
                        ? "ready, waiting for other shards"
                        : "no statement runs: the agent works, throttles or waits");
      }
      for (String activity : activities) {
        weights.merge(activity, 1.0 / activities.size(), Double::sum);
      }
    }
  }

  synchronized LastShard describeShard(@Nullable Double readySeconds) {
    Map.Entry<String, Long> delay =
        delays.stream()
            .filter(reason -> !reason.isEmpty())
            .collect(Collectors.groupingBy(reason -> reason, Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue())
            .orElse(null);
    return new LastShard(
        shardId,
        cluster.getPrimaryEndpoint(shardId).host(),
        readySeconds,
        rowCount,
        delay == null ? null : delay.getKey(),
        delay == null ? 0 : 100.0 * delay.getValue() / delays.size());
  }

  @Override
  public void close() throws SQLException {
    Connection open = connection;
    connection = null;
    if (open != null) {
      open.close();
    }
  }
}
