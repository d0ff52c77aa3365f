package dev.lockstep.shard.control;

import dev.lockstep.client.MoveMethods.HandoffSource;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes the sources of one vote attempt close their gates together, those of all tables in a group,
 * because the writers of each wait for the last vote. No promise depends on it. Thread-safe.
 */
final class HandoffBarrier {
  /** The longest time for which one source waits for another. */
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Set<HandoffSource> arrivedSources = ConcurrentHashMap.newKeySet();
  private final CountDownLatch release = new CountDownLatch(1);

  /**
   * Returns the sources of all members in the group of {@code intent}. The first one leads. A plan
   * lists its busiest partition first.
   *
   * @param findIntent returns the intent of another member by its change id
   */
  static List<HandoffSource> listSources(
      Intent intent, Function<String, Optional<Intent>> findIntent) {
    ChangeGroup group = intent.plan().group();
    return (group == null ? List.of(intent.changeId()) : group.changeIds())
        .stream()
            .flatMap(
                id ->
                    id.equals(intent.changeId())
                        ? Stream.of(intent)
                        : findIntent.apply(id).stream())
            .flatMap(
                member ->
                    listSourceIds(member.plan())
                        .map(shardId -> new HandoffSource(member.changeId(), shardId)))
            .distinct()
            .toList();
  }

  /** If all shards hand off, the leader awaits only those that the plan names. */
  private static Stream<Integer> listSourceIds(ChangePlan plan) {
    return Stream.concat(
        plan.moves().stream().map(Move::getSourceShardId),
        plan.restoresTables() ? Stream.of(0) : Stream.empty());
  }

  /** Returns false if {@link #TIMEOUT} precedes {@link #releaseSources}. */
  boolean arriveAndAwait(HandoffSource source) throws InterruptedException {
    arrivedSources.add(source);
    return release.await(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  boolean haveArrived(Collection<HandoffSource> sources) {
    return arrivedSources.containsAll(sources);
  }

  void releaseSources() {
    release.countDown();
  }
}
