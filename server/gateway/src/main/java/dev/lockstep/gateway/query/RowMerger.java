package dev.lockstep.gateway.query;

import dev.lockstep.sql.merge.SortKey;
import dev.lockstep.wire.Message;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Combines portals into one row sequence: by a k-way merge that holds one row per portal, or by
 * concatenation of their batches if there are no sort keys.
 */
final class RowMerger {
  /** A portal's next row, without its trailing sort key columns. */
  private static final class Head {
    final ShardPortal portal;
    final Message row;
    final int shardRowBytes;
    final byte[] @Nullable [] keys;

    Head(ShardPortal portal, Message shardRow, int keyCount) {
      this.portal = portal;
      this.shardRowBytes = shardRow.body().length;
      ByteBuffer body = ByteBuffer.wrap(shardRow.body());
      int columnCount = body.getShort() - keyCount;
      for (int index = 0; index < columnCount; index++) {
        int length = Math.max(0, body.getInt());
        body.position(body.position() + length);
      }
      this.row = new Message(shardRow.type(), Arrays.copyOf(shardRow.body(), body.position()));
      ByteBuffer.wrap(row.body()).putShort((short) columnCount);
      this.keys = new byte[keyCount][];
      for (int index = 0; index < keyCount; index++) {
        int length = body.getInt();
        if (length >= 0) {
          keys[index] = new byte[length];
          body.get(keys[index]);
        }
      }
    }
  }

  private final List<SortKey> sortKeys;
  private final Deque<ShardPortal> unreadPortals;
  private final PriorityQueue<Head> heads;

  RowMerger(List<ShardPortal> portals, List<SortKey> sortKeys) {
    this.sortKeys = sortKeys;
    this.unreadPortals = new ArrayDeque<>(portals);
    this.heads = new PriorityQueue<>(this::compareHeads);
  }

  /** Returns the next row, or null after the last. */
  @Nullable Message readRow() {
    return sortKeys.isEmpty() ? readUnorderedRow() : readOrderedRow();
  }

  /** Returns the size of the rows that the merge holds between two reads. */
  long countHeldBytes() {
    long byteCount = 0;
    for (Head head : heads) {
      byteCount += head.shardRowBytes;
    }
    return byteCount;
  }

  /** Reads the portals in turn, and requests at most {@code maxRowCount} further rows. */
  @Nullable Message readRowOnDemand(long maxRowCount) {
    for (; !unreadPortals.isEmpty(); unreadPortals.remove()) {
      unreadPortals.element().setBatchSize(ShardPortal.getBatchSize(maxRowCount, 1));
      Message row = unreadPortals.element().readRow();
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  /** Rotating after each batch lets the shards of an INSERT ... SELECT work concurrently. */
  private @Nullable Message readUnorderedRow() {
    while (!unreadPortals.isEmpty()) {
      Message row = unreadPortals.element().readBatchRow();
      if (row != null) {
        return row;
      }
      ShardPortal portal = unreadPortals.remove();
      if (portal.requestNextBatch()) {
        unreadPortals.add(portal);
      }
    }
    return null;
  }

  private @Nullable Message readOrderedRow() {
    while (!unreadPortals.isEmpty()) {
      ShardPortal portal = unreadPortals.remove();
      Message row = portal.readRow();
      if (row != null) {
        heads.add(new Head(portal, row, sortKeys.size()));
      }
    }
    Head first = heads.poll();
    if (first == null) {
      return null;
    }
    unreadPortals.add(first.portal);
    return first.row;
  }

  private int compareHeads(Head left, Head right) {
    for (int index = 0; index < sortKeys.size(); index++) {
      int order = sortKeys.get(index).compareValues(left.keys[index], right.keys[index]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
