package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.postgres.change.build.copy.BlockStream.BLOCK_BYTES;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import dev.lockstep.postgres.change.build.copy.BlockStream;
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
record RemoteCopier(IncomingContext context, RemoteReplay replay, AtomicLong copiedBlockCount) {
  private static final long CHUNK_BLOCK_COUNT = 256;
  private static final long RATE_LIMITED_BLOCK_COUNT = 4;

  /** The replay copies a remainder of this size, with the indexes in place. */
  private static final long MAX_REMAINING_BLOCK_COUNT = 1_024;

  /** Limits the work that a crash discards, and how long vacuum is held back. */
  private static final Duration MAX_STREAM_TIME = Duration.ofSeconds(20);

  /**
   * Copies some blocks, or ends the phase COPYING. Returns false if it must wait for the source.
   */
  boolean tryCopyBlocks() throws SQLException, InterruptedException {
    context.throttle().checkFreeDisk(0);
    context.throttle().awaitRowBudget(0);
    Checkpoint before = replay.getCheckpoint();
    return context.source().tryBulkRead(this::copyStream) && !replay.getCheckpoint().equals(before);
  }

  private void copyStream() throws SQLException, InterruptedException {
    Checkpoint checkpoint = replay.getCheckpoint();
    long endBlock = replay.advanceWatermark();
    if (endBlock >= checkpoint.startBlock()) {
      replay.commitCheckpoint(
          Durability.REPLICATED,
          connection -> {
            long nextBlock =
                copyBlocks(connection, new BlockRange(checkpoint.startBlock(), endBlock));
            boolean finished =
                nextBlock == endBlock
                    && endBlock - checkpoint.startBlock()
                        <= Math.max(MAX_REMAINING_BLOCK_COUNT, endBlock / 4);
            return checkpoint
                .withStartBlock(nextBlock)
                .withPhase(finished ? PartitionPhase.INDEXING : PartitionPhase.COPYING);
          });
    }
  }

  /** Reads each chunk in its own snapshot, and returns the first block that it did not copy. */
  private long copyBlocks(Connection target, BlockRange range)
      throws SQLException, InterruptedException {
    Throttle throttle = context.throttle();
    boolean freezes = range.start() == 0;
    if (freezes) {
      Jdbc.execute(target, "TRUNCATE " + context.getTable());
    }
    long deadlineNanos = System.nanoTime() + MAX_STREAM_TIME.toNanos();
    SourcePartition source = context.source();
    BlockStream stream =
        new BlockStream(
            source.connections(),
            source.getTable(),
            source.template().row(),
            throttle,
            Long.MAX_VALUE,
            true);
    try (BinaryCopy copy = context.getApplier().startCopy(target, freezes)) {
      copiedBlockCount.set(
          stream.copyBlocks(range, copy, block -> admitChunk(block, range, deadlineNanos)));
    }
    return copiedBlockCount.get();
  }

  /** A rate limit, a pause or the deadline ends a stream after its first chunk. */
  private long admitChunk(long startBlock, BlockRange range, long deadlineNanos)
      throws SQLException, InterruptedException {
    Throttle throttle = context.throttle();
    copiedBlockCount.set(startBlock);
    boolean rateLimited = Double.isFinite(throttle.getRowBudget(MAX_STREAM_TIME));
    if (startBlock > range.start()
        && (rateLimited || throttle.isPaused() || System.nanoTime() - deadlineNanos >= 0)) {
      return 0;
    }
    long blockCount = rateLimited ? RATE_LIMITED_BLOCK_COUNT : CHUNK_BLOCK_COUNT;
    throttle.awaitChunk(Math.min(blockCount, range.end() - startBlock) * BLOCK_BYTES);
    return blockCount;
  }

  /** Ends the phase INDEXING. */
  void buildIndexes() throws SQLException, InterruptedException {
    // The chunks can hold two versions of a logged key. The log keeps its entries for the replay.
    String loggedKeys =
        context
            .source()
            .buildChangeQuery(
                "SELECT %s FROM %s"
                    .formatted(
                        joinIdentifiers(context.source().template().sourceKey()),
                        replay.getCapture().tables().getLogTable()),
                new BlockRange(0, 0),
                0);
    context
        .source()
        .connections()
        .callWithConnection(
            source -> context.getApplier().applyAtomically(source, loggedKeys, false));
    DetachedPartition partition = context.source().template().getPartition(context.getMove());
    ShadowIndexes.buildIndexes(context.throttle(), context.connections(), partition.indexScripts());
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
}
