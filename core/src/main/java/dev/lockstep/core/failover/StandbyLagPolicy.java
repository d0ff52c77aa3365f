package dev.lockstep.core.failover;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Decides when bulk work must wait for a standby. A new primary confirms no write until both
 * standbys have replayed their WAL, so the slowest one bounds the duration of a failover.
 *
 * <p>No standby delays bulk work indefinitely: one that replays nothing is ignored until it
 * advances, and one whose lag does not decrease is ignored in every second window. Times are
 * monotonic milliseconds. Not thread-safe.
 */
public final class StandbyLagPolicy {
  /** The lag that is acceptable at any replay rate. */
  public static final long MIN_LAG_LIMIT_BYTES = 32L << 20;

  /** Below the failure detection timeout, during which the replay continues. */
  static final long MAX_REPLAY_MILLIS = 1_000;

  static final long STALL_TIMEOUT_MILLIS = 10_000;
  static final long CONVERGENCE_WINDOW_MILLIS = 30_000;

  private static final long RATE_WINDOW_MILLIS = 500;
  private static final double CONVERGENCE_RATIO = 0.9;

  /** One observation of a connected standby. */
  public record Sample(String standbyName, long replayedLsn, long lagBytes) {}

  private static final class History {
    private Sample rateSample;
    private long rateSampleMillis;
    private long bytesPerMilli;
    private long progressMillis;
    private long windowStartMillis;
    private long windowPeakLagBytes;
    private boolean lagging;
    private boolean exempt;

    History(Sample sample, long nowMillis) {
      rateSample = sample;
      rateSampleMillis = nowMillis;
      progressMillis = nowMillis;
    }

    boolean requiresDelay(Sample sample, long nowMillis) {
      updateRate(sample, nowMillis);
      if (sample.lagBytes() <= Math.max(MIN_LAG_LIMIT_BYTES, bytesPerMilli * MAX_REPLAY_MILLIS)) {
        progressMillis = nowMillis;
        lagging = false;
        return false;
      }
      // The previous sample can be from an earlier change, so the window starts with this one.
      if (!lagging) {
        lagging = true;
        startWindow(sample, nowMillis, false);
      }
      // A running index build adds lag after the delay has started.
      windowPeakLagBytes = Math.max(windowPeakLagBytes, sample.lagBytes());
      if (nowMillis - windowStartMillis >= CONVERGENCE_WINDOW_MILLIS) {
        boolean converges = sample.lagBytes() <= CONVERGENCE_RATIO * windowPeakLagBytes;
        startWindow(sample, nowMillis, !exempt && !converges);
      }
      return !exempt && nowMillis - progressMillis < STALL_TIMEOUT_MILLIS;
    }

    private void updateRate(Sample sample, long nowMillis) {
      if (nowMillis - rateSampleMillis >= RATE_WINDOW_MILLIS) {
        long replayedBytes = sample.replayedLsn() - rateSample.replayedLsn();
        bytesPerMilli = replayedBytes / (nowMillis - rateSampleMillis);
        progressMillis = replayedBytes > 0 ? nowMillis : progressMillis;
        rateSample = sample;
        rateSampleMillis = nowMillis;
      }
    }

    private void startWindow(Sample sample, long nowMillis, boolean exemptInWindow) {
      windowStartMillis = nowMillis;
      windowPeakLagBytes = sample.lagBytes();
      exempt = exemptInWindow;
    }
  }

  /** A history outlives its connection, so that a standby in a crash loop gains no new timeout. */
  private final Map<String, History> histories = new HashMap<>();

  /** Returns the largest lag in {@code samples} for which bulk work must wait. */
  public OptionalLong findExcessiveLag(List<Sample> samples, long nowMillis) {
    long maxLagBytes = 0;
    for (Sample sample : samples) {
      History history =
          histories.computeIfAbsent(sample.standbyName(), _ -> new History(sample, nowMillis));
      if (history.requiresDelay(sample, nowMillis)) {
        maxLagBytes = Math.max(maxLagBytes, sample.lagBytes());
      }
    }
    return maxLagBytes == 0 ? OptionalLong.empty() : OptionalLong.of(maxLagBytes);
  }
}
