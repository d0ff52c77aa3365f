package dev.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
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

  /** pg_class follows the snapshot, and pg_relation_filenode does not. */
  private static final String QUERY_REPLACED_RELATIONS =
      """
      SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND relation >= 16384
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_class
          WHERE oid = relation AND relfilenode = coalesce(pg_catalog.pg_relation_filenode(oid), 0))
      """;

  private record SnapshotCheck(Response bind, Response replacedRelations) {}

  private final ShardSession session;
  private final String name;
  private int batchSize;
  private final RowSpool bufferedRows = new RowSpool();
  private Response response;
  private boolean requiresClose;
  private @Nullable SnapshotCheck snapshotCheck;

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

  /**
   * Starts the statement in a transaction that took its snapshot before the statement's locks. The
   * portal fails with SNAPSHOT_LOST if a relation was truncated, rewritten or created in between,
   * because that snapshot would see it as empty.
   */
  static ShardPortal openAfterSnapshot(
      ShardSession session, BoundStatement statement, int batchSize) {
    ShardPortal portal = bindPortal(session, statement);
    portal.snapshotCheck =
        new SnapshotCheck(portal.response, session.executeSql(QUERY_REPLACED_RELATIONS));
    portal.batchSize = batchSize;
    portal.response = session.fetchRows(portal.name, batchSize);
    session.flush();
    return portal;
  }

  private void awaitSnapshotCheck() {
    SnapshotCheck check = snapshotCheck;
    snapshotCheck = null;
    if (check != null) {
      check.bind().awaitCompletion();
      if (check.replacedRelations().readRow() != null) {
        throw new LinkException(
            LinkException.Kind.SNAPSHOT_LOST, "a table was truncated or rewritten during the read");
      }
      check.replacedRelations().awaitCompletion();
    }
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
    if (snapshotCheck == null) {
      response.awaitRowDescription();
    } else {
      awaitSnapshotCheck();
    }
  }

  /** Returns the next row, or null after the last. */
  @Nullable Message readRow() {
    Message row = readBatchRow();
    return row == null && requestNextBatch() ? readBatchRow() : row;
  }

  /** Returns the next row, or null at the end of the current batch. */
  @Nullable Message readBatchRow() {
    awaitSnapshotCheck();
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
