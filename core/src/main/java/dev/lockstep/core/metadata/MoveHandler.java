package dev.lockstep.core.metadata;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Admits and cancels moves, and counts the handoff votes. Runs on the state machine's thread. */
final class MoveHandler {
  private final MetadataState state;

  MoveHandler(MetadataState state) {
    this.state = state;
  }

  /** Returns the reason why the moves of {@code plan} cannot be submitted, or null if they can. */
  @Nullable Rejected validateMoves(Table table, ChangePlan plan) {
    Set<Partition> remaining = new HashSet<>(table.partitions());
    for (int index = 0; index < plan.moves().size(); index++) {
      Move move = plan.moves().get(index);
      if (!remaining.remove(move.partition())) {
        return new Rejected(
            RejectionCode.STALE_SCHEMA_VERSION,
            "partition \"%s\" was dropped while its move was planned"
                .formatted(move.partition().name()));
      }
      int target = move.targetShardId();
      if (table.isAdopted()
          || target < 0
          || target >= state.placements.size()
          || state.membership.getState(target) != ShardState.ACTIVE
          || plan.isSource(target)) {
        return new Rejected(
            RejectionCode.INVALID_ARGUMENT,
            "partition \"%s\" cannot move to shard %d".formatted(move.partition().name(), target));
      }
      if (!Move.permitsTarget(table, plan.moves().subList(0, index), move.partition(), target)) {
        return new Rejected(
            RejectionCode.UNSUPPORTED,
            "partition \"%s\" cannot move to shard %d, because a shard stores at most one partition of \"%s\""
                .formatted(
                    move.partition().name(),
                    target,
                    requireNonNull(move.partition().parent()).name()));
      }
    }
    return null;
  }

  /**
   * A moved partition has a higher id, by which a recovery prefers it to that of a lagging source.
   */
  ChangePlan allocatePartitionIds(ChangePlan plan) {
    if (plan.isScheduled()) {
      state.raiseFormatVersion(MetadataSnapshot.GROUP_FORMAT_VERSION);
    } else if (!plan.moves().isEmpty()) {
      state.raiseFormatVersion(MetadataSnapshot.MOVE_FORMAT_VERSION);
    }
    return plan.withMoves(
        plan.moves().stream().map(move -> move.withNewPartitionId(++state.lastId)).toList());
  }

  void cancelMove(Change change, long partitionId) {
    List<Move> moves =
        change.plan().moves().stream()
            .map(
                move ->
                    move.partition().partitionId() == partitionId ? move.withCancellation() : move)
            .toList();
    state.putChange(change.withPlan(change.plan().withMoves(moves)));
  }

  CommandResult apply(HandoffCommand command) {
    Change change = state.changes.get(command.changeId());
    if (change == null || !change.plan().isSource(command.shardId())) {
      return ChangeHandler.rejectUnknownChange(command.changeId());
    }
    ActiveChange active = state.activeChanges.get(command.changeId());
    if (active == null
        || change.phase() != ChangePhase.VOTING
        || active.voteAttempt() != command.voteAttempt()) {
      return new CommandResult.ChangeResult(change);
    }
    if (command instanceof HandoffCommand.CloseVote || !active.isHandoffOpen(state.lease.epoch())) {
      return VoteAttempts.closeAttempt(
          state,
          active,
          "shard " + command.shardId() + " did not complete its handoff",
          command.timestampMillis());
    }
    Set<Integer> shardIds = new TreeSet<>(active.handedOffShardIds());
    shardIds.add(command.shardId());
    state.putActiveChange(active.withHandoff(active.handoffEpoch(), List.copyOf(shardIds)));
    return state.listActiveMembers(change).stream().allMatch(MoveHandler::hasAllHandoffVotes)
        ? DecisionSlot.writeOnce(state, change, Outcome.COMMIT, null, command.timestampMillis())
        : new CommandResult.ChangeResult(change);
  }

  private static boolean hasAllHandoffVotes(ActiveChange active) {
    return active.intentShardIds().stream()
        .filter(active.change().plan()::isSource)
        .allMatch(active.handedOffShardIds()::contains);
  }
}
