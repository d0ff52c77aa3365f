package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.CoordinatorLease;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator candidate: it polls the metadata, takes the lease over when the holder stops
 * renewing it, and runs a {@link LeaseHolder} for each epoch that it is granted.
 *
 * <p>The lease timing affects only availability. Safety follows from the epoch that the metadata
 * and the shards check.
 *
 * <p>Not thread-safe: all methods and all callbacks of the environment run on one thread.
 */
public final class Coordinator {
  private static final long VIEW_INTERVAL_MILLIS = 100;
  private static final long STANDBY_VIEW_INTERVAL_MILLIS = 250;
  private static final long RESIGNATION_MILLIS = 30_000;

  /** How much longer than the other candidates a resigned one waits for a renewal. */
  private static final long RESIGNED_TAKEOVER_DELAY_MILLIS = 5_000;

  private final String nodeName;
  private final long incarnationId;
  private final CoordinatorEnvironment environment;
  private final CallSchedule viewSchedule = new CallSchedule();
  private final CallSchedule acquireSchedule = new CallSchedule();

  private @Nullable CoordinatorView view;
  private @Nullable LeaseHolder holder;
  private long lastHeldEpoch;
  private long resignedUntilMillis = Long.MIN_VALUE;
  private boolean renewalsDelayed;
  private final LeaseMonitor leaseMonitor;

  /** Creates a candidate; {@code incarnationId} must differ between starts of the same node. */
  public Coordinator(String nodeName, long incarnationId, CoordinatorEnvironment environment) {
    this.nodeName = nodeName;
    this.incarnationId = incarnationId;
    this.environment = environment;
    this.leaseMonitor = new LeaseMonitor(environment);
  }

  /**
   * Sends every request that is due. Call it after callbacks have run, and at least every 100 ms.
   */
  public void sendDueRequests() {
    long nowMillis = environment.getMonotonicMillis();
    if (viewSchedule.tryStartCall(nowMillis)) {
      environment.readView(this::receiveView);
    }
    if (view == null) {
      return;
    }
    if (holder != null && holder.hasLostLease()) {
      holder = null;
    }
    if (holder != null) {
      holder.sendDueRequests(view, renewalsDelayed);
    } else if (isAvailable(view.lease(), nowMillis) && acquireSchedule.tryStartCall(nowMillis)) {
      environment.executeCommand(
          new LeaseCommand.AcquireLease(
              nodeName, incarnationId, view.lease(), environment.getWallClockMillis()),
          _ -> {
            acquireSchedule.completeCall(environment.getMonotonicMillis() + VIEW_INTERVAL_MILLIS);
            viewSchedule.expediteNextCall();
          });
    }
  }

  /** Stops renewing the lease, and gives the other candidates precedence for 30 s. */
  public void resignLease() {
    holder = null;
    resignedUntilMillis = environment.getMonotonicMillis() + RESIGNATION_MILLIS;
  }

  /**
   * While {@code delayed} is true, a holder renews so rarely that any running candidate takes over.
   * Without one, it keeps its epoch.
   */
  public void setRenewalsDelayed(boolean delayed) {
    renewalsDelayed = delayed;
  }

  /** Returns the epoch under which this candidate acts, or 0 if it does not hold the lease. */
  public long getHeldEpoch() {
    return holder == null ? 0 : lastHeldEpoch;
  }

  /** Returns whether another candidate's lease is overdue, so that this one may soon take over. */
  public boolean expectsTakeover() {
    return holder == null && leaseMonitor.isRenewalOverdue();
  }

  /** Returns the progress of an unfinished change, if this candidate holds the lease. */
  public Optional<ChangeProgress> findProgress(String changeId, boolean includeShards) {
    return holder == null
        ? Optional.empty()
        : holder.findDriver(changeId).map(driver -> driver.summarizeProgress(includeShards));
  }

  /** Returns the progress of all unfinished changes, if this candidate holds the lease. */
  public List<ChangeProgress> listProgress() {
    return view == null
        ? List.of()
        : view.changes().stream()
            .flatMap(active -> findProgress(active.change().changeId(), false).stream())
            .toList();
  }

  private boolean isAvailable(CoordinatorLease lease, long nowMillis) {
    return nowMillis < resignedUntilMillis
        ? leaseMonitor.hasExpired(RESIGNED_TAKEOVER_DELAY_MILLIS)
        : lease.isHeldBy(nodeName, incarnationId) || leaseMonitor.hasExpired(0);
  }

  private void receiveView(Optional<CoordinatorView> reply) {
    long nowMillis = environment.getMonotonicMillis();
    viewSchedule.completeCall(
        nowMillis + (holder == null ? STANDBY_VIEW_INTERVAL_MILLIS : VIEW_INTERVAL_MILLIS));
    if (reply.isEmpty()) {
      return;
    }
    CoordinatorLease lease = reply.get().lease();
    leaseMonitor.observeLease(lease);
    view = reply.get();
    if (!lease.isHeldBy(nodeName, incarnationId)) {
      holder = null;
    } else if (lease.epoch() > lastHeldEpoch) {
      lastHeldEpoch = lease.epoch();
      holder = new LeaseHolder(view, environment, viewSchedule::expediteNextCall);
    }
  }
}
