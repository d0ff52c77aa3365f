package dev.lockstep.core;

/** The highest recent delay, which decays linearly to zero over a window. Not thread-safe. */
public final class DecayingPeak {
  private final long maxMillis;
  private final long windowMillis;
  private long peakMillis;
  private long recordedAtMillis;

  public DecayingPeak(long maxMillis, long windowMillis) {
    this.maxMillis = maxMillis;
    this.windowMillis = windowMillis;
  }

  public void recordSample(long sampleMillis, long nowMillis) {
    if (sampleMillis >= getValue(nowMillis)) {
      peakMillis = Math.min(sampleMillis, maxMillis);
      recordedAtMillis = nowMillis;
    }
  }

  public long getValue(long nowMillis) {
    long remainingMillis = Math.max(0, windowMillis - (nowMillis - recordedAtMillis));
    return peakMillis * remainingMillis / windowMillis;
  }
}
