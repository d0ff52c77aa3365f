package dev.lockstep.gateway.execution;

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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a query in a temporary file, so that they outlive its transaction. */
final class SpooledResult implements Result {
  /** The limit for all such files of the process. */
  private static final long MAX_TOTAL_BYTES = 1L << 30;

  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private final @Nullable Message rowDescription;
  private final FileChannel file;
  private final DataInputStream input;
  private long reservedBytes;
  private long unreadRowCount;

  /** Reads all rows of {@code source}. */
  static Result spoolRows(Result source) {
    try {
      SpooledResult result = new SpooledResult(source.getRowDescription());
      try {
        result.writeRows(source);
        return result;
      } catch (IOException | RuntimeException failure) {
        result.close();
        throw failure;
      }
    } catch (IOException failure) {
      throw createFileError(failure);
    }
  }

  private SpooledResult(@Nullable Message rowDescription) throws IOException {
    this.rowDescription = rowDescription;
    this.file =
        FileChannel.open(
            Files.createTempFile("lockstep-cursor-", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    this.input = new DataInputStream(new BufferedInputStream(Channels.newInputStream(file)));
  }

  private void writeRows(Result source) throws IOException {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    source.readRows(0, row -> writeRow(output, row.body()));
    output.flush();
    file.position(0);
  }

  private void writeRow(DataOutputStream output, byte[] body) {
    long byteCount = (long) Integer.BYTES + body.length;
    reservedBytes += byteCount;
    if (TOTAL_BYTES.addAndGet(byteCount) > MAX_TOTAL_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the WITH HOLD cursors of a gateway are limited to %d MiB"
              .formatted(MAX_TOTAL_BYTES >> 20),
          "Declare the cursor WITHOUT HOLD in a transaction block, where its rows are streamed.");
    }
    try {
      output.writeInt(body.length);
      output.write(body);
    } catch (IOException failure) {
      throw createFileError(failure);
    }
    unreadRowCount++;
  }

  private static SqlException createFileError(IOException failure) {
    return new SqlException(
        "58030", "the gateway cannot use the temporary file of a cursor: " + failure, null);
  }

  @Override
  public @Nullable Message getRowDescription() {
    return rowDescription;
  }

  @Override
  public @Nullable String readRows(int rowLimit, Consumer<Message> consumer) {
    long rowCount = rowLimit == 0 ? unreadRowCount : Math.min(rowLimit, unreadRowCount);
    try {
      for (long index = 0; index < rowCount; index++) {
        unreadRowCount--;
        consumer.accept(new Message(BackendType.DATA_ROW, input.readNBytes(input.readInt())));
      }
    } catch (IOException failure) {
      throw createFileError(failure);
    }
    return unreadRowCount > 0 ? null : "SELECT " + rowCount;
  }

  @Override
  public void close() {
    TOTAL_BYTES.addAndGet(-reservedBytes);
    reservedBytes = 0;
    try {
      file.close();
    } catch (IOException failure) {
      throw createFileError(failure);
    }
  }
}
