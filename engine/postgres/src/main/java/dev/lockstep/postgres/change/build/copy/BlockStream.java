package dev.lockstep.postgres.change.build.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.plan.Projection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads blocks of {@code table} from a source server, converts their rows there, and relays them to
 * one COPY on a target. In a local build, both are the same server. Each chunk has its own
 * snapshot.
 *
 * @param maxChunkBytes the converted size of one chunk above which the stream fails with 54000
 * @param hasLargeRows whether rows can have out-of-line values, and so any size
 */
public record BlockStream(
    ChangeConnections source,
    String table,
    Projection conversion,
    Throttle throttle,
    long maxChunkBytes,
    boolean hasLargeRows) {
  public static final long BLOCK_BYTES = 8_192;

  /**
   * Small batches keep little data live, so that many streams do not prolong garbage collections.
   */
  private static final int BATCH_BYTES = 64 << 10;

  /** Paces a stream, and decides where it ends. */
  @FunctionalInterface
  public interface Admission {
    /**
     * Waits for the chunk at {@code startBlock}. Returns its block count, or 0 to end the stream.
     */
    long admitChunk(long startBlock) throws SQLException, InterruptedException;
  }

  /** Finishes {@code target}, and returns the first block of {@code range} that it did not copy. */
  public long copyBlocks(BlockRange range, BinaryCopy target, Admission admission)
      throws SQLException, InterruptedException {
    long nextBlock = range.start();
    while (nextBlock < range.end()) {
      long endBlock = Math.min(range.end(), nextBlock + admission.admitChunk(nextBlock));
      if (endBlock == nextBlock) {
        break;
      }
      throttle.correctRowBudget(relayChunk(new BlockRange(nextBlock, endBlock), target));
      nextBlock = endBlock;
    }
    target.finishImport();
    return nextBlock;
  }

  private long relayChunk(BlockRange chunk, BinaryCopy target)
      throws SQLException, InterruptedException {
    String query =
        conversion.applyTo("SELECT * FROM " + table + " WHERE " + chunk.buildCondition());
    AtomicLong byteCount = new AtomicLong();
    BinaryCopy.BatchConsumer consumer =
        (file, _) -> {
          if (byteCount.addAndGet(file.length) > maxChunkBytes) {
            throw new SQLException(
                "the converted rows of one chunk exceed " + maxChunkBytes + " bytes",
                SqlState.PROGRAM_LIMIT_EXCEEDED);
          }
          target.importRows(file);
        };
    return source.callWithConnection(
        connection ->
            BinaryCopy.exportBatches(
                connection,
                hasLargeRows ? BinaryCopy.limitRowSize(query) : query,
                BATCH_BYTES,
                consumer));
  }
}
