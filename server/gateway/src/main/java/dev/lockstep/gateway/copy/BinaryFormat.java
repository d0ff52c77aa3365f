package dev.lockstep.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.PostgresException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** COPY's binary format. Its rows have the layout of a DataRow. */
public final class BinaryFormat implements CopyFormat {
  public static final int TRAILER_BYTES = Short.BYTES;
  private static final int FIXED_HEADER_BYTES = 19;

  @Override
  public int findHeaderEnd(byte[] data, int start, int end) {
    if (end - start < FIXED_HEADER_BYTES) {
      return INCOMPLETE;
    } else if (!new String(data, start, 7, UTF_8).equals("PGCOPY\n")) {
      throw new PostgresException(
          SqlState.BAD_COPY_FILE_FORMAT, "COPY file signature not recognized");
    }
    return skipValues(data, start + FIXED_HEADER_BYTES - Integer.BYTES, end, 1);
  }

  @Override
  public int findRowEnd(byte[] data, int start, int end) {
    return end - start < Short.BYTES
        ? INCOMPLETE
        : skipValues(data, start + Short.BYTES, end, ByteBuffer.wrap(data).getShort(start));
  }

  private static int skipValues(byte[] data, int start, int end, int valueCount) {
    long offset = start;
    for (int index = 0; index < valueCount; index++) {
      if (offset + Integer.BYTES > end) {
        return INCOMPLETE;
      }
      offset += (long) Integer.BYTES + Math.max(0, ByteBuffer.wrap(data).getInt((int) offset));
    }
    return offset > end ? INCOMPLETE : (int) offset;
  }

  @Override
  public boolean isEndMarker(byte[] data, int start, int end) {
    return end - start == TRAILER_BYTES && data[start] == -1 && data[start + 1] == -1;
  }

  @Override
  public Parameter decodeField(byte[] data, int start, int end, int columnIndex) {
    int fieldStart = skipValues(data, start + Short.BYTES, end, columnIndex);
    int fieldEnd = fieldStart == INCOMPLETE ? INCOMPLETE : skipValues(data, fieldStart, end, 1);
    boolean isNull = fieldEnd == INCOMPLETE || data[fieldStart] < 0;
    return new Parameter(
        0, true, isNull ? null : Arrays.copyOfRange(data, fieldStart + Integer.BYTES, fieldEnd));
  }

  @Override
  public void encodeRow(Message dataRow, PayloadWriter output) {
    output.writeBytes(dataRow.body());
  }
}
