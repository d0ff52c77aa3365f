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

  private record Peak(double writesPerSecond, long nanos) {}

  private final long equalShareBytes;
  private final Map<Integer, Peak> peaks = new HashMap<>();

  WalBudget(long equalShareBytes) {
    this.equalShareBytes = equalShareBytes;
  }

  synchronized void recordRate(int shardId, double writesPerSecond, long nowNanos) {
    peaks.put(shardId, new Peak(Math.max(writesPerSecond, getRate(shardId, nowNanos)), nowNanos));
  }

  /**
   * Returns the max_wal_size of the server of {@code shardId}.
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
