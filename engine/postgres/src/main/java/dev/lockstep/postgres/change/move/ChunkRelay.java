package dev.lockstep.postgres.change.move;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.build.context.RowSource;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Relays the results of parallel queries into one COPY. A result is buffered until it is complete,
 * so that a failed query can be repeated. Thread-safe.
 */
final class ChunkRelay {
  private static final int BATCH_BYTES = 64 << 10;

  /** A larger result is streamed, and so must come from the primary. */
  private static final int MAX_BUFFERED_BYTES = 4 << 20;

  /** The driver holds a whole row in memory, so few readers of a process may expect large ones. */
  private static final Semaphore LARGE_ROW_PERMITS = new Semaphore(2, true);

  private final class Buffer {
    private final List<byte[]> files = new ArrayList<>();
    private long byteCount;
    private long rowCount;

    void addFile(byte[] file, boolean repeatable) throws SQLException, InterruptedException {
      files.add(file);
      byteCount += file.length;
      if (byteCount > MAX_BUFFERED_BYTES) {
        if (repeatable) {
          throw new SQLException(
              "a chunk exceeds " + MAX_BUFFERED_BYTES + " bytes", SqlState.PROGRAM_LIMIT_EXCEEDED);
        }
        flushFiles();
      }
    }

    void flushFiles() throws SQLException, InterruptedException {
      targetLock.lockInterruptibly();
      try {
        for (byte[] file : files) {
          target.importRows(file);
        }
      } finally {
        targetLock.unlock();
      }
      files.clear();
      byteCount = 0;
    }
  }

  private final RowSource source;
  private final BinaryCopy target;
  private final boolean hasLargeRows;
  private final ReentrantLock targetLock = new ReentrantLock(true);

  /** {@code hasLargeRows} tells whether the table has out-of-line values. */
  ChunkRelay(RowSource source, BinaryCopy target, boolean hasLargeRows) {
    this.hasLargeRows = hasLargeRows;
    this.source = source;
    this.target = target;
  }

  /** Returns the number of rows. */
  long relayRows(String query) throws SQLException, InterruptedException {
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
    buffer.flushFiles();
    return buffer.rowCount;
  }

  private Buffer exportRows(Connection connection, String query, boolean repeatable)
      throws SQLException, InterruptedException {
    Buffer buffer = new Buffer();
    buffer.rowCount =
        BinaryCopy.exportBatches(
            connection, query, BATCH_BYTES, (file, _) -> buffer.addFile(file, repeatable));
    return buffer;
  }
}
