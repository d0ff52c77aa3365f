package dev.lockstep.shard.control;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.postgres.change.WriteLatencyMonitor;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The write latencies of the primaries on this node, and on the nodes that hold their standbys.
 * Thread-safe.
 */
final class HostWrites {
  /** The {@link WriteLatencyMonitor#getTotalCounts} of one node's primaries, by shard id. */
  record Totals(Map<Integer, long[]> shards) {}

  private static final RpcMethod<String, Totals> READ_TOTALS =
      new RpcMethod<>("ReadWriteLatencies", String.class, Totals.class, Set.of(NodeRole.SHARD));
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A node with fewer writes between two polls is polled rarely, because each poll costs CPU. */
  private static final long BUSY_WRITE_COUNT = 100;

  private static final long QUIET_POLL_MILLIS = 2_000;

  private final NodeContext context;
  private final Map<Integer, WriteLatencyMonitor> localMonitors = new ConcurrentHashMap<>();
  private final Map<Integer, long[]> remoteTotals = new ConcurrentHashMap<>();
  private final Set<String> pendingNodeNames = ConcurrentHashMap.newKeySet();

  HostWrites(NodeContext context) {
    this.context = context;
    context.rpcServer().register(READ_TOTALS, _ -> new Totals(readLocalTotals()));
  }

  void addMonitor(int shardId, WriteLatencyMonitor monitor) {
    localMonitors.put(shardId, monitor);
  }

  void removeMonitor(int shardId, WriteLatencyMonitor monitor) {
    localMonitors.remove(shardId, monitor);
  }

  /** Returns the newest known totals, and requests newer ones from the nodes of {@code shardId}. */
  Map<Integer, long[]> pollTotals(int shardId) {
    for (NodeConfig node : context.cluster().getReplicas(shardId)) {
      if (!node.name().equals(context.node().name()) && pendingNodeNames.add(node.name())) {
        var _ =
            context
                .rpcClient()
                .callAsync(node.name(), READ_TOTALS, node.name(), TIMEOUT)
                .handle((totals, failure) -> failure == null && recordTotals(totals))
                .thenAccept(
                    busy ->
                        CompletableFuture.delayedExecutor(
                                busy ? 0 : QUIET_POLL_MILLIS, TimeUnit.MILLISECONDS)
                            .execute(() -> pendingNodeNames.remove(node.name())));
      }
    }
    Map<Integer, long[]> totals = new HashMap<>(remoteTotals);
    totals.putAll(readLocalTotals());
    return totals;
  }

  /** Returns whether a shard of {@code totals} was busy since its previous totals. */
  private boolean recordTotals(Totals totals) {
    boolean busy = false;
    for (Map.Entry<Integer, long[]> shard : totals.shards().entrySet()) {
      long[] previous = remoteTotals.put(shard.getKey(), shard.getValue());
      long previousCount = previous == null ? 0 : Arrays.stream(previous).sum();
      busy |= Arrays.stream(shard.getValue()).sum() - previousCount >= BUSY_WRITE_COUNT;
    }
    return busy;
  }

  private Map<Integer, long[]> readLocalTotals() {
    return localMonitors.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().getTotalCounts()));
  }
}
