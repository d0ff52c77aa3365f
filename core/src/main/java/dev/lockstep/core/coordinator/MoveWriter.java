package dev.lockstep.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.move.MoveScheduler;
import dev.lockstep.core.move.MoveScheduler.Proposal;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.core.move.Reassignment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Records the proposals of a {@link MoveScheduler} in the metadata, one revision at a time. A
 * partition that does not move yet needs its owner's consent first. Not thread-safe.
 */
final class MoveWriter {
  private final long epoch;
  private final String changeId;
  private final CoordinatorEnvironment environment;
  private final Runnable refreshView;
  private final MoveScheduler scheduler = new MoveScheduler();

  /** The descriptions that the owners have given, by partition id. */
  private final Map<Long, PartitionLoad> offers = new HashMap<>();

  private int pendingOfferCount;
  private boolean writing;

  /** The revision that this writer has last recorded, which the view may not show yet. */
  private int writtenRevision;

  MoveWriter(
      long epoch, String changeId, CoordinatorEnvironment environment, Runnable refreshView) {
    this.epoch = epoch;
    this.changeId = changeId;
    this.environment = environment;
    this.refreshView = refreshView;
  }

  /** Returns whether the metadata may have a later revision than {@code plan}. */
  boolean isRevising(ChangePlan plan) {
    return writing || writtenRevision > plan.moveRevision();
  }

  /** {@code reports} has a current report of each shard. */
  void scheduleMoves(ActiveChange active, List<ShardReport> reports) {
    Change change = active.change();
    ChangePlan plan = change.plan();
    if (!plan.isScheduled() || change.phase() != ChangePhase.COPYING || active.voteAttempt() > 0) {
      return;
    }
    List<Proposal> proposals =
        scheduler.proposeMoves(environment.getMonotonicMillis(), plan, change.controls(), reports);
    if (proposals.isEmpty() || pendingOfferCount > 0 || isRevising(plan)) {
      return;
    }
    for (Move move : plan.moves()) {
      long partitionId = move.partition().partitionId();
      offers.putIfAbsent(
          partitionId,
          new PartitionLoad(partitionId, 0, 0, move.indexNames(), move.columnSettings()));
    }
    Map<Integer, List<Long>> missingIds =
        proposals.stream()
            .filter(proposal -> !offers.containsKey(proposal.partitionId()))
            .collect(
                Collectors.groupingBy(
                    Proposal::builderShardId,
                    TreeMap::new,
                    Collectors.mapping(Proposal::partitionId, Collectors.toList())));
    // These partitions move only if the reports after the replies still justify that.
    missingIds.forEach(this::requestOffers);
    List<Proposal> offered =
        proposals.stream().filter(proposal -> offers.containsKey(proposal.partitionId())).toList();
    if (!offered.isEmpty()) {
      writeRevision(plan, offered);
    }
  }

  private void requestOffers(int shardId, List<Long> proposedIds) {
    pendingOfferCount++;
    environment.requestOffers(
        shardId,
        changeId,
        proposedIds,
        reply -> {
          pendingOfferCount--;
          if (reply.isPresent()) {
            reply.get().forEach(offer -> offers.put(offer.partitionId(), offer));
            proposedIds.stream()
                .filter(partitionId -> !offers.containsKey(partitionId))
                .forEach(scheduler::pinPartition);
          }
        });
  }

  private void writeRevision(ChangePlan plan, List<Proposal> proposals) {
    writing = true;
    environment.executeCommand(
        new CoordinatorCommand.ReassignPartitions(
            epoch,
            changeId,
            plan.moveRevision(),
            proposals.stream().map(this::createReassignment).toList(),
            environment.getWallClockMillis()),
        reply -> {
          writing = false;
          if (reply.orElse(null) instanceof CommandResult.ChangeResult(Change change)) {
            writtenRevision = change.plan().moveRevision();
            proposals.stream()
                .filter(proposal -> !isRecorded(change.plan(), proposal))
                .forEach(scheduler::recordRefusal);
          }
          refreshView.run();
        });
  }

  private Reassignment createReassignment(Proposal proposal) {
    return new Reassignment(
        requireNonNull(offers.get(proposal.partitionId())),
        proposal.targetShardId(),
        proposal.reason());
  }

  private static boolean isRecorded(ChangePlan plan, Proposal proposal) {
    return plan.listIncomingMoves(proposal.targetShardId()).stream()
        .anyMatch(move -> move.partition().partitionId() == proposal.partitionId());
  }
}
