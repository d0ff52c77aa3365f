package dev.lockstep.core.coordinator;

import dev.lockstep.core.model.CoordinatorLease;
import java.util.Optional;

/**
 * Watches one value of the lease, and decides when its holder has stopped renewing it. A wrong
 * decision costs a takeover and never affects safety. Not thread-safe.
 */
final class LeaseMonitor {
  /** The time without a renewal after which the holder is probed. */
  private static final long SUSPICION_MILLIS = 500;

  private static final long UNRESPONSIVE_HOLDER_TIMEOUT_MILLIS = 2_000;

  /** An active holder is usually waiting for slow metadata writes, as its successor would. */
  private static final long ACTIVE_HOLDER_TIMEOUT_MILLIS = 6_000;

  /** A longer gap between views is a metadata outage, during which the holder could not renew. */
  private static final long MAX_OBSERVATION_GAP_MILLIS = 400;

  private final CoordinatorLease lease;
  private final CoordinatorEnvironment environment;
  private final CallSchedule probeSchedule = new CallSchedule();
  private long observedAtMillis;
  private long unchangedMillis;
  private long timeoutMillis = UNRESPONSIVE_HOLDER_TIMEOUT_MILLIS;

  LeaseMonitor(CoordinatorLease lease, CoordinatorEnvironment environment) {
    this.lease = lease;
    this.environment = environment;
    this.observedAtMillis = environment.getMonotonicMillis();
  }

  boolean hasExpired() {
    return lease.holder() == null || unchangedMillis >= timeoutMillis;
  }

  /** Returns this monitor if {@code current} is the lease that it watches, or else a new one. */
  LeaseMonitor observeLease(CoordinatorLease current) {
    if (!current.equals(lease)) {
      return new LeaseMonitor(current, environment);
    }
    long nowMillis = environment.getMonotonicMillis();
    unchangedMillis += Math.min(nowMillis - observedAtMillis, MAX_OBSERVATION_GAP_MILLIS);
    observedAtMillis = nowMillis;
    String holder = lease.holder();
    // Before its first renewal, a holder may not know yet that it was granted the lease.
    if (holder != null
        && lease.renewalCount() > 0
        && unchangedMillis >= SUSPICION_MILLIS
        && probeSchedule.tryStartCall(nowMillis)) {
      environment.probeHolder(holder, this::receiveStatus);
    }
    return this;
  }

  private void receiveStatus(Optional<HolderStatus> reply) {
    probeSchedule.completeCall(environment.getMonotonicMillis());
    timeoutMillis =
        reply
            .map(
                status ->
                    status == HolderStatus.ACTIVE ? ACTIVE_HOLDER_TIMEOUT_MILLIS : SUSPICION_MILLIS)
            .orElse(UNRESPONSIVE_HOLDER_TIMEOUT_MILLIS);
  }
}
