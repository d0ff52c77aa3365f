package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CommandResult.LeaseGranted;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.TimelineEvent;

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
    }
    return new LeaseGranted(lease.epoch());
  }
}
