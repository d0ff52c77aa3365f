package dev.lockstep.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Topology;
import dev.lockstep.core.model.WalPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the planner against the metadata state machine and scripted nodes, on a virtual clock. */
class FailoverPlannerTest {
  private static final long TICK_MILLIS = 25;
  private static final long UNREACHABLE = 1_000_000;
  private static final WalPosition POSITION = new WalPosition(1, 100);

  private final MetadataStateMachine metadata = new MetadataStateMachine();
  private final FailoverPlanner planner = new FailoverPlanner(0);
  private final Map<String, Long> latencyMillis = new HashMap<>();
  private final Map<FailoverPlanner.ProbeTask, Long> sentAtMillis = new HashMap<>();
  private List<String> isolatedNodes = List.of();
  private List<String> failingNodes = List.of();
  private List<String> startingNodes = List.of();
  private List<String> restartedNodes = List.of();
  private boolean isPrimaryCutOff;
  private long walSilenceMillis = UNREACHABLE;
  private ShardPlacement stalePlacement;
  private long nowMillis;
  private long logIndex;

  @BeforeEach
  void initializeShard() {
    metadata.apply(
        ++logIndex, new PlacementCommand.InitializeTopology(List.of(List.of("a", "b", "c"))));
    metadata.apply(
        ++logIndex,
        new PlacementCommand.RecordPositions(
            List.of(new PlacementCommand.ReplicatedPosition(0, "a", POSITION))));
    advanceClock(2_000);
  }

  @Test
  void replacesAnUnresponsivePrimary() {
    latencyMillis.put("a", UNREACHABLE);
    advanceClock(FailureDetector.MIN_TIMEOUT_MILLIS + 2 * FailoverPlanner.PROBE_INTERVAL_MILLIS);
    assertThat(getPlacement().primary()).isEqualTo("b");
    assertThat(getPlacement().term()).isEqualTo(2);
  }

  @Test
  void changesThePrimariesHashWithEachElectionStepButNotWithPositions() {
    long initialHash = metadata.query(new Query.GetSummary()).primariesHash();
    var position = new PlacementCommand.ReplicatedPosition(0, "a", new WalPosition(1, 200));
    metadata.apply(++logIndex, new PlacementCommand.RecordPositions(List.of(position)));
    assertThat(metadata.query(new Query.GetSummary()).primariesHash()).isEqualTo(initialHash);

    ShardPlacement election = getPlacement().withElection(2);
    assertThat(
            Stream.of(
                    getPlacement(),
                    election,
                    election.withPrimary("a", POSITION),
                    election.withPrimary("b", POSITION))
                .map(placement -> Topology.hashPrimaries(List.of(placement))))
        .startsWith(initialHash)
        .doesNotHaveDuplicates();
  }

  @Test
  void toleratesASlowPrimaryOnlyDuringItsWarmUp() {
    latencyMillis.put("a", UNREACHABLE);
    advanceClock(3_000);
    latencyMillis.putAll(Map.of("a", 0L, "b", 5_000L));
    // The delayed response of "a" would count as the latency of a second slow node.
    planner.recordFailure("a", false, nowMillis);
    advanceClock(15_000);
    assertThat(getPlacement().term()).isEqualTo(2);
    advanceClock(10_000);
    assertThat(getPlacement().term()).isEqualTo(3);
  }

  @Test
  void toleratesASlowPrimaryWhoseStandbysReceiveWal() {
    walSilenceMillis = 900;
    latencyMillis.put("a", 6_000L);
    advanceClock(60_000);
    assertThat(getPlacement().term()).isEqualTo(1);

    latencyMillis.put("a", UNREACHABLE);
    advanceClock(FailureDetector.MAX_TIMEOUT_MILLIS + 2 * FailoverPlanner.PROBE_INTERVAL_MILLIS);
    assertThat(getPlacement().term()).isEqualTo(2);
  }

  @Test
  void keepsThePrimaryWhenTheCoordinatorReachesNoMajority() {
    latencyMillis.putAll(Map.of("a", UNREACHABLE, "b", UNREACHABLE));
    advanceClock(60_000);
    assertThat(getPlacement().term()).isEqualTo(1);
  }

  @Test
  void toleratesASlowPrimaryWhileOtherNodesAreSlowToo() {
    latencyMillis.putAll(Map.of("b", 900L, "c", 900L));
    advanceClock(2_000);
    latencyMillis.put("a", 3_000L);
    advanceClock(60_000);
    assertThat(getPlacement().term()).isEqualTo(1);
  }

  @Test
  void returnsToThePreferredPrimaryOnlyWhenAllowed() {
    latencyMillis.put("a", UNREACHABLE);
    advanceClock(5_000);
    latencyMillis.clear();
    advanceClock(3 * FailoverPlanner.REBALANCE_DELAY_MILLIS);
    assertThat(getPlacement().primary()).isEqualTo("b");

    planner.setRebalanceAllowed(true);
    advanceClock(3 * FailoverPlanner.REBALANCE_DELAY_MILLIS);
    assertThat(getPlacement().primary()).isEqualTo("a");
    assertThat(getPlacement().term()).isEqualTo(3);
  }

  @Test
  void replacesAnIsolatedPrimaryAndDoesNotReturnToIt() {
    planner.setRebalanceAllowed(true);
    isolatedNodes = List.of("a", "b", "c");
    advanceClock(60_000);
    assertThat(getPlacement().term()).isEqualTo(1);

    isolatedNodes = List.of("a", "b");
    advanceClock(60_000);
    assertThat(getPlacement().primary()).isEqualTo("c");
    assertThat(getPlacement().term()).isEqualTo(2);
  }

  @Test
  void replacesAPrimaryThatRestartsWithoutTheMetadata() {
    startingNodes = List.of("a");
    isolatedNodes = List.of("a", "b", "c");
    advanceClock(60_000);
    assertThat(getPlacement().term()).isEqualTo(1);

    isolatedNodes = List.of("a");
    advanceClock(15_000);
    assertThat(getPlacement().primary()).isEqualTo("b");
  }

  @Test
  void startsAnElectionIfThePrimaryCannotStartServing() {
    failingNodes = List.of("a");
    advanceClock(10_000);
    assertThat(getPlacement().term()).isEqualTo(2);
  }

  @Test
  void startsAnElectionIfThePrimaryIsCutOffFromItsStandbys() {
    isPrimaryCutOff = true;
    advanceClock(1_000);
    assertThat(getPlacement().term()).isEqualTo(2);
  }

  @Test
  void startsAnElectionIfThePrimaryIsCutOffAndAStandbyHasRestarted() {
    isPrimaryCutOff = true;
    restartedNodes = List.of("c");
    advanceClock(14_000);
    assertThat(getPlacement().term()).isEqualTo(1);
    advanceClock(2_000);
    assertThat(getPlacement().term()).isEqualTo(2);
  }

  @Test
  void metadataRejectsAnElectionFromAnotherEpoch() {
    var start = new PlacementCommand.ElectionStart(0, 1, 2, "test");
    assertThat(
            metadata.apply(++logIndex, new PlacementCommand.StartElections(7, 0, List.of(start))))
        .isInstanceOf(CommandResult.Rejected.class);
    assertThat(getPlacement().term()).isEqualTo(1);
  }

  @Test
  void skipsATermWhoseElectionEndedBeforeAMetadataRecovery() {
    stalePlacement = getPlacement().withElection(2).withPrimary("a", POSITION);
    var start = new PlacementCommand.ElectionStart(0, 1, 2, "test");
    metadata.apply(++logIndex, new PlacementCommand.StartElections(0, 0, List.of(start)));
    advanceClock(2_000);
    assertThat(getPlacement().primary()).isEqualTo("a");
    assertThat(getPlacement().term()).isGreaterThan(2);
  }

  private void advanceClock(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis;
        nowMillis < endMillis;
        nowMillis += TICK_MILLIS) {
      planner.updateTopology(metadata.query(new Query.GetTopology()));
      planner.planProbes(nowMillis).forEach(task -> sentAtMillis.put(task, nowMillis));
      for (FailoverPlanner.ProbeTask task : List.copyOf(sentAtMillis.keySet())) {
        if (nowMillis - sentAtMillis.get(task) >= latencyMillis.getOrDefault(task.nodeName(), 0L)) {
          sentAtMillis.remove(task);
          planner.recordResponse(task.nodeName(), answerProbe(task), nowMillis);
        }
      }
      planner.planElections(nowMillis, 0).forEach(command -> metadata.apply(++logIndex, command));
    }
  }

  private ReplicaProbe.Response answerProbe(FailoverPlanner.ProbeTask task) {
    ShardPlacement placement = task.request().placements().getFirst();
    if (!startingNodes.isEmpty() && "a".equals(placement.primary())) {
      boolean isStarting = startingNodes.contains(task.nodeName());
      ReplicaState state = isStarting ? ReplicaState.STARTING : ReplicaState.DISCONNECTED;
      return new ReplicaProbe.Response(
          List.of(
              new ReplicaStatus(
                  0, isStarting ? 0 : 1, state, true, null, !isStarting, 0, 0, null, null)),
          false,
          isolatedNodes.contains(task.nodeName()));
    }
    if (isPrimaryCutOff && placement.term() == 1) {
      ReplicaState state =
          task.nodeName().equals("a") ? ReplicaState.PRIMARY : ReplicaState.DISCONNECTED;
      boolean caughtUp = !restartedNodes.contains(task.nodeName());
      var disk = new ReplicaStatus.Disk(0, true);
      return new ReplicaProbe.Response(
          List.of(new ReplicaStatus(0, 1, state, true, POSITION, caughtUp, 0, 60_000, null, disk)),
          false,
          false);
    }
    if (stalePlacement != null && stalePlacement.isNewerThan(placement)) {
      placement = stalePlacement;
    }
    ReplicaState state =
        placement.primary() == null ? ReplicaState.DETACHED : ReplicaState.STREAMING;
    if (task.nodeName().equals(placement.primary())) {
      state =
          task.request().resigningShardIds().isEmpty()
              ? ReplicaState.PRIMARY
              : ReplicaState.RESIGNED;
    }
    String problem = null;
    if (state == ReplicaState.PRIMARY && failingNodes.contains(task.nodeName())) {
      state = ReplicaState.PROMOTING;
      problem = "cannot start serving";
    }
    return new ReplicaProbe.Response(
        List.of(
            new ReplicaStatus(0, placement.term(), state, true, POSITION, true, 0, 0, problem, null)
                .withWalSilence(walSilenceMillis)),
        false,
        isolatedNodes.contains(task.nodeName()));
  }

  private ShardPlacement getPlacement() {
    return metadata.query(new Query.GetTopology()).getShard(0);
  }
}
