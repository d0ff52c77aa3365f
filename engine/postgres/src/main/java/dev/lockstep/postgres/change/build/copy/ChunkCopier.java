package dev.lockstep.postgres.change.build.copy;

import static dev.lockstep.postgres.change.build.context.ChunkCursor.BLOCK_BYTES;

import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.ChunkCursor;
import dev.lockstep.postgres.change.build.context.CopyStreams;
import dev.lockstep.postgres.change.build.context.RejectedRowLocator;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Copies the uncopied blocks of one live partition into its index-less shadow. Chunks run in
 * parallel, and each commits with its checkpoint. An instance is used for one attempt.
 */
public final class ChunkCopier {
  private static final long MAX_CHUNK_BLOCKS = 64;
  private static final Duration RATE_LIMITED_CHUNK_TIME = Duration.ofMillis(200);

  private static final Duration STREAM_POLL_INTERVAL = Duration.ofMillis(50);

  private final BuildContext context;
  private final PartitionCheckpoint checkpoint;
  private final double rowsPerBlock;
  private final AtomicLong copiedRowCount;
  private final HintBitWriter hintBits;
  private final Deque<BlockRange> uncopiedRanges = new ArrayDeque<>();
  private final CountDownLatch exhausted = new CountDownLatch(1);

  /** Creates a copier that reports its progress in {@code copiedRowCount}. */
  public ChunkCopier(
      BuildContext context, PartitionCheckpoint checkpoint, AtomicLong copiedRowCount) {
    this.context = context;
    this.checkpoint = checkpoint;
    this.rowsPerBlock =
        Math.max(1.0, (double) checkpoint.rowCount()) / Math.max(1, checkpoint.blockCount());
    this.copiedRowCount = copiedRowCount;
    this.hintBits = new HintBitWriter(context, checkpoint.tables());
  }

  public void copyChunks() throws SQLException, InterruptedException {
    uncopiedRanges.addAll(
        context
            .connections()
            .callWithConnection(
                connection ->
                    context
                        .checkpoints()
                        .readUncopiedRanges(
                            connection, checkpoint.tables(), checkpoint.blockCount())));
    long uncopiedBlockCount =
        uncopiedRanges.stream().mapToLong(range -> range.end() - range.start()).sum();
    copiedRowCount.set(Math.round((checkpoint.blockCount() - uncopiedBlockCount) * rowsPerBlock));
    long maxBlockCount =
        context
            .connections()
            .callWithConnection(
                connection ->
                    ChunkCursor.scaleBlockCount(
                        connection, checkpoint.tables().getLiveTable(), MAX_CHUNK_BLOCKS));
    long bytesPerBlock = MAX_CHUNK_BLOCKS * BLOCK_BYTES / maxBlockCount;

    context.streams().addPartition(checkpoint.tables());
    try {
      ParallelTasks.runTasks(
          CopyStreams.MAX_STREAMS_PER_PARTITION,
          streamIndex ->
              context
                  .throttle()
                  .runIsolated(() -> runStream(streamIndex, maxBlockCount, bytesPerBlock)));
    } finally {
      context.streams().removePartition(checkpoint.tables());
    }
  }

  private void runStream(int streamIndex, long maxBlockCount, long bytesPerBlock)
      throws SQLException, InterruptedException {
    // The partitions that start together must register before any takes a second stream.
    boolean active = streamIndex == 0;
    while (active || !exhausted.await(STREAM_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      active = context.streams().isActive(checkpoint.tables(), streamIndex);
      if (active) {
        BlockRange chunk = pollChunk(maxBlockCount);
        if (chunk == null) {
          exhausted.countDown();
          return;
        }
        copyChunk(chunk, bytesPerBlock);
        if (streamIndex == 0) {
          hintBits.recordChunk();
        }
      }
    }
  }

  private synchronized @Nullable BlockRange pollChunk(long maxBlockCount) {
    BlockRange range = uncopiedRanges.pollFirst();
    if (range == null) {
      return null;
    }
    long blockCount =
        Math.clamp(
            (long) (context.throttle().getRowBudget(RATE_LIMITED_CHUNK_TIME) / rowsPerBlock),
            1,
            maxBlockCount);
    long end = Math.min(range.end(), range.start() + blockCount);
    if (end < range.end()) {
      uncopiedRanges.addFirst(new BlockRange(end, range.end()));
    }
    return new BlockRange(range.start(), end);
  }

  private void copyChunk(BlockRange chunk, long bytesPerBlock)
      throws SQLException, InterruptedException {
    PartitionTables partition = checkpoint.tables();
    String rows = "SELECT * FROM " + partition.getLiveTable() + " WHERE " + chunk.buildCondition();
    long estimatedRowCount = Math.round((chunk.end() - chunk.start()) * rowsPerBlock);
    context.throttle().awaitRowBudget(estimatedRowCount);

    try {
      context.throttle().awaitChunk((chunk.end() - chunk.start()) * bytesPerBlock);
      long rowCount =
          context
              .connections()
              .callInTransaction(
                  Durability.REPLICATED,
                  connection -> {
                    context.checkpoints().recordChunk(connection, partition, chunk);
                    return VerbatimSql.executeUpdate(
                        connection,
                        context.mapping().buildInsert(partition.getShadowTable(), rows));
                  });
      context.throttle().correctRowBudget(rowCount - estimatedRowCount);
      copiedRowCount.addAndGet(rowCount);
    } catch (SQLException failure) {
      throw new RejectedRowLocator(context, partition).addRowKey(failure, List.of(), rows);
    }
  }
}
