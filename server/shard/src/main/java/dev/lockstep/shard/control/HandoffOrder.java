package dev.lockstep.shard.control;

import dev.lockstep.client.MoveMethods.HandoffSource;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The sources that hand off in one vote, those of all tables in a group.
 *
 * @param sources the first one leads; a plan lists its busiest partition first
 * @param plannedSources those of the submitted plans, which have the most writers
 */
record HandoffOrder(List<HandoffSource> sources, Set<HandoffSource> plannedSources) {
  /** {@code findIntent} returns the intent of another member of the group by its change id. */
  static HandoffOrder ofIntent(Intent intent, Function<String, Optional<Intent>> findIntent) {
    ChangeGroup group = intent.plan().group();
    List<Intent> members =
        (group == null ? List.of(intent.changeId()) : group.changeIds())
            .stream()
                .flatMap(
                    id ->
                        id.equals(intent.changeId())
                            ? Stream.of(intent)
                            : findIntent.apply(id).stream())
                .toList();
    List<HandoffSource> planned = listSources(members, move -> !move.isAdded());
    return new HandoffOrder(
        Stream.concat(planned.stream(), listSources(members, Move::isAdded).stream())
            .distinct()
            .toList(),
        Set.copyOf(planned));
  }

  private static List<HandoffSource> listSources(List<Intent> members, Predicate<Move> filter) {
    return members.stream()
        .flatMap(
            member ->
                listSourceIds(member.plan(), filter)
                    .map(shardId -> new HandoffSource(member.changeId(), shardId)))
        .toList();
  }

  /** If all shards hand off, the leader awaits only those that the plan names. */
  private static Stream<Integer> listSourceIds(ChangePlan plan, Predicate<Move> filter) {
    return Stream.concat(
        plan.moves().stream().filter(filter).map(Move::getSourceShardId),
        plan.restoresTables() ? Stream.of(0) : Stream.empty());
  }

  HandoffSource getLeader() {
    return sources.getFirst();
  }

  /** Returns whether {@code source} has only added moves, and precedes a busier source. */
  boolean isEarly(HandoffSource source) {
    return !plannedSources.isEmpty()
        && sources.contains(source)
        && !plannedSources.contains(source);
  }
}
