package dev.lockstep.postgres.change.throttle;

/**
 * The bulk work that a host admits.
 *
 * @param level each unit stands for 20 MiB/s of copying, and for one processor that indexes and
 *     verifies those rows; at 0 no task starts
 */
public record BulkGrant(double level) {
  public static final BulkGrant SUSPENDED = new BulkGrant(0);
  public static final BulkGrant ONE_WORKER = new BulkGrant(1);
  public static final BulkGrant UNLIMITED = new BulkGrant(Integer.MAX_VALUE);

  static final double COPY_BYTES_PER_SECOND_PER_LEVEL = 20 << 20;

  public BulkGrant limitTo(BulkGrant other) {
    return level <= other.level ? this : other;
  }

  /** On a large host the disk limits the level, so each unit gets more of the idle processors. */
  public int computeWorkerCount(int maxWorkerCount) {
    return Math.clamp(Math.round(level * Math.max(1, maxWorkerCount / 16.0)), 1, maxWorkerCount);
  }

  public int computeStreamCount(int maxWorkerCount) {
    return Math.clamp(Math.round(level), 1, maxWorkerCount);
  }

  /** Returns the least time that copying {@code byteCount} bytes may take. */
  public long computeCopyNanos(long byteCount) {
    return (long) (byteCount * 1e9 / (level * COPY_BYTES_PER_SECOND_PER_LEVEL));
  }

  /** Returns how long to stay idle after a task that took {@code busyNanos}. */
  public long computeIdleNanos(long busyNanos) {
    return level >= 1 || level == 0 ? 0 : (long) (busyNanos * (1 / level - 1));
  }
}
