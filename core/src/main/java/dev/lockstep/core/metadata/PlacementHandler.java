package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.PlacementCommand.CompleteElections;
import dev.lockstep.core.metadata.PlacementCommand.ElectionResult;
import dev.lockstep.core.metadata.PlacementCommand.ElectionStart;
import dev.lockstep.core.metadata.PlacementCommand.InitializeTopology;
import dev.lockstep.core.metadata.PlacementCommand.RecordPositions;
import dev.lockstep.core.metadata.PlacementCommand.ReplicatedPosition;
import dev.lockstep.core.metadata.PlacementCommand.RequireStandby;
import dev.lockstep.core.metadata.PlacementCommand.StartElections;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.TimelineEvent;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Applies placement commands. Runs on the state machine's thread. */
final class PlacementHandler {
  private final MetadataState state;

  PlacementHandler(MetadataState state) {
    this.state = state;
  }

  CommandResult apply(PlacementCommand command) {
    return switch (command) {
      case InitializeTopology initialize -> initializeTopology(initialize);
      case StartElections start -> applyInEpoch(start.epoch(), () -> startElections(start));
      case CompleteElections complete ->
          applyInEpoch(complete.epoch(), () -> complete.results().forEach(this::completeElection));
      case RequireStandby require -> requireStandby(require);
      case PlacementCommand.AcceptDataLoss loss -> acceptDataLoss(loss);
      case PlacementCommand.FinishLossRepair repair -> {
        state.recordClusterEvent(
            repair.timestampMillis(),
            TimelineEvent.Kind.FAILOVER,
            TimelineEvent.formatRepair(repair.shardId()));
        yield state.acceptCommand();
      }
      case RecordPositions record -> {
        record.positions().forEach(this::recordPosition);
        yield state.acceptCommand();
      }
    };
  }

  /** Returns whether the shard already has a position in the term of {@code replicated}. */
  boolean continuesTerm(ReplicatedPosition replicated) {
    int shardId = replicated.shardId();
    return shardId >= 0
        && shardId < state.placements.size()
        && state.placements.get(shardId).replicatedPosition().term()
            == replicated.position().term();
  }

  private CommandResult requireStandby(RequireStandby command) {
    boolean updated =
        updatePlacement(
            command.shardId(),
            placement ->
                placement.term() == command.term()
                    && placement.replicatedPosition().term() == command.term(),
            placement -> placement.withRequiredStandby(command.required()));
    return updated
        ? state.acceptCommand()
        : new CommandResult.Rejected(
            RejectionCode.STALE_EPOCH,
            "shard %d does not serve in term %d".formatted(command.shardId(), command.term()));
  }

  private CommandResult acceptDataLoss(PlacementCommand.AcceptDataLoss loss) {
    if (!updatePlacement(
        loss.shardId(),
        placement ->
            placement.term() == loss.term()
                && placement.primary() == null
                && placement.replicas().contains(loss.nodeName()),
        placement -> placement.withOnlyCopy(loss.nodeName(), loss.position()))) {
      return new CommandResult.Rejected(
          RejectionCode.INVALID_ARGUMENT,
          "shard %d has no open election in term %d".formatted(loss.shardId(), loss.term()));
    }
    state.recordClusterEvent(
        loss.timestampMillis(),
        TimelineEvent.Kind.FAILOVER,
        "shard %d, term %d: %s after %s%s"
            .formatted(
                loss.shardId(),
                loss.term(),
                TimelineEvent.DATA_LOSS_TEXT,
                loss.position(),
                loss.awaitsRepair() ? TimelineEvent.PENDING_REPAIR_TEXT : ""));
    return state.acceptCommand();
  }

  private CommandResult initializeTopology(InitializeTopology command) {
    if (state.placements.isEmpty()) {
      for (List<String> replicas : command.replicaSets()) {
        state.placements.add(ShardPlacement.createUninitialized(state.placements.size(), replicas));
      }
    }
    return state.acceptCommand();
  }

  private CommandResult applyInEpoch(long epoch, Runnable action) {
    if (epoch != state.lease.epoch()) {
      return new CommandResult.Rejected(
          RejectionCode.STALE_EPOCH,
          "epoch %d is not the current epoch %d".formatted(epoch, state.lease.epoch()));
    }
    action.run();
    return state.acceptCommand();
  }

  private void startElections(StartElections command) {
    for (ElectionStart start : command.elections()) {
      boolean started =
          updatePlacement(
              start.shardId(),
              placement ->
                  placement.isInitialized()
                      && placement.term() == start.expectedTerm()
                      && placement.term() < start.newTerm(),
              placement -> placement.withElection(start.newTerm()));
      if (started) {
        state.recordClusterEvent(
            command.timestampMillis(),
            TimelineEvent.Kind.FAILOVER,
            "shard %d, term %d: %s".formatted(start.shardId(), start.newTerm(), start.reason()));
      }
    }
  }

  private void completeElection(ElectionResult result) {
    updatePlacement(
        result.shardId(),
        placement ->
            placement.term() == result.term()
                && placement.primary() == null
                && placement.replicas().contains(result.primary())
                && result.position().isAtLeast(placement.replicatedPosition()),
        placement -> placement.withPrimary(result.primary(), result.position()));
  }

  private void recordPosition(ReplicatedPosition replicated) {
    updatePlacement(
        replicated.shardId(),
        placement ->
            placement.term() == replicated.position().term()
                && placement.primary() != null
                && placement.replicas().contains(replicated.nodeName()),
        placement -> placement.withReplicaPosition(replicated.nodeName(), replicated.position()));
  }

  private boolean updatePlacement(
      int shardId, Predicate<ShardPlacement> precondition, UnaryOperator<ShardPlacement> update) {
    if (shardId < 0
        || shardId >= state.placements.size()
        || !precondition.test(state.placements.get(shardId))) {
      return false;
    }
    state.placements.set(shardId, update.apply(state.placements.get(shardId)));
    return true;
  }
}
