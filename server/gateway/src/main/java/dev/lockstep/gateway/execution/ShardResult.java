package dev.lockstep.gateway.execution;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A result that streams from the portal of one shard. */
final class ShardResult implements Result {
  private static final AtomicLong LAST_PORTAL_ID = new AtomicLong();

  private final ShardSession session;
  private final String portalName;
  private final @Nullable Message rowDescription;
  private final Runnable completionListener;
  private Response response;
  private boolean suspended;
  private boolean failed;

  /**
   * Starts {@code statement} and waits for its first row; the first read must use {@code rowLimit}.
   */
  ShardResult(
      ShardSession session, BoundStatement statement, int rowLimit, Runnable completionListener) {
    this.session = session;
    this.completionListener = completionListener;
    this.portalName = rowLimit == 0 ? "" : "lockstep_portal_" + LAST_PORTAL_ID.incrementAndGet();
    this.response = session.openPortal(statement, portalName, rowLimit);
    this.rowDescription = response.awaitRowDescription();
  }

  @Override
  public @Nullable Message getRowDescription() {
    return rowDescription;
  }

  @Override
  public @Nullable String readRows(int rowLimit, Consumer<Message> consumer) {
    if (failed) {
      // After a rollback to a savepoint, the portal would omit the rows that the failure discarded.
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE, "a cursor cannot be read after an error", null);
    }
    failed = true;
    if (suspended) {
      response = session.fetchRows(portalName, rowLimit);
    }
    for (Message row = response.readRow(); row != null; row = response.readRow()) {
      consumer.accept(row);
    }
    failed = false;
    suspended = response.isSuspended();
    completionListener.run();
    return suspended ? null : response.awaitCompletion();
  }

  @Override
  public void discardRows() {
    if (suspended && !session.isClosed()) {
      suspended = false;
      session.closePortal(portalName).awaitCompletion();
    }
  }
}
