package dev.lockstep.client;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.ReadHistory;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One determination of {@link MetadataClient#readLeaseAge}. Thread-safe. */
public final class LeaseAgeReader {
  public static final RpcMethod<String, ReadHistory> GET_READ_HISTORY =
      new RpcMethod<>("GetReadHistory", String.class, ReadHistory.class, Set.of(NodeRole.SHARD));

  /** A replica that is only slow serves other reads, so without its answer the bound is 0. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(400);

  private final List<String> replicaNames;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Duration> result = new CompletableFuture<>();
  private final Map<String, Long> renewalNanos = new HashMap<>();
  private final Map<String, ReadHistory> histories = new HashMap<>();
  private long historyNanos;

  private LeaseAgeReader(List<NodeConfig> replicas) {
    replicaNames = replicas.stream().map(NodeConfig::name).toList();
  }

  static CompletableFuture<Duration> readLeaseAge(
      RpcClient rpc, List<NodeConfig> replicas, int shardId, Duration timeout) {
    LeaseAgeReader reader = new LeaseAgeReader(replicas);
    for (String name : reader.replicaNames) {
      var _ =
          rpc.callAsync(name, MetadataMethods.GET_LEASE_AGE, shardId, timeout)
              .thenAccept(ageMillis -> reader.recordLeaseAge(name, ageMillis))
              .thenCompose(_ -> rpc.callAsync(name, GET_READ_HISTORY, "", timeout))
              .thenAccept(history -> reader.recordHistory(name, history));
    }
    CompletableFuture.delayedExecutor(SILENCE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .execute(reader::boundSilentReplicas);
    return reader.result.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private synchronized void recordLeaseAge(String name, long ageMillis) {
    renewalNanos.put(name, System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis));
    if (renewalNanos.size() == replicaNames.size()) {
      completeResult(Long.MAX_VALUE);
    }
  }

  private synchronized void recordHistory(String name, ReadHistory history) {
    histories.put(name, history);
    historyNanos = System.nanoTime();
    if (historyNanos - startNanos >= SILENCE_TIMEOUT.toNanos()) {
      boundSilentReplicas();
    }
  }

  private synchronized void boundSilentReplicas() {
    ReadHistory.boundSilentLeaseAge(replicaNames, histories)
        .ifPresent(
            ageMillis ->
                completeResult(
                    TimeUnit.MILLISECONDS.toNanos(Math.min(ageMillis, Integer.MAX_VALUE))
                        + System.nanoTime()
                        - historyNanos));
  }

  private void completeResult(long maxAgeNanos) {
    long nowNanos = System.nanoTime();
    result.complete(
        Duration.ofNanos(
            renewalNanos.values().stream()
                .map(nanos -> nowNanos - nanos)
                .reduce(maxAgeNanos, Math::min)));
  }
}
