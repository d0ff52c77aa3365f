package dev.lockstep.postgres.change.build.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.build.context.RowSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Relays the results of parallel queries into one COPY. A result is buffered until it is complete,
 * so that a failed query can be repeated, and its snapshot never waits for the COPY. Thread-safe.
 */
public final class ChunkRelay {
  private static final int BATCH_BYTES = 64 << 10;

  /** A larger result fails with 54000 if it is repeatable, and is streamed otherwise. */
  private static final int MAX_BUFFERED_BYTES = 4 << 20;

  /** The driver holds a whole row in memory, so few readers of a process may expect large ones. */
  private static final Semaphore LARGE_ROW_PERMITS = new Semaphore(2, true);

  @FunctionalInterface
  private interface Reader {
    Buffer callRead(RowSource.Read<Buffer> read) throws SQLException, InterruptedException;
  }

  private final class Buffer {
    private final List<byte[]> batches = new ArrayList<>();
    private long byteCount;
    private long rowCount;

    void addBatch(byte[] rows, boolean repeatable) throws SQLException, InterruptedException {
      batches.add(rows);
      byteCount += rows.length;
      if (byteCount > MAX_BUFFERED_BYTES) {
        if (repeatable) {
          throw new SQLException(
              "the converted rows of one chunk exceed " + MAX_BUFFERED_BYTES + " bytes",
              SqlState.PROGRAM_LIMIT_EXCEEDED);
        }
        flushBatches();
      }
    }

    void flushBatches() throws SQLException, InterruptedException {
      targetLock.lockInterruptibly();
      try {
        for (byte[] rows : batches) {
          target.importRows(rows);
        }
      } finally {
        targetLock.unlock();
      }
      batches.clear();
      byteCount = 0;
    }
  }

  private final Reader source;
  private final BinaryCopy target;
  private final boolean hasLargeRows;
  private final ReentrantLock targetLock = new ReentrantLock(true);

  private ChunkRelay(Reader source, BinaryCopy target, boolean hasLargeRows) {
    this.source = source;
    this.target = target;
    this.hasLargeRows = hasLargeRows;
  }

  /** {@code hasLargeRows} tells whether the table has out-of-line values. */
  public static ChunkRelay createRemote(RowSource source, BinaryCopy target, boolean hasLargeRows) {
    return new ChunkRelay(source::callRead, target, hasLargeRows);
  }

  /** Creates a relay from the target's own server. Its caller repeats a failed chunk without it. */
  static ChunkRelay createLocal(ChangeConnections connections, BinaryCopy target) {
    return new ChunkRelay(
        read -> connections.callWithConnection(connection -> read.call(connection, true)),
        target,
        false);
  }

  /** Returns the number of rows. */
  public long relayRows(String query) throws SQLException, InterruptedException {
    if (hasLargeRows) {
      LARGE_ROW_PERMITS.acquire();
    }
    Buffer buffer;
    try {
      buffer =
          source.callRead((connection, repeatable) -> exportRows(connection, query, repeatable));
    } finally {
      if (hasLargeRows) {
        LARGE_ROW_PERMITS.release();
      }
    }
    buffer.flushBatches();
    return buffer.rowCount;
  }

  private Buffer exportRows(Connection connection, String query, boolean repeatable)
      throws SQLException, InterruptedException {
    Buffer buffer = new Buffer();
    buffer.rowCount =
        BinaryCopy.exportBatches(
            connection, query, BATCH_BYTES, (rows, _) -> buffer.addBatch(rows, repeatable));
    return buffer;
  }
}
