package dev.lockstep.postgres.change.copy;

import static java.util.stream.Collectors.joining;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Applies one partition's log to its shadow, and keeps the log small. One thread at a time uses it.
 */
final class LogReplayer {
  /** Prepare replays a backlog of this size in a few milliseconds. */
  static final long CAUGHT_UP_ENTRY_COUNT = 500;

  private static final long ENTRIES_PER_BUCKET = 250;
  private static final int INITIAL_BUCKET_LIMIT = 4;

  /** The bucket limit rises unless a slow round shrinks the backlog to this fraction. */
  private static final double CONVERGENCE_RATIO = 0.6;

  private static final long ENTRIES_PER_SEGMENT = 20_000;
  private static final Duration CAUGHT_UP_ROUND_TIME = Duration.ofMillis(250);

  /** One round of replay, which returns its number of entries. */
  @FunctionalInterface
  interface Operation {
    long applyTo(LogReplayer replayer) throws SQLException, InterruptedException;
  }

  private final BuildContext context;
  private final PartitionTables partition;
  private final ReplayStatements statements;
  private long previousEntryCount;
  private int bucketLimit = INITIAL_BUCKET_LIMIT;
  private boolean previousRoundSlow;
  private final BacklogTrend trend = new BacklogTrend();
  private long entriesSinceRotation;
  private boolean alternateSegmentActive;
  private boolean truncationPending;

  LogReplayer(BuildContext context, PartitionTables partition) {
    this.context = context;
    this.partition = partition;
    this.statements = new ReplayStatements(partition, context.mapping());
  }

  /** Returns the indexes of those {@code partitions} whose logs have committed entries. */
  static List<Integer> findPendingLogs(Connection connection, List<PartitionTables> partitions)
      throws SQLException {
    return VerbatimSql.queryList(
        connection,
        partitions.stream()
            .map(partition -> "EXISTS (SELECT FROM " + partition.getLogTable() + ")")
            .collect(
                joining(", ", "SELECT unnest(array_positions(ARRAY[", "]::boolean[], true)) - 1")),
        row -> row.getInt(1));
  }

  /**
   * Makes the index-less shadow equal to one snapshot of the live partition, and ends the COPYING
   * phase.
   */
  void reconcileCopy() throws SQLException, InterruptedException {
    try {
      entriesSinceRotation +=
          context
              .connections()
              .callInSnapshot(
                  Durability.REPLICATED,
                  connection -> {
                    context
                        .checkpoints()
                        .advancePhase(
                            connection, partition, PartitionPhase.COPYING, PartitionPhase.INDEXING);
                    return findPendingLogs(connection, List.of(partition)).isEmpty()
                        ? 0L
                        : VerbatimSql.queryOne(
                            connection,
                            statements.buildScanningReplay(),
                            row -> row.getLong("entry_count"));
                  });
    } catch (SQLException failure) {
      throw addRowKey(failure, statements.buildScanningDelete(partition.getLogTable()));
    }
  }

  /** Replays until one round is small or quick. */
  void catchUp() throws SQLException, InterruptedException {
    previousEntryCount =
        context
            .connections()
            .callWithConnection(
                connection ->
                    VerbatimSql.queryOne(
                        connection,
                        "SELECT count(*) FROM (SELECT FROM %s LIMIT %d) entries"
                            .formatted(partition.getLogTable(), ENTRIES_PER_BUCKET * bucketLimit),
                        row -> row.getLong(1)));
    boolean caughtUp = previousEntryCount <= CAUGHT_UP_ENTRY_COUNT;
    while (!caughtUp) {
      long startNanos = System.nanoTime();
      caughtUp =
          replayBacklog() <= CAUGHT_UP_ENTRY_COUNT
              || System.nanoTime() - startNanos < CAUGHT_UP_ROUND_TIME.toNanos();
    }
  }

  /**
   * Replays the committed entries once and returns their number.
   *
   * @throws SQLException with state 54000 if the backlog keeps growing
   */
  long replayBacklog() throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    long entryCount;
    try {
      entryCount = replayExactly();
    } catch (SQLException failure) {
      throw addRowKey(failure);
    }
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    trend.recordRound(entryCount, duration);
    if (previousRoundSlow && entryCount > CONVERGENCE_RATIO * previousEntryCount) {
      bucketLimit = Math.min(bucketLimit + 2, context.throttle().getMaxWorkerCount());
    }
    previousRoundSlow = duration.compareTo(CAUGHT_UP_ROUND_TIME) >= 0;
    previousEntryCount = entryCount;
    entriesSinceRotation += entryCount;
    reclaimLogSpace();
    return entryCount;
  }

  /**
   * Replays as much as succeeds at once while another transaction blocks the writers. The caller
   * replays the rest with {@link #replayAll}, which reports a rejected row.
   */
  long replayWhileBlocked() throws SQLException, InterruptedException {
    AtomicLong entryCount = new AtomicLong();
    tryReplayInParallel(entryCount);
    return entryCount.get();
  }

  long getPreviousEntryCount() {
    return previousEntryCount;
  }

  /** Replays every visible entry in the caller's transaction. */
  void replayAll(Connection connection) throws SQLException {
    replayBucket(connection, 0, 1);
  }

  /** Returns a failure of {@link #replayAll} with the key of the row that caused it. */
  SQLException addRowKey(SQLException failure) throws InterruptedException {
    return addRowKey(failure, statements.buildIndexedDelete(partition.getLogTable()));
  }

  private SQLException addRowKey(SQLException failure, String delete) throws InterruptedException {
    return new RejectedRowLocator(context, partition)
        .addRowKey(
            failure,
            List.of(delete),
            statements.buildLoggedRowQuery(partition.getLogTable(), "true"));
  }

  /**
   * Buckets use separate snapshots, so a unique value that moves between two of them can violate an
   * index although the live rows never did. Only a replay of the whole log confirms a violation.
   */
  private long replayExactly() throws SQLException, InterruptedException {
    AtomicLong entryCount = new AtomicLong();
    if (getBucketCount() == 1 || !tryReplayInParallel(entryCount)) {
      entryCount.addAndGet(
          context
              .connections()
              .callInSnapshot(
                  Durability.ASYNCHRONOUS, connection -> replayBucket(connection, 0, 1)));
    }
    return entryCount.get();
  }

  /**
   * Returns false after a rejected row or a lock timeout. Adds the replayed entries to {@code
   * entryCount}.
   */
  private boolean tryReplayInParallel(AtomicLong entryCount)
      throws SQLException, InterruptedException {
    int bucketCount = getBucketCount();
    try {
      ParallelTasks.runTasks(
          bucketCount,
          bucket ->
              entryCount.addAndGet(
                  context
                      .connections()
                      .callInSnapshot(
                          Durability.ASYNCHRONOUS,
                          connection -> {
                            Jdbc.execute(connection, WriterLocks.SET_SHORT_LOCK_TIMEOUT);
                            return replayBucket(connection, bucket, bucketCount);
                          })));
      return true;
    } catch (SQLException failure) {
      if (SqlFailures.isRowRejection(failure) || SqlFailures.isLockFailure(failure)) {
        return false;
      }
      throw failure;
    }
  }

  private int getBucketCount() {
    return Math.clamp(previousEntryCount / ENTRIES_PER_BUCKET, 1, bucketLimit);
  }

  private long replayBucket(Connection connection, int bucket, int bucketCount)
      throws SQLException {
    return VerbatimSql.queryOne(
        connection,
        statements.buildIndexedReplay(bucket, bucketCount),
        row -> {
          // A mismatch means that a delete matched the copy of another live row.
          if (row.getLong("actual_growth") != row.getLong("expected_growth")) {
            throw new SQLException(
                "two rows had the same new key (%s), or VACUUM FULL moved rows: a replay changed the row count by %d, expected %d"
                    .formatted(
                        String.join(", ", context.mapping().locator().columns()),
                        row.getLong("actual_growth"),
                        row.getLong("expected_growth")),
                SqlState.UNIQUE_VIOLATION);
          }
          return row.getLong("entry_count");
        });
  }

  /**
   * VACUUM cannot remove replayed entries while any long query runs, and Prepare scans the log
   * while it blocks writers. So the trigger alternates between two segments, and the idle one is
   * truncated. Replay always reads both, so correctness does not depend on which is active.
   */
  private void reclaimLogSpace() throws SQLException, InterruptedException {
    String idleSegment =
        alternateSegmentActive ? partition.getLogTable() : partition.getAlternateLogTable();
    try {
      if (truncationPending) {
        truncationPending =
            !context
                .connections()
                .callInTransaction(
                    Durability.ASYNCHRONOUS,
                    connection -> truncateIfEmpty(connection, idleSegment));
      } else if (entriesSinceRotation >= ENTRIES_PER_SEGMENT) {
        context
            .connections()
            .runInTransaction(
                Durability.ASYNCHRONOUS, connection -> activateSegment(connection, idleSegment));
        alternateSegmentActive = !alternateSegmentActive;
        truncationPending = true;
        entriesSinceRotation = 0;
      }
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure)) {
        throw failure;
      }
    }
  }

  private void activateSegment(Connection connection, String segment) throws SQLException {
    Jdbc.execute(connection, "SET LOCAL lock_timeout = '1ms'");
    // The function must not return to logging after Prepare has made it mirror.
    context.checkpoints().lockStage(connection, Set.of(Checkpoints.Stage.BUILDING));
    VerbatimSql.executeAll(
        connection,
        List.of(
            "CREATE TABLE IF NOT EXISTS %s () INHERITS (%s) WITH (autovacuum_enabled = false)"
                .formatted(partition.getAlternateLogTable(), partition.getLogTable()),
            CaptureTriggers.buildLogFunction(partition, context.mapping(), segment)));
  }

  private static boolean truncateIfEmpty(Connection connection, String segment)
      throws SQLException {
    boolean isEmpty =
        VerbatimSql.queryOne(
            connection,
            "LOCK TABLE ONLY %1$s NOWAIT; SELECT NOT EXISTS (SELECT FROM ONLY %1$s)"
                .formatted(segment),
            row -> row.getBoolean(1));
    if (isEmpty) {
      Jdbc.execute(connection, "TRUNCATE ONLY " + segment);
    }
    return isEmpty;
  }
}
