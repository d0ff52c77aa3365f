package dev.lockstep.shard.isolation;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a {@link FreezePolicy} to a cgroup, on two platform threads of its own. It stops the
 * sources of dirty pages before a disk's queue has grown. Thread-safe.
 */
final class FlushGate implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FlushGate.class);
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(1);

  private final FlushProbe probe;
  private final @Nullable BulkCgroup cgroup;
  private final BooleanSupplier suspension;
  private final Thread freezer;
  private volatile boolean stopped;
  private volatile boolean congested;

  /** Starts the gate. Without {@code cgroup} it only reports {@link #isCongested}. */
  FlushGate(FlushProbe probe, @Nullable BulkCgroup cgroup, BooleanSupplier suspension) {
    this.suspension = suspension;
    this.probe = probe;
    this.cgroup = cgroup;
    Thread.ofPlatform().daemon().name("flush probe").start(this::runProbes);
    freezer = Thread.ofPlatform().daemon().name("flush gate").start(this::runFreezer);
  }

  boolean isCongested() {
    return congested;
  }

  private void runProbes() {
    try {
      probe.runProbes(() -> stopped);
    } catch (IOException failure) {
      LOG.warn("cannot probe the disk, so bulk work is not gated: {}", failure.toString());
      stopped = true;
    }
  }

  private void runFreezer() {
    FreezePolicy policy = new FreezePolicy(System.nanoTime());
    try {
      while (!stopped) {
        long startNanos = probe.getStartNanos();
        long nowNanos = System.nanoTime();
        long usualNanos = probe.getUsualNanos();
        long outstandingNanos = startNanos == 0 ? 0 : nowNanos - startNanos;
        setCongested(
            suspension.getAsBoolean()
                ? policy.pollSuspended(nowNanos)
                : policy.pollFrozen(nowNanos, outstandingNanos, usualNanos));
        long nextStartNanos = Math.max(nowNanos, probe.getNextStartNanos());
        LockSupport.parkNanos(
            policy.computePollDelayNanos(
                nowNanos, startNanos == 0 ? nextStartNanos : startNanos, usualNanos));
      }
      setCongested(false);
    } catch (IOException failure) {
      LOG.warn("cannot freeze or thaw bulk work: {}", failure.toString());
      congested = false;
    }
  }

  private void setCongested(boolean value) throws IOException {
    if (value != congested && cgroup != null) {
      cgroup.setFrozen(value);
    }
    congested = value;
  }

  /** Thaws the cgroup. It does not wait for an outstanding flush. */
  @Override
  public void close() {
    stopped = true;
    LockSupport.unpark(freezer);
    while (freezer.isAlive()) {
      LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
    }
  }
}
