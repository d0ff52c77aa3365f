package dev.lockstep.client;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.model.Topology;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Calls the idempotent {@link ShardMethods} on a shard's current primary. Thread-safe. */
public final class ShardClient {
  private static final long MAX_ATTEMPT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);

  private final RpcClient rpc;
  private final CatalogCache cache;

  public ShardClient(RpcClient rpc, CatalogCache cache) {
    this.rpc = rpc;
    this.cache = cache;
  }

  /** Retries through failovers, and throws the last {@link RpcException} after {@code timeout}. */
  public <Q, R> R call(int shardId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    long deadline = System.nanoTime() + timeout.toNanos();
    for (boolean refresh = cache.getTopology().shards().isEmpty(); ; refresh = true) {
      try {
        String primary = findPrimary(shardId, refresh);
        long attemptNanos = Math.min(MAX_ATTEMPT_NANOS, deadline - System.nanoTime());
        return rpc.call(primary, method, request, Duration.ofNanos(attemptNanos));
      } catch (RpcException failure) {
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
        if (System.nanoTime() - deadline >= 0 || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
      }
    }
  }

  /**
   * Calls {@link ShardMethods#FOLLOW_PARTITIONS} on all shards; returns the incomplete tables' ids.
   */
  public List<Long> followPartitions(int shardCount, Duration timeout)
      throws IOException, InterruptedException {
    return Parallel.map(
            IntStream.range(0, shardCount).boxed().toList(),
            shardId ->
                call(
                    shardId,
                    ShardMethods.FOLLOW_PARTITIONS,
                    new ShardMethods.FollowRequest(shardId),
                    timeout))
        .stream()
        .flatMap(result -> result.incompleteTableIds().stream())
        .toList();
  }

  /** Returns the topology of the latest call. */
  Topology getTopology() {
    return cache.getTopology();
  }

  private String findPrimary(int shardId, boolean refresh) {
    Topology topology;
    try {
      topology = refresh ? cache.refreshTopology() : cache.getTopology();
    } catch (MetadataUnavailableException _) {
      topology = cache.getTopology();
    }
    String primary =
        shardId >= topology.shards().size() ? null : topology.getShard(shardId).primary();
    if (primary == null) {
      throw new RpcException(
          RpcException.Kind.NOT_EXECUTED, "shard " + shardId + " has no primary");
    }
    return primary;
  }

  /** Returns whether a node of any role answers that it runs a release without a feature. */
  public boolean hasOutdatedNode(Predicate<NodeHealth> supportsFeature) {
    return !rpc
        .collectReplies(rpc.getCluster().nodes(), NodeHealth.METHOD, "", HEALTH_TIMEOUT)
        .stream()
        .allMatch(supportsFeature);
  }
}
