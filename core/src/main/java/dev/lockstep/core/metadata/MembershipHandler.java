package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies membership commands. Runs on the state machine's thread. */
record MembershipHandler(MetadataState state) {
  CommandResult apply(MembershipCommand command) {
    return switch (command) {
      case MembershipCommand.AddShards add -> addShards(add);
      case MembershipCommand.SetShardStates update -> setStates(update.shardIds(), update.state());
    };
  }

  /** Returns why no change can start and no table can be created, or null if they can. */
  @Nullable Rejected checkSchemaUnfrozen() {
    List<Integer> shardIds = state.getMembership().listShardIds(ShardState::freezesSchema);
    return shardIds.isEmpty()
        ? null
        : new Rejected(
            RejectionCode.CHANGE_IN_PROGRESS,
            "cluster add-shards or remove-shards has not finished for %s: wait, or run it again if it was interrupted"
                .formatted(AbortReasons.formatShardIds(shardIds)));
  }

  private CommandResult addShards(MembershipCommand.AddShards command) {
    Membership membership = state.getMembership();
    if (membership.addedNodes().containsAll(command.nodes())) {
      return state.acceptCommand();
    } else if (state.placements.isEmpty() || command.firstShardId() != state.placements.size()) {
      return new Rejected(
          RejectionCode.INVALID_STATE,
          "the next shard id is %d, not %d"
              .formatted(state.placements.size(), command.firstShardId()));
    }
    for (List<String> replicas : command.replicaSets()) {
      state.placements.add(ShardPlacement.createUninitialized(state.placements.size(), replicas));
    }
    return putMembership(membership.withAddedShards(command.replicaSets().size(), command.nodes()));
  }

  private CommandResult setStates(List<Integer> shardIds, ShardState next) {
    Membership membership = state.getMembership();
    for (int shardId : shardIds) {
      if (shardId < 1
          || shardId >= membership.shardCount()
          || !membership.getState(shardId).canBecome(next)) {
        return new Rejected(
            RejectionCode.INVALID_ARGUMENT, "shard %d cannot become %s".formatted(shardId, next));
      }
    }
    if (shardIds.stream().allMatch(shardId -> membership.getState(shardId) == next)) {
      return state.acceptCommand();
    }
    // The participants of a change stay the same until it has finished.
    if (next.freezesSchema() && !state.activeChanges.isEmpty()) {
      return CatalogHandler.rejectRunningChange(
          state.activeChanges.values().iterator().next().change());
    }
    if (next == ShardState.DETACHED
        && state.catalog.tables().stream()
            .flatMap(table -> table.partitions().stream())
            .anyMatch(partition -> shardIds.contains(partition.shardId()))) {
      return new Rejected(
          RejectionCode.INVALID_STATE,
          "partitions remain on " + AbortReasons.formatShardIds(shardIds));
    }
    return putMembership(membership.withStates(shardIds, next));
  }

  private CommandResult putMembership(Membership membership) {
    state.membership = membership;
    state.raiseFormatVersion(MetadataSnapshot.MEMBERSHIP_FORMAT_VERSION);
    return state.acceptCommand();
  }
}
