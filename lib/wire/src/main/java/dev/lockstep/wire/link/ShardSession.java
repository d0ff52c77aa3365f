package dev.lockstep.wire.link;

import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PostgresException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Exclusive use of one PostgreSQL session on a shard. Outside a transaction, each statement may run
 * on another pooled PostgreSQL connection unless the session is pinned.
 *
 * <p>Requests are pipelined: they are buffered until {@link #flush} or until a response is read.
 * Reading a response first discards the unread remainder of all earlier ones and throws their
 * errors. The agent does not read while it writes, so a caller that has an unread large response
 * must not send more than {@link #MAX_PIPELINED_BYTES}. Methods throw {@link LinkException}. Only
 * {@link #cancelStatement} is thread-safe.
 */
public final class ShardSession implements AutoCloseable {
  public static final int MAX_PIPELINED_BYTES = 48 << 10;
  private static final int UNRESERVED_ROW_BYTES = 64 << 10;

  /** The copies of a row that exist on its way to the client. */
  private static final int ROW_COPY_COUNT = 3;

  private final ShardLink link;
  private final SessionLinkPool.Lease lease;
  private final LinkConnection connection;
  private final SessionOwner owner;
  private final MessageWriter writer;
  private final int heldSessionCount;
  private final Deque<Response> pendingResponses = new ArrayDeque<>();

  /** By portal name, because only a portal's first response has a description. */
  private final Map<String, RowTranslator> rowTranslators = new HashMap<>();

  /** Set by the first of close and cancel: a cancelled link must not serve another client. */
  private final AtomicBoolean retired = new AtomicBoolean();

  private @Nullable Map<String, String> sentSettings;
  private long reservedBytes;
  private boolean inTransaction;
  private boolean transactionIdAssigned;

  /**
   * The socket closed with no request in flight, so the shard has received none of the later ones.
   */
  private boolean closedWhileIdle;

  private boolean reusable = true;
  private boolean pinned;
  private boolean noticesMuted;

  /** The statements to send before the agent has released its barrier and its reservation. */
  private int unsentStatementCount;

  private volatile boolean closed;

  ShardSession(ShardLink link, SessionLinkPool.Lease lease, SessionOwner owner) {
    this.link = link;
    this.lease = lease;
    this.connection = lease.connection();
    this.owner = owner;
    this.writer = new MessageWriter(connection.output());
    sendSettings();
    this.heldSessionCount = owner.countOpenSessions();
    writer
        .beginMessage(LinkProtocol.CLIENT_ID)
        .writeLong(owner.getClientId())
        .writeInt(heldSessionCount)
        .endMessage();
  }

  public static BitSet collectShardIds(List<ShardSession> sessions) {
    BitSet shardIds = new BitSet();
    sessions.forEach(session -> shardIds.set(session.getShardId()));
    return shardIds;
  }

  /** Returns the number of sessions that the client held when it opened this one. */
  int getHeldSessionCount() {
    return heldSessionCount;
  }

  public int getShardId() {
    return link.getShardId();
  }

  public TypeTranslator getTypeTranslator() {
    return new TypeTranslator(owner, getShardId());
  }

  /** Discards the notices of the responses that are read while {@code muted}. */
  public void setNoticesMuted(boolean muted) {
    noticesMuted = muted;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Runs one statement that has no parameters and references no managed table. */
  public Response executeSql(String sql) {
    return executeStatement(BoundStatement.ofSql(sql));
  }

  public Response executeStatement(BoundStatement statement) {
    return openPortal(statement, "", 0);
  }

  /** Runs a statement for at most {@code rowLimit} rows; 0 means all. */
  public Response openPortal(BoundStatement statement, String portalName, int rowLimit) {
    beginRequest(LinkProtocol.EXECUTE, statement.template());
    writer.writeString(portalName).writeInt(rowLimit).writeBytes(statement.bindings());
    return endRequest().assignPortal(portalName);
  }

  /** Continues a suspended portal of the open transaction. */
  public Response fetchRows(String portalName, int rowLimit) {
    sendSettings();
    writer.beginMessage(LinkProtocol.FETCH).writeString(portalName).writeInt(rowLimit);
    return endRequest().assignPortal(portalName);
  }

  public Response closePortal(String portalName) {
    writer.beginMessage(LinkProtocol.CLOSE_PORTAL).writeString(portalName);
    return endRequest();
  }

  /** Requests the parameter types and the row description of a statement. */
  public Response describeStatement(StatementTemplate template) {
    beginRequest(LinkProtocol.DESCRIBE, template);
    return endRequest();
  }

  /** Starts a COPY. Data of a COPY FROM can follow without waiting for the response. */
  public Response startCopy(StatementTemplate template) {
    beginRequest(LinkProtocol.COPY, template);
    return endRequest();
  }

  public void sendCopyData(byte[] data) {
    writer.beginMessage(FrontendType.COPY_DATA).writeBytes(data).endMessage();
    if (writer.size() >= MAX_PIPELINED_BYTES / 2) {
      flush();
    }
  }

  public void endCopy() {
    writer.writeEmptyMessage(FrontendType.COPY_DONE);
    flush();
  }

  public void failCopy(String reason) {
    writer.beginMessage(FrontendType.COPY_FAIL).writeString(reason).endMessage();
    flush();
  }

  /** Sends the request at once. */
  public Response endTransaction(TransactionAction action, String argument) {
    return endTransaction(action, argument, new BitSet());
  }

  /** Sends one step of a two-phase commit on {@code shardIds} at once. */
  public Response endTransaction(TransactionAction action, String argument, BitSet shardIds) {
    beginTransactionEnd(action, argument, shardIds);
    return sendRequest();
  }

  /**
   * Sends a step that commits, and waits for it.
   *
   * @throws LinkException with a {@link ReceiptKey} if the outcome is unknown
   */
  public void commitWithReceipt(TransactionAction action, String argument, BitSet shardIds) {
    beginTransactionEnd(action, argument, shardIds);
    ReceiptKey key = null;
    if (connection.supportsReceipts()) {
      key = new ReceiptKey(ReceiptKey.readTimestamp(), ReceiptKey.generateSenderId(), 0);
      key.encode(writer);
    }
    try {
      sendRequest().awaitCompletion();
    } catch (LinkException failure) {
      throw failure.withReceiptKey(key);
    }
  }

  private void beginTransactionEnd(TransactionAction action, String argument, BitSet shardIds) {
    // Deferred triggers read them.
    sendSettings();
    writer
        .beginMessage(LinkProtocol.END_TRANSACTION)
        .writeString(action.name())
        .writeString(argument)
        .writeValue(shardIds.toByteArray());
  }

  Response reserveConnection(boolean waits) {
    unsentStatementCount = 1;
    writer.beginMessage(LinkProtocol.RESERVE_CONNECTION).writeBoolean(waits);
    return sendRequest();
  }

  Response pollBarrier(BarrierRequest request) {
    unsentStatementCount = 1;
    request.encode(writer.beginMessage(LinkProtocol.BARRIER));
    return sendRequest();
  }

  void releaseBarrierAfter(int statementCount) {
    unsentStatementCount = statementCount;
    writer.beginMessage(LinkProtocol.RELEASE_BARRIER_AFTER).writeInt(statementCount).endMessage();
  }

  /** Releases the barrier, and optionally the connection, of statements that will not be sent. */
  public void releaseBarrier(boolean keepsConnection) {
    if (unsentStatementCount > 0) {
      unsentStatementCount = keepsConnection ? 1 : 0;
      writer.beginMessage(LinkProtocol.RELEASE_BARRIER).writeBoolean(keepsConnection).endMessage();
      flush();
    }
  }

  private Response sendRequest() {
    closedWhileIdle |= pendingResponses.isEmpty() && connection.socket().isClosed();
    Response response = endRequest();
    flush();
    return response;
  }

  public void deleteDecision(GlobalTransactionId globalId) {
    writer.beginMessage(LinkProtocol.DELETE_DECISION).writeString(globalId.toString()).endMessage();
    flush();
  }

  /** Keeps one PostgreSQL connection, with its session state, until this session closes. */
  public void pinConnection() {
    pinned = true;
    writer.writeEmptyMessage(LinkProtocol.PIN);
  }

  /** Returns the connection of {@link #pinConnection} to its pool, without its session state. */
  public void unpinConnection() {
    unsentStatementCount = 1;
    writer.beginMessage(LinkProtocol.UNPIN);
    sendRequest().awaitCompletion();
    pinned = false;
  }

  /** Closes the session with its link, so that the shard resolves its prepared transaction. */
  public void disconnectLink() {
    reusable = false;
    close();
  }

  /** Sends the buffered requests. Their responses report a failure. */
  public void flush() {
    try {
      if (!closed) {
        writer.flush();
      }
    } catch (IOException failure) {
      reusable = false;
      link.closeSocket(connection.socket());
    }
  }

  /** Asks the agent to cancel the running statement, unless that is a commit. */
  public void cancelStatement() {
    retired.set(true);
    if (!closed) {
      link.sendCancel(connection.linkId());
    }
  }

  /** The settings name the login, so they must precede any request that takes a connection. */
  private void sendSettings() {
    Map<String, String> settings = owner.getSettings();
    if (!settings.equals(sentSettings)) {
      LinkProtocol.encodeSettings(writer.beginMessage(LinkProtocol.SETTINGS), settings);
      writer.endMessage();
      sentSettings = settings;
    }
  }

  private void beginRequest(byte type, StatementTemplate template) {
    sendSettings();
    if (unsentStatementCount > 0 && template.versions().dependsOnCatalog()) {
      unsentStatementCount--;
    }
    getTypeTranslator().translateTemplate(template).encode(writer.beginMessage(type));
  }

  private Response endRequest() {
    writer.endMessage();
    Response response = new Response(this);
    pendingResponses.add(response);
    return response;
  }

  /** Reads all outstanding responses and ignores their SQL errors and stale versions. */
  public void discardResponses() {
    while (!pendingResponses.isEmpty()) {
      pendingResponses.element().discardRemainder();
    }
  }

  /** Returns true if a routine has written in the open transaction; other writes may count too. */
  public boolean hasTransactionId() {
    return transactionIdAssigned;
  }

  public boolean hasPendingResponses() {
    return !pendingResponses.isEmpty();
  }

  void completeEarlierResponses(Response response) {
    while (!pendingResponses.element().equals(response)) {
      pendingResponses.element().awaitCompletion();
    }
  }

  /** Returns the next message of the oldest pending response, or null after its last. */
  @Nullable Message readMessage() {
    Message message = receiveMessage();
    while (message.type() == BackendType.NOTICE_RESPONSE) {
      if (!noticesMuted) {
        owner.handleNotice(message);
      }
      message = receiveMessage();
    }
    if (message.type() == BackendType.READY_FOR_QUERY) {
      inTransaction = message.body()[0] != 'I';
      transactionIdAssigned = message.body()[0] == LinkProtocol.STATUS_TRANSACTION_ID_ASSIGNED;
      pendingResponses.remove();
      return null;
    } else if (message.type() == LinkProtocol.FAILURE) {
      throw failResponse(LinkException.decode(message));
    }
    translateRows(message);
    return getTypeTranslator().translateMessage(message);
  }

  private void translateRows(Message message) {
    String portalName = pendingResponses.element().getPortalName();
    if (portalName != null && message.type() == BackendType.ROW_DESCRIPTION) {
      rowTranslators.compute(
          portalName, (_, _) -> RowTranslator.forDescription(getTypeTranslator(), message));
    } else if (message.type() == BackendType.DATA_ROW && rowTranslators.containsKey(portalName)) {
      rowTranslators.get(portalName).translateRow(message);
    }
  }

  private LinkException failResponse(LinkException failure) {
    reusable &= failure.keepsTransaction();
    pendingResponses.remove();
    return failure;
  }

  private Message receiveMessage() {
    if (closed) {
      throw failResponse(
          new LinkException(
              LinkException.Kind.ABORTED, "the session on shard " + getShardId() + " is closed"));
    }
    try {
      flush();
      return readWithinBudget(connection.reader());
    } catch (IOException failure) {
      link.closeSocket(connection.socket());
      throw failResponse(
          link.createFailure(
              closedWhileIdle ? LinkException.Kind.ABORTED : LinkException.Kind.OUTCOME_UNKNOWN,
              failure));
    }
  }

  /** Reserves memory for the largest message so far; replaces one that does not fit by an error. */
  private Message readWithinBudget(MessageReader reader) throws IOException {
    long requiredBytes = (long) ROW_COPY_COUNT * (reader.peekBodyLength() - UNRESERVED_ROW_BYTES);
    if (requiredBytes > reservedBytes) {
      try {
        owner.reserveMemory(requiredBytes - reservedBytes);
        reservedBytes = requiredBytes;
      } catch (SqlException refusal) {
        String text =
            "out of memory: a result row of %d bytes exceeds the gateway's free memory"
                .formatted(reader.peekBodyLength());
        reader.skipMessage();
        return new PostgresException(refusal.getSqlState(), text)
            .toMessage(BackendType.ERROR_RESPONSE);
      }
    }
    return reader.readMessage();
  }

  /** Ends the session. The shard rolls back an open transaction and stops a running statement. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    releaseBarrier(false);
    closed = true;
    if (reservedBytes > 0) {
      owner.reserveMemory(-reservedBytes);
    }
    link.releaseSessionLink(
        lease,
        !retired.getAndSet(true)
            && reusable
            && !pinned
            && !inTransaction
            && pendingResponses.isEmpty());
    if (!pendingResponses.isEmpty()) {
      Thread.startVirtualThread(() -> link.sendCancel(connection.linkId()));
    }
  }
}
