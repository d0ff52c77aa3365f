package dev.lockstep.client.policy;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.policy.HostRanking;
import dev.lockstep.rpc.RpcClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The reports of the shard nodes that answer, and the median of their clocks and the caller's. A
 * minority of wrong clocks thus has no effect on a policy.
 *
 * @param startTime that median at {@code startNanos} of the monotonic clock
 */
public record HostSurvey(Map<String, HostRanking.Host> hosts, Instant startTime, long startNanos) {
  public static HostSurvey surveyHosts(RpcClient rpc, Duration timeout) {
    long startNanos = System.nanoTime();
    List<Instant> startTimes =
        Collections.synchronizedList(new ArrayList<>(List.of(Instant.now())));
    Map<String, HostRanking.Host> hosts = new ConcurrentHashMap<>();
    rpc.getCluster().getNodes(NodeRole.SHARD).stream()
        .map(
            node ->
                rpc.callAsync(node.name(), PolicyMethods.DESCRIBE_HOST, "", timeout)
                    .thenAccept(
                        host -> {
                          hosts.put(node.name(), host);
                          startTimes.add(
                              Instant.ofEpochMilli(host.clockMillis())
                                  .minusNanos(System.nanoTime() - startNanos));
                        })
                    .exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
    return new HostSurvey(Map.copyOf(hosts), selectMedian(startTimes), startNanos);
  }

  /** The earlier of two middle values expires less. */
  static Instant selectMedian(List<Instant> times) {
    return times.stream().sorted().toList().get((times.size() - 1) / 2);
  }

  public Duration getAge() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  public Instant getCurrentTime() {
    return startTime.plus(getAge());
  }
}
