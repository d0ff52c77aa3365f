package dev.lockstep.gateway.query;

import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The transactions that one read opens outside the client's. They never commit. */
final class ScratchTransactions implements AutoCloseable {
  private final QueryContext context;
  private final List<ShardSession> sessions = new ArrayList<>();
  private final Map<Integer, ShardSession> snapshotSessions = new TreeMap<>();
  private long reservedBytes;

  ScratchTransactions(QueryContext context) {
    this.context = context;
  }

  ShardSession beginReadCommitted(int shardId) {
    ShardSession session = openSession(shardId);
    sendBegin(session, "READ COMMITTED");
    return session;
  }

  /**
   * Begins a REPEATABLE READ transaction on each of {@code scratchShardIds}. Their snapshots agree
   * with those of the client's next statements on {@code clientShardIds}.
   */
  void synchronizeSnapshots(List<Integer> clientShardIds, Collection<Integer> scratchShardIds) {
    scratchShardIds.forEach(shardId -> snapshotSessions.put(shardId, openSession(shardId)));
    context.synchronizeSnapshots(clientShardIds, List.copyOf(snapshotSessions.values()));
    List<Response> responses = new ArrayList<>();
    for (ShardSession session : snapshotSessions.values()) {
      sendBegin(session, "REPEATABLE READ");
      responses.add(sendEmptyQuery(session));
    }
    responses.forEach(Response::awaitCompletion);
  }

  /** Takes a snapshot and ends the barrier of {@code session}; fails if that was revoked. */
  Response sendEmptyQuery(ShardSession session) {
    StatementBinder binder = new StatementBinder(context.getVersions(), List.of());
    Response response =
        session.executeStatement(binder.bindStatement("SELECT WHERE false", Formats.TEXT));
    session.flush();
    return response;
  }

  /** Returns the session that {@link #synchronizeSnapshots} has opened on a shard, or null. */
  @Nullable ShardSession findSnapshotSession(int shardId) {
    return snapshotSessions.get(shardId);
  }

  /** Starts {@code statement} in {@code session}, which can also be the client's. */
  ShardPortal openPortal(ShardSession session, BoundStatement statement, int batchSize) {
    return snapshotSessions.containsValue(session)
        ? ShardPortal.openAfterSnapshot(session, statement, batchSize)
        : new ShardPortal(session, statement, batchSize);
  }

  /** Keeps {@code byteCount} of the gateway's memory reserved until the next call or the close. */
  void setReservation(long byteCount) {
    context.reserveMemory(byteCount - reservedBytes);
    reservedBytes = byteCount;
  }

  private ShardSession openSession(int shardId) {
    sessions.add(context.openScratchSession(shardId));
    return sessions.getLast();
  }

  private static void sendBegin(ShardSession session, String isolationLevel) {
    session.executeSql("BEGIN ISOLATION LEVEL " + isolationLevel + " READ WRITE");
    // PostgreSQL cannot detect a wait for a lock that the client's own transaction holds.
    session.executeSql("SET LOCAL lock_timeout = '10s'");
  }

  /** The explicit rollbacks only keep the connections reusable. */
  @Override
  public void close() {
    setReservation(0);
    List<ShardSession> idleSessions =
        sessions.stream()
            .filter(session -> !session.isClosed() && !session.hasPendingResponses())
            .toList();
    try {
      idleSessions.forEach(session -> session.endTransaction(TransactionAction.ROLLBACK, ""));
      idleSessions.forEach(ShardSession::discardResponses);
    } catch (LinkException connectionLost) {
      // A shard rolls back the transaction of a lost or closed connection.
    } finally {
      sessions.forEach(ShardSession::close);
    }
  }
}
