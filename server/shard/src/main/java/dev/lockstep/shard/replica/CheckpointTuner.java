package dev.lockstep.shard.replica;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.postgres.server.ExtensionFlusher;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a {@link WalBudget} and runs an {@link ExtensionFlusher} for each server of a node. */
final class CheckpointTuner implements AutoCloseable {
  /** A standby needs its primary's limit, or it would not recycle enough WAL segments. */
  record WriteRate(int shardId, double writesPerSecond) {}

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTuner.class);
  private static final RpcMethod<WriteRate, Boolean> REPORT_WRITE_RATE =
      new RpcMethod<>("ReportWriteRate", WriteRate.class, Boolean.class, Set.of(NodeRole.SHARD));
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** A smaller relative change is not worth a reload, which signals every backend. */
  private static final double MIN_RELATIVE_CHANGE = 0.05;

  private final NodeContext context;
  private final Map<Integer, PostgresServer> servers;
  private final IntToDoubleFunction localWriteRates;
  private final long equalShareBytes;
  private final WalBudget budget;
  private final Map<Integer, Long> appliedLimitBytes = new HashMap<>();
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
    for (PostgresServer server : servers.values()) {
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

  private void updateLimits() throws IOException {
    servers.keySet().forEach(this::reportRate);
    Map<Integer, Long> walBytes = new HashMap<>();
    servers.forEach(
        (shardId, server) -> walBytes.put(shardId, server.getWalDirectory().measureBytes()));
    for (Map.Entry<Integer, PostgresServer> entry : servers.entrySet()) {
      int shardId = entry.getKey();
      long limitBytes =
          budget.computeLimitBytes(
              shardId, walBytes, entry.getValue().getFreeDiskBytes(), System.nanoTime());
      long appliedBytes = appliedLimitBytes.getOrDefault(shardId, equalShareBytes);
      if (Math.abs(limitBytes - appliedBytes) > MIN_RELATIVE_CHANGE * appliedBytes) {
        applyLimit(shardId, entry.getValue(), limitBytes);
      }
    }
  }

  private void reportRate(int shardId) {
    WriteRate rate = new WriteRate(shardId, localWriteRates.applyAsDouble(shardId));
    if (rate.writesPerSecond() > WalBudget.QUIET_WRITES_PER_SECOND) {
      for (NodeConfig node : context.cluster().getReplicas(shardId)) {
        var _ = context.rpcClient().callAsync(node.name(), REPORT_WRITE_RATE, rate, INTERVAL);
      }
    }
  }

  private void applyLimit(int shardId, PostgresServer server, long limitBytes) throws IOException {
    server.overrideSettings(Map.of("max_wal_size", (limitBytes >> 20) + "MB"));
    // Unlike SIGHUP, a query cannot terminate a postmaster that is just starting.
    try (AdminSession session = new AdminSession(server, INTERVAL)) {
      session.execute("SELECT pg_reload_conf()");
      appliedLimitBytes.put(shardId, limitBytes);
      LOG.info("shard={} max_wal_size is {} MiB", shardId, limitBytes >> 20);
    } catch (SQLException failure) {
      LOG.debug("shard={} cannot reload max_wal_size", shardId, failure);
    }
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }
}
