package dev.lockstep.shard.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides the WAL space of a node among its servers, by their shards' client write rates. A
 * checkpoint delays a shard's writers, so the busiest shard must have the fewest: see
 * journal/steady-baseline.md. Thread-safe.
 */
final class WalBudget {
  /** Lower rates count as this one, so quiet shards get equal shares. */
  static final double QUIET_WRITES_PER_SECOND = 2_000;

  /** A lower limit can start a checkpoint, so a short pause of the clients must not cause one. */
  private static final Duration RATE_HALF_LIFE = Duration.ofSeconds(30);

  /** Each server keeps this fraction of an equal share. */
  private static final double RESERVED_FRACTION = 0.25;

  /** The fraction of its WAL and the free space together that a raised limit can reach. */
  private static final double MAX_DISK_FRACTION = 0.6;

  /** The WAL that a crash recovery replays may take this long. */
  private static final Duration MAX_REPLAY_TIME = Duration.ofMinutes(2);

  /** Applies until a standby has measured its replay. */
  private static final double ASSUMED_REPLAY_BYTES_PER_SECOND = 128 << 20;

  private static final double REPLAY_RATE_WEIGHT = 0.25;

  /** A checkpoint starts after max_wal_size / (1 + checkpoint_completion_target) of WAL. */
  static final double MIN_COMPLETION_TARGET = 0.25;

  private static final double MAX_COMPLETION_TARGET = 0.9;

  /** The fraction of the free space that may prolong a busy server's checkpoints. */
  private static final double MAX_EXTENSION_FRACTION = 0.25;

  /** The values of max_wal_size and checkpoint_completion_target. */
  record Schedule(long maxWalBytes, double completionTarget) {}

  private record Peak(double writesPerSecond, long nanos) {}

  private final long equalShareBytes;
  private final Map<Integer, Peak> peaks = new HashMap<>();
  private final Map<Integer, Double> replayRates = new HashMap<>();

  WalBudget(long equalShareBytes) {
    this.equalShareBytes = equalShareBytes;
  }

  synchronized void recordRate(int shardId, double writesPerSecond, long nowNanos) {
    peaks.put(shardId, new Peak(Math.max(writesPerSecond, getRate(shardId, nowNanos)), nowNanos));
  }

  synchronized void recordReplayRate(int shardId, double bytesPerSecond) {
    double previous = replayRates.getOrDefault(shardId, ASSUMED_REPLAY_BYTES_PER_SECOND);
    replayRates.put(shardId, previous + REPLAY_RATE_WEIGHT * (bytesPerSecond - previous));
  }

  /**
   * Returns the schedule of the server of {@code shardId}; see {@link #computeLimitBytes}.
   *
   * <p>The checkpointer keeps pace with the WAL, so it would write fastest during the burst of page
   * images that a checkpoint causes. A busy server therefore gets spare disk space for a longer
   * write phase, at the same distance between checkpoints: see journal/write-stalls.md.
   */
  synchronized Schedule computeSchedule(
      int shardId, Map<Integer, Long> walBytes, long freeDiskBytes, long nowNanos) {
    double replayableBytes =
        replayRates.getOrDefault(shardId, ASSUMED_REPLAY_BYTES_PER_SECOND)
            * MAX_REPLAY_TIME.toSeconds();
    double limitBytes =
        Math.min(
            (double) computeLimitBytes(shardId, walBytes, freeDiskBytes, nowNanos),
            replayableBytes);
    if (getRate(shardId, nowNanos) <= QUIET_WRITES_PER_SECOND) {
      return new Schedule(Math.round(limitBytes), MIN_COMPLETION_TARGET);
    }
    double distanceBytes = limitBytes / (1 + MIN_COMPLETION_TARGET);
    double spareBytes =
        Math.max(0, freeDiskBytes + walBytes.getOrDefault(shardId, 0L) - limitBytes);
    double maxWalBytes =
        Math.min(
            Math.min(limitBytes + MAX_EXTENSION_FRACTION * spareBytes, replayableBytes),
            distanceBytes * (1 + MAX_COMPLETION_TARGET));
    return new Schedule(Math.round(maxWalBytes), maxWalBytes / distanceBytes - 1);
  }

  /**
   * Returns the share of the WAL space of the server of {@code shardId}.
   *
   * @param walBytes the size of each server's WAL directory, by shard id
   */
  synchronized long computeLimitBytes(
      int shardId, Map<Integer, Long> walBytes, long freeDiskBytes, long nowNanos) {
    long totalBytes = equalShareBytes * walBytes.size();
    double totalRate = walBytes.keySet().stream().mapToDouble(id -> getRate(id, nowNanos)).sum();
    double shareBytes =
        RESERVED_FRACTION * equalShareBytes
            + (1 - RESERVED_FRACTION) * totalBytes * getRate(shardId, nowNanos) / totalRate;
    long ownBytes = walBytes.getOrDefault(shardId, 0L);
    // A server that was busy frees its space only at later checkpoints.
    long otherBytes = walBytes.values().stream().mapToLong(Long::longValue).sum() - ownBytes;
    long availableBytes =
        Math.min(
            totalBytes - otherBytes, Math.round(MAX_DISK_FRACTION * (ownBytes + freeDiskBytes)));
    return Math.min(Math.round(shareBytes), Math.max(equalShareBytes, availableBytes));
  }

  private double getRate(int shardId, long nowNanos) {
    Peak peak = peaks.getOrDefault(shardId, new Peak(0, nowNanos));
    double halfLifeCount = (double) (nowNanos - peak.nanos()) / RATE_HALF_LIFE.toNanos();
    return Math.max(QUIET_WRITES_PER_SECOND, peak.writesPerSecond() / Math.pow(2, halfLifeCount));
  }
}
