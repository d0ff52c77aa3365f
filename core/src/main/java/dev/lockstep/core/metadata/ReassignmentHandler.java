package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import dev.lockstep.core.move.MovePlanner;
import dev.lockstep.core.move.Reassignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Adds moves to a running change. Its record is their intent: no shard acts on a move before it has
 * read that. Runs on the state machine's thread.
 */
record ReassignmentHandler(MetadataState state) {

  /**
   * A shard that has voted once keeps mirroring, so only the time before the first vote permits a
   * revision. It omits each reassignment that the current catalog forbids.
   */
  CommandResult reassignPartitions(
      ActiveChange active, CoordinatorCommand.ReassignPartitions command) {
    Change change = active.change();
    ChangePlan plan = change.plan();
    if (change.phase() != ChangePhase.COPYING
        || active.voteAttempt() > 0
        || !plan.isScheduled()
        || command.moveRevision() != plan.moveRevision()) {
      return new Rejected(
          RejectionCode.INVALID_STATE,
          "cannot revise revision %d of the moves of change %s, which has revision %d in phase %s"
              .formatted(
                  command.moveRevision(), change.changeId(), plan.moveRevision(), change.phase()));
    }
    Table table = state.catalog.findTable(change.tableId()).orElseThrow();
    List<Move> moves = new ArrayList<>(plan.moves());
    Set<String> reasons = new TreeSet<>();
    for (Reassignment reassignment : command.reassignments()) {
      long partitionId = reassignment.partition().partitionId();
      Partition partition =
          table.partitions().stream()
              .filter(candidate -> candidate.partitionId() == partitionId)
              .findFirst()
              .orElse(null);
      if (partition != null && isPermitted(table, moves, partition, reassignment.targetShardId())) {
        moves.replaceAll(
            move -> move.partition().partitionId() == partitionId ? move.withCancellation() : move);
        moves.add(
            reassignment
                .partition()
                .createMove(partition, table.keyType(), reassignment.targetShardId())
                .withNewPartitionId(++state.lastId)
                .withReason(reassignment.reason()));
        reasons.add(reassignment.reason());
      }
    }
    if (reasons.isEmpty()) {
      return new CommandResult.ChangeResult(change);
    }

    int addedCount = moves.size() - plan.moves().size();
    String detail =
        "%d %s: %s"
            .formatted(
                addedCount,
                addedCount == 1 ? "partition" : "partitions",
                String.join("; ", reasons));
    return state.putChange(
        change
            .withPlan(plan.withMoves(moves, plan.moveRevision() + 1))
            .withEvent(
                state.createEvent(
                    command.timestampMillis(), TimelineEvent.Kind.REASSIGNED, detail)));
  }

  /**
   * A former target may not have dropped its copy yet. A source of the submitted plan has no local
   * build that another partition could join.
   */
  private boolean isPermitted(Table table, List<Move> moves, Partition partition, int targetId) {
    long otherMoveCount =
        moves.stream()
            .filter(move -> !move.cancelled() && move.getSourceShardId() == partition.shardId())
            .filter(move -> move.partition().partitionId() != partition.partitionId())
            .count();
    return targetId >= 0
        && targetId < state.placements.size()
        && targetId != partition.shardId()
        && state.membership.getState(targetId) == ShardState.ACTIVE
        && moves.size() < MovePlanner.MAX_MOVE_COUNT
        && otherMoveCount < MovePlanner.MAX_MOVES_PER_SOURCE
        && Move.permitsTarget(table, moves, partition, targetId)
        && moves.stream()
            .noneMatch(
                move ->
                    (move.targetShardId() == targetId
                            && move.partition().name().equals(partition.name()))
                        || (move.getSourceShardId() == targetId && !move.isAdded()));
  }
}
