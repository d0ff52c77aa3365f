package dev.lockstep.sql.merge;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An ORDER BY item whose order can be derived from the binary format of its values. */
public record SortKey(Encoding encoding, boolean descending, boolean nullsFirst) {
  /** A binary format with a known order. */
  public enum Encoding {
    /** Big-endian two's complement: integers, date, time and timestamps. */
    SIGNED_INTEGER,
    /** boolean, bytea and uuid. */
    UNSIGNED_BYTES,
    /** text and varchar, which have byte order only in the C collation. */
    TEXT,
    /** IEEE 754, with NaN as the greatest value and equal zeros. */
    FLOATING_POINT,
    /** Digit count, weight, sign and display scale, then base-10000 digits without outer zeros. */
    NUMERIC;

    static @Nullable Encoding findByTypeOid(int typeOid) {
      return switch (typeOid) {
        case 20, 21, 23, 1082, 1083, 1114, 1184 -> SIGNED_INTEGER;
        case 16, 17, 2950 -> UNSIGNED_BYTES;
        case 25, 1043 -> TEXT;
        case 700, 701 -> FLOATING_POINT;
        case 1700 -> NUMERIC;
        default -> null;
      };
    }
  }

  /** Compares two binary values, either of which can be SQL NULL. */
  public int compareValues(byte @Nullable [] left, byte @Nullable [] right) {
    if (left == null || right == null) {
      return Boolean.compare((left == null) != nullsFirst, (right == null) != nullsFirst);
    }
    return compareAscending(descending ? right : left, descending ? left : right);
  }

  private int compareAscending(byte[] left, byte[] right) {
    return switch (encoding) {
      case SIGNED_INTEGER ->
          left[0] == right[0] ? Arrays.compareUnsigned(left, right) : left[0] - right[0];
      case UNSIGNED_BYTES, TEXT -> Arrays.compareUnsigned(left, right);
      case FLOATING_POINT -> Double.compare(decodeFloat(left), decodeFloat(right));
      case NUMERIC -> compareNumerics(left, right);
    };
  }

  private static int compareNumerics(byte[] leftBytes, byte[] rightBytes) {
    ByteBuffer left = ByteBuffer.wrap(leftBytes);
    ByteBuffer right = ByteBuffer.wrap(rightBytes);
    int rank = getSignRank(left);
    if (rank != getSignRank(right) || Math.abs(rank) != 1) {
      return rank - getSignRank(right);
    }
    int weightOrder = left.getShort(2) - right.getShort(2);
    return rank
        * (weightOrder != 0
            ? weightOrder
            : Arrays.compareUnsigned(leftBytes, 8, left.limit(), rightBytes, 8, right.limit()));
  }

  /** Returns -2 to 3 for -Infinity, a negative value, zero, a positive value, Infinity and NaN. */
  private static int getSignRank(ByteBuffer numeric) {
    return switch (Short.toUnsignedInt(numeric.getShort(4))) {
      case 0xF000 -> -2;
      case 0x4000 -> -1;
      case 0xD000 -> 2;
      case 0xC000 -> 3;
      default -> numeric.getShort(0) == 0 ? 0 : 1;
    };
  }

  /** Adding 0.0 converts -0.0 to 0.0. */
  private static double decodeFloat(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return (value.length == Float.BYTES ? buffer.getFloat() : buffer.getDouble()) + 0.0;
  }
}
