package dev.lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between DataRow messages and column values, in which null is SQL NULL. */
public final class DataRows {
  private DataRows() {}

  public static List<byte @Nullable []> decodeValues(Message row) {
    PayloadReader payload = row.openPayload();
    int columnCount = payload.readUnsignedShort();
    List<byte @Nullable []> values = new ArrayList<>(columnCount);
    for (int index = 0; index < columnCount; index++) {
      values.add(payload.readValue());
    }
    return values;
  }

  /** Returns one column of a row in text format. */
  public static @Nullable String decodeText(Message row, int columnIndex) {
    byte[] value = decodeValues(row).get(columnIndex);
    return value == null ? null : new String(value, UTF_8);
  }

  public static Message encodeValues(List<byte @Nullable []> values) {
    return Message.encode(
        BackendType.DATA_ROW,
        payload -> {
          payload.writeShort(values.size());
          values.forEach(payload::writeValue);
        });
  }
}
