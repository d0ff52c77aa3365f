package dev.lockstep.gateway.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.PostgresException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a COPY stream, which arrives in arbitrary chunks, into its header and rows. Not thread-safe.
 */
public final class RowSplitter {
  public static final int MAX_ROW_BYTES = 32 << 20;

  /** Receives one row; the bytes are valid only during the call. */
  @FunctionalInterface
  public interface RowHandler {
    void handleRow(byte[] data, int start, int end);
  }

  private final CopyFormat format;
  private final RowHandler handler;
  private final PayloadWriter remainder = new PayloadWriter(256);
  private byte @Nullable [] header;

  /** An incomplete row is scanned again only after it has doubled, which keeps the cost linear. */
  private int rescanSize;

  private boolean endMarkerSeen;
  private String lineEnding = "";

  public RowSplitter(CopyFormat format, RowHandler handler) {
    this.format = format;
    this.handler = handler;
  }

  /** Returns the bytes that precede the first row. */
  public byte[] getHeader() {
    return header == null ? new byte[0] : header;
  }

  public int getBufferedSize() {
    return remainder.size();
  }

  public void acceptChunk(byte[] chunk) {
    if (remainder.size() == 0) {
      splitRows(chunk);
    } else if (remainder.writeBytes(chunk).size() >= rescanSize) {
      splitRows(remainder.toByteArray());
    }
  }

  /** Passes on the remaining rows, including a last one without a terminator. */
  public void finishInput() {
    splitRows(remainder.toByteArray());
    byte[] lastRow = remainder.toByteArray();
    if (lastRow.length > 0 && !format.isEndMarker(lastRow, 0, lastRow.length)) {
      if (header == null) {
        header = lastRow;
      } else {
        checkLineEnding(lastRow, 0, lastRow.length);
        handler.handleRow(lastRow, 0, lastRow.length);
      }
    }
  }

  private void splitRows(byte[] data) {
    remainder.clear();
    int start = 0;
    while (start < data.length && !endMarkerSeen) {
      int end =
          header == null
              ? format.findHeaderEnd(data, start, data.length)
              : format.findRowEnd(data, start, data.length);
      if (end == CopyFormat.INCOMPLETE) {
        retainIncompleteRow(data, start);
        return;
      } else if (format.isEndMarker(data, start, end)) {
        endMarkerSeen = true;
      } else if (header == null) {
        checkLineEnding(data, start, end);
        header = Arrays.copyOfRange(data, start, end);
      } else {
        checkLineEnding(data, start, end);
        handler.handleRow(data, start, end);
        endMarkerSeen = format.hasTrailingEndMarker(data, start, end);
      }
      start = end;
    }
    if (start < data.length && format instanceof BinaryFormat) {
      throw new PostgresException(
          SqlState.BAD_COPY_FILE_FORMAT, "received copy data after EOF marker");
    }
  }

  /** A shard compares only the lines that it receives. */
  private void checkLineEnding(byte[] data, int start, int end) {
    String ending = start == end ? "" : format.findLineEnding(data, start, end);
    if (lineEnding.isEmpty()) {
      lineEnding = ending;
    } else if (!ending.isEmpty() && !ending.equals(lineEnding)) {
      throw new PostgresException(
          SqlState.BAD_COPY_FILE_FORMAT, "the lines of the COPY data have different line endings");
    }
  }

  private void retainIncompleteRow(byte[] data, int start) {
    if (data.length - start >= MAX_ROW_BYTES) {
      throw new PostgresException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a COPY row exceeds the limit of " + MAX_ROW_BYTES + " bytes");
    }
    remainder.writeBytes(data, start, data.length - start);
    rescanSize = Math.min(MAX_ROW_BYTES, 2 * remainder.size());
  }
}
