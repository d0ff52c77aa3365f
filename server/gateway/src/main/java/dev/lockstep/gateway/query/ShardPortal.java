package dev.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one statement on one shard. Rows are read directly from the socket, so TCP flow
 * control bounds memory; at most one batch is spooled, and only while the session is released.
 */
final class ShardPortal {
  /** Bounds the rows that a suspended cursor buffers, summed over its shards. */
  private static final int MAX_BUFFERED_ROW_COUNT = 16_384;

  private static final AtomicLong NEXT_PORTAL_ID = new AtomicLong();

  private final ShardSession session;
  private final String name;
  private int batchSize;
  private final RowSpool bufferedRows = new RowSpool();
  private Response response;
  private boolean requiresClose;

  /** Starts the statement. A {@code batchSize} of 0 requests all rows at once. */
  ShardPortal(ShardSession session, BoundStatement statement, int batchSize) {
    this.session = session;
    this.name = batchSize == 0 ? "" : "lockstep_merge_" + NEXT_PORTAL_ID.incrementAndGet();
    this.batchSize = batchSize;
    this.response = session.openPortal(statement, name, batchSize);
    session.flush();
  }

  /**
   * Takes the statement's snapshot now; {@link #requestNextBatch} runs it. Requires a transaction.
   */
  static ShardPortal bindPortal(ShardSession session, BoundStatement statement) {
    ShardPortal portal = new ShardPortal(session, statement, LinkProtocol.BIND_ONLY);
    portal.requiresClose = true;
    return portal;
  }

  /** Runs a statement that returns one value in text format, which must not be NULL. */
  static String queryText(ShardSession session, BoundStatement statement) {
    Response response = session.executeStatement(statement);
    Message row = requireNonNull(response.readRow());
    response.awaitCompletion();
    return requireNonNull(DataRows.decodeText(row, 0));
  }

  /** Returns the rows to request from each of {@code portalCount} shards for one client fetch. */
  static int getBatchSize(long fetchSize, int portalCount) {
    return (int) Math.min(fetchSize, Math.ceilDiv(MAX_BUFFERED_ROW_COUNT, portalCount));
  }

  void setBatchSize(int batchSize) {
    this.batchSize = batchSize;
  }

  /** Waits until the shard has bound the statement, which pins its schema version. */
  void awaitPin() {
    response.awaitRowDescription();
  }

  /** Returns the next row, or null after the last. */
  @Nullable Message readRow() {
    Message row = readBatchRow();
    return row == null && requestNextBatch() ? readBatchRow() : row;
  }

  /** Returns the next row, or null at the end of the current batch. */
  @Nullable Message readBatchRow() {
    return bufferedRows.getRowCount() == 0 ? response.readRow() : bufferedRows.removeRow();
  }

  /** At the end of a batch, starts the next one; returns false if there is none. */
  boolean requestNextBatch() {
    if (!response.isSuspended()) {
      return false;
    }
    response = session.fetchRows(name, batchSize);
    session.flush();
    return true;
  }

  /** Buffers the remainder of the current batch, so that the session can run other statements. */
  void releaseSession() {
    for (Message row = response.readRow(); row != null; row = response.readRow()) {
      bufferedRows.addRow(row);
    }
  }

  void discardBufferedRows() {
    bufferedRows.close();
  }

  /** Discards the remaining rows. */
  void closePortal() {
    discardBufferedRows();
    response.awaitCompletion();
    if ((requiresClose || response.isSuspended()) && !session.isClosed()) {
      requiresClose = false;
      response = session.closePortal(name);
      response.awaitCompletion();
    }
  }
}
