package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CommandResult.LeaseGranted;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.TimelineEvent;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Grants and renews the coordinator lease. Runs on the state machine's thread. */
final class LeaseHandler {

  private final MetadataState state;

  LeaseHandler(MetadataState state) {
    this.state = state;
  }

  CommandResult apply(LeaseCommand command) {
    return switch (command) {
      case LeaseCommand.AcquireLease acquire -> acquireLease(acquire);
      case LeaseCommand.RenewLease renew -> renewLease(renew);
      case LeaseCommand.AdvanceClock advance -> advanceClock(advance);
    };
  }

  static Rejected rejectEpoch(long epoch, CoordinatorLease lease) {
    return new Rejected(
        RejectionCode.STALE_EPOCH, "epoch " + epoch + " is not the current epoch " + lease.epoch());
  }

  private CommandResult acquireLease(LeaseCommand.AcquireLease command) {
    CoordinatorLease lease = state.lease;
    if (lease.equals(command.observed())) {
      state.lease =
          new CoordinatorLease(lease.epoch() + 1, command.candidate(), command.requestId(), 0);
      state.recordClusterEvent(
          command.timestampMillis(), TimelineEvent.Kind.TAKEOVER, command.candidate());
    } else if (!lease.isHeldBy(command.candidate(), command.requestId())) {
      return new Rejected(
          RejectionCode.LEASE_HELD, lease.holder() + " holds the lease in epoch " + lease.epoch());
    }
    return new LeaseGranted(state.lease.epoch());
  }

  private CommandResult renewLease(LeaseCommand.RenewLease command) {
    CoordinatorLease lease = state.lease;
    if (command.epoch() != lease.epoch()) {
      return rejectEpoch(command.epoch(), lease);
    }
    if (command.renewalCount() > lease.renewalCount()) {
      state.lease =
          new CoordinatorLease(
              lease.epoch(), lease.holder(), lease.requestId(), command.renewalCount());
      updateTimers(command.elapsedMillis(), command.unreachableShardIds());
    }
    return new LeaseGranted(lease.epoch());
  }

  private CommandResult advanceClock(LeaseCommand.AdvanceClock command) {
    if (command.observedClockMillis() != state.quorumClockMillis) {
      return new Rejected(
          RejectionCode.INVALID_STATE,
          "observedClockMillis %d is not the quorum clock %d"
              .formatted(command.observedClockMillis(), state.quorumClockMillis));
    }
    // A step of at least 1 ms rejects duplicates, and gives a restarted timer another start.
    updateTimers(Math.max(command.elapsedMillis(), 1), command.unreachableShardIds());
    return new CommandResult.Accepted(state.catalog.version());
  }

  private void updateTimers(long elapsedMillis, List<Integer> unreachableShardIds) {
    state.quorumClockMillis += Math.clamp(elapsedMillis, 0, ProtocolTimeouts.MAX_CLOCK_STEP_MILLIS);
    Map<Integer, Long> unreachable = new TreeMap<>();
    for (int shardId : unreachableShardIds) {
      unreachable.put(
          shardId, state.unreachableSinceMillis.getOrDefault(shardId, state.quorumClockMillis));
    }
    state.unreachableSinceMillis = Collections.unmodifiableMap(unreachable);
  }
}
