package dev.lockstep.wire;

import dev.lockstep.core.SqlState;
import java.util.List;

/** The format codes of a Bind message: none (all text), one for all values, or one per value. */
public record Formats(List<Boolean> binaryFlags) {
  public static final Formats TEXT = new Formats(List.of());
  public static final Formats BINARY = new Formats(List.of(true));

  public static Formats decode(PayloadReader payload) {
    return new Formats(payload.readList(Formats::decodeFlag));
  }

  private static boolean decodeFlag(PayloadReader payload) {
    int code = payload.readUnsignedShort();
    if (code > 1) {
      throw new PostgresException(
          SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
    }
    return code == 1;
  }

  public void encode(PayloadWriter payload) {
    payload.writeShort(binaryFlags.size());
    binaryFlags.forEach(binary -> payload.writeShort(binary ? 1 : 0));
  }

  public boolean isValidFor(int valueCount) {
    return binaryFlags.size() <= 1 || binaryFlags.size() == valueCount;
  }

  public boolean isBinary(int index) {
    return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
  }
}
