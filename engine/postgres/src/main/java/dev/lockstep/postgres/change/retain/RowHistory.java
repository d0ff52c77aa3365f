package dev.lockstep.postgres.change.retain;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Follows each retained row through one batch of log entries: to its final key, and through the
 * writes to its converted columns. Keys are numbered from 1. Not thread-safe.
 */
final class RowHistory {
  private static final int NO_ORIGIN = 0;

  /** By key, the key that its row had before the batch. */
  private final int[] origins;

  private final long[] writeMasks;
  private int movingOrigin;
  private long movingMask;

  RowHistory(int keyCount) {
    this.origins = IntStream.rangeClosed(0, keyCount).toArray();
    this.writeMasks = new long[keyCount + 1];
  }

  /**
   * Applies the next entry. Its {@code kind} is 'r' for an insert or a delete, 'u' for an update,
   * and 'o' and then 'n' for the old and the new key of an update that changes the key.
   */
  void applyEntry(char kind, int key, long writeMask) {
    switch (kind) {
      case 'r' -> {
        clearKey(key);
        writeMasks[key] = writeMask;
      }
      case 'u' -> writeMasks[key] |= writeMask;
      case 'o' -> {
        movingOrigin = origins[key];
        movingMask = writeMasks[key];
        clearKey(key);
      }
      case 'n' -> {
        origins[key] = movingOrigin;
        // The trigger of a nested statement can have logged a later update of this row first.
        writeMasks[key] |= movingMask | writeMask;
      }
      default -> throw new IllegalArgumentException("unknown log entry kind '" + kind + "'");
    }
  }

  private void clearKey(int key) {
    origins[key] = NO_ORIGIN;
    writeMasks[key] = 0;
  }

  /** Returns an SQL array of each row's final key, or 0 if it was deleted, by its initial key. */
  String formatFinalKeys() {
    return formatByOrigin(key -> key);
  }

  /** Returns an SQL array of the columns that were written in each row, by its initial key. */
  String formatWriteMasks() {
    return formatByOrigin(key -> writeMasks[key]);
  }

  /**
   * Returns an SQL array, by final key, of the write masks of the rows that this batch has moved
   * from another partition. The other elements are 0.
   */
  String formatMovedRowMasks() {
    return formatArray(
        IntStream.range(0, origins.length)
            .mapToLong(
                key -> (writeMasks[key] & ReverseMapping.MOVED_ROW_MASK) == 0 ? 0 : writeMasks[key])
            .toArray());
  }

  private String formatByOrigin(IntToLongFunction valueOfFinalKey) {
    long[] values = new long[origins.length];
    for (int key = 1; key < origins.length; key++) {
      values[origins[key]] = valueOfFinalKey.applyAsLong(key);
    }
    return formatArray(values);
  }

  private static String formatArray(long[] values) {
    return Arrays.stream(values)
        .skip(1)
        .mapToObj(Long::toString)
        .collect(joining(",", "('{", "}'::bigint[])"));
  }
}
