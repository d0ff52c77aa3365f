package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.copy.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.copy.CopyStreams.ChunkTask;
import dev.lockstep.postgres.change.plan.Projection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks of {@code table} from a source server, converts their rows there, and relays them to
 * one COPY on a target. In a local build, both are the same server. Each chunk has its own
 * snapshot.
 *
 * @param maxChunkBytes the converted size of one chunk above which the stream fails with 54000
 */
record BlockStream(
    ChangeConnections source,
    String table,
    Projection conversion,
    Throttle throttle,
    long maxChunkBytes) {
  static final long BLOCK_BYTES = 8_192;

  /**
   * Small batches keep little data live, so that many streams do not prolong garbage collections.
   */
  private static final int BATCH_BYTES = 64 << 10;

  /** Paces a stream, and decides where it ends. */
  @FunctionalInterface
  interface Admission {
    /**
     * Waits for the chunk at {@code startBlock}. Returns its block count, or 0 to end the stream.
     */
    long admitChunk(long startBlock) throws SQLException, InterruptedException;
  }

  /** Calls a task from one or more threads until it returns false. */
  @FunctionalInterface
  interface Readers {
    void runReaders(ChunkTask task) throws SQLException, InterruptedException;
  }

  /** The rows of {@code blocks} are written once {@code predecessorWritten} is released. */
  private record Chunk(
      BlockRange blocks, CountDownLatch predecessorWritten, CountDownLatch written) {}

  /** Admits consecutive chunks, one at a time. Thread-safe. */
  private static final class ChunkQueue {
    private final Admission admission;
    private long nextBlock;
    private long endBlock;
    private CountDownLatch lastWritten = new CountDownLatch(0);

    ChunkQueue(BlockRange range, Admission admission) {
      this.admission = admission;
      this.nextBlock = range.start();
      this.endBlock = range.end();
    }

    /** Returns null from the first time that the range or the admission ends the stream. */
    synchronized @Nullable Chunk pollChunk() throws SQLException, InterruptedException {
      long startBlock = nextBlock;
      long blockCount = startBlock < endBlock ? admission.admitChunk(startBlock) : 0;
      if (blockCount == 0) {
        endBlock = startBlock;
        return null;
      }
      nextBlock = Math.min(endBlock, startBlock + blockCount);
      Chunk chunk =
          new Chunk(new BlockRange(startBlock, nextBlock), lastWritten, new CountDownLatch(1));
      lastWritten = chunk.written();
      return chunk;
    }

    synchronized long getNextBlock() {
      return nextBlock;
    }
  }

  /** Copies {@code range} with one reader. */
  long copyBlocks(BlockRange range, BinaryCopy target, Admission admission)
      throws SQLException, InterruptedException {
    return copyBlocks(
        range,
        target,
        admission,
        task -> {
          while (task.tryCopyChunk(0)) {}
        });
  }

  /**
   * Finishes {@code target}, and returns the first block of {@code range} that it did not copy. The
   * rows keep their order: a reader buffers its chunk until the previous one is written.
   */
  long copyBlocks(BlockRange range, BinaryCopy target, Admission admission, Readers readers)
      throws SQLException, InterruptedException {
    ChunkQueue chunks = new ChunkQueue(range, admission);
    readers.runReaders(
        _ -> {
          Chunk chunk = chunks.pollChunk();
          if (chunk == null) {
            return false;
          }
          throttle.correctRowBudget(relayChunk(chunk, target));
          return true;
        });
    target.finishImport();
    return chunks.getNextBlock();
  }

  private long relayChunk(Chunk chunk, BinaryCopy target)
      throws SQLException, InterruptedException {
    String query =
        conversion.applyTo("SELECT * FROM " + table + " WHERE " + chunk.blocks().buildCondition());
    List<byte[]> batches = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    BinaryCopy.BatchConsumer consumer =
        (file, _) -> {
          if (byteCount.addAndGet(file.length) > maxChunkBytes) {
            throw new SQLException(
                "the converted rows of one chunk exceed " + maxChunkBytes + " bytes",
                SqlState.PROGRAM_LIMIT_EXCEEDED);
          }
          batches.add(file);
          if (chunk.predecessorWritten().getCount() == 0) {
            writeBatches(batches, target);
          }
        };
    long rowCount =
        source.callWithConnection(
            connection -> BinaryCopy.exportBatches(connection, query, BATCH_BYTES, consumer));
    // A wait inside the query would keep its lock, for which the predecessor may wait indirectly.
    chunk.predecessorWritten().await();
    writeBatches(batches, target);
    chunk.written().countDown();
    return rowCount;
  }

  private static void writeBatches(List<byte[]> batches, BinaryCopy target) throws SQLException {
    for (byte[] file : batches) {
      target.importRows(file);
    }
    batches.clear();
  }
}
