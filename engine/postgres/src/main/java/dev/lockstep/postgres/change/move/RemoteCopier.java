package dev.lockstep.postgres.change.move;

import static dev.lockstep.postgres.change.build.copy.BlockStream.BLOCK_BYTES;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.ChunkCursor;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import dev.lockstep.postgres.change.build.copy.DetachedPartition;
import dev.lockstep.postgres.change.build.copy.ShadowIndexes;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.move.IncomingState.Checkpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies the blocks of a source partition into the index-less incoming one, and then builds its
 * indexes.
 */
final class RemoteCopier {
  private static final long CHUNK_BLOCK_COUNT = 128;
  private static final long MAX_ROWS_PER_BLOCK = 291;

  /** The replay copies a remainder of this size or share, with the indexes in place. */
  private static final long MAX_REMAINING_BLOCK_COUNT = 1_024;

  private static final long REMAINDER_DIVISOR = 32;

  /** Limits the work that a crash discards, and how long vacuum is held back. */
  private static final Duration MAX_STREAM_TIME = Duration.ofSeconds(60);

  /** Under a rate limit, a stream copies the rows of this time, and then waits outside it. */
  private static final Duration RATE_LIMIT_INTERVAL = Duration.ofMillis(250);

  private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(200);

  private final IncomingContext context;
  private final RemoteReplay replay;
  private final AtomicLong copiedBlockCount;

  /** Creates a copier that adds its progress to {@code copiedBlockCount}. */
  RemoteCopier(IncomingContext context, RemoteReplay replay, AtomicLong copiedBlockCount) {
    this.context = context;
    this.replay = replay;
    this.copiedBlockCount = copiedBlockCount;
  }

  /**
   * Copies some blocks, or ends the phase COPYING. Returns false if it must wait for the source.
   */
  boolean tryCopyBlocks() throws SQLException, InterruptedException {
    context.throttle().awaitRowBudget(0);
    context.throttle().awaitChunk(0);
    Checkpoint before = replay.getCheckpoint();
    long endBlock = replay.advanceWatermark();
    if (endBlock >= before.startBlock()) {
      context
          .throttle()
          .runIsolated(
              () ->
                  replay.commitCheckpoint(
                      Durability.REPLICATED,
                      connection -> copyStream(connection, before, endBlock)));
    }
    return !replay.getCheckpoint().equals(before);
  }

  /** One COPY, which follows a growing source until little remains or the stream must end. */
  private Checkpoint copyStream(Connection target, Checkpoint checkpoint, long firstEndBlock)
      throws SQLException, InterruptedException {
    boolean freezes = checkpoint.startBlock() == 0;
    // Early writeback keeps a checkpoint's fsync from stalling client commits.
    Jdbc.execute(
        target,
        "SET LOCAL backend_flush_after = '256kB';"
            + (freezes ? "TRUNCATE " + context.getTable() : ""));
    BlockRange remainder = new BlockRange(checkpoint.startBlock(), firstEndBlock);
    boolean finished = false;
    try (BinaryCopy copy = context.getApplier().startCopy(target, freezes)) {
      Stream stream = new Stream(copy);
      while (!finished && !stream.ended) {
        long nextBlock = stream.copyBlocks(remainder);
        boolean reachedEnd = nextBlock == remainder.end();
        long endBlock = reachedEnd ? Math.max(nextBlock, replay.advanceWatermark()) : nextBlock;
        remainder = new BlockRange(nextBlock, endBlock);
        finished =
            reachedEnd
                && endBlock - nextBlock
                    <= Math.max(MAX_REMAINING_BLOCK_COUNT, endBlock / REMAINDER_DIVISOR);
      }
      copy.finishImport();
    }
    return checkpoint
        .withStartBlock(remainder.start())
        .withPhase(finished ? PartitionPhase.INDEXING : PartitionPhase.COPYING);
  }

  /** The readers of one COPY. A pause, the rate limit or the deadline ends it. */
  private final class Stream {
    private final BinaryCopy copy;
    private final long deadlineNanos = System.nanoTime() + MAX_STREAM_TIME.toNanos();
    private final AtomicLong rowCount = new AtomicLong();
    private volatile boolean ended;

    Stream(BinaryCopy copy) {
      this.copy = copy;
    }

    /** Reads each chunk in its own snapshot, and returns the first block that it did not copy. */
    long copyBlocks(BlockRange range) throws SQLException, InterruptedException {
      SourcePartition source = context.source();
      source.rows().advancePosition();
      long maxBlockCount =
          source
              .getPrimary()
              .callWithConnection(
                  connection ->
                      ChunkCursor.scaleBlockCount(
                          connection, source.getTable(), CHUNK_BLOCK_COUNT));
      ChunkRelay relay =
          new ChunkRelay(
              source.rows(),
              copy,
              source.getPrimary().callWithConnection(replay.getCapture().tables()::hasToast));
      int readerCount = source.rows().getReaderCount();
      long chunkBlockCount =
          Math.clamp((long) (getRowBudget() / MAX_ROWS_PER_BLOCK / readerCount), 1, maxBlockCount);
      return new ChunkCursor(range, chunkBlockCount)
          .readChunks(readerCount, chunk -> copyChunk(relay, chunk));
    }

    private boolean copyChunk(ChunkRelay relay, BlockRange chunk)
        throws SQLException, InterruptedException {
      Throttle throttle = context.throttle();
      long chunkRowCount = relay.relayRows(context.source().buildRowQuery(chunk.buildCondition()));
      throttle.correctRowBudget(chunkRowCount);
      rowCount.addAndGet(chunkRowCount);
      long blockCount = chunk.end() - chunk.start();
      copiedBlockCount.addAndGet(blockCount);
      do {
        if (rowCount.get() >= getRowBudget()
            || throttle.isPaused()
            || System.nanoTime() - deadlineNanos >= 0) {
          ended = true;
        }
      } while (!ended && !throttle.tryAwaitChunk(blockCount * BLOCK_BYTES, PAUSE_POLL_INTERVAL));
      return !ended;
    }

    private double getRowBudget() {
      return context.throttle().getRowBudget(RATE_LIMIT_INTERVAL);
    }
  }

  /** Ends the phase INDEXING. */
  void buildIndexes() throws SQLException, InterruptedException {
    DetachedPartition partition = context.source().template().getPartition(context.getMove());
    context
        .source()
        .rows()
        .callAfterReads(
            () -> {
              deleteStaleRows(partition);
              ShadowIndexes.buildIndexes(
                  context.throttle(), context.connections(), partition.indexScripts());
              return true;
            });
    context
        .throttle()
        .runTask(
            1,
            _ ->
                context
                    .connections()
                    .callWithConnection(
                        connection -> {
                          Jdbc.execute(
                              connection,
                              "VACUUM (FREEZE, ANALYZE, TRUNCATE false, PARALLEL 0) "
                                  + context.getTable());
                          return true;
                        }));
    replay.commitCheckpoint(
        Durability.LOCAL,
        connection -> {
          VerbatimSql.executeAll(connection, partition.finishStatements());
          Jdbc.execute(connection, context.state().buildAutovacuumSetting(context.getMove(), true));
          return replay.getCheckpoint().withPhase(PartitionPhase.CATCHING_UP);
        });
  }

  /**
   * The chunks can hold two versions of a logged key, or a unique value in two rows. The log keeps
   * its entries, so the replay replaces each stale row that remains.
   */
  private void deleteStaleRows(DetachedPartition partition)
      throws SQLException, InterruptedException {
    SourcePartition source = context.source();
    String loggedKeys = source.buildLoggedKeyQuery(replay.getCapture().tables().getLogTable());
    int minCopyCount = partition.mayHaveSecondaryKey() ? 1 : 2;
    source
        .getPrimary()
        .callWithConnection(
            connection -> {
              context.getApplier().deleteLoggedKeys(connection, loggedKeys, minCopyCount);
              return true;
            });
  }
}
