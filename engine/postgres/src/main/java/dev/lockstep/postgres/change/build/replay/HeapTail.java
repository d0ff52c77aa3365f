package dev.lockstep.postgres.change.build.replay;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Action;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.replay.TailCopier.Sample;
import dev.lockstep.postgres.change.capture.Watermark;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Captures the inserts of a busy partition without log entries. They fill the end of the heap, so
 * the trigger skips the blocks from a {@link Watermark} on, and this class copies those blocks.
 *
 * <p>The invariant: a live row with neither a shadow row nor a log entry lies at or after {@link
 * ReplayFence#startBlock}. A round raises the watermark, waits for the writers that may have read
 * the previous one, copies the blocks in between, and advances the start. If a writer stays open,
 * or the inserts stop, the tail is closed: the watermark is unset, and the remaining blocks are
 * copied once more after each commit of those writers.
 *
 * <p>One thread at a time uses an instance, and discards it after any exception.
 */
final class HeapTail {
  /** The largest block number of a tid. */
  private static final long MAX_BLOCK = 0xFFFF_FFFFL;

  /** Each writing backend fills a block of its own; inserts below the watermark would be logged. */
  private static final long MAX_MARGIN_BLOCK_COUNT = 16;

  /** Delays closing an open tail that does not advance. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(1);

  /** Follows a long writer, so that a stream of them leaves the backlog small most of the time. */
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(10);

  /** Limits the copying of one round, so that the log stays short meanwhile. */
  private static final Duration MAX_COPY_TIME = Duration.ofMillis(400);

  private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(4);
  private static final int WRITER_POLL_COUNT = 5;

  /** After a crash an id can be unassigned, which pg_xact_status rejects. */
  private static final String QUERY_STATUSES =
      """
      SELECT id, CASE WHEN id::text::xid8 >= pg_snapshot_xmax(pg_current_snapshot()) THEN 'in progress'
        ELSE coalesce(pg_xact_status(id::text::xid8), 'committed') END
      FROM unnest(?::bigint[]) id
      """;

  private final BuildContext context;
  private final TailCopier copier;
  private final Watermark watermark;
  private ReplayFence fence;

  /** Only {@code openWriters} can still add unlogged rows before this block. */
  private long endBlock;

  private List<Long> openWriters = List.of();
  private boolean closed;

  /** Whether a closed tail can have committed rows that are not copied. */
  private boolean needsCopy;

  private Sample sample = new Sample(0, 1, false);
  private long lastProgressNanos = System.nanoTime();
  private long reopenNanos = System.nanoTime();

  /** Continues at the start block of {@code fence}, whatever the watermark is. */
  HeapTail(BuildContext context, TailCopier copier, ReplayFence fence) {
    this.context = context;
    this.copier = copier;
    this.watermark = new Watermark(fence.partition());
    this.fence = fence;
    this.endBlock = getStartBlock();
  }

  ReplayFence getFence() {
    return fence;
  }

  private long getStartBlock() {
    return Objects.requireNonNullElse(fence.startBlock(), 0L);
  }

  /** Returns whether the partition can have unlogged rows. */
  private boolean isActive() {
    return fence.startBlock() != null;
  }

  /** Stops logging inserts into new blocks, unless that is impossible or was just given up. */
  void openTail() throws SQLException, InterruptedException {
    if (isActive() || System.nanoTime() - reopenNanos < 0 || !copier.lineage().preservesKey()) {
      return;
    }
    try {
      // The start must precede the watermark in the WAL, and setval ignores a rollback.
      runInTransaction(this::storeFirstBlock);
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure)) {
        throw failure;
      }
    }
    if (isActive()) {
      closed = false;
      runInTransaction(connection -> raiseWatermark(connection, getStartBlock()));
    }
  }

  /** Extends the tail to the whole heap. Returns false if the partition has no tail. */
  boolean rewindTail() throws SQLException, InterruptedException {
    if (isActive()) {
      needsCopy = true;
      runInTransaction(connection -> fence = fence.storeStartBlock(connection, 0L));
    }
    return isActive();
  }

  /** Returns the first block that can have a committed row which is neither copied nor logged. */
  long getFirstUncopiedBlock() {
    return !isActive() || (closed && !needsCopy) ? MAX_BLOCK : getStartBlock();
  }

  /** Starts a round, and returns the weight of the uncopied rows. */
  long measureAndAdvance() throws SQLException, InterruptedException {
    if (!isActive()) {
      return 0;
    }
    runInTransaction(
        connection -> {
          pollWriters(connection);
          sample = copier.sampleBlocks(connection, getUncopiedRange());
          if (closed) {
            return;
          }
          long margin =
              Math.min(
                  MAX_MARGIN_BLOCK_COUNT, ReplayStatements.BATCH_WEIGHT / sample.weightPerBlock());
          if (openWriters.isEmpty() && sample.endBlock() - margin > endBlock) {
            // The blocks below the current watermark are copied first.
            if (getStartBlock() == endBlock) {
              raiseWatermark(connection, sample.endBlock() - margin);
            }
          } else if (System.nanoTime() - lastProgressNanos > PROGRESS_TIMEOUT.toNanos()) {
            closeTail(connection);
          }
        });
    return closed && !needsCopy
        ? 0
        : (sample.endBlock() - getStartBlock()) * sample.weightPerBlock();
  }

  /**
   * Ends a round: copies the blocks whose unlogged rows have committed, and returns their weight.
   */
  long copyBlocks(int workerLimit, TailCopier.Pacer pacer, BooleanSupplier shouldYield)
      throws SQLException, InterruptedException {
    if (!isActive()) {
      return 0;
    }
    awaitWriters();
    long weight =
        (closed ? needsCopy : openWriters.isEmpty() && getStartBlock() < endBlock)
            ? context
                .connections()
                .callWithConnection(
                    leader -> copyAndStoreStart(leader, workerLimit, pacer, shouldYield))
            : 0;
    if (closed && !needsCopy && openWriters.isEmpty()) {
      runInTransaction(connection -> fence = fence.storeStartBlock(connection, null));
    }
    return weight;
  }

  /**
   * The batches commit asynchronously. A crash that loses one either breaks {@code leader}, which
   * connected before them, or also loses the version of the fence that it commits after them.
   */
  private long copyAndStoreStart(
      Connection leader, int workerLimit, TailCopier.Pacer pacer, BooleanSupplier shouldYield)
      throws SQLException, InterruptedException {
    long startBlock = getStartBlock();
    // A range with open writers starts from its first block each time, so it is not divided.
    long deadlineNanos = System.nanoTime() + MAX_COPY_TIME.toNanos();
    long copiedEnd =
        copier.copyInBatches(
            fence,
            new BlockRange(startBlock, endBlock),
            sample,
            workerLimit,
            pacer,
            () ->
                shouldYield.getAsBoolean()
                    || (openWriters.isEmpty() && System.nanoTime() - deadlineNanos > 0));
    needsCopy = copiedEnd < endBlock;
    fence = fence.storeStartBlock(leader, openWriters.isEmpty() ? copiedEnd : startBlock);
    return (copiedEnd - startBlock) * sample.weightPerBlock();
  }

  /**
   * Returns the blocks that the caller's transaction must copy to have every row that it sees.
   * Throws 40001 if the fence is outdated.
   */
  Optional<BlockRange> findFinalRange(Connection connection) throws SQLException {
    // The lock keeps VACUUM FULL from moving rows after the fence is checked.
    Jdbc.execute(
        connection, "LOCK TABLE " + fence.partition().getLiveTable() + " IN ACCESS SHARE MODE");
    fence.lockFence(connection);
    pollWriters(connection);
    return !isActive() || (closed && !needsCopy)
        ? Optional.empty()
        : Optional.of(getUncopiedRange());
  }

  /**
   * Ends the tail when the caller's transaction commits, which must block writers and have copied
   * or logged {@link #findFinalRange}. After that commit the fence of this instance is outdated.
   */
  void removeTail(Connection connection) throws SQLException {
    if (isActive()) {
      watermark.resetTransactionally(connection);
    }
    fence.storeStartBlock(connection, null);
  }

  private BlockRange getUncopiedRange() {
    return new BlockRange(getStartBlock(), closed ? endBlock : MAX_BLOCK);
  }

  /** The insert trigger of a mirrored partition must fire for every row. */
  private void storeFirstBlock(Connection connection) throws SQLException {
    Jdbc.execute(connection, "SET LOCAL lock_timeout = '1ms'");
    if (!context.checkpoints().lockMirroredFlag(connection, fence.partition())
        && watermark.hasSequence(connection)) {
      fence = fence.storeStartBlock(connection, readBlockCount(connection));
    }
  }

  private void raiseWatermark(Connection connection, long block) throws SQLException {
    fence = fence.storeStartBlock(connection, getStartBlock());
    watermark.setBlock(connection, block);
    openWriters = watermark.readOpenWriters(connection);
    endBlock = block;
    lastProgressNanos = System.nanoTime();
  }

  /** A row is in the heap before its trigger reads the watermark, so the size is read last. */
  private void closeTail(Connection connection) throws SQLException {
    if (!openWriters.isEmpty()) {
      reopenNanos = System.nanoTime() + REOPEN_DELAY.toNanos();
    }
    fence = fence.storeStartBlock(connection, getStartBlock());
    watermark.unsetBlock(connection);
    openWriters = watermark.readOpenWriters(connection);
    endBlock = Math.max(getStartBlock(), readBlockCount(connection));
    closed = true;
    needsCopy = true;
  }

  private void awaitWriters() throws SQLException, InterruptedException {
    for (int poll = 0; poll < WRITER_POLL_COUNT && !closed && !openWriters.isEmpty(); poll++) {
      Thread.sleep(poll == 0 ? Duration.ZERO : WRITER_POLL_INTERVAL);
      context.connections().callWithConnection(this::pollWriters);
    }
  }

  /** Removes the ended transactions from {@code openWriters}, and returns the others. */
  private List<Long> pollWriters(Connection connection) throws SQLException {
    if (!openWriters.isEmpty()) {
      List<Map.Entry<Long, String>> statuses =
          Jdbc.queryList(
              connection,
              QUERY_STATUSES,
              row -> Map.entry(row.getLong(1), row.getString(2)),
              (Object) openWriters.toArray(Long[]::new));
      needsCopy |= statuses.stream().anyMatch(status -> status.getValue().equals("committed"));
      openWriters =
          statuses.stream()
              .filter(status -> status.getValue().equals("in progress"))
              .map(Map.Entry::getKey)
              .toList();
    }
    return openWriters;
  }

  private long readBlockCount(Connection connection) throws SQLException {
    return PartitionTables.readBlockCount(connection, fence.partition().getLiveTable());
  }

  private void runInTransaction(Action action) throws SQLException, InterruptedException {
    context.connections().runInTransaction(Durability.ASYNCHRONOUS, action);
  }
}
