package dev.lockstep.wire.link;

import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The streamed response to one request of a {@link ShardSession}. A method that reads throws {@link
 * PostgresException} for an SQL error and {@link LinkException} for any other failure; the response
 * is then complete, and later calls throw the same exception. Not thread-safe.
 */
public final class Response {
  private final ShardSession session;
  private @Nullable String portalName;
  private @Nullable Message rowDescription;
  private @Nullable Message nextMessage;
  private @Nullable RuntimeException failure;
  private List<Integer> parameterTypes = List.of();
  private String commandTag = "";
  private boolean suspended;
  private boolean complete;

  Response(ShardSession session) {
    this.session = session;
  }

  /** Returns null unless the response has the rows of a portal. */
  @Nullable String getPortalName() {
    return portalName;
  }

  Response assignPortal(String name) {
    portalName = name;
    return this;
  }

  /**
   * Waits for the first row or the end of the response, so the statement has pinned its schema
   * version. Returns null for a statement that returns no rows.
   */
  public @Nullable Message awaitRowDescription() {
    peekMessage();
    return rowDescription;
  }

  /** Returns the next DataRow or COPY message, or null at the end of the response. */
  public @Nullable Message readRow() {
    Message message = peekMessage();
    nextMessage = null;
    return message;
  }

  /** Discards the remaining rows and returns the command tag, which is empty if there is none. */
  public String awaitCompletion() {
    while (peekMessage() != null) {
      nextMessage = null;
    }
    return commandTag;
  }

  /** Returns whether the complete response ended at its row limit. */
  public boolean isSuspended() {
    return suspended;
  }

  /** Returns the parameter types of a complete response to a describe request. */
  public List<Integer> getParameterTypes() {
    return parameterTypes;
  }

  void discardRemainder() {
    while (!complete) {
      receiveMessage();
    }
    nextMessage = null;
    if (failure instanceof LinkException linkFailure && !linkFailure.keepsTransaction()) {
      throw linkFailure;
    }
  }

  private @Nullable Message peekMessage() {
    while (nextMessage == null && !complete) {
      receiveMessage();
    }
    if (failure != null) {
      throw failure;
    }
    return nextMessage;
  }

  private void receiveMessage() {
    session.completeEarlierResponses(this);
    Message message;
    try {
      message = session.readMessage();
    } catch (LinkException linkFailure) {
      failure = linkFailure;
      message = null;
    }
    if (message == null) {
      complete = true;
      return;
    }
    switch (message.type()) {
      case BackendType.ROW_DESCRIPTION -> rowDescription = message;
      case BackendType.PARAMETER_DESCRIPTION ->
          parameterTypes = message.openPayload().readList(PayloadReader::readInt);
      case BackendType.COMMAND_COMPLETE -> commandTag = message.openPayload().readString();
      case BackendType.PORTAL_SUSPENDED -> suspended = true;
      case BackendType.ERROR_RESPONSE -> failure = PostgresException.decode(message);
      default -> nextMessage = message;
    }
  }
}
