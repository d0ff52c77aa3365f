package dev.lockstep.shard.control;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.postgres.change.WriteLatencyMonitor;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
                .thenAccept(totals -> remoteTotals.putAll(totals.shards()))
                .whenComplete((_, _) -> pendingNodeNames.remove(node.name()));
      }
    }
    Map<Integer, long[]> totals = new HashMap<>(remoteTotals);
    totals.putAll(readLocalTotals());
    return totals;
  }

  private Map<Integer, long[]> readLocalTotals() {
    return localMonitors.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().getTotalCounts()));
  }
}
