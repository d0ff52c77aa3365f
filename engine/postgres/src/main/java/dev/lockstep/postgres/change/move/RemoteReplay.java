package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.joinIdentifiers;

import dev.lockstep.common.Polling;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.replay.BacklogTrend;
import dev.lockstep.postgres.change.build.replay.LogSegments;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.Watermark;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.move.IncomingState.Checkpoint;
import dev.lockstep.postgres.change.move.SourcePartition.Capture;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps an incoming partition equal to one incarnation of its source. A round reads the log and the
 * blocks from the checkpoint's start in one snapshot, and removes the log entries only after their
 * rows have replicated here. One thread at a time uses an instance, and discards it after any
 * exception.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
final class RemoteReplay {
  private static final long MAX_ROUND_BLOCK_COUNT = 2_048;
  private static final long MAX_ROUND_ENTRY_COUNT = 50_000;

  /** The largest block number of a tid. */
  private static final long MAX_BLOCK = 0xFFFF_FFFFL;

  private static final Duration WRITER_TIMEOUT = Duration.ofMillis(40);
  private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(3);

  /** Finds the end of the used blocks; PostgreSQL can extend a heap by 512 empty ones. */
  private static final String QUERY_END_BLOCK =
      """
      SET LOCAL enable_seqscan = off;
      SELECT greatest(%2$d, (max(ctid)::text::point)[0]::bigint + 1) FROM %1$s WHERE ctid >= '(%2$d,0)'
      """;

  private static final long MAX_EMPTY_BLOCK_COUNT = 1_024;

  /** After a complete round, the partition equals the source in the round's snapshot */
  record Round(boolean complete, long rowCount, long entryCount) {}

  private final IncomingContext context;
  private final SourcePartition source;
  private final Capture capture;
  private final Watermark watermark;
  private final LogSegments segments;
  private final BacklogTrend trend = new BacklogTrend(System::nanoTime);
  private Checkpoint checkpoint;
  private long unreclaimedEntryCount;

  /** Only {@code openWriters} can still add unlogged rows before this block. */
  private long watermarkBlock = -1;

  private List<Long> openWriters = List.of();

  /** No transaction can add an unlogged row before this block. */
  private long stableBlock = -1;

  /** No round has read a row at or after this block. */
  private long unreadBlock;

  RemoteReplay(IncomingContext context, Capture capture, Checkpoint checkpoint) {
    this.context = context;
    this.source = context.source();
    this.capture = capture;
    this.watermark = new Watermark(capture.tables());
    this.checkpoint = checkpoint;
    this.unreadBlock =
        checkpoint.phase().compareTo(PartitionPhase.CATCHING_UP) < 0 ? 0 : capture.blockCount();
    this.segments =
        new LogSegments(
            source.getPrimary(),
            new CaptureTriggers(source.template().sourceKey()),
            capture.tables(),
            connection -> {
              // The lock keeps the source's cleanup from dropping the namespace meanwhile.
              Jdbc.execute(
                  connection,
                  "LOCK TABLE " + capture.tables().getLogTable() + " IN ACCESS SHARE MODE");
              return true;
            });
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  Capture getCapture() {
    return capture;
  }

  boolean isVerified() {
    return checkpoint.phase() == PartitionPhase.READY
        && checkpoint.incarnation().equals(capture.getIncarnation());
  }

  /** Commits {@code work} together with the checkpoint that it returns. */
  void commitCheckpoint(Durability durability, ChangeConnections.Query<Checkpoint> work)
      throws SQLException, InterruptedException {
    checkpoint =
        context
            .connections()
            .callInTransaction(
                durability,
                connection ->
                    context
                        .state()
                        .writeCheckpoint(connection, context.getMove(), work.call(connection)));
  }

  /**
   * Returns the end of the blocks that may be copied for good. A failover can have lowered the
   * watermark, so it can precede the checkpoint's start.
   */
  long advanceWatermark() throws SQLException, InterruptedException {
    segments.reclaimSpace(unreclaimedEntryCount);
    unreclaimedEntryCount = 0;
    if (openWriters.isEmpty()) {
      source.getPrimary().runInTransaction(Durability.ASYNCHRONOUS, this::raiseWatermark);
    }
    if (openWriters.isEmpty()
        || source
            .getPrimary()
            .callWithConnection(
                connection ->
                    Polling.waitUntil(
                        WRITER_TIMEOUT,
                        WRITER_POLL_INTERVAL,
                        () -> haveWritersEnded(connection)))) {
      openWriters = List.of();
      stableBlock = watermarkBlock;
    }
    return stableBlock;
  }

  private void raiseWatermark(Connection connection) throws SQLException {
    long firstBlock =
        Math.max(
            Math.max(checkpoint.startBlock(), watermarkBlock),
            readBlockCount(connection) - MAX_EMPTY_BLOCK_COUNT);
    long endBlock = readEndBlock(connection, firstBlock);
    if (endBlock > watermarkBlock) {
      watermark.raiseBlock(connection, endBlock);
      openWriters = watermark.readOpenWriters(connection);
      watermarkBlock = endBlock;
    }
  }

  private long readEndBlock(Connection connection, long firstBlock) throws SQLException {
    return VerbatimSql.queryOne(
        connection,
        QUERY_END_BLOCK.formatted(source.getTable(), firstBlock),
        row -> row.getLong(1));
  }

  private boolean haveWritersEnded(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT bool_and(pg_visible_in_snapshot(id::text::xid8, pg_current_snapshot())) AND "
            + SourcePartition.SERVER_RUN
            + " = ? FROM unnest(?::bigint[]) id",
        row -> row.getBoolean(1),
        capture.serverRun(),
        openWriters.toArray(Long[]::new));
  }

  /** Throws 40001 if {@code connection} reaches another incarnation. */
  private long readBlockCount(Connection connection) throws SQLException {
    Capture current = source.readCapture(connection);
    if (!current.getIncarnation().equals(capture.getIncarnation())) {
      throw new SQLException(
          "the source of " + context.getTable() + " has restarted or was rewritten",
          SqlState.SERIALIZATION_FAILURE);
    }
    return current.blockCount();
  }

  Round runRound() throws SQLException, InterruptedException {
    return runRound(_ -> {}, _ -> {});
  }

  /**
   * Runs one round, and two actions in its snapshot on the source.
   *
   * @param logReader runs before the round consumes an entry
   * @param afterRound runs last, if the round is complete
   */
  Round runRound(ChangeConnections.Action logReader, ChangeConnections.Action afterRound)
      throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    long startBlock = checkpoint.startBlock();
    Round round;
    try {
      round = runRound(true, logReader, afterRound);
    } catch (SQLException failure) {
      if (!SqlFailures.getState(failure).startsWith("23")) {
        throw failure;
      }
      // A row that another batch replaces can still hold a unique value of this one.
      round = runRound(false, logReader, afterRound);
    }
    unreclaimedEntryCount += round.entryCount();
    // An open writer keeps a round from advancing, which says nothing about the replay rate.
    if (round.complete()
        || (checkpoint.startBlock() == startBlock && round.entryCount() < MAX_ROUND_ENTRY_COUNT)) {
      trend.recordDrain(Duration.ofNanos(System.nanoTime() - startNanos));
    }
    return round;
  }

  /** The source's log and the checkpoint omit the rows of a round only after its end. */
  private ChangeApplier.BatchListener createTrendSampler() {
    String query =
        "SELECT count(*) + (SELECT count(*) FROM %s WHERE ctid >= '(%d,0)') FROM %s"
            .formatted(source.getTable(), checkpoint.startBlock(), capture.tables().getLogTable());
    AtomicLong appliedRowCount = new AtomicLong();
    return rowCount -> {
      appliedRowCount.addAndGet(rowCount);
      trend.sampleBacklog(
          () ->
              source
                      .getPrimary()
                      .callWithConnection(
                          connection -> Jdbc.queryOne(connection, query, row -> row.getLong(1)))
                  - appliedRowCount.get());
    };
  }

  private Round runRound(
      boolean bounded, ChangeConnections.Action logReader, ChangeConnections.Action afterRound)
      throws SQLException, InterruptedException {
    String log = capture.tables().getLogTable();
    String oldestEntries = "SELECT ctid FROM " + log + " LIMIT " + MAX_ROUND_ENTRY_COUNT;
    return source
        .getPrimary()
        .callInSnapshot(
            Durability.ASYNCHRONOUS,
            connection -> {
              // The lock precedes the snapshot, so that no rewrite of the table lies between them.
              long entryCount =
                  VerbatimSql.queryOne(
                      connection,
                      "LOCK TABLE %s IN ACCESS SHARE MODE; SET LOCAL enable_seqscan = off; SET LOCAL enable_nestloop = off; SELECT count(*) FROM (%s) entry"
                          .formatted(source.getTable(), oldestEntries),
                      row -> row.getLong(1));
              if (entryCount > 0) {
                logReader.run(connection);
              }
              long startBlock = checkpoint.startBlock();
              long blockCount = readBlockCount(connection);
              boolean readsAllEntries = !bounded || entryCount < MAX_ROUND_ENTRY_COUNT;
              boolean readsAllBlocks = !bounded || blockCount - startBlock <= MAX_ROUND_BLOCK_COUNT;
              long nextBlock =
                  Math.clamp(
                      stableBlock,
                      startBlock,
                      readsAllBlocks ? MAX_BLOCK : startBlock + MAX_ROUND_BLOCK_COUNT);
              long rowCount = 0;
              if (entryCount > 0 || blockCount > startBlock) {
                long endBlock = readsAllBlocks ? readEndBlock(connection, startBlock) : nextBlock;
                long firstNewBlock =
                    bounded ? Math.clamp(unreadBlock, startBlock, endBlock) : endBlock;
                unreadBlock = Math.max(unreadBlock, endBlock);
                String query =
                    source.buildChangeQuery(
                        "DELETE FROM %s WHERE %s RETURNING %s"
                            .formatted(
                                log,
                                readsAllEntries
                                    ? "true"
                                    : "ctid = ANY (ARRAY(" + oldestEntries + "))",
                                joinIdentifiers(source.template().sourceKey())),
                        new BlockRange(startBlock, firstNewBlock),
                        endBlock);
                rowCount =
                    bounded
                        ? context
                            .getApplier()
                            .applyInBatches(
                                connection,
                                source.buildUnloggedRowQuery(
                                    log, new BlockRange(firstNewBlock, endBlock)),
                                query,
                                createTrendSampler())
                        : context.getApplier().applyAtomically(connection, query, true);
              }
              if (rowCount > 0) {
                context.confirmReplication();
              }
              if (nextBlock > startBlock) {
                commitCheckpoint(
                    Durability.ASYNCHRONOUS, _ -> checkpoint.withStartBlock(nextBlock));
              }
              Round round = new Round(readsAllEntries && readsAllBlocks, rowCount, entryCount);

              if (round.complete()) {
                afterRound.run(connection);
              }
              return round;
            });
  }
}
