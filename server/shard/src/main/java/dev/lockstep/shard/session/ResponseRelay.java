package dev.lockstep.shard.session;

import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Relays PostgreSQL's responses to the gateway of one session link, and the input of a COPY to
 * PostgreSQL. It reports I/O failures as {@link SessionLinkHandler} does. Not thread-safe.
 */
final class ResponseRelay {
  /** CREATE TABLE AS, which cross-shard reads run, invalidates no statement and adds no routine. */
  private static final Pattern DDL_TAG =
      Pattern.compile("(ALTER|CREATE(?! TABLE AS)|DROP|DO|CALL)\\b.*");

  private static final Pattern WRITTEN_ROWS_TAG =
      Pattern.compile("(INSERT 0|UPDATE|DELETE|COPY) [1-9]\\d*");

  private final ShardResources resources;
  private final GatedSession session;
  private final MessageReader reader;
  private final MessageWriter writer;
  private boolean ddlExecuted;

  /** Whether a rollback undoes all that the last statement has done. */
  private boolean repeatable;

  /** Whether the last statement can write a managed table. */
  private boolean writesTable;

  /** The statement of the current request, until its partitions are confirmed. */
  private @Nullable StatementTemplate unconfirmedTemplate;

  /** The statement of the current request, until its first row. */
  private @Nullable StatementTemplate startingTemplate;

  private @Nullable WithheldResult withheldResult;

  /** The requests that PostgreSQL has received behind the one whose response is being relayed. */
  private int pipelinedRequestCount;

  ResponseRelay(
      ShardResources resources, GatedSession session, MessageReader reader, MessageWriter writer) {
    this.resources = resources;
    this.session = session;
    this.reader = reader;
    this.writer = writer;
  }

  /** Returns whether the current transaction has run DDL. */
  boolean hasExecutedDdl() {
    return ddlExecuted;
  }

  void beginStatement(StatementTemplate template) {
    unconfirmedTemplate = template;
    startingTemplate = template;
    writesTable = template.access() != Access.READ && !template.versions().tables().isEmpty();
    repeatable = template.access() == Access.READ || session.isInTransaction();
  }

  void addPipelinedRequest() {
    pipelinedRequestCount++;
  }

  /** Removes one unanswered pipelined request, or returns false if there is none. */
  boolean pollPipelinedRequest() {
    if (pipelinedRequestCount == 0) {
      return false;
    }
    pipelinedRequestCount--;
    return true;
  }

  /** Resets the state of the current request, also after a failure, and reports its DDL. */
  void finishRequest(boolean hasPreparedTransaction) {
    unconfirmedTemplate = null;
    startingTemplate = null;
    withheldResult = null;
    session.exitAfterResponse();
    if (ddlExecuted) {
      resources.recordDdl();
      ddlExecuted = session.isInTransaction() || hasPreparedTransaction;
    }
  }

  void sendReadyForQuery() {
    writer
        .beginMessage(BackendType.READY_FOR_QUERY)
        .writeByte(session.getTransactionStatus())
        .endMessage();
  }

  /** {@code rowListener} runs before each row is relayed. */
  void relayResponse(BackendConnection connection, Runnable rowListener) throws IOException {
    for (Message message = readAfterLargeRows(connection, rowListener);
        message.type() != BackendType.READY_FOR_QUERY;
        message = readAfterLargeRows(connection, rowListener)) {
      checkPartitions(message);
      switch (message.type()) {
        case BackendType.ERROR_RESPONSE -> relayError(message);
        case BackendType.BIND_COMPLETE -> session.exitAfterBind();
        case BackendType.COPY_IN_RESPONSE -> relayCopyInput(connection, message);
        case BackendType.COMMAND_COMPLETE -> {
          String tag = message.openPayload().readString();
          ddlExecuted |= DDL_TAG.matcher(tag).matches();
          if (writesTable && WRITTEN_ROWS_TAG.matcher(tag).matches()) {
            session.markWalWritten();
          } else if (tag.equals("ROLLBACK")) {
            connection.recordRollback();
          }
          relayMessage(message);
          if (pollPipelinedRequest()) {
            sendReadyForQuery();
          }
        }
        case BackendType.DATA_ROW, BackendType.COPY_DATA -> {
          beginRow(rowListener);
          relayMessage(message);
        }
        case BackendType.NOTICE_RESPONSE -> {
          if (connection.hasUnreplicatedCommit()) {
            // The commit of a procedure is visible while the procedure continues.
            resources.getAdmission().recordUnreplicatedCommit();
          }
          relayMessage(message);
        }
        case BackendType.ROW_DESCRIPTION,
            BackendType.PARAMETER_DESCRIPTION,
            BackendType.PORTAL_SUSPENDED,
            BackendType.COPY_OUT_RESPONSE ->
            relayMessage(message);
        default -> {}
      }
    }
    WithheldResult result = withheldResult;
    if (result != null) {
      withheldResult = null;
      session.recordReturnedRow();
      result.getMessages().forEach(this::relayMessage);
    }
  }

  /** At its first row a read holds its table locks, so a vote that starts later waits for it. */
  private void beginRow(Runnable rowListener) {
    rowListener.run();
    if (startingTemplate != null && resources.getAdmission().excludesStreaming(startingTemplate)) {
      withheldResult = new WithheldResult();
    }
    startingTemplate = null;
    if (withheldResult == null) {
      session.recordReturnedRow();
    }
  }

  /** Precedes the first result of a statement. A successful INSERT has found its partition. */
  private void checkPartitions(Message message) {
    StatementTemplate template = unconfirmedTemplate;
    if (template != null
        && (message.type() == BackendType.ERROR_RESPONSE
            || message.type() == BackendType.COPY_OUT_RESPONSE
            || (message.type() == BackendType.BIND_COMPLETE
                && template.access() != Access.APPEND))) {
      unconfirmedTemplate = null;
      resources.getAdmission().checkPartitions(template.versions());
    }
  }

  /** Waits for the result of a Bind; returns false after relaying its error. */
  boolean awaitBind(BackendConnection connection) throws IOException {
    connection.sendFlush();
    Message message;
    do {
      message = connection.readMessage();
      checkPartitions(message);
      if (message.type() == BackendType.ERROR_RESPONSE) {
        relayError(message);
        return false;
      } else if (message.type() == BackendType.NOTICE_RESPONSE) {
        relayMessage(message);
      }
    } while (message.type() != BackendType.BIND_COMPLETE);
    session.exitAfterBind();
    return true;
  }

  private void relayError(Message error) {
    GatedSession.LockWait wait = session.findCancelledWait();
    if (wait == GatedSession.LockWait.MIGRATION_DEADLOCK && repeatable) {
      // The gateway repeats the statement if it is the first of its transaction on this shard.
      LinkException failure = LinkException.createYieldToChange();
      if (!session.isPinned()) {
        throw failure;
      }
      // A link failure would end the session, and with it the client's advisory locks.
      relayMessage(failure.toSerializationFailure().toMessage(BackendType.ERROR_RESPONSE));
      return;
    }
    relayMessage(wait == null ? error : wait.createError().toMessage(BackendType.ERROR_RESPONSE));
  }

  /** Streams the rows that are too large to buffer, and returns the next other message. */
  private Message readAfterLargeRows(BackendConnection connection, Runnable rowListener)
      throws IOException {
    while (connection.isLargeRowNext()) {
      beginRow(rowListener);
      if (withheldResult != null) {
        throw WithheldResult.createFailure();
      }
      try {
        connection.transferMessage(writer);
      } catch (IOException failure) {
        // The gateway has received a part of a message, so the link cannot carry another.
        throw new UncheckedIOException(failure);
      }
    }
    return connection.readMessage();
  }

  private void relayMessage(Message message) {
    if (withheldResult != null) {
      withheldResult.addMessage(message);
      return;
    }
    writer.writeMessage(message);
    try {
      writer.flushIfFull();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Forwards COPY data up to its end or PostgreSQL's error. The gateway does not read meanwhile.
   */
  private void relayCopyInput(BackendConnection connection, Message copyInResponse)
      throws IOException {
    writer.writeMessage(copyInResponse);
    writer.flush();
    CopyNoticeReader notices = CopyNoticeReader.start(connection);
    try {
      while (reader.peekType() == FrontendType.COPY_DATA && !notices.hasEnded()) {
        reader.readChunks(
            chunk -> connection.sendMessage(new Message(FrontendType.COPY_DATA, chunk)));
      }
      if (!notices.hasEnded()) {
        connection.sendMessage(reader.readMessage());
      }
      connection.flush();
    } catch (IOException | RuntimeException failure) {
      connection.close();
      throw failure;
    }
    notices.awaitNotices().forEach(writer::writeMessage);
  }
}
