package dev.lockstep.gateway.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The syntax that COPY's text and CSV formats share: delimited fields in LF, CRLF or CR lines. */
abstract sealed class LineFormat implements CopyFormat permits CsvFormat, TextFormat {
  final byte delimiter;
  final byte[] nullMarker;
  private final byte @Nullable [] defaultMarker;
  private final boolean hasHeader;

  LineFormat(Map<String, String> options, String defaultDelimiter, String defaultNullMarker) {
    delimiter = options.getOrDefault("delimiter", defaultDelimiter).getBytes(UTF_8)[0];
    nullMarker = options.getOrDefault("null", defaultNullMarker).getBytes(UTF_8);
    defaultMarker = options.containsKey("default") ? options.get("default").getBytes(UTF_8) : null;
    hasHeader = !options.getOrDefault("header", "false").matches("(?i)false|off|0+");
  }

  /** Returns the offset of the first unescaped line break or {@code separator}, or {@code end}. */
  abstract int findSeparator(byte[] data, int start, int end, byte separator);

  abstract byte[] unescapeField(byte[] field);

  abstract void escapeField(byte[] value, int columnIndex, PayloadWriter output);

  static boolean isLineBreak(byte value) {
    return value == '\n' || value == '\r';
  }

  @Override
  public int findHeaderEnd(byte[] data, int start, int end) {
    return hasHeader ? findRowEnd(data, start, end) : start;
  }

  @Override
  public int findRowEnd(byte[] data, int start, int end) {
    int offset = findSeparator(data, start, end, (byte) '\n');
    if (offset < end && data[offset] == '\n') {
      return offset + 1;
    } else if (offset + 1 >= end) {
      return INCOMPLETE;
    }
    return offset + (data[offset + 1] == '\n' ? 2 : 1);
  }

  @Override
  public boolean isEndMarker(byte[] data, int start, int end) {
    return end - start >= 2
        && data[start] == '\\'
        && data[start + 1] == '.'
        && (end - start == 2 || isLineBreak(data[start + 2]));
  }

  @Override
  public Parameter decodeField(byte[] data, int start, int end, int columnIndex) {
    int contentEnd = findContentEnd(data, start, end);
    int fieldStart = findFieldStart(data, start, contentEnd, columnIndex);
    if (fieldStart < 0) {
      return new Parameter(0, false, null);
    }
    byte[] field =
        Arrays.copyOfRange(
            data, fieldStart, findSeparator(data, fieldStart, contentEnd, delimiter));

    if (Arrays.equals(field, defaultMarker)) {
      throw SqlException.createUnsupported(
          "COPY cannot use the DEFAULT marker for a partition key",
          "Supply the key, or copy into one partition.");
    }
    return new Parameter(0, false, decodeValue(field, columnIndex));
  }

  /** Returns null for SQL NULL. */
  byte @Nullable [] decodeValue(byte[] field, int columnIndex) {
    return Arrays.equals(field, nullMarker) ? null : unescapeField(field);
  }

  /** Returns the offset of the end marker that follows the fields of a row, or {@code end}. */
  int findContentEnd(byte[] data, int start, int end) {
    return end;
  }

  /** Returns -1 if the row has no such field. */
  private int findFieldStart(byte[] data, int start, int end, int columnIndex) {
    int fieldStart = start;
    for (int index = 0; index < columnIndex; index++) {
      int fieldEnd = findSeparator(data, fieldStart, end, delimiter);
      if (fieldEnd == end || data[fieldEnd] != delimiter) {
        return -1;
      }
      fieldStart = fieldEnd + 1;
    }
    return fieldStart;
  }

  /** Applies {@code replacer} to the bytes of one value, as ISO 8859-1, unless it is absent. */
  byte[] replaceField(byte[] row, int columnIndex, UnaryOperator<String> replacer) {
    int contentEnd = findContentEnd(row, 0, row.length);
    int fieldStart = findFieldStart(row, 0, contentEnd, columnIndex);
    if (fieldStart < 0) {
      return row;
    }
    int fieldEnd = findSeparator(row, fieldStart, contentEnd, delimiter);
    byte[] field = Arrays.copyOfRange(row, fieldStart, fieldEnd);
    byte[] value = Arrays.equals(field, defaultMarker) ? null : decodeValue(field, columnIndex);
    byte[] newValue =
        value == null ? null : replacer.apply(new String(value, ISO_8859_1)).getBytes(ISO_8859_1);
    if (newValue == null || Arrays.equals(value, newValue)) {
      return row;
    }
    PayloadWriter output = new PayloadWriter(row.length).writeBytes(row, 0, fieldStart);
    escapeField(newValue, columnIndex, output);
    return output.writeBytes(row, fieldEnd, row.length - fieldEnd).toByteArray();
  }

  @Override
  public String findLineEnding(byte[] data, int start, int end) {
    if (data[end - 1] == '\n' && (end - start == 1 || data[end - 2] != '\r')) {
      return "\n";
    }
    int offset = findSeparator(data, start, end, (byte) '\n');
    return new String(data, offset, end - offset, ISO_8859_1);
  }

  @Override
  public void encodeRow(Message dataRow, PayloadWriter output) {
    PayloadReader row = dataRow.openPayload();
    int columnCount = row.readUnsignedShort();
    for (int index = 0; index < columnCount; index++) {
      if (index > 0) {
        output.writeByte(delimiter);
      }
      byte[] value = row.readValue();
      if (value == null) {
        output.writeBytes(nullMarker);
      } else {
        escapeField(value, index, output);
      }
    }
    output.writeByte('\n');
  }
}
