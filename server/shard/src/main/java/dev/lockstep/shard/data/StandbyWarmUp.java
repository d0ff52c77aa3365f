package dev.lockstep.shard.data;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.shard.resources.ShardResources;
import java.time.Duration;
import java.util.Set;

/**
 * Makes the agents of a busy primary's standbys compile the write path, which would otherwise take
 * their processors after a promotion. One thread calls it.
 */
final class StandbyWarmUp {
  /** Starts {@link WarmUp#startCompilation} on a primary of the node, and returns whether it has ended. */
  static final RpcMethod<Integer, Boolean> METHOD =
      new RpcMethod<>("WarmUpStandby", Integer.class, Boolean.class, Set.of(NodeRole.SHARD));

  /** The interpreter sustains a lower rate. */
  private static final double MIN_WRITES_PER_SECOND = 5_000;

  /** The repetitions reach an agent that has restarted. */
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final NodeContext node;
  private final ShardResources resources;
  private long nextCheckNanos = System.nanoTime();

  StandbyWarmUp(NodeContext node, ShardResources resources) {
    this.node = node;
    this.resources = resources;
  }

  /** Does not block. A node of an earlier release ignores the request. */
  void requestIfBusy() {
    if (System.nanoTime() - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos = System.nanoTime() + INTERVAL.toNanos();
    int shardId = resources.getShardId();
    if (isBusy(resources)) {
      for (NodeConfig peer : node.cluster().getNodes(NodeRole.SHARD)) {
        if (peer.shardIds().contains(shardId) && !peer.name().equals(node.node().name())) {
          var _ = node.rpcClient().callAsync(peer.name(), METHOD, shardId, INTERVAL);
        }
      }
    }
  }

  static boolean isBusy(ShardResources resources) {
    return resources.getLatencyMonitor().getBaselineRates().values().stream()
            .mapToDouble(Double::doubleValue)
            .sum()
        >= MIN_WRITES_PER_SECOND;
  }
}
