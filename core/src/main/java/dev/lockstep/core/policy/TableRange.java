package dev.lockstep.core.policy;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A range partition, or a partitioned range with its leaves.
 *
 * @param leaves the partitions that store its rows
 */
public record TableRange(
    long partitionId, String name, long lowerBound, long upperBound, List<Partition> leaves) {
  /** Returns the ranges of a table with a range key, in the order of their bounds. */
  public static List<TableRange> listRanges(Table table) {
    List<TableRange> ranges = new ArrayList<>();
    for (Partition leaf : table.partitions()) {
      if (leaf.parent() == null) {
        ranges.add(
            new TableRange(
                leaf.partitionId(),
                leaf.name(),
                leaf.lowerBound(),
                leaf.upperBound(),
                List.of(leaf)));
      }
    }
    for (PartitionedRange range : table.partitionedRanges()) {
      ranges.add(
          new TableRange(
              range.partitionId(),
              range.name(),
              range.lowerBound(),
              range.upperBound(),
              table.findPartitions(range.lowerBound())));
    }
    ranges.sort(Comparator.comparingLong(TableRange::lowerBound));
    return ranges;
  }

  public List<Long> listLeafIds() {
    return leaves.stream().map(Partition::partitionId).toList();
  }

  public boolean matchesExpiry(PolicyState.Expiry expiry) {
    return name.equals(expiry.rangeName()) && lowerBound == expiry.lowerBound();
  }
}
