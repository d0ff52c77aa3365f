package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The partition of each routed row, and the check that its owner has every acknowledged one. */
final class PartitionRows {
  // By partition name, which a move keeps.
  private final Map<String, BigInteger> writtenRows = new HashMap<>();
  private final Map<String, BigInteger> acknowledgedRows = new HashMap<>();
  private int nextRowId;

  int allocateRowId(@Nullable String partitionName) {
    if (partitionName != null) {
      writtenRows.merge(partitionName, BigInteger.ZERO.setBit(nextRowId), BigInteger::or);
    }
    return nextRowId++;
  }

  void acknowledgeRow(String partitionName, int rowId) {
    acknowledgedRows.merge(partitionName, BigInteger.ZERO.setBit(rowId), BigInteger::or);
  }

  BigInteger getRowIds(Stream<Partition> partitions) {
    return partitions
        .map(partition -> writtenRows.getOrDefault(partition.name(), BigInteger.ZERO))
        .reduce(BigInteger.ZERO, BigInteger::or);
  }

  /** Until its swap, a new owner has the rows in its shadow. */
  void checkOwner(Catalog catalog, int shardId, ShardData data) {
    for (Table table : catalog.tables()) {
      BigInteger shadowRows =
          data.findPreparedChangeId(table.tableId())
              .map(changeId -> data.getMarker(changeId).shadowRows())
              .orElse(BigInteger.ZERO);
      for (Partition partition : table.getPartitionsOnShard(shardId)) {
        checkRows(
            partition.name(),
            data.getTable(table.tableId()).liveRows().or(shadowRows),
            "P5: the owner of a partition lacks an acknowledged row");
      }
    }
  }

  void checkRead(Catalog catalog, String partitionName, BigInteger liveRows) {
    if (catalog.findTableByPartition(partitionName).isPresent()) {
      checkRows(partitionName, liveRows, "P5: a statement missed an acknowledged row");
    }
  }

  private void checkRows(String partitionName, BigInteger rows, String violation) {
    checkInvariant(
        acknowledgedRows.getOrDefault(partitionName, BigInteger.ZERO).andNot(rows).signum() == 0,
        violation,
        partitionName);
  }
}
