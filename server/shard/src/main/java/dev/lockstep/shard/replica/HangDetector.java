package dev.lockstep.shard.replica;

import dev.lockstep.postgres.server.ProcessActivity;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a process that does not run at all from a slow one, while the caller waits for it.
 * It counts samples, so that a pause of the whole node is no hang. Not thread-safe.
 */
final class HangDetector {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final Supplier<ProcessActivity> sampler;
  private final int maxIdleSampleCount;
  private long sampledNanos = System.nanoTime();
  private @Nullable ProcessActivity lastActivity;
  private int idleSampleCount;

  HangDetector(Supplier<ProcessActivity> sampler, Duration timeout) {
    this.sampler = sampler;
    this.maxIdleSampleCount = (int) timeout.dividedBy(SAMPLE_INTERVAL);
  }

  /** Takes a sample if one is due, and returns whether the process has not run for the timeout. */
  boolean pollHung() {
    if (System.nanoTime() - sampledNanos >= SAMPLE_INTERVAL.toNanos()) {
      sampledNanos = System.nanoTime();
      ProcessActivity activity = sampler.get();
      idleSampleCount = activity.equals(lastActivity) ? idleSampleCount + 1 : 0;
      lastActivity = activity;
    }
    return idleSampleCount >= maxIdleSampleCount;
  }
}
