package dev.lockstep.gateway.execution;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.Partition;
import dev.lockstep.gateway.session.MemoryBudget;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.route.FilteredWrite;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Response;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** The rows of one shard that a {@link TargetRowLocker} has locked and not yet written. */
final class LockedRows implements AutoCloseable {
  private static final int RESERVED_BYTES_PER_ROW = 16 * MemoryBudget.DATA_EXPANSION_FACTOR;

  private static final class PartitionRows {
    final String name;
    final StringBuilder tupleIds = new StringBuilder();
    int rowCount;

    PartitionRows(String qualifiedName) {
      name = Lexer.tokenize(qualifiedName).getLast().value();
    }
  }

  private final FilteredWrite write;
  private final int shardId;
  private final MemoryBudget.Account memory;
  private final SequencedMap<Long, PartitionRows> rowsByPartitionOid = new LinkedHashMap<>();
  private int rowCount;
  private long reservedBytes;

  LockedRows(FilteredWrite write, int shardId, MemoryBudget.Account memory) {
    this.write = write;
    this.shardId = shardId;
    this.memory = memory;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Adds rows of {@link FilteredWrite#buildLockingQuery}; returns whether more can follow. */
  boolean addBatch(Response batch) {
    for (Message row = batch.readRow(); row != null; row = batch.readRow()) {
      addRow(row);
    }
    long missingBytes = (long) rowCount * RESERVED_BYTES_PER_ROW - reservedBytes;
    if (missingBytes > 0) {
      memory.reserveBytes(missingBytes);
      reservedBytes += missingBytes;
    }
    return batch.isSuspended();
  }

  private void addRow(Message row) {
    PartitionRows rows =
        rowsByPartitionOid.computeIfAbsent(
            Long.parseLong(decodeText(row, 0)), _ -> new PartitionRows(decodeText(row, 1)));
    rows.tupleIds
        .append(rows.rowCount++ == 0 ? "\"" : ",\"")
        .append(decodeText(row, 2))
        .append('"');
    rowCount++;
  }

  void writeAllPartitions(Consumer<ShardStatement> writer) {
    while (rowCount > 0) {
      writeFirstPartition(writer);
    }
  }

  /**
   * Removes the rows of the partition that was added first, and passes their write to {@code
   * writer}.
   */
  void writeFirstPartition(Consumer<ShardStatement> writer) {
    Map.Entry<Long, PartitionRows> entry = requireNonNull(rowsByPartitionOid.pollFirstEntry());
    PartitionRows rows = entry.getValue();
    rowCount -= rows.rowCount;
    // A partition on another adopted server can have the same name.
    Partition partition =
        write
            .getTarget()
            .table()
            .findPartitionByName(rows.name)
            .filter(candidate -> candidate.shardId() == shardId)
            .orElse(null);
    writer.accept(write.buildWrite(shardId, entry.getKey(), partition, "{" + rows.tupleIds + "}"));
  }

  private static String decodeText(Message row, int columnIndex) {
    return requireNonNull(DataRows.decodeText(row, columnIndex));
  }

  @Override
  public void close() {
    memory.releaseBytes(reservedBytes);
  }
}
