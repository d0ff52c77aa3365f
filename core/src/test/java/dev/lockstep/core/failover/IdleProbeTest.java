package dev.lockstep.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the probes of nodes that each host one primary and two standbys, on a virtual clock. */
class IdleProbeTest {
  private static final long TICK_MILLIS = 10;

  private final FailoverPlanner planner = new FailoverPlanner(0);
  private Set<Integer> busyShardIds = Set.of();
  private Set<Integer> pausedNodeIndices = Set.of();
  private long nowMillis;

  @Test
  void probesEveryReplicaOfABusyShardAtTheNormalInterval() {
    initializeTopology(125);
    busyShardIds = Set.of(10);
    countProbes(1_000);
    assertThat(countProbes(10_000))
        .hasSize(125)
        .allSatisfy(
            (index, count) -> assertThat(count).isEqualTo(index >= 10 && index <= 12 ? 40 : 10));
  }

  @Test
  void probesTheStandbysOfAnUnresponsiveIdlePrimaryAtTheNormalInterval() {
    initializeTopology(125);
    countProbes(1_000);
    pausedNodeIndices = Set.of(10);
    countProbes(1_000);
    assertThat(countProbes(1_000)).containsEntry(11, 4).containsEntry(12, 4).containsEntry(13, 1);
  }

  @Test
  void probesAnIdleSmallClusterAtTheNormalInterval() {
    initializeTopology(24);
    assertThat(countProbes(10_000).values()).hasSize(24).containsOnly(40);
  }

  private void initializeTopology(int shardCount) {
    planner.updateTopology(
        new Topology(
            IntStream.range(0, shardCount)
                .mapToObj(
                    shardId ->
                        ShardPlacement.createUninitialized(
                            shardId,
                            IntStream.range(shardId, shardId + 3)
                                .mapToObj(index -> Integer.toString(index % shardCount))
                                .toList()))
                .toList()));
  }

  /** Advances the clock, and returns the number of probes by node index. */
  private Map<Integer, Integer> countProbes(long durationMillis) {
    Map<Integer, Integer> counts = new HashMap<>();
    for (long endMillis = nowMillis + durationMillis;
        nowMillis < endMillis;
        nowMillis += TICK_MILLIS) {
      for (FailoverPlanner.ProbeTask task : planner.planProbes(nowMillis)) {
        int index = Integer.parseInt(task.nodeName());
        counts.merge(index, 1, Integer::sum);
        if (!pausedNodeIndices.contains(index)) {
          List<Integer> idleShardIds = busyShardIds.contains(index) ? List.of() : List.of(index);
          planner.recordResponse(
              task.nodeName(),
              new ReplicaProbe.Response(List.of(), false, false, idleShardIds),
              nowMillis);
        }
      }
    }
    return counts;
  }
}
