package dev.lockstep.core.model;

import java.util.Comparator;

/**
 * A position in the write-ahead log of a shard, ordered by term and then by LSN.
 *
 * @param term the term of the primary that wrote the WAL, which is also its PostgreSQL timeline
 */
public record WalPosition(long term, long lsn) implements Comparable<WalPosition> {
  public static final WalPosition NONE = new WalPosition(0, 0);

  private static final Comparator<WalPosition> ORDER =
      Comparator.comparingLong(WalPosition::term).thenComparingLong(WalPosition::lsn);

  public boolean isAtLeast(WalPosition other) {
    return compareTo(other) >= 0;
  }

  public WalPosition max(WalPosition other) {
    return isAtLeast(other) ? this : other;
  }

  @Override
  public int compareTo(WalPosition other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return "%X/%X in term %d".formatted(lsn >>> 32, lsn & 0xFFFFFFFFL, term);
  }
}
