package dev.lockstep.core.coordinator;

import static dev.lockstep.core.model.ProtocolTimeouts.MAX_TAKEOVER_TIMEOUT_MILLIS;

import dev.lockstep.core.DecayingPeak;
import dev.lockstep.core.model.CoordinatorLease;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the holder has stopped renewing the lease. A wrong decision costs a takeover and
 * never affects safety. Not thread-safe.
 *
 * <p>An overload that delays one holder delays its successor too. So the timeout of a holder that
 * does not answer is a multiple of the longest recent wait for a renewal or a takeover.
 */
final class LeaseMonitor {
  /** The time without a renewal after which the holder is probed. */
  private static final long SUSPICION_MILLIS = 500;

  private static final long MIN_UNRESPONSIVE_TIMEOUT_MILLIS = 2_000;
  private static final long TIMEOUT_PER_DELAY = 4;
  private static final long DELAY_WINDOW_MILLIS = 120_000;

  /** A longer gap between views is a metadata outage, during which the holder could not renew. */
  private static final long MAX_OBSERVATION_GAP_MILLIS = 400;

  private final CoordinatorEnvironment environment;
  private final DecayingPeak renewalDelay =
      new DecayingPeak(MAX_TAKEOVER_TIMEOUT_MILLIS / TIMEOUT_PER_DELAY, DELAY_WINDOW_MILLIS);
  private CallSchedule probeSchedule = new CallSchedule();
  private CoordinatorLease lease = CoordinatorLease.NONE;
  private long observedAtMillis;
  private long unchangedMillis;

  /** The holder's last answer since it renewed the lease. */
  private @Nullable HolderStatus holderStatus;

  LeaseMonitor(CoordinatorEnvironment environment) {
    this.environment = environment;
    this.observedAtMillis = environment.getMonotonicMillis();
  }

  boolean hasExpired(long extraMillis) {
    return lease.holder() == null || unchangedMillis >= getTimeoutMillis() + extraMillis;
  }

  boolean isRenewalOverdue() {
    return unchangedMillis >= SUSPICION_MILLIS;
  }

  void observeLease(CoordinatorLease current) {
    long nowMillis = environment.getMonotonicMillis();
    long gapMillis = Math.min(nowMillis - observedAtMillis, MAX_OBSERVATION_GAP_MILLIS);
    observedAtMillis = nowMillis;
    if (!current.equals(lease)) {
      renewalDelay.recordSample(unchangedMillis, nowMillis);
      lease = current;
      unchangedMillis = 0;
      holderStatus = null;
      probeSchedule = new CallSchedule();
      return;
    }
    unchangedMillis += gapMillis;
    String holder = lease.holder();
    // Before its first renewal, a holder may not know yet that it was granted the lease.
    if (holder != null
        && lease.renewalCount() > 0
        && unchangedMillis >= SUSPICION_MILLIS
        && probeSchedule.tryStartCall(nowMillis)) {
      environment.probeHolder(
          holder,
          reply -> {
            if (current.equals(lease)) {
              probeSchedule.completeCall(environment.getMonotonicMillis());
              reply.ifPresent(status -> holderStatus = status);
            }
          });
    }
  }

  private long getTimeoutMillis() {
    if (holderStatus == null) {
      return Math.clamp(
          TIMEOUT_PER_DELAY * renewalDelay.getValue(observedAtMillis),
          MIN_UNRESPONSIVE_TIMEOUT_MILLIS,
          MAX_TAKEOVER_TIMEOUT_MILLIS);
    }
    // An active holder is usually waiting for slow metadata writes, as its successor would.
    return holderStatus == HolderStatus.ACTIVE ? MAX_TAKEOVER_TIMEOUT_MILLIS : SUSPICION_MILLIS;
  }
}
