package dev.lockstep.shard.replica;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.postgres.server.ExtensionFlusher;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.shard.replica.WalBudget.Schedule;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a {@link WalBudget} and runs an {@link ExtensionFlusher} for each server of a node. */
final class CheckpointTuner implements AutoCloseable {
  /** A standby needs its primary's limit, or it would not recycle enough WAL segments. */
  record WriteRate(int shardId, double writesPerSecond) {}

  record ReplayRate(int shardId, double bytesPerSecond) {}

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTuner.class);
  private static final RpcMethod<WriteRate, Boolean> REPORT_WRITE_RATE =
      new RpcMethod<>("ReportWriteRate", WriteRate.class, Boolean.class, Set.of(NodeRole.SHARD));
  private static final RpcMethod<ReplayRate, Boolean> REPORT_REPLAY_RATE =
      new RpcMethod<>("ReportReplayRate", ReplayRate.class, Boolean.class, Set.of(NodeRole.SHARD));
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration REPLAY_SAMPLE_INTERVAL = Duration.ofSeconds(30);

  /** A smaller relative change is not worth a reload, which signals every backend. */
  private static final double MIN_RELATIVE_CHANGE = 0.05;

  /** The limit of a quiet server follows the noisy rate of its replay. */
  private static final double MIN_QUIET_RELATIVE_CHANGE = 0.25;

  private final NodeContext context;
  private final Map<Integer, PostgresServer> servers;
  private final IntToDoubleFunction localWriteRates;
  private final long equalShareBytes;
  private final WalBudget budget;
  private final Map<Integer, Schedule> appliedSchedules = new HashMap<>();
  private final List<PeriodicTask> tasks = new ArrayList<>();

  /**
   * Creates a tuner that does nothing until {@link #start}.
   *
   * @param servers the node's servers by shard id
   * @param localWriteRates the client writes per second of a shard whose primary is on this node
   */
  CheckpointTuner(
      NodeContext context,
      Map<Integer, PostgresServer> servers,
      long equalShareBytes,
      IntToDoubleFunction localWriteRates) {
    this.context = context;
    this.servers = servers;
    this.localWriteRates = localWriteRates;
    this.equalShareBytes = equalShareBytes;
    budget = new WalBudget(equalShareBytes);
    tasks.add(new PeriodicTask("dividing the WAL space", INTERVAL, this::updateLimits));
  }

  void start() {
    context.rpcServer().register(REPORT_WRITE_RATE, this::recordRate);
    context.rpcServer().register(REPORT_REPLAY_RATE, this::recordReplayRate);
    for (Map.Entry<Integer, PostgresServer> entry : servers.entrySet()) {
      PostgresServer server = entry.getValue();
      ReplayMeter meter = new ReplayMeter(server);
      tasks.add(
          new PeriodicTask(
              "measuring the replay",
              REPLAY_SAMPLE_INTERVAL,
              () -> reportReplayRate(entry.getKey(), meter)));
      var flusher = new ExtensionFlusher(server.getDataDirectory(), server::readCheckpointerBytes);
      tasks.add(
          new PeriodicTask(
              "flushing relation extensions", Duration.ofMillis(1), flusher::flushExtensions));
    }
    tasks.forEach(PeriodicTask::start);
  }

  void removeServer(int shardId) {
    servers.remove(shardId);
  }

  private boolean recordRate(WriteRate rate) {
    budget.recordRate(rate.shardId(), rate.writesPerSecond(), System.nanoTime());
    return true;
  }

  private boolean recordReplayRate(ReplayRate rate) {
    budget.recordReplayRate(rate.shardId(), rate.bytesPerSecond());
    return true;
  }

  private void updateLimits() throws IOException {
    servers.keySet().forEach(this::reportRate);
    Map<Integer, Long> walBytes = new HashMap<>();
    servers.forEach(
        (shardId, server) -> walBytes.put(shardId, server.getWalDirectory().measureBytes()));
    for (Map.Entry<Integer, PostgresServer> entry : servers.entrySet()) {
      int shardId = entry.getKey();
      Schedule schedule =
          budget.computeSchedule(
              shardId, walBytes, entry.getValue().getFreeDiskBytes(), System.nanoTime());
      Schedule applied =
          appliedSchedules.getOrDefault(
              shardId, new Schedule(equalShareBytes, WalBudget.MIN_COMPLETION_TARGET));
      double tolerance =
          applied.maxWalBytes() <= equalShareBytes && schedule.maxWalBytes() <= equalShareBytes
              ? MIN_QUIET_RELATIVE_CHANGE
              : MIN_RELATIVE_CHANGE;
      if (differs((double) schedule.maxWalBytes(), (double) applied.maxWalBytes(), tolerance)
          || differs(
              1 + schedule.completionTarget(),
              1 + applied.completionTarget(),
              MIN_RELATIVE_CHANGE)) {
        applySchedule(shardId, entry.getValue(), schedule);
      }
    }
  }

  private static boolean differs(double value, double appliedValue, double tolerance) {
    return Math.abs(value - appliedValue) > tolerance * appliedValue;
  }

  private void reportRate(int shardId) {
    WriteRate rate = new WriteRate(shardId, localWriteRates.applyAsDouble(shardId));
    if (rate.writesPerSecond() > WalBudget.QUIET_WRITES_PER_SECOND) {
      notifyReplicas(shardId, REPORT_WRITE_RATE, rate);
    }
  }

  private void reportReplayRate(int shardId, ReplayMeter meter) {
    meter
        .measureRate()
        .ifPresent(
            rate -> notifyReplicas(shardId, REPORT_REPLAY_RATE, new ReplayRate(shardId, rate)));
  }

  private <T> void notifyReplicas(int shardId, RpcMethod<T, Boolean> method, T report) {
    for (NodeConfig node : context.cluster().getReplicas(shardId)) {
      var _ = context.rpcClient().callAsync(node.name(), method, report, INTERVAL);
    }
  }

  private void applySchedule(int shardId, PostgresServer server, Schedule schedule)
      throws IOException {
    Map<String, String> settings =
        Map.of(
            "max_wal_size",
            (schedule.maxWalBytes() >> 20) + "MB",
            "checkpoint_completion_target",
            String.format(Locale.ROOT, "%.2f", schedule.completionTarget()));
    server.overrideSettings(settings);
    // Unlike SIGHUP, a query cannot terminate a postmaster that is just starting.
    try (AdminSession session = new AdminSession(server, INTERVAL)) {
      session.execute("SELECT pg_reload_conf()");
      appliedSchedules.put(shardId, schedule);
      LOG.info("shard={} applied {}", shardId, settings);
    } catch (SQLException failure) {
      LOG.debug("shard={} cannot reload max_wal_size", shardId, failure);
    }
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }
}
