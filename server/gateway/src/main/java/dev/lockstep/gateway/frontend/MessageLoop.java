package dev.lockstep.gateway.frontend;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.execution.Execution;
import dev.lockstep.gateway.execution.Result;
import dev.lockstep.gateway.execution.StatementExecutor;
import dev.lockstep.gateway.routing.AnalyzedStatement;
import dev.lockstep.gateway.session.ClientChannel;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.StatementSplitter;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.LinkException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Dispatches a client's messages, runs the simple query protocol and recovers from errors. */
final class MessageLoop {
  private static final int MAX_DEFERRED_MESSAGES = 4096;

  private final Session session;
  private final ClientChannel channel;
  private final StatementExecutor executor;
  private final ExtendedProtocol extended;
  private final ParameterReporter reporter;
  private boolean skippingToSync;

  MessageLoop(Session session) {
    this.session = session;
    this.channel = session.getChannel();
    this.executor = new StatementExecutor(session);
    this.extended = new ExtendedProtocol(session, executor);
    this.reporter = new ParameterReporter(session);
  }

  /** Runs until the client terminates; a fatal error is thrown as {@link PostgresException}. */
  void serveMessages() {
    session.getRequestTimer().registerTimer();
    try {
      readMessages();
    } finally {
      session.getRequestTimer().unregisterTimer();
      extended.releasePortals();
      executor.getCursors().close();
      if (session.hasTransaction() && session.getTransaction().hasRollbackActions()) {
        session.getTransaction().rollBack();
      }
    }
  }

  private void readMessages() {
    sendReadyForQuery();
    for (byte type = channel.peekType();
        type != FrontendType.TERMINATE;
        type = channel.peekType()) {
      if (type == FrontendType.QUERY && channel.getDeferredCount() > 0) {
        completePipeline();
      }
      skippingToSync &= type != FrontendType.SYNC;
      boolean endsCycle =
          !skippingToSync
              && (type == FrontendType.SYNC
                  || type == FrontendType.QUERY
                  || type == FrontendType.FUNCTION_CALL);
      try {
        Message message = channel.readMessage();
        if (!skippingToSync) {
          handleMessage(message);
        }
      } catch (UncheckedIOException disconnect) {
        throw disconnect;
      } catch (RuntimeException failure) {
        if (!skippingToSync) {
          reportError(failure);
        }
        skippingToSync = !endsCycle;
      }
      channel.releaseMessage();
      if (endsCycle) {
        session.getRequestTimer().finishRequest(session.getTransactionStatus() == 'I');
        sendReadyForQuery();
      }
    }
  }

  /** After a failed write, a Query is skipped like every other message before Sync. */
  private void completePipeline() {
    try {
      session.completeDeferredWrites();
    } catch (PostgresException | LinkException failure) {
      reportError(failure);
      skippingToSync = true;
    }
  }

  private void handleMessage(Message message) {
    if (channel.getDeferredCount() > MAX_DEFERRED_MESSAGES) {
      session.completeDeferredWrites();
    }
    session.startStatementTimeout();
    PayloadReader payload = message.openPayload();
    switch (message.type()) {
      case FrontendType.PARSE -> extended.handleParse(payload);
      case FrontendType.BIND -> extended.handleBind(payload);
      case FrontendType.DESCRIBE -> extended.handleDescribe(payload);
      case FrontendType.EXECUTE -> extended.handleExecute(payload);
      case FrontendType.CLOSE -> extended.handleClose(payload);
      case FrontendType.QUERY -> {
        String script = payload.readString();
        payload.expectEnd();
        handleQuery(script);
      }
      case FrontendType.SYNC -> {
        session.completeDeferredWrites();
        extended.startBoundQueries();
        executor.commitImplicitTransaction();
      }
      case FrontendType.FLUSH -> {
        session.completeDeferredWrites();
        channel.flush();
      }
      case FrontendType.FUNCTION_CALL ->
          throw SqlException.createUnsupported(
              "the fast-path function call protocol is not supported",
              "Call the function in a query.");
      // The remainder of a COPY that has failed.
      case FrontendType.COPY_DATA, FrontendType.COPY_DONE, FrontendType.COPY_FAIL -> {}
      default ->
          throw new PostgresException(
                  SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + message.type())
              .withSeverity("FATAL");
    }
  }

  private void handleQuery(String script) {
    extended.closeUnnamed();
    extended.startBoundQueries();
    int semicolonIndex = script.indexOf(';');
    List<String> texts =
        semicolonIndex < 0 || semicolonIndex == script.length() - 1
            ? List.of()
            : StatementSplitter.splitStatements(script);
    if (texts.size() <= 1) {
      executeStatement(session.getServices().statements().analyzeStatement(script), true);
      return;
    }
    List<AnalyzedStatement> statements = new ArrayList<>();
    forEachStatement(
        script,
        texts,
        index ->
            statements.add(session.getServices().statements().analyzeStatement(texts.get(index))));
    executor.checkScriptSyntax(script, statements);
    forEachStatement(
        script,
        texts,
        index -> {
          session.getTransaction().markMultiStatement();
          session.startStatementTimeout();
          executeStatement(statements.get(index), index == statements.size() - 1);
        });
  }

  /** Calls {@code action} with each index, and makes error positions relative to {@code script}. */
  private static void forEachStatement(String script, List<String> texts, IntConsumer action) {
    int offset = 0;
    for (int index = 0; index < texts.size(); index++) {
      offset = script.indexOf(texts.get(index), offset);
      try {
        action.accept(index);
      } catch (PostgresException error) {
        throw error.shiftPosition(script.codePointCount(0, offset));
      }
      offset += texts.get(index).length();
    }
  }

  private void executeStatement(AnalyzedStatement statement, boolean isLast) {
    String commandTag = extended.tryMovePortal(statement.getStatement());
    if (commandTag == null) {
      commandTag = sendResult(statement);
    }
    extended.applyDeallocation(statement.getStatement());
    if (isLast) {
      executor.commitImplicitTransaction();
    }
    channel.sendCompletion(commandTag);
  }

  /** Executes {@code statement}, sends its rows, and returns its command tag. */
  private String sendResult(AnalyzedStatement statement) {
    try (Result result =
        requireNonNull(executor.executeStatement(Execution.ofStatement(statement, Formats.TEXT)))) {
      Message rowDescription = result.getRowDescription();
      if (rowDescription != null) {
        channel.sendMessage(rowDescription);
      }
      return requireNonNull(result.readRows(0, channel::sendMessage));
    }
  }

  private void reportError(RuntimeException failure) {
    PostgresException error;
    try {
      session.completeDeferredWrites();
      error = session.getTransaction().translateFailure(failure);
    } catch (PostgresException | LinkException earlierFailure) {
      error = session.getTransaction().translateFailure(earlierFailure);
    }
    session.getServices().metrics().recordError(error.getSqlState());
    session.getRequestTimer().markError();
    if (error.isFatal()) {
      channel.flush();
      throw error;
    }
    extended.abandonDescribe();
    session.getTransaction().handleError();
    channel.sendMessage(error.toMessage(BackendType.ERROR_RESPONSE));
    channel.flush();
  }

  /**
   * Only the gateway can apply this timeout: a shard is also idle while the client uses another.
   */
  private void checkIdleTransaction() {
    if (session.getTransactionStatus() == 'I') {
      return;
    }
    Duration timeout = session.getSessionSettings().getIdleTransactionTimeout();
    if (timeout.isPositive() && !channel.awaitMessage(timeout)) {
      throw new PostgresException(
              SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
              "terminating connection due to idle-in-transaction timeout")
          .withSeverity("FATAL");
    }
  }

  private void sendReadyForQuery() {
    reporter.reportChanges();
    channel.sendMessage(
        new Message(
            BackendType.READY_FOR_QUERY, new byte[] {(byte) session.getTransactionStatus()}));
    channel.flush();
    checkIdleTransaction();
    channel.peekType();
    session.getRequestTimer().startRequest();
    session.getCancellation().clearRequest();
  }
}
