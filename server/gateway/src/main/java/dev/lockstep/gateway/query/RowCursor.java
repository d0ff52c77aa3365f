package dev.lockstep.gateway.query;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.merge.RowLimit.Window;
import dev.lockstep.sql.merge.SortKey;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Message;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of a cross-shard read. Every shard has pinned the schema version when the cursor is
 * returned. Not thread-safe.
 */
public final class RowCursor implements AutoCloseable {
  private final List<Field> fields;
  private final List<ShardPortal> portals;
  private final RowMerger merger;
  private final Window window;
  private final ScratchTransactions scratch;
  private final @Nullable MergeTables mergeTables;
  private long rowIndex;
  private boolean prefetches = true;
  private boolean exhausted;
  private boolean failed;

  RowCursor(
      List<Field> fields,
      List<ShardPortal> portals,
      List<SortKey> sortKeys,
      Window window,
      ScratchTransactions scratch,
      @Nullable MergeTables mergeTables) {
    this.fields = fields;
    this.portals = portals;
    this.merger = new RowMerger(portals, sortKeys);
    this.window = window;
    this.scratch = scratch;
    this.mergeTables = mergeTables;
    portals.forEach(ShardPortal::awaitPin);
  }

  public List<Field> getFields() {
    return fields;
  }

  /**
   * Passes DataRow messages to {@code consumer} and returns their count, which is less than {@code
   * maxRowCount} only at the end of the result. The sessions are idle afterwards.
   *
   * @param maxRowCount 0 for all rows, which is required if the fetch size was 0
   */
  public long readRows(long maxRowCount, Consumer<Message> consumer) {
    return readRows(maxRowCount, Long.MAX_VALUE, consumer);
  }

  /** Also returns after the row with which the size of the rows reaches {@code maxByteCount}. */
  long readRows(long maxRowCount, long maxByteCount, Consumer<Message> consumer) {
    if (failed) {
      // After a rollback to a savepoint, the cursor would omit the rows that the failure discarded.
      throw new SqlException("55000", "a cursor cannot be read after an error", null);
    }
    failed = true;
    long rowCount = transferRows(maxRowCount, maxByteCount, consumer);
    failed = false;
    return rowCount;
  }

  private long transferRows(long maxRowCount, long maxByteCount, Consumer<Message> consumer) {
    int batchSize = ShardPortal.getBatchSize(maxRowCount, portals.size());
    portals.forEach(portal -> portal.setBatchSize(batchSize));
    long rowCount = 0;
    long byteCount = 0;
    while ((maxRowCount == 0 || rowCount < maxRowCount) && byteCount < maxByteCount) {
      Message row =
          rowIndex < window.end()
              ? readRow(maxRowCount == 0 ? Long.MAX_VALUE : maxRowCount - rowCount)
              : null;
      if (row == null) {
        checkNoWrites();
        discardRows();
        exhausted = true;
        return rowCount;
      } else if (rowIndex++ >= window.start()) {
        consumer.accept(row);
        rowCount++;
        byteCount += row.body().length;
      }
    }
    portals.forEach(ShardPortal::releaseSession);
    scratch.setReservation(merger.countHeldBytes());
    checkNoWrites();
    return rowCount;
  }

  /** Returns whether {@link #readRows} has found the end of the result. */
  boolean isExhausted() {
    return exhausted;
  }

  /** Makes the portals, which must not have started, produce only the rows that are read. */
  void disablePrefetch() {
    prefetches = false;
  }

  /** Runs each portal except the last to its end, in turn. The portals must not have started. */
  void bufferLeadingPortals() {
    try {
      for (ShardPortal portal : portals.subList(0, portals.size() - 1)) {
        portal.setBatchSize(0);
        portal.requestNextBatch();
        portal.releaseSession();
      }
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private @Nullable Message readRow(long requestedRowCount) {
    return prefetches
        ? merger.readRow()
        : merger.readRowOnDemand(Math.min(requestedRowCount, window.end() - rowIndex));
  }

  private void checkNoWrites() {
    if (mergeTables != null) {
      mergeTables.checkNoWrites();
    }
  }

  /** Closes the shards' portals before the end of the client's transaction, which must be open. */
  public void discardRows() {
    rowIndex = window.end();
    portals.forEach(ShardPortal::closePortal);
    close();
  }

  /** Does not use the client's sessions, so it is valid at any time. */
  @Override
  public void close() {
    portals.forEach(ShardPortal::discardBufferedRows);
    scratch.close();
  }
}
