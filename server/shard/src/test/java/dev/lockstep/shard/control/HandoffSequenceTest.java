package dev.lockstep.shard.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.MoveMethods.HandoffSource;
import dev.lockstep.client.MoveMethods.HandoffStage;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandoffSequenceTest {
  private static final int TARGET_SHARD_ID = 9;
  private static final HandoffSource BUSY = new HandoffSource("change", 0);
  private static final HandoffSource NEIGHBOR = new HandoffSource("change", 1);
  private static final HandoffSource ADDED = new HandoffSource("change", 5);
  private static final HandoffOrder ORDER =
      new HandoffOrder(List.of(BUSY, NEIGHBOR, ADDED), Set.of(BUSY, NEIGHBOR));

  private final HandoffBarrier barrier = new HandoffBarrier();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final AtomicBoolean voteEnded = new AtomicBoolean();

  /** The quiet rounds last for {@code remainingCount} rounds of the busiest target. */
  private final class CountedRounds implements HandoffSequence.Rounds {
    private final HandoffSource source;
    private int remainingCount = 5;
    private boolean stopping;

    CountedRounds(HandoffSource source) {
      this.source = source;
    }

    @Override
    public long runBusiestRound() throws InterruptedException {
      Thread.sleep(1);
      if (stopping && --remainingCount == 0) {
        events.add("idle " + source.shardId());
      }
      return 1;
    }

    @Override
    public void stopQuietRounds() {
      stopping = true;
    }

    @Override
    public boolean haveQuietRoundsEnded() {
      return remainingCount <= 0;
    }

    @Override
    public void awaitQuietRounds() throws InterruptedException {
      while (!haveQuietRoundsEnded()) {
        runBusiestRound();
      }
    }
  }

  @Test
  void busySourcesCloseTheirGatesAfterTheOthersHaveDrained() throws Exception {
    runSources(HandoffSequence::reportDrain);

    assertThat(events.subList(0, 3)).containsExactlyInAnyOrder("idle 0", "idle 1", "idle 5");
    assertThat(events.get(3)).isEqualTo("closed 5");
    assertThat(events.subList(4, events.size())).containsExactlyInAnyOrder("closed 0", "closed 1");
  }

  @Test
  void failedDrainOfAnEarlySourceStopsNoWriterOfTheBusyOnes() throws Exception {
    runSources(_ -> voteEnded.set(true));

    assertThat(events).filteredOn(event -> event.startsWith("closed")).containsExactly("closed 5");
  }

  /** The clock stands still after the first 500 ms, so no timeout can end a wait. */
  private void runSources(Consumer<HandoffSequence> drain) throws Exception {
    AtomicLong clockNanos = new AtomicLong();
    List<Callable<Void>> sources = new ArrayList<>();
    for (HandoffSource source : ORDER.sources()) {
      HandoffSequence sequence =
          new HandoffSequence(
              source,
              ORDER,
              new CountedRounds(source),
              stage -> joinStage(stage, source),
              voteEnded::get,
              clockNanos::get);
      sources.add(
          () -> {
            sequence.runRounds(source.equals(BUSY) ? barrier : new HandoffBarrier());
            if (!voteEnded.get()) {
              events.add("closed " + source.shardId());
              drain.accept(sequence);
            }
            return null;
          });
    }
    clockNanos.set(Duration.ofMillis(500).toNanos());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> result : executor.invokeAll(sources, 2, TimeUnit.MINUTES)) {
        result.get();
      }
    }
  }

  private boolean joinStage(HandoffStage stage, HandoffSource source) {
    try {
      return barrier.arriveAndAwait(stage, source);
    } catch (InterruptedException failure) {
      throw new IllegalStateException(failure);
    }
  }

  @Test
  void onlyAddedSourcesBesideAPlannedOneAreEarly() {
    Intent planned = createMember("group", 0, 1);
    List<Move> added =
        createMember("group", 5, 1).plan().moves().stream()
            .map(move -> move.withReason("slow"))
            .toList();
    List<Move> all = Stream.concat(planned.plan().moves().stream(), added.stream()).toList();

    HandoffOrder mixed = HandoffOrder.ofIntent(createMember("group", all), _ -> Optional.empty());
    HandoffOrder onlyAdded =
        HandoffOrder.ofIntent(createMember("group", added), _ -> Optional.empty());

    assertThat(mixed.sources())
        .filteredOn(mixed::isEarly)
        .containsExactly(new HandoffSource("group", 5));
    assertThat(onlyAdded.sources()).hasSize(2).noneMatch(onlyAdded::isEarly);
  }

  @Test
  void allTablesOfAGroupFollowOneLeader() {
    Map<String, Intent> members =
        Map.of(
            "group", createMember("group"),
            "group#2", createMember("group#2", 2, 1, 2),
            "group#3", createMember("group#3", 2));

    for (Intent member : members.values()) {
      assertThat(
              HandoffOrder.ofIntent(member, id -> Optional.ofNullable(members.get(id))).sources())
          .containsExactly(
              new HandoffSource("group#2", 2),
              new HandoffSource("group#2", 1),
              new HandoffSource("group#3", 2));
    }
  }

  @Test
  void arrivalForOneTableDoesNotCountForAnother() throws InterruptedException {
    barrier.releaseStage(HandoffStage.STARTED);
    HandoffSource arrived = new HandoffSource("group", 1);

    assertThat(barrier.arriveAndAwait(HandoffStage.STARTED, arrived)).isTrue();

    assertThat(barrier.haveArrived(HandoffStage.STARTED, List.of(arrived))).isTrue();
    assertThat(
            barrier.haveArrived(
                HandoffStage.STARTED, List.of(arrived, new HandoffSource("group#2", 1))))
        .isFalse();
  }

  private static Intent createMember(String changeId, int... sourceShardIds) {
    List<Move> moves =
        IntStream.of(sourceShardIds)
            .mapToObj(shardId -> new Partition(1, "day", 0, 1, shardId))
            .map(partition -> new Move(partition, KeyType.INTEGER, Map.of(), TARGET_SHARD_ID))
            .toList();
    return createMember(changeId, moves);
  }

  private static Intent createMember(String changeId, List<Move> moves) {
    ChangeGroup group = new ChangeGroup(ChangeGroup.createChangeIds("group", 3), List.of(), null);
    return new Intent(
        changeId,
        2,
        1,
        "events",
        1,
        2,
        ChangePlan.EMPTY.withMoves(moves).withGroup(group),
        List.of());
  }
}
