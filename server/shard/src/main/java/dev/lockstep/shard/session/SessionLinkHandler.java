package dev.lockstep.shard.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionLease;
import dev.lockstep.shard.resources.RequestMemory;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BarrierRequest;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.TransactionAction;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of one session link, one at a time, on the calling thread. Within a request
 * an IOException concerns PostgreSQL, and an UncheckedIOException the gateway.
 */
public final class SessionLinkHandler {
  private static final Set<String> ROUTINE_COMMANDS = Set.of("call", "do");
  private static final Message SKIPPED_ERROR =
      new PostgresException(
              SqlState.IN_FAILED_SQL_TRANSACTION,
              "current transaction is aborted, commands ignored until end of transaction block")
          .toMessage(BackendType.ERROR_RESPONSE);

  private final ShardResources resources;
  private final GatedSession session;
  private final TransactionFinisher finisher;
  private final SessionBarrier barrier;
  private final PrecedingCommits precedingCommits;
  private final AsynchronousRoutine asynchronousRoutine;
  private final ResponseRelay relay;
  private final MessageReader reader;
  private final MessageWriter writer;
  private Map<String, String> settings = Map.of();
  private @Nullable LinkException terminalFailure;
  private boolean beginPending;
  private boolean settingsPending;

  public SessionLinkHandler(
      ShardResources resources, GatedSession session, MessageReader reader, MessageWriter writer) {
    this.resources = resources;
    this.session = session;
    this.finisher = new TransactionFinisher(resources, session);
    this.barrier = new SessionBarrier(resources.getCommits(), resources.getResolver(), session);
    this.precedingCommits = new PrecedingCommits(resources, session, barrier);
    this.asynchronousRoutine = new AsynchronousRoutine(resources.getAdmission());
    this.relay = new ResponseRelay(resources, session, reader, writer);
    this.reader = reader;
    this.writer = writer;
  }

  /** Runs until the link fails or closes. */
  public void serveRequests() throws IOException, InterruptedException {
    try (finisher;
        barrier;
        asynchronousRoutine) {
      while (true) {
        receiveRequest();
        if (!reader.hasBufferedInput()) {
          writer.flush();
        }
        // A prepared transaction keeps the connection: statements that wait for its locks could
        // otherwise occupy the whole pool and block its second phase.
        if (!finisher.hasPreparedTransaction() && !barrier.isConnectionReserved()) {
          session.releaseIdleConnection();
        }
      }
    }
  }

  private void receiveRequest() throws IOException, InterruptedException {
    int length = reader.peekBodyLength();
    session.recordHeartbeat();
    if (reader.peekType() == FrontendType.COPY_DATA) {
      // The remainder of a COPY that has already failed.
      reader.skipMessage();
    } else if (resources.getRequestMemory().tryReserve(length)) {
      try (ReservedRequest request = new ReservedRequest(resources.getRequestMemory(), length)) {
        request.readMessage(reader);
        if (!applyNotification(request.getMessage())) {
          answerRequest(request);
        }
      }
    } else {
      reader.skipMessage();
      sendFailure(RequestMemory.createExhaustedFailure());
    }
  }

  /** Returns false if {@code request} requires a response. */
  private boolean applyNotification(Message request) {
    switch (request.type()) {
      case LinkProtocol.SETTINGS -> {
        settings = LinkProtocol.decodeSettings(request.openPayload());
        settingsPending = true;
        session.selectLogin(settings);
      }
      case LinkProtocol.CLIENT_ID -> {
        PayloadReader payload = request.openPayload();
        session.setClient(payload.readLong(), payload.hasRemaining() ? payload.readInt() : 0);
      }
      case LinkProtocol.RELEASE_BARRIER ->
          barrier.releaseBarrier(request.openPayload().readBoolean());
      case LinkProtocol.RELEASE_BARRIER_AFTER ->
          barrier.releaseBarrierAfter(request.openPayload().readInt());
      case LinkProtocol.PIN -> session.pinConnection();
      case LinkProtocol.DELETE_DECISION ->
          GlobalTransactionId.parse(request.openPayload().readString())
              .ifPresent(resources.getDecisions()::scheduleDeletion);
      case FrontendType.COPY_DONE, FrontendType.COPY_FAIL -> {}
      default -> {
        return false;
      }
    }
    return true;
  }

  private void sendFailure(LinkException failure) {
    writer.writeMessage(failure.toMessage());
    if (!failure.keepsTransaction()) {
      barrier.close();
      terminalFailure = failure;
      session.close();
    }
  }

  private void answerRequest(ReservedRequest request) throws InterruptedException {
    LinkException failure = terminalFailure;
    if (failure == null) {
      try {
        executeOrRefuse(request);
        relay.sendReadyForQuery();
      } catch (IOException cause) {
        failure = session.translateFailure(cause);
      } catch (PostgresException cause) {
        failure =
            new LinkException(
                LinkException.Kind.ABORTED,
                "applying the session settings failed: " + cause.getMessage());
      } catch (LinkException cause) {
        failure = cause;
      }
    }
    if (failure != null) {
      sendFailure(failure);
    }
    asynchronousRoutine.close();
    barrier.completeBind();

    // PostgreSQL does not run the pipelined requests that follow an error.
    while (relay.pollPipelinedRequest()) {
      if (failure == null) {
        writer.writeMessage(SKIPPED_ERROR);
        relay.sendReadyForQuery();
      } else {
        sendFailure(failure);
      }
    }
    relay.finishRequest(finisher.hasPreparedTransaction());
  }

  private void executeOrRefuse(ReservedRequest request) throws IOException, InterruptedException {
    try {
      BackendConnection connection = sendRequest(request.getMessage());
      if (connection != null) {
        // Only rows can wait for a client that does not read.
        relay.relayResponse(connection, request::close);
        finishStatement(connection);
      }
    } catch (SqlException refusal) {
      writer.writeMessage(
          new PostgresException(refusal.getSqlState(), String.valueOf(refusal.getMessage()))
              .withField(PostgresException.HINT_FIELD, refusal.getHint())
              .toMessage(BackendType.ERROR_RESPONSE));
    }
  }

  /** Returns the connection whose response must be relayed, or null if the response is complete. */
  private @Nullable BackendConnection sendRequest(Message request)
      throws IOException, InterruptedException {
    if (request.type() == LinkProtocol.UNPIN) {
      session.unpinConnection();
      return null;
    }
    PayloadReader payload = request.openPayload();
    if (request.type() == LinkProtocol.END_TRANSACTION) {
      endTransaction(
          TransactionAction.valueOf(payload.readString()),
          payload.readString(),
          payload.hasRemaining() ? LinkProtocol.decodeShardIds(payload) : new BitSet(),
          payload.hasRemaining() ? ReceiptKey.decode(payload) : null);
      return null;
    } else if (request.type() == LinkProtocol.BARRIER) {
      writer.writeMessage(barrier.pollBarrier(BarrierRequest.decode(payload)).toMessage());
      return null;
    } else if (request.type() == LinkProtocol.RESERVE_CONNECTION) {
      if (barrier.reserveConnection(payload.readBoolean())) {
        writer.beginMessage(BackendType.COMMAND_COMPLETE).writeString("RESERVE").endMessage();
      }
      return null;
    }
    BackendConnection connection =
        (request.type() == LinkProtocol.DESCRIBE
                ? session.acquireDescribeLease()
                : session.acquireLease())
            .getConnection();
    session.beginRequest();
    switch (request.type()) {
      case LinkProtocol.EXECUTE -> {
        StatementTemplate template = admitTemplate(payload);
        if (template.sql().equals("BEGIN") && !connection.isInTransaction()) {
          connection.sendBegin();
          beginPending = false;
          writer.beginMessage(BackendType.COMMAND_COMPLETE).writeString("BEGIN").endMessage();
          return null;
        }
        if (!connection.isInTransaction()
            && template.access() == Access.WRITE
            && Lexer.readFirstToken(template.sql()).isAnyWord(ROUTINE_COMMANDS)) {
          session.markSelfCommitting();
          asynchronousRoutine.beginStatement();
        }
        if (session.getRoutines().requiresRoutineLogin(connection)) {
          connection = session.switchToRoutineLogin(settings);
        } else {
          template = session.getRoutines().restrictTemplate(template);
        }
        session.getRoutines().restrictAccessMode(connection);
        sendExecutions(connection, template, request, payload);
      }
      case LinkProtocol.FETCH -> {
        applyPendingSettings(connection);
        session.getRoutines().prepareFetch(connection, settings);
        connection.sendExecute(payload.readString(), payload.readInt());
      }
      case LinkProtocol.CLOSE_PORTAL ->
          connection.sendClose(FrontendType.TARGET_PORTAL, payload.readString());
      case LinkProtocol.DESCRIBE -> {
        connection.sendUnnamedParse(admitTemplate(payload));
        connection.sendDescribe(FrontendType.TARGET_STATEMENT, "");
      }
      case LinkProtocol.COPY ->
          connection.sendQuery(
              resources.getGate().getMasker().maskTemplate(admitTemplate(payload)).sql());
      default -> throw new IllegalStateException("unknown request type " + request.type());
    }
    if (request.type() != LinkProtocol.COPY) {
      connection.sendSync();
    }
    session.getRoutines().sendWriteProbe(connection);
    return connection;
  }

  private void finishStatement(BackendConnection connection)
      throws IOException, InterruptedException {
    session.getRoutines().readWriteProbe(connection);
    session.getRoutines().recheckStatement(connection);
    session.getRoutines().checkDependencies(connection);
    if (beginPending && !session.isInTransaction()) {
      // The statements that the gateway has pipelined behind it would otherwise autocommit.
      throw new LinkException(
          LinkException.Kind.ABORTED, "BEGIN failed on shard " + resources.getShardId());
    }
    beginPending = false;
    if (session.isSelfCommitting()) {
      // The code may have changed synchronous_commit, or used a sequence without writing WAL.
      connection.markUnreplicatedCommit();
    }
    resources.getAdmission().checkReplicated(connection);
    resources
        .getAdmission()
        .checkSnapshotReplicated(
            session.isInTransaction()
                ? LinkException.Kind.ABORTED
                : LinkException.Kind.OUTCOME_UNKNOWN);
  }

  private StatementTemplate admitTemplate(PayloadReader payload)
      throws IOException, InterruptedException {
    StatementTemplate template = StatementTemplate.decode(payload);
    precedingCommits.awaitCommits(template, settings);
    barrier.beginStatement(template);
    session.admitStatement(template, settings, relay.hasExecutedDdl());
    settingsPending = false;
    relay.beginStatement(template);
    beginPending = template.sql().startsWith("BEGIN");
    return template;
  }

  /** Sends a request, and with it the buffered requests that repeat its write with other values. */
  private void sendExecutions(
      BackendConnection connection,
      StatementTemplate template,
      Message request,
      PayloadReader payload)
      throws IOException {
    String portalName = payload.readString();
    int rowLimit = payload.readInt();
    byte[] bindings = payload.readRemainder();
    sendExecute(connection, template, portalName, rowLimit, bindings);
    if (template.access() != Access.READ
        && template.reusable()
        && rowLimit == 0
        && connection.isInTransaction()) {
      int prefixLength = request.body().length - bindings.length;
      while (reader.hasBufferedRepetition(request, prefixLength)) {
        byte[] body = reader.readMessage().body();
        relay.addPipelinedRequest();
        sendExecute(
            connection,
            template,
            portalName,
            0,
            Arrays.copyOfRange(body, prefixLength, body.length));
      }
    }
  }

  private void sendExecute(
      BackendConnection connection,
      StatementTemplate template,
      String portalName,
      int rowLimit,
      byte[] bindings)
      throws IOException {
    connection.sendBind(template, resources.getDdlGeneration().get(), portalName, bindings);
    if ((barrier.releasesAtBind() || rowLimit == LinkProtocol.BIND_ONLY)
        && !awaitSnapshot(connection, portalName)) {
      return;
    } else if (rowLimit == LinkProtocol.BIND_ONLY) {
      writer.writeEmptyMessage(BackendType.PORTAL_SUSPENDED);
      return;
    }
    connection.sendDescribe(FrontendType.TARGET_PORTAL, portalName);
    if (template.access() == Access.READ && !template.versions().tables().isEmpty()) {
      // BindComplete releases the gate, so it must not wait for the rows of a long query.
      connection.sendFlush();
    }
    connection.sendExecute(portalName, rowLimit);
    if (rowLimit == 0 && portalName.isEmpty() && connection.isInTransaction()) {
      // A completed portal retains its snapshot, for which concurrent index builds would wait.
      connection.sendClose(FrontendType.TARGET_PORTAL, portalName);
    }
  }

  /**
   * Waits until a Bind has taken its snapshot; returns false if it failed.
   *
   * @throws LinkException SNAPSHOT_LOST if the barrier did not last until the snapshot
   */
  private boolean awaitSnapshot(BackendConnection connection, String portalName)
      throws IOException {
    if (!relay.awaitBind(connection)) {
      return false;
    }
    if (barrier.completeBind()) {
      return true;
    }
    connection.sendClose(FrontendType.TARGET_PORTAL, portalName);
    connection.sendSync();
    connection.awaitReady();
    throw new LinkException(
        LinkException.Kind.SNAPSHOT_LOST,
        "shard "
            + resources.getShardId()
            + " took no snapshot within the time that a cross-shard commit can wait");
  }

  /** An open portal or a deferred trigger reads the settings that follow its statement. */
  private void applyPendingSettings(BackendConnection connection) throws IOException {
    if (settingsPending && connection.isInTransaction()) {
      settingsPending = false;
      connection.applySettings(settings, resources.getAdmission().getLiveNamespaces());
    }
  }

  private void endTransaction(
      TransactionAction action, String argument, BitSet shardIds, @Nullable ReceiptKey receiptKey)
      throws IOException, InterruptedException {
    ConnectionLease lease = session.acquireLease();

    if (action != TransactionAction.ROLLBACK) {
      applyPendingSettings(lease.getConnection());
    }
    session.getRoutines().restoreRole(lease.getConnection(), settings);
    // The transaction that another link has prepared is unknown.
    boolean mayCommitDdl =
        relay.hasExecutedDdl()
            || (action == TransactionAction.COMMIT_PREPARED && !finisher.hasPreparedTransaction());
    if (mayCommitDdl) {
      resources.getDdlCommits().beginCommit();
    }
    try {
      finisher.endTransaction(lease, action, argument, shardIds, receiptKey);
    } catch (PostgresException error) {
      lease.getConnection().recordRollback();
      writer.writeMessage(error.toMessage(BackendType.ERROR_RESPONSE));
    } finally {
      if (mayCommitDdl) {
        resources.getDdlCommits().endCommit();
      }
    }
  }
}
