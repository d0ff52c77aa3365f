package dev.lockstep.sql.key;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.model.KeyValue;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * The row hash of a one-column hash key on a little-endian PostgreSQL server: a seeded variant of
 * Bob Jenkins's lookup3 with a 64-bit result. It is part of PostgreSQL's on-disk format.
 */
public final class PartitionHash {
  /** The second argument of the type's extended hash function. */
  static final long SEED = 0x7a5b22367996dcfdL;

  /** The row hash is the column's hash plus this number, modulo 2^64. */
  static final long ROW_OFFSET = 0x49a0f4dd15e5a8e3L;

  private static final int INITIAL_WORD = 0x9e3779b9 + 3_923_095;
  private static final int BLOCK_BYTES = 12;
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private PartitionHash() {}

  /** All integer types hash equal values equally. */
  public static KeyValue hashInteger(long value) {
    return new KeyValue(Long.toString(value), computeHash(value));
  }

  static KeyValue hashText(String value) {
    return new KeyValue(value, computeHash(value.getBytes(UTF_8)));
  }

  /** {@code bytes} is the binary format, of 16 bytes. */
  static KeyValue hashUuid(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new KeyValue(
        new UUID(buffer.getLong(), buffer.getLong()).toString(), computeHash(bytes));
  }

  /** Folds {@code value} to 32 bits, such that a value in the range of integer is unchanged. */
  private static long computeHash(long value) {
    int highHalf = (int) (value >>> Integer.SIZE);
    int[] state = createState(Integer.BYTES);
    state[0] += (int) value ^ (value < 0 ? ~highHalf : highHalf);
    return finishHash(state);
  }

  private static long computeHash(byte[] bytes) {
    int[] state = createState(bytes.length);
    int tailStart = bytes.length - bytes.length % BLOCK_BYTES;
    for (int index = 0; index < bytes.length; index++) {
      int offset = index % BLOCK_BYTES;
      // An incomplete block skips the lowest byte of the third word.
      int position = index >= tailStart && offset >= 2 * Integer.BYTES ? offset + 1 : offset;
      state[position / Integer.BYTES] +=
          Byte.toUnsignedInt(bytes[index]) << (position % Integer.BYTES * Byte.SIZE);
      if (offset == BLOCK_BYTES - 1) {
        mixState(state);
      }
    }
    return finishHash(state);
  }

  private static int[] createState(int byteCount) {
    int word = INITIAL_WORD + byteCount;
    int[] state = {word + (int) (SEED >>> Integer.SIZE), word + (int) SEED, word};
    mixState(state);
    return state;
  }

  private static void mixState(int[] state) {
    for (int round = 0; round < MIX_ROTATIONS.length; round++) {
      int target = round % 3;
      int source = (round + 2) % 3;
      state[target] =
          (state[target] - state[source]) ^ Integer.rotateLeft(state[source], MIX_ROTATIONS[round]);
      state[source] += state[(round + 1) % 3];
    }
  }

  private static long finishHash(int[] state) {
    for (int round = 0; round < FINAL_ROTATIONS.length; round++) {
      int target = (round + 2) % 3;
      int source = (round + 1) % 3;
      state[target] =
          (state[target] ^ state[source])
              - Integer.rotateLeft(state[source], FINAL_ROTATIONS[round]);
    }
    return (((long) state[1] << Integer.SIZE) | Integer.toUnsignedLong(state[2])) + ROW_OFFSET;
  }
}
