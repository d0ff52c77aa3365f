package dev.lockstep.postgres.change.build.copy;

import static dev.lockstep.postgres.change.build.context.ChunkCursor.BLOCK_BYTES;

import dev.lockstep.core.Sql;
import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.build.BuildPlanner;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.build.context.ChunkCursor;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.PGConnection;

/**
 * One COPY of a source's blocks into a partition without indexes. The first stream writes each page
 * once, frozen and all-visible. Each chunk is read in its own snapshot, so a stream can end after
 * any: at a pause, the rate limit or its deadline. See journal/frozen-copy.md.
 */
public final class CopyStream {
  /** The table that a stream reads. */
  public interface Source {
    /** Starts the reads of a range, which must see every transaction that has committed. */
    Relay openRelay(BinaryCopy target) throws SQLException, InterruptedException;

    /** Returns the end of the blocks that may be copied, after the source can have grown. */
    long findEndBlock() throws SQLException, InterruptedException;

    /** Returns whether a stream that has waited {@code idleTime} for a chunk may continue. */
    boolean permitsStream(Duration idleTime) throws SQLException, InterruptedException;
  }

  /** Passes the converted rows of a chunk to the COPY, and returns their number. */
  @FunctionalInterface
  public interface ChunkTransfer {
    long transferRows(BlockRange chunk) throws SQLException, InterruptedException;
  }

  /**
   * {@code readerCount} threads run {@code transfer}, on at most {@code chunkBlockCount} blocks.
   */
  public record Relay(int readerCount, long chunkBlockCount, ChunkTransfer transfer) {}

  private static final long MAX_ROWS_PER_BLOCK = 291;
  private static final long CHUNKS_PER_WRITER_CHECK = 32;

  /** Under a rate limit, a stream copies the rows of this time, and then waits outside it. */
  private static final Duration RATE_LIMIT_INTERVAL = Duration.ofMillis(250);

  private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(200);

  private final Source source;
  private final ChangeConnections connections;
  private final Throttle throttle;
  private final AtomicLong copiedRowCount;
  private final long deadlineNanos;
  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong chunkCount = new AtomicLong();
  private volatile boolean ended;

  /**
   * Creates a stream that adds its progress to {@code copiedRowCount}.
   *
   * @param connections reach the target
   */
  public CopyStream(
      Source source,
      ChangeConnections connections,
      Throttle throttle,
      AtomicLong copiedRowCount,
      Duration timeLimit) {
    this.source = source;
    this.connections = connections;
    this.throttle = throttle;
    this.copiedRowCount = copiedRowCount;
    this.deadlineNanos = System.nanoTime() + timeLimit.toNanos();
  }

  /**
   * Continues the copy of {@code checkpoint} in the transaction of {@code target}, up to {@code
   * endBlock}, and follows a growing source until little remains. Returns the checkpoint that must
   * commit with it.
   */
  public BuildCheckpoint copyBlocks(
      Connection target,
      String table,
      List<String> columns,
      BuildCheckpoint checkpoint,
      long endBlock)
      throws SQLException, InterruptedException {
    BlockRange remainder = new BlockRange(checkpoint.startBlock(), endBlock);
    boolean freezes = remainder.start() == 0;
    // Early writeback keeps a checkpoint's fsync from stalling client commits.
    Jdbc.execute(
        target,
        "SET LOCAL backend_flush_after = '256kB';"
            + (freezes ? "TRUNCATE " + table : "SELECT pg_current_xact_id()"));
    int writerPid = target.unwrap(PGConnection.class).getBackendPID();
    boolean finished = false;
    try (BinaryCopy copy =
        new BinaryCopy(target, table + " (" + Sql.joinIdentifiers(columns) + ")", freezes)) {
      while (!finished && !ended) {
        long nextBlock = copyRange(source.openRelay(copy), remainder, writerPid);
        boolean reachedEnd = nextBlock == remainder.end();
        remainder = new BlockRange(nextBlock, reachedEnd ? source.findEndBlock() : remainder.end());
        finished = reachedEnd && BuildPlanner.isRemainderSmall(nextBlock, remainder.end());
      }
      copy.finishImport();
    }
    return checkpoint
        .withStartBlock(remainder.start())
        .withPhase(finished ? PartitionPhase.INDEXING : PartitionPhase.COPYING);
  }

  /** Returns the first block that it did not copy. */
  private long copyRange(Relay relay, BlockRange range, int writerPid)
      throws SQLException, InterruptedException {
    double permittedBlockCount =
        throttle.getRowBudget(RATE_LIMIT_INTERVAL) / MAX_ROWS_PER_BLOCK / relay.readerCount();
    return new ChunkCursor(
            range, Math.clamp((long) permittedBlockCount, 1, relay.chunkBlockCount()))
        .readChunks(
            relay.readerCount(),
            chunk -> {
              long chunkRowCount = relay.transfer().transferRows(chunk);
              throttle.correctRowBudget(chunkRowCount);
              rowCount.addAndGet(chunkRowCount);
              copiedRowCount.addAndGet(chunkRowCount);
              if (hasWriterFailed(writerPid)
                  || !awaitChunk((chunk.end() - chunk.start()) * BLOCK_BYTES)) {
                ended = true;
              }
              return !ended;
            });
  }

  /** Returns false if the stream must end. */
  private boolean awaitChunk(long byteCount) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!ended
        && rowCount.get() < throttle.getRowBudget(RATE_LIMIT_INTERVAL)
        && !throttle.isPaused()
        && System.nanoTime() - deadlineNanos < 0
        && source.permitsStream(Duration.ofNanos(System.nanoTime() - startNanos))) {
      if (throttle.tryAwaitChunk(byteCount, PAUSE_POLL_INTERVAL)) {
        return true;
      }
    }
    return false;
  }

  /** After an error, the server discards the rest of the stream without closing it. */
  private boolean hasWriterFailed(int writerPid) throws SQLException, InterruptedException {
    return chunkCount.incrementAndGet() % CHUNKS_PER_WRITER_CHECK == 0
        && connections.callWithConnection(
            connection ->
                Jdbc.queryOne(
                    connection,
                    "SELECT count(backend_xid) = 0 FROM pg_stat_get_activity(?)",
                    row -> row.getBoolean(1),
                    writerPid));
  }
}
