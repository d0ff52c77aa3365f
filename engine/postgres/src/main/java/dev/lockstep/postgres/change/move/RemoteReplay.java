package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.common.Polling;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SourceChange;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.replay.BacklogTrend;
import dev.lockstep.postgres.change.build.replay.LogSegments;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.Watermark;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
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
      "SELECT greatest(%2$s, (max(ctid)::text::point)[0]::bigint + 1) FROM %1$s WHERE ctid >="
          + " format('(%%s,0)', %2$s)::tid";

  /**
   * The lock precedes the snapshot, so that no rewrite of the table lies between them. All values
   * come in one round trip, because the writers wait for the last round.
   */
  private static final String QUERY_STATE =
      """
      LOCK TABLE %1$s IN ACCESS SHARE MODE; SET LOCAL enable_seqscan = off; SET LOCAL enable_nestloop = off;
      SELECT %3$s, pg_relation_filenode(%2$s), block_count, (%4$s), (%5$s)
      FROM (SELECT pg_relation_size(%2$s) / current_setting('block_size')::integer OFFSET 0) heap(block_count)
      """;

  private static final long MAX_EMPTY_BLOCK_COUNT = 1_024;

  /** After a complete round, the partition equals the source in the round's snapshot */
  record Round(boolean complete, long rowCount, long entryCount) {}

  /**
   * The source in the snapshot of a statement.
   *
   * @param endBlock follows the last block with a visible row, or else is the search's first block
   */
  private record SourceState(long blockCount, long endBlock, long entryCount) {}

  private final IncomingContext context;
  private final SourcePartition source;
  private final Capture capture;
  private final Watermark watermark;
  private final LogSegments segments;
  private final BacklogTrend trend = new BacklogTrend(System::nanoTime);
  private BuildCheckpoint checkpoint;
  private long unreclaimedEntryCount;

  /** Only {@code openWriters} can still add unlogged rows before this block. */
  private long watermarkBlock = -1;

  private List<Long> openWriters = List.of();

  /** No transaction can add an unlogged row before this block. */
  private long stableBlock = -1;

  /** No round has read a row at or after this block. */
  private long unreadBlock;

  /** False if the last round found no row at or after {@code watermarkBlock}. */
  private boolean hasNewBlocks = true;

  RemoteReplay(IncomingContext context, Capture capture, BuildCheckpoint checkpoint) {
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

  BuildCheckpoint getCheckpoint() {
    return checkpoint;
  }

  Capture getCapture() {
    return capture;
  }

  /** Commits {@code work} together with the checkpoint that it returns. */
  void commitCheckpoint(Durability durability, ChangeConnections.Query<BuildCheckpoint> work)
      throws SQLException, InterruptedException {
    checkpoint =
        context
            .connections()
            .callInTransaction(
                durability,
                connection ->
                    context
                        .state()
                        .getRow(context.getMove())
                        .writeCheckpoint(connection, work.call(connection)));
  }

  /**
   * Returns the end of the blocks that may be copied for good. A failover can have lowered the
   * watermark, so it can precede the checkpoint's start.
   */
  long advanceWatermark() throws SQLException, InterruptedException {
    segments.reclaimSpace(unreclaimedEntryCount);
    unreclaimedEntryCount = 0;
    if (openWriters.isEmpty() && hasNewBlocks) {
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
    long endBlock =
        readState(connection, Math.max(checkpoint.startBlock(), watermarkBlock), "SELECT 0")
            .endBlock();
    if (endBlock > watermarkBlock) {
      watermark.raiseBlock(connection, endBlock);
      openWriters = watermark.readOpenWriters(connection);
      watermarkBlock = endBlock;
    }
  }

  /** Throws 40001 if {@code connection} reaches another incarnation. */
  private SourceState readState(Connection connection, long firstBlock, String entryCountQuery)
      throws SQLException {
    String table = source.getTable();
    String searchStart =
        "greatest(%d, block_count - %d)".formatted(firstBlock, MAX_EMPTY_BLOCK_COUNT);
    return VerbatimSql.queryOne(
        connection,
        QUERY_STATE.formatted(
            table,
            quoteLiteral(table),
            source.buildOwnedServerRun(),
            QUERY_END_BLOCK.formatted(table, searchStart),
            entryCountQuery),
        row -> {
          if (!capture.serverRun().equals(row.getString(1))
              || capture.filenode() != row.getLong(2)) {
            throw new SQLException(
                "the source of " + context.getTable() + " has restarted or was rewritten",
                SqlState.SERIALIZATION_FAILURE);
          }
          return new SourceState(row.getLong(3), row.getLong(4), row.getLong(5));
        });
  }

  private boolean haveWritersEnded(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT bool_and(pg_visible_in_snapshot(id::text::xid8, pg_current_snapshot())) AND "
            + SourceChange.SERVER_RUN
            + " = ? FROM unnest(?::bigint[]) id",
        row -> row.getBoolean(1),
        capture.serverRun(),
        openWriters.toArray(Long[]::new));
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
    return source
        .getPrimary()
        .callInSnapshot(
            Durability.ASYNCHRONOUS,
            connection -> {
              Round round = replaySnapshot(connection, bounded, logReader);
              if (round.complete()) {
                afterRound.run(connection);
              }
              return round;
            });
  }

  private Round replaySnapshot(
      Connection connection, boolean bounded, ChangeConnections.Action logReader)
      throws SQLException, InterruptedException {
    long startBlock = checkpoint.startBlock();
    SourceState state =
        readState(
            connection, startBlock, "SELECT count(*) FROM (" + buildOldestEntries() + ") entry");
    hasNewBlocks = state.endBlock() > watermarkBlock;
    if (state.entryCount() > 0) {
      logReader.run(connection);
    }
    boolean readsAllEntries = !bounded || state.entryCount() < MAX_ROUND_ENTRY_COUNT;
    // Each read of blocks makes the source hash its whole log, so a large log is consumed first.
    long maxBlockCount = readsAllEntries ? MAX_ROUND_BLOCK_COUNT : 0;
    boolean readsAllBlocks = !bounded || state.blockCount() - startBlock <= maxBlockCount;
    long nextBlock =
        Math.clamp(
            stableBlock, startBlock, readsAllBlocks ? MAX_BLOCK : startBlock + maxBlockCount);
    BlockRange blocks = new BlockRange(startBlock, readsAllBlocks ? state.endBlock() : nextBlock);
    long rowCount =
        state.entryCount() > 0 || blocks.end() > startBlock
            ? applyRows(connection, blocks, bounded, readsAllEntries)
            : 0;
    if (rowCount > 0) {
      context.confirmReplication();
    }
    if (nextBlock > startBlock) {
      commitCheckpoint(Durability.ASYNCHRONOUS, _ -> checkpoint.withStartBlock(nextBlock));
    }
    return new Round(readsAllEntries && readsAllBlocks, rowCount, state.entryCount());
  }

  /** Applies the logged keys and the rows of {@code blocks}, and returns their number. */
  private long applyRows(
      Connection connection, BlockRange blocks, boolean bounded, boolean readsAllEntries)
      throws SQLException, InterruptedException {
    String log = capture.tables().getLogTable();
    long firstNewBlock =
        bounded ? Math.clamp(unreadBlock, blocks.start(), blocks.end()) : blocks.end();
    unreadBlock = Math.max(unreadBlock, blocks.end());
    String query =
        source.buildChangeQuery(
            "DELETE FROM %s WHERE %s RETURNING %s"
                .formatted(
                    log,
                    readsAllEntries ? "true" : "ctid = ANY (ARRAY(" + buildOldestEntries() + "))",
                    joinIdentifiers(source.template().sourceKey())),
            new BlockRange(blocks.start(), firstNewBlock),
            blocks.end());
    return bounded
        ? context
            .getApplier()
            .applyInBatches(
                connection,
                source.buildUnloggedRowQuery(log, new BlockRange(firstNewBlock, blocks.end())),
                query,
                createTrendSampler())
        : context.getApplier().applyAtomically(connection, query);
  }

  private String buildOldestEntries() {
    return "SELECT ctid FROM %s LIMIT %d"
        .formatted(capture.tables().getLogTable(), MAX_ROUND_ENTRY_COUNT);
  }
}
