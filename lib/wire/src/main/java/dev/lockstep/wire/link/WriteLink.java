package dev.lockstep.wire.link;

import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.io.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Multiplexes the autocommit writes and point reads of all clients over one connection. Both ends
 * keep a direct-mapped cache of templates, so a repeated statement sends only its values.
 * Thread-safe.
 */
final class WriteLink {
  private record Definition(StatementTemplate template, Map<String, String> settings) {}

  private static final int BUSY_REQUEST_COUNT = 32;
  private static final long FLUSH_INTERVAL_NANOS = 250_000;
  private static final long DEFERRED_FLUSH_INTERVAL_NANOS = 2_000_000;

  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final ShardLink link;
  private final LinkConnection connection;
  private final SharedWriter writer;
  private final AtomicLong lastRequestId = new AtomicLong();
  private final Map<Long, CompletableFuture<PayloadReader>> pendingReplies =
      new ConcurrentHashMap<>();

  /** Guarded by the writer's lock. */
  private final @Nullable Definition[] slots = new Definition[LinkProtocol.TEMPLATE_SLOT_COUNT];

  /** Guarded by the writer's lock. */
  private long sentTimestamp;

  private volatile long lastFlushNanos = System.nanoTime();
  private volatile boolean closed;

  WriteLink(ShardLink link, LinkConnection connection) {
    this.link = link;
    this.connection = connection;
    this.writer = new SharedWriter(connection.output(), connection.socket());
    Thread.startVirtualThread(this::readReplies);
  }

  boolean isClosed() {
    return closed;
  }

  List<Message> executeInBatch(
      BoundStatement statement, RowHint row, boolean deferrable, Map<String, String> settings) {
    long requestId = lastRequestId.incrementAndGet();
    CompletableFuture<PayloadReader> reply = new CompletableFuture<>();
    pendingReplies.put(requestId, reply);
    if (closed) {
      throw new LinkException(
          LinkException.Kind.ABORTED,
          "the write link to shard " + link.getShardId() + " is closed");
    }
    Definition definition = new Definition(statement.template(), settings);
    int slotIndex = Math.floorMod(definition.hashCode(), slots.length);
    long timestamp = connection.supportsReceipts() ? ReceiptKey.readTimestamp() : 0;
    writer.appendMessages(
        output -> {
          if (timestamp > sentTimestamp) {
            sentTimestamp = timestamp;
            output.beginMessage(LinkProtocol.RECEIPT_TIMESTAMP).writeLong(timestamp).endMessage();
          }
          if (!definition.equals(slots[slotIndex])) {
            slots[slotIndex] = definition;
            definition
                .template()
                .encode(output.beginMessage(LinkProtocol.DEFINE_TEMPLATE).writeShort(slotIndex));
            LinkProtocol.encodeSettings(output, definition.settings());
            output.endMessage();
          }
          output
              .beginMessage(deferrable ? LinkProtocol.DEFERRABLE_REQUEST : LinkProtocol.WRITE)
              .writeLong(requestId)
              .writeShort(slotIndex);
          output.writeInt(row.encode()).writeBytes(statement.bindings()).endMessage();
        });
    flushRequests(deferrable ? DEFERRED_FLUSH_INTERVAL_NANOS : FLUSH_INTERVAL_NANOS);
    try {
      return decodeReply(awaitReply(reply));
    } catch (LinkException failure) {
      if (failure.getKind() != LinkException.Kind.OUTCOME_UNKNOWN || timestamp <= 0) {
        throw failure;
      }
      // Reading the receipt fences the whole link, so no further request may use it.
      closed = true;
      link.closeSocket(connection.socket());
      throw failure.withReceiptKey(new ReceiptKey(timestamp, connection.linkId(), requestId));
    }
  }

  private static PayloadReader awaitReply(CompletableFuture<PayloadReader> reply) {
    try {
      return reply.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof LinkException cause ? cause : failure;
    }
  }

  /**
   * One thread sends the requests of all clients that are runnable. A busy link is flushed at most
   * once in {@code intervalNanos}, because each packet wakes the agent.
   */
  @SuppressWarnings("ThreadPriorityCheck") // The yield moves a virtual thread to the queue's tail.
  private void flushRequests(long intervalNanos) {
    if (flushScheduled.compareAndSet(false, true)) {
      if (pendingReplies.size() >= BUSY_REQUEST_COUNT) {
        EventLoop.parkUntil(lastFlushNanos + intervalNanos);
      }
      Thread.yield();
      lastFlushNanos = System.nanoTime();
      flushScheduled.set(false);
      writer.flush();
    }
  }

  static List<Message> decodeReply(PayloadReader payload) {
    List<Message> messages = new ArrayList<>(1);
    while (payload.hasRemaining()) {
      Message message =
          new Message(payload.readByte(), payload.readBytes(payload.readInt() - Integer.BYTES));
      switch (message.type()) {
        case LinkProtocol.FAILURE -> throw LinkException.decode(message);
        case BackendType.ERROR_RESPONSE -> throw PostgresException.decode(message);
        default -> messages.add(message);
      }
    }
    return messages;
  }

  private void readReplies() {
    try {
      while (true) {
        PayloadReader payload = connection.reader().readMessage().openPayload();
        CompletableFuture<PayloadReader> reply = pendingReplies.remove(payload.readLong());
        if (reply == null) {
          throw new ProtocolException("reply to an unknown request");
        }
        reply.complete(payload);
      }
    } catch (IOException cause) {
      closed = true;
      link.closeSocket(connection.socket());
      LinkException failure = link.createFailure(LinkException.Kind.OUTCOME_UNKNOWN, cause);
      pendingReplies.values().forEach(reply -> reply.completeExceptionally(failure));
    }
  }
}
