package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.participant.BlockedOperation;
import dev.lockstep.core.participant.CatalogProgress;
import dev.lockstep.core.participant.ObservedChange;
import dev.lockstep.core.participant.ObservedTable;
import dev.lockstep.core.participant.Operation;
import dev.lockstep.core.participant.OperationResult;
import dev.lockstep.core.participant.OperationScheduler;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.core.participant.ShardAction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs what the production {@link OperationScheduler} starts, in one incarnation of a shard. The
 * start and the commit of an operation are separate events, and it can fail, block, run long or
 * lose its reply.
 */
final class SimulatedExecutor {
  private static final int STEP_REPLY_TIMEOUT_MILLIS = 750;
  private static final List<OperationResult> RANDOM_FAULTS =
      List.of(
          new OperationResult.Retry("a lost connection"),
          new OperationResult.Blocked("a lock"),
          new OperationResult.Failed("an error"));

  /**
   * Makes each attempt of {@code operation} take {@code durationMillis} and end with {@code
   * result}.
   */
  record OperationFault(Operation operation, int durationMillis, OperationResult result) {}

  private record StepReply(String changeId, Runnable send) {}

  private final SimulatedCluster cluster;
  private final SimulatedShard shard;
  private final int shardId;
  private final OperationScheduler operations;
  private final SimulatedHandoff handoff;
  private final SimulatedReconciler reconciler;
  private final Set<String> copiedChangeIds = new HashSet<>();
  private final Set<Long> modifiedTableIds = new HashSet<>();
  private final List<StepReply> stepReplies = new ArrayList<>();
  private @Nullable ShardView latestView;
  private List<String> requestedIds = List.of();
  private @Nullable OperationFault fault;

  SimulatedExecutor(SimulatedCluster cluster, SimulatedShard shard, int shardId) {
    this.cluster = cluster;
    this.shard = shard;
    this.shardId = shardId;
    this.handoff = new SimulatedHandoff(cluster, shard, shardId);
    this.operations = new OperationScheduler(shardId);
    this.reconciler = new SimulatedReconciler(cluster, shard, shardId, this, operations);
  }

  CatalogProgress getCatalogProgress() {
    return reconciler.getProgress();
  }

  SimulatedHandoff getHandoff() {
    return handoff;
  }

  void setFault(@Nullable OperationFault fault) {
    this.fault = fault;
  }

  List<BlockedOperation> listBlockedOperations() {
    return operations.listBlockedOperations(shard.getMonotonicMillis());
  }

  /** The agent reads one view at a time, so this ignores a reply that a newer one has overtaken. */
  void observeView(ShardView view, List<String> viewRequestedIds) {
    if (latestView == null || view.position() >= latestView.position()) {
      latestView = view;
      requestedIds = viewRequestedIds;
      Catalog catalog = view.catalog();
      if (catalog != null) {
        getCatalogProgress().observeCatalog(catalog);
      }
      // The agent's catalog thread can see a view before its planner does.
      if (cluster.movesPartitions && cluster.scheduler.drawBoolean(0.5)) {
        shard.scheduleTimer(0, this::startOperations);
      } else {
        startOperations();
      }
      if (catalog != null) {
        reconciler.applyCatalog(catalog, this::startOperations);
      }
    }
  }

  /** Runs {@code sendReply} once the attempt has ended or the reply's timeout has expired. */
  void acceptStep(Step.ChangeStep step, ShardAction action, ShardView view, Runnable sendReply) {
    operations.acceptStep(step, action, view);
    StepReply reply = new StepReply(step.changeId(), sendReply);
    stepReplies.add(reply);
    shard.scheduleTimer(STEP_REPLY_TIMEOUT_MILLIS, () -> sendOnce(reply));
    startOperations();
  }

  void startCopy(String changeId) {
    shard.scheduleTimer(cluster.drawCopyMillis(), () -> copiedChangeIds.add(changeId));
  }

  boolean hasFailed(String changeId) {
    return copiedChangeIds.contains(changeId) && cluster.hasInvalidRow(changeId, shardId);
  }

  ShardPhase getPhase(String changeId) {
    ShardPhase stored = shard.getData().getMarker(changeId).phase();
    return stored == ShardPhase.COPYING
            && copiedChangeIds.contains(changeId)
            && !hasFailed(changeId)
        ? ShardPhase.READY
        : stored;
  }

  private void startOperations() {
    ShardView view = requireNonNull(latestView);
    ShardData data = shard.getData();
    Set<String> changeIds = new LinkedHashSet<>(data.getMarkedChangeIds());
    view.changes().forEach(change -> changeIds.add(change.changeId()));
    for (Operation operation :
        operations.startOperations(
            view,
            data.storedEpoch(),
            changeIds.stream().map(changeId -> observeChange(changeId, view)).toList(),
            tableId ->
                new ObservedTable(
                    data.getTable(tableId).schemaVersion(),
                    getCatalogProgress().getAppliedVersion(tableId)),
            shard.getMonotonicMillis())) {
      Optional<ShardChange> record = view.findChange(operation.changeId());
      runOperation(
          operation,
          record.map(ShardChange::voteAttempt).orElse(0),
          record.map(ShardChange::intent).map(intent -> intent.plan().moveRevision()).orElse(0));
    }
    stepReplies.stream()
        .filter(reply -> !operations.hasStep(reply.changeId()))
        .toList()
        .forEach(this::sendOnce);
  }

  private ObservedChange observeChange(String changeId, ShardView view) {
    Change change = cluster.checker.getChange(changeId);
    ShardData.Marker marker = shard.getData().getMarker(changeId);
    return new ObservedChange(
        changeId,
        change.tableId(),
        change.sourceVersion(),
        getPhase(changeId),
        marker.marked(),
        marker.voteAttempt(),
        requestedIds.contains(changeId) || view.findChange(changeId).isPresent(),
        handoff.isHandedOff(changeId),
        marker.moveRevision());
  }

  private void sendOnce(StepReply reply) {
    if (stepReplies.remove(reply)) {
      reply.send().run();
    }
  }

  private void runOperation(Operation operation, int voteAttempt, int moveRevision) {
    OperationFault attempt =
        fault != null && fault.operation().equals(operation)
            ? fault
            : new OperationFault(operation, cluster.drawLockWaitMillis(), drawResult());
    boolean modifiesTable = operation.action() != ShardAction.CLEAN_UP;
    if (modifiesTable) {
      beginModification(operation.tableId());
    }
    shard.scheduleTimer(
        attempt.durationMillis(),
        () -> {
          OperationResult result =
              attempt.result() instanceof OperationResult.Done
                  ? commitOperation(operation, voteAttempt, moveRevision)
                  : attempt.result();
          Change change = cluster.checker.getChange(operation.changeId());
          if (result instanceof OperationResult.Done
              && operation.action() == ShardAction.HAND_OFF) {
            handoff.handOffPartitions(
                change, voteAttempt, () -> completeOperation(operation, result));
          } else if (result instanceof OperationResult.Done
              && operation.action() == ShardAction.CLOSE_VOTE) {
            handoff.closeVote(
                change,
                voteAttempt,
                () -> completeOperation(operation, new OperationResult.Retry("the next view")));
          } else {
            completeOperation(operation, result);
          }
        });
  }

  private void completeOperation(Operation operation, OperationResult result) {
    cluster.scheduler.recordEvent(
        "operation " + result.getClass().getSimpleName(), shardId, operation);
    if (operation.action() != ShardAction.CLEAN_UP) {
      endModification(operation.tableId());
    }
    long delayMillis = operations.completeOperation(operation, result, shard.getMonotonicMillis());
    startOperations();
    if (delayMillis > 0) {
      shard.scheduleTimer(delayMillis, this::startOperations);
    }
  }

  private OperationResult commitOperation(Operation operation, int voteAttempt, int moveRevision) {
    ShardData data = shard.getData();
    Step step = operations.findAuthorizingStep(operation).orElse(null);
    if (step != null && Participant.isFenced(step.epoch(), data.storedEpoch())) {
      cluster.scheduler.recordEvent("step fenced in transaction", shardId, step);
      return new OperationResult.Retry("a fenced epoch");
    } else if (step != null) {
      cluster.checker.checkAppliedStep(shardId, step, data.storedEpoch());
    }
    checkInvariant(
        operation.action().isLegalFrom(data.getMarker(operation.changeId()).phase())
            && (step != null
                || !operation.action().precedesVote()
                || operation.action() == ShardAction.REVISE_MOVES),
        "P6: a shard ran an illegal or unrequested operation",
        shardId,
        operation);
    cluster.scheduler.recordEvent(operation.action().name(), shardId, operation.changeId());
    cluster.checker.checkAction(shardId, operation.action(), operation.changeId(), data);
    Change change = cluster.checker.getChange(operation.changeId());
    ShardData updated = data.applyOperation(operation, change, voteAttempt, moveRevision);
    shard.commitData(
        switch (operation.action()) {
          case HAND_OFF, CLOSE_VOTE -> data;
          case SWAP ->
              beginReverseChange(
                  change, updated.applyMoves(change, shardId, cluster.checker.partitionRows));
          default -> updated;
        });
    if (operation.action() == ShardAction.PREPARE) {
      handoff.recordPreparation(operation.changeId());
    }
    if (operation.action() == ShardAction.BEGIN
        || (operation.action() == ShardAction.REVISE_MOVES && change.plan().isTarget(shardId))) {
      copiedChangeIds.remove(operation.changeId());
      startCopy(operation.changeId());
    }
    // The reply to the commit can be lost.
    return drawResult();
  }

  /** Adds to the transaction of a swap the start of the reverse change, if there is one. */
  private ShardData beginReverseChange(Change change, ShardData swapped) {
    if (change.plan().retention() == null) {
      return swapped;
    }
    Change reverse = cluster.checker.getChange(Retention.getReverseId(change.changeId()));
    checkInvariant(
        ShardAction.BEGIN.isLegalFrom(swapped.getMarker(reverse.changeId()).phase()),
        "P8: a shard ended a reverse change before the swap that creates its objects",
        shardId,
        reverse);
    cluster.checker.checkAction(shardId, ShardAction.BEGIN, reverse.changeId(), swapped);
    if (reverse.decision() != null) {
      cluster.scheduler.incrementCounter("swap after the end of its retention");
    }
    startCopy(reverse.changeId());
    return swapped.applyOperation(
        new Operation(reverse.changeId(), reverse.tableId(), ShardAction.BEGIN), reverse, 0, 0);
  }

  private OperationResult drawResult() {
    return cluster.profile == FaultProfile.ALL
            && cluster.scheduler.drawBoolean(0.05 / cluster.shards.size())
        ? cluster.scheduler.drawElement(RANDOM_FAULTS)
        : new OperationResult.Done();
  }

  void endModification(long tableId) {
    modifiedTableIds.remove(tableId);
  }

  void beginModification(long tableId) {
    checkInvariant(
        modifiedTableIds.add(tableId),
        "P7: two operations modify one table at once",
        shardId,
        tableId);
  }
}
