package dev.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Message;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A queue of DataRow messages that continues in a temporary file once the queues of the process
 * have used their memory. After a removal, it must become empty before the next addition. Not
 * thread-safe.
 */
public final class RowSpool implements AutoCloseable {
  private static final long MAX_TOTAL_MEMORY_BYTES = 32 << 20;
  private static final long MAX_TOTAL_FILE_BYTES = 1L << 30;
  private static final int ROW_OVERHEAD_BYTES = 48;

  private static final AtomicLong TOTAL_MEMORY_BYTES = new AtomicLong();
  private static final AtomicLong TOTAL_FILE_BYTES = new AtomicLong();

  private Deque<Message> memoryRows = new ArrayDeque<>();
  private @Nullable DataOutputStream output;
  private @Nullable DataInputStream input;
  private @Nullable FileChannel file;
  private long memoryBytes;
  private long fileBytes;
  private long rowCount;

  /** Throws 54000 if the files of the process have reached their limit. */
  public void addRow(Message row) {
    if (output == null && tryReserveMemory(ROW_OVERHEAD_BYTES + row.body().length)) {
      memoryRows.add(row);
    } else {
      writeRow(row.body());
    }
    rowCount++;
  }

  private boolean tryReserveMemory(long byteCount) {
    if (TOTAL_MEMORY_BYTES.addAndGet(byteCount) > MAX_TOTAL_MEMORY_BYTES) {
      TOTAL_MEMORY_BYTES.addAndGet(-byteCount);
      return false;
    }
    memoryBytes += byteCount;
    return true;
  }

  private void writeRow(byte[] body) {
    long byteCount = (long) Integer.BYTES + body.length;
    fileBytes += byteCount;
    if (TOTAL_FILE_BYTES.addAndGet(byteCount) > MAX_TOTAL_FILE_BYTES) {
      close();
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows that a gateway keeps for its cursors are limited to %d MiB"
              .formatted(MAX_TOTAL_FILE_BYTES >> 20),
          "Fetch fewer rows at a time, from a cursor WITHOUT HOLD. Split an INSERT ... SELECT.");
    }
    try {
      if (output == null) {
        file =
            FileChannel.open(
                Files.createTempFile("lockstep-cursor-", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
      }
      output.writeInt(body.length);
      output.write(body);
    } catch (IOException failure) {
      throw createFileError(failure);
    }
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Requires a row. */
  public Message removeRow() {
    Message row = memoryRows.isEmpty() ? readRow() : memoryRows.remove();
    if (--rowCount == 0) {
      close();
    }
    return row;
  }

  private Message readRow() {
    try {
      if (input == null) {
        requireNonNull(output).flush();
        input =
            new DataInputStream(
                new BufferedInputStream(Channels.newInputStream(requireNonNull(file).position(0))));
      }
      byte[] body = new byte[input.readInt()];
      input.readFully(body);
      return new Message(BackendType.DATA_ROW, body);
    } catch (IOException failure) {
      throw createFileError(failure);
    }
  }

  private static SqlException createFileError(IOException failure) {
    return new SqlException(
        "58030", "the gateway cannot use the temporary file of a cursor: " + failure, null);
  }

  /** Discards the rows. The queue can be used again. */
  @Override
  public void close() {
    if (memoryBytes + fileBytes == 0) {
      return;
    }
    TOTAL_MEMORY_BYTES.addAndGet(-memoryBytes);
    TOTAL_FILE_BYTES.addAndGet(-fileBytes);
    memoryRows = new ArrayDeque<>();
    memoryBytes = 0;
    fileBytes = 0;
    rowCount = 0;
    output = null;
    input = null;
    try (FileChannel _ = file) {
      file = null;
    } catch (IOException failure) {
      throw createFileError(failure);
    }
  }
}
