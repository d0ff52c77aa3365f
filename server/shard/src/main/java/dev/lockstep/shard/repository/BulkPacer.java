package dev.lockstep.shard.repository;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.change.throttle.BulkGrant;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Makes one stream of a repository share the host's copy rate with its changes. Not thread-safe.
 */
public final class BulkPacer {
  private static final int STEP_BYTES = 1 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final HostScheduler scheduler;
  private final BackendIsolation isolation;
  private final HostScheduler.Demand demand =
      new HostScheduler.Demand(UUID.randomUUID().toString(), ChangeControls.DEFAULT, 0, true, null);
  private long unpacedBytes;

  public BulkPacer(HostScheduler scheduler, BackendIsolation isolation) {
    this.scheduler = scheduler;
    this.isolation = isolation;
  }

  /** Waits until the host admits {@code byteCount} more bytes. */
  public void awaitAdmission(long byteCount) throws InterruptedException {
    unpacedBytes += byteCount;
    if (unpacedBytes < STEP_BYTES) {
      return;
    }
    while (isolation.isDiskCongested() || !scheduler.tryStartCopy()) {
      Thread.sleep(POLL_INTERVAL);
    }
    BulkGrant grant = scheduler.requestGrant(demand, false);
    TimeUnit.NANOSECONDS.sleep(
        scheduler.reserveCopyTime(grant.computeCopyNanos(unpacedBytes), false));
    unpacedBytes = 0;
  }
}
