package dev.lockstep.gateway.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.link.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * The messages to and from one authenticated client. Output is written through a fixed buffer, so a
 * client that does not read blocks only its own thread. A failed connection throws {@link
 * UncheckedIOException}. Not thread-safe.
 *
 * <p>The completion of a pipelined write can be <em>deferred</em>. Later output then queues behind
 * it until {@link #sendDeferredOutput}, and is dropped if that write fails, as if the later
 * messages had been skipped.
 */
public final class ClientChannel {
  public static final int MAX_STATEMENT_BYTES = 4 << 20;
  public static final int MAX_MESSAGE_BYTES = 32 << 20;

  private static final int MAX_UNCOUNTED_STATEMENT_BYTES = 16 << 10;
  private static final int MAX_IDLE_BUFFER_BYTES = 2 << 10;

  private final Socket socket;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final MemoryBudget.Account memory;
  private final Deque<Supplier<Message>> deferredOutput = new ArrayDeque<>();
  private long messageReservation;

  public ClientChannel(
      Socket socket, MessageReader reader, MessageWriter writer, MemoryBudget.Account memory) {
    this.socket = socket;
    this.reader = reader;
    this.writer = writer;
    this.memory = memory;
  }

  public MemoryBudget.Account getMemory() {
    return memory;
  }

  /** Waits for the next message and returns its type. */
  public byte peekType() {
    try {
      return reader.peekType();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns whether the next message starts within {@code timeout}, which must be positive. */
  public boolean awaitMessage(Duration timeout) {
    try {
      socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
      try {
        reader.peekType();
        return true;
      } catch (SocketTimeoutException _) {
        return false;
      } finally {
        socket.setSoTimeout(0);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Reads a message. One that exceeds a limit is skipped and reported as an SQL error. */
  public Message readMessage() {
    releaseMessage();
    try {
      try {
        reserveMessage(reader.peekType(), reader.peekBodyLength());
      } catch (SqlException refusal) {
        reader.skipMessage();
        throw refusal;
      }
      Message message = reader.readMessage();
      reserveTokens(message);
      return message;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void reserveMessage(byte type, int length) {
    boolean containsSql = type == FrontendType.QUERY || type == FrontendType.PARSE;
    int limit = containsSql ? MAX_STATEMENT_BYTES : MAX_MESSAGE_BYTES;
    if (length > limit) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s of %d bytes exceeds the limit of %d bytes"
              .formatted(containsSql ? "statement" : "message", length, limit),
          containsSql ? "Use parameters or COPY for large data." : null);
    }
    long reservation =
        (long) length
            * (containsSql
                ? MemoryBudget.SQL_EXPANSION_FACTOR
                : MemoryBudget.DATA_EXPANSION_FACTOR);
    memory.reserveBytes(reservation);
    messageReservation = reservation;
  }

  private void reserveTokens(Message message) {
    if (message.body().length > MAX_UNCOUNTED_STATEMENT_BYTES
        && (message.type() == FrontendType.QUERY || message.type() == FrontendType.PARSE)) {
      PayloadReader payload = message.openPayload();
      String first = payload.readString();
      String sql = message.type() == FrontendType.PARSE ? payload.readString() : first;
      long tokenBytes = (long) Lexer.countTokens(sql) * MemoryBudget.TOKEN_BYTES;
      extendReservation(Math.max(0, tokenBytes - messageReservation));
    }
  }

  /** Adds {@code byteCount} to the reservation of the last message. */
  public void extendReservation(long byteCount) {
    memory.reserveBytes(byteCount);
    messageReservation += byteCount;
  }

  /** Releases the memory reserved for the last message. */
  public void releaseMessage() {
    memory.releaseBytes(messageReservation);
    messageReservation = 0;
  }

  /** Transfers the reservation of the last message to the caller, and returns its size. */
  public long retainMessage() {
    long reservation = messageReservation;
    messageReservation = 0;
    return reservation;
  }

  public void sendMessage(Message message) {
    if (deferredOutput.isEmpty()) {
      writeMessage(message);
    } else {
      deferredOutput.add(() -> message);
    }
  }

  public void sendEmptyMessage(byte type) {
    sendMessage(new Message(type, new byte[0]));
  }

  /** Sends CommandComplete, or EmptyQueryResponse for an empty tag. */
  public void sendCompletion(String commandTag) {
    sendMessage(encodeCompletion(commandTag));
  }

  public void deferCompletion(Response response) {
    deferredOutput.add(() -> encodeCompletion(response.awaitCompletion()));
  }

  public int getDeferredCount() {
    return deferredOutput.size();
  }

  /** Waits for the deferred writes in order, and throws the error of the first that failed. */
  public void sendDeferredOutput() {
    List<Supplier<Message>> output = List.copyOf(deferredOutput);
    deferredOutput.clear();
    output.forEach(message -> writeMessage(message.get()));
  }

  public void flush() {
    try {
      writer.flush();
      writer.trimCapacity(MAX_IDLE_BUFFER_BYTES);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Message encodeCompletion(String commandTag) {
    return commandTag.isEmpty()
        ? new Message(BackendType.EMPTY_QUERY_RESPONSE, new byte[0])
        : Message.encode(BackendType.COMMAND_COMPLETE, payload -> payload.writeString(commandTag));
  }

  private void writeMessage(Message message) {
    writer.writeMessage(message);
    try {
      writer.flushIfFull();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
