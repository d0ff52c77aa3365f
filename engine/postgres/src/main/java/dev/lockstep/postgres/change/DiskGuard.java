package dev.lockstep.postgres.change;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one change out of the clients' reserve on every disk of its shard. In a shortage it has the
 * WAL reclaimed, and bulk work waits. The change fails only if the reserve is in use and the
 * change's files are larger than the remaining space. Thread-safe. See journal/full-disk.md.
 */
public final class DiskGuard {
  /** The free space that a change leaves to client writes and WAL. */
  public static final long RESERVE_BYTES = 512L << 20;

  /** Bulk work stops at least this far above the reserve, so that clients can write meanwhile. */
  public static final long MIN_MARGIN_BYTES = 64L << 20;

  private static final Logger LOG = LoggerFactory.getLogger(DiskGuard.class);

  /** The more work an abort would discard, the longer a change can wait. */
  private static final int COPIED_BYTES_TO_MARGIN_RATIO = 20;

  private static final long MAX_MARGIN_BYTES = 4L << 30;

  /** A standby's sample is old, so the consumption of this period is expected once more. */
  private static final Duration FORECAST_PERIOD = Duration.ofSeconds(2);

  private static final long MAX_FORECAST_BYTES = 2L << 30;

  /** A copied byte is written to the table and to the WAL. */
  private static final int WRITTEN_TO_COPIED_RATIO = 2;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration WAIT_LIFETIME = Duration.ofSeconds(1);

  /** The time until a sample shows the space that a checkpoint or a canceled statement freed. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  /** A failure waits for checkpoints at most this long, and not at all below the critical space. */
  private static final Duration MAX_RECLAIM_TIME = Duration.ofSeconds(30);

  private static final long CRITICAL_BYTES = RESERVE_BYTES / 8;

  /** An abort that frees less than one WAL segment does not help the clients. */
  private static final long MIN_FREED_BYTES = 16L << 20;

  private static final Duration MIN_REBUILD_DELAY = Duration.ofSeconds(30);
  private static final Duration MAX_REBUILD_DELAY = Duration.ofHours(1);

  /** Measuring a table would wait for its stream, which ends in a shortage. */
  private static final String QUERY_CHANGE_BYTES =
      """
      SELECT coalesce(sum(pg_total_relation_size(c.oid)), 0) FROM pg_class c
      WHERE (relkind = 'r' AND relnamespace IN (SELECT oid FROM pg_namespace WHERE starts_with(nspname || '_', ? || '_') OR nspname = ?)
             OR relkind = 'i' AND starts_with(relname, ?))
        AND c.oid <> ALL (ARRAY(SELECT relation FROM pg_locks
                                WHERE mode = 'AccessExclusiveLock' AND relation IS NOT NULL))
      """;

  /** The age excludes the indexes of a new partition. */
  private static final String CANCEL_INDEX_BUILDS =
      """
      SELECT pg_cancel_backend(pid) FROM pg_stat_progress_create_index JOIN pg_stat_activity USING (pid)
      WHERE application_name = current_setting('application_name')
        AND query_start < now() - interval '400 ms' AND phase NOT LIKE 'waiting%'
      """;

  private static final String WAIT_PREFIX = "disk space on ";

  private record Sample(long nanos, long freeBytes, long copiedBytes) {}

  private record Wait(String reason, long nanos) {}

  private final ShardEnvironment environment;
  private final ChangeConnections connections;
  private final AtomicLong copiedBytes = new AtomicLong();
  private final ReentrantLock lock = new ReentrantLock();
  private volatile @Nullable Wait lastWait;

  // Guarded by lock.
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long intactReserveNanos = System.nanoTime();
  private long reclaimNanos = System.nanoTime();
  private long nextMeasurementNanos = System.nanoTime();
  private long cancellationNanos = System.nanoTime() - SETTLING_TIME.toNanos();
  private Duration rebuildDelay = Duration.ZERO;

  /** The free space in which the last canceled index builds did not fit. */
  private long insufficientBytes;

  public DiskGuard(ShardEnvironment environment, ChangeConnections connections) {
    this.environment = environment;
    this.connections = connections;
  }

  /** Describes the space for which bulk work is waiting. Never blocks. */
  public Optional<String> findWait() {
    return Optional.ofNullable(lastWait)
        .filter(wait -> isWithin(wait.nanos(), WAIT_LIFETIME))
        .map(Wait::reason);
  }

  /** Returns whether {@code wait} is a result of {@link #findWait}. */
  public static boolean describesShortage(@Nullable String wait) {
    return wait != null && wait.startsWith(WAIT_PREFIX);
  }

  /** Waits until every disk has space for {@code requiredBytes} above the reserve. */
  public void awaitSpace(long requiredBytes) throws InterruptedException {
    while (findShortage(requiredBytes).isPresent()) {
      Thread.sleep(SAMPLE_INTERVAL);
    }
  }

  /** Throws 53100 instead of waiting, for work whose client awaits its result. */
  public void requireSpace() throws SQLException {
    long freeBytes = environment.getFreeDiskBytes();
    if (freeBytes < RESERVE_BYTES + MIN_MARGIN_BYTES) {
      throw createFailure(freeBytes, "the scan requires " + formatBytes(MIN_MARGIN_BYTES));
    }
  }

  /**
   * Throws 53100 if the change's files take the reserve. A change calls it at least once a second.
   * It does not wait for space.
   */
  public void checkReserve() throws SQLException, InterruptedException {
    long freeBytes;
    lock.lockInterruptibly();
    try {
      freeBytes = sampleDisks().freeBytes();
      if (freeBytes >= RESERVE_BYTES || !isMeasurementDue(freeBytes)) {
        return;
      }
    } finally {
      lock.unlock();
    }
    long changeBytes;
    try {
      changeBytes = connections.callWithConnection(this::measureChangeBytes);
    } catch (SQLException failure) {
      LOG.debug("cannot measure the files of the change; the next call repeats it", failure);
      return;
    }
    if (changeBytes > Math.max(freeBytes, MIN_FREED_BYTES)) {
      throw createFailure(
          freeBytes, "the copies and logs of the change occupy " + formatBytes(changeBytes));
    }
  }

  void recordCopy(long byteCount) {
    copiedBytes.addAndGet(byteCount);
  }

  /** Returns the reason for which work that writes {@code requiredBytes} must wait. */
  Optional<String> findShortage(long requiredBytes) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      long freeBytes = sampleDisks().freeBytes();
      long marginBytes =
          Math.clamp(
              copiedBytes.get() / COPIED_BYTES_TO_MARGIN_RATIO, MIN_MARGIN_BYTES, MAX_MARGIN_BYTES);
      long minFreeBytes = RESERVE_BYTES + marginBytes + forecastConsumption() + requiredBytes;
      if (isWithin(cancellationNanos, rebuildDelay)) {
        minFreeBytes = Math.max(minFreeBytes, insufficientBytes + marginBytes);
      }
      if (freeBytes >= minFreeBytes) {
        return Optional.empty();
      }
      reclaimWal(minFreeBytes);
      String reason =
          "%s%s: %s are free, and %s are required, of which %s are reserved for client writes"
              .formatted(
                  WAIT_PREFIX,
                  environment.getFullestNodeName(),
                  formatBytes(freeBytes),
                  formatBytes(minFreeBytes),
                  formatBytes(RESERVE_BYTES));
      lastWait = new Wait(reason, System.nanoTime());
      return Optional.of(reason);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Cancels the index builds if they are about to reach the reserve, because they cannot wait. They
   * are repeated when more space is free than they had, or after a delay that doubles.
   */
  void guardRunningTasks() throws SQLException, InterruptedException {
    lock.lockInterruptibly();
    try {
      long expectedBytes = sampleDisks().freeBytes() - forecastConsumption() / 2;
      if (expectedBytes < RESERVE_BYTES + MIN_MARGIN_BYTES + forecastConsumption()) {
        reclaimWal(RESERVE_BYTES + MIN_MARGIN_BYTES + 2 * forecastConsumption());
      }
      if (expectedBytes >= RESERVE_BYTES || !cancelIndexBuilds()) {
        return;
      }
      if (!isWithin(cancellationNanos, SETTLING_TIME)) {
        rebuildDelay =
            Duration.ofSeconds(
                Math.clamp(
                    2 * rebuildDelay.toSeconds(),
                    MIN_REBUILD_DELAY.toSeconds(),
                    MAX_REBUILD_DELAY.toSeconds()));
        insufficientBytes = samples.getLast().freeBytes();
      }
      cancellationNanos = System.nanoTime();
      LOG.info("canceled index builds, because {} lacks space", environment.getFullestNodeName());
    } finally {
      lock.unlock();
    }
  }

  private boolean cancelIndexBuilds() throws SQLException, InterruptedException {
    return !connections
        .callWithConnection(
            connection -> Jdbc.queryList(connection, CANCEL_INDEX_BUILDS, _ -> true))
        .isEmpty();
  }

  private Sample sampleDisks() {
    if (samples.isEmpty() || !isWithin(samples.getLast().nanos(), SAMPLE_INTERVAL)) {
      long freeBytes = environment.getFreeDiskBytes();
      samples.removeIf(sample -> !isWithin(sample.nanos(), FORECAST_PERIOD));
      samples.addLast(new Sample(System.nanoTime(), freeBytes, copiedBytes.get()));
      if (freeBytes >= RESERVE_BYTES) {
        intactReserveNanos = System.nanoTime();
      }
      if (isWithin(cancellationNanos, SETTLING_TIME) && freeBytes < Long.MAX_VALUE) {
        insufficientBytes = Math.max(insufficientBytes, freeBytes);
      }
    }
    return samples.getLast();
  }

  private long forecastConsumption() {
    Sample first = samples.getFirst();
    long observedBytes = first.freeBytes() - samples.getLast().freeBytes();
    long admittedBytes = WRITTEN_TO_COPIED_RATIO * (copiedBytes.get() - first.copiedBytes());
    return Math.min(Math.max(observedBytes, admittedBytes), MAX_FORECAST_BYTES);
  }

  private void reclaimWal(long minFreeBytes) {
    if (environment.reclaimWal(minFreeBytes)) {
      reclaimNanos = System.nanoTime();
    }
  }

  private boolean isMeasurementDue(long freeBytes) {
    reclaimWal(RESERVE_BYTES);
    boolean expectsSpace =
        isWithin(intactReserveNanos, SETTLING_TIME)
            || (isWithin(reclaimNanos, SETTLING_TIME)
                && isWithin(intactReserveNanos, MAX_RECLAIM_TIME));
    if ((expectsSpace && freeBytes >= CRITICAL_BYTES)
        || System.nanoTime() - nextMeasurementNanos < 0) {
      return false;
    }
    nextMeasurementNanos = System.nanoTime() + WAIT_LIFETIME.toNanos();
    return true;
  }

  private long measureChangeBytes(Connection connection) throws SQLException {
    TableLayout layout = connections.getLayout();
    connection.setAutoCommit(false);
    Jdbc.execute(connection, "SET LOCAL lock_timeout = " + SAMPLE_INTERVAL.toMillis());
    return Jdbc.queryOne(
        connection,
        QUERY_CHANGE_BYTES,
        row -> row.getLong(1),
        layout.shadowNamespace(),
        layout.workNamespace(),
        layout.getTemporaryName(""));
  }

  private SQLException createFailure(long freeBytes, String demand) {
    return new SQLException(
        "not enough disk space: %s are free on %s, %s, and %s are reserved for client writes"
            .formatted(
                formatBytes(freeBytes),
                environment.getFullestNodeName(),
                demand,
                formatBytes(RESERVE_BYTES)),
        SqlState.DISK_FULL);
  }

  private static String formatBytes(long byteCount) {
    return (byteCount >> 20) + " MiB";
  }

  private static boolean isWithin(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos < duration.toNanos();
  }
}
