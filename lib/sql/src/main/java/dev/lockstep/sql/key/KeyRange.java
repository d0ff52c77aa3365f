package dev.lockstep.sql.key;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import java.util.BitSet;
import java.util.List;

/** The keys from {@code minimum} to {@code maximum}, both inclusive. */
record KeyRange(long minimum, long maximum) {
  static final KeyRange ALL = new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE);

  static KeyRange createAround(long key, long margin) {
    return new KeyRange(
        key < Long.MIN_VALUE + margin ? Long.MIN_VALUE : key - margin,
        key > Long.MAX_VALUE - margin ? Long.MAX_VALUE : key + margin);
  }

  /** Returns the keys for which {@code key operator value} can hold for a value in this range. */
  KeyRange applyComparison(String operator) {
    return switch (operator) {
      case "<" -> new KeyRange(Long.MIN_VALUE, createAround(maximum, 1).minimum());
      case "<=" -> new KeyRange(Long.MIN_VALUE, maximum);
      case ">" -> new KeyRange(createAround(minimum, 1).maximum(), Long.MAX_VALUE);
      case ">=" -> new KeyRange(minimum, Long.MAX_VALUE);
      default -> this;
    };
  }

  /**
   * Returns the segments of the key space that overlap this range. Segment {@code 2i + 1} is
   * partition {@code i}, and segment {@code 2i} is the gap before it, which may be empty.
   */
  BitSet findSegments(Table table) {
    List<Partition> partitions = table.partitions();
    int first =
        table.findFirstIndex(
            partition -> partition.upperBound() > minimum || partition.containsKey(minimum));
    int end = table.findFirstIndex(partition -> partition.lowerBound() > maximum);
    boolean startsInPartition = first < end && partitions.get(first).containsKey(minimum);
    boolean endsInPartition = first < end && partitions.get(end - 1).containsKey(maximum);
    BitSet segments = new BitSet();
    segments.set(2 * first + (startsInPartition ? 1 : 0), 2 * end + (endsInPartition ? 0 : 1));
    return segments;
  }
}
