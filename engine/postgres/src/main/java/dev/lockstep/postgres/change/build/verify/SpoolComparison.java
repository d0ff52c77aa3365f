package dev.lockstep.postgres.change.build.verify;

import dev.lockstep.postgres.change.build.verify.PartitionVerifier.Checksum;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * Compares two spools of (key hash, row hash) pairs, without the keys in a third. Its memory is
 * bounded: each pass over the spools handles a share of the key hashes.
 */
record SpoolComparison(HashSpool sourceRows, HashSpool targetRows, HashSpool writtenKeys) {
  static final int KEYS_PER_PASS = 1 << 19;

  /** A bit for each prefix of this length answers most lookups without a binary search. */
  private static final int FILTER_PREFIX_BITS = 23;

  /** The written keys of one pass. */
  private static final class KeySet {
    private final long[] sortedKeys;
    private final BitSet prefixes = new BitSet();

    KeySet(LongStream keys) {
      sortedKeys = keys.sorted().toArray();
      Arrays.stream(sortedKeys).forEach(key -> prefixes.set(getPrefix(key)));
    }

    boolean containsKey(long key) {
      return prefixes.get(getPrefix(key)) && Arrays.binarySearch(sortedKeys, key) >= 0;
    }

    private static int getPrefix(long key) {
      return (int) (key >>> (Long.SIZE - FILTER_PREFIX_BITS));
    }
  }

  private static final class Sum {
    private long rowCount;
    private long hashSum;

    Checksum toChecksum() {
      return new Checksum(rowCount, Long.toUnsignedString(hashSum));
    }
  }

  /** The key hashes with the remainder {@code index} modulo {@code count}, a power of two. */
  private record Pass(long index, long count) {
    boolean includesKey(long key) {
      return (key & (count - 1)) == index;
    }
  }

  /** Throws XX001 unless the rows whose keys were not written are equal. */
  void compareRows() throws IOException, SQLException {
    long keyCount = writtenKeys.getHashCount();
    long passCount = Math.max(1, Long.highestOneBit(2 * keyCount / KEYS_PER_PASS));
    Sum source = new Sum();
    Sum target = new Sum();
    for (long index = 0; index < passCount; index++) {
      Pass pass = new Pass(index, passCount);
      KeySet excludedKeys = readKeys(keyCount, pass);
      addRows(sourceRows, pass, excludedKeys, source);
      addRows(targetRows, pass, excludedKeys, target);
    }
    PartitionVerifier.compareChecksums(source.toChecksum(), target.toChecksum(), "unchanged rows");
  }

  private KeySet readKeys(long keyCount, Pass pass) throws IOException {
    LongStream.Builder keys = LongStream.builder();
    writtenKeys.readHashes(
        keyCount,
        hashes -> {
          while (hashes.hasRemaining()) {
            long key = hashes.get();
            if (pass.includesKey(key)) {
              keys.add(key);
            }
          }
        });
    return new KeySet(keys.build());
  }

  private static void addRows(HashSpool rows, Pass pass, KeySet excludedKeys, Sum sum)
      throws IOException {
    rows.readHashes(
        rows.getHashCount(),
        hashes -> {
          while (hashes.hasRemaining()) {
            long key = hashes.get();
            long rowHash = hashes.get();
            if (pass.includesKey(key) && !excludedKeys.containsKey(key)) {
              sum.rowCount++;
              sum.hashSum += rowHash;
            }
          }
        });
  }
}
