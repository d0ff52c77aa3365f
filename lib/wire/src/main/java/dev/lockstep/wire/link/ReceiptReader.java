package dev.lockstep.wire.link;

import dev.lockstep.core.failover.WriteOutcome;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Asks one primary for receipts. A failure concerns thousands of clients at once, so concurrent
 * queries share a connection and a request. Thread-safe.
 */
final class ReceiptReader {
  private static final int MAX_KEYS_PER_REQUEST = 4096;

  private record Query(ReceiptKey key, CompletableFuture<Receipt> result) {}

  private final ShardLink link;
  private final Queue<Query> queuedQueries = new ArrayDeque<>();
  private boolean sending;

  ReceiptReader(ShardLink link) {
    this.link = link;
  }

  Receipt readReceipt(ReceiptKey key) {
    Query query = new Query(key, new CompletableFuture<>());
    synchronized (this) {
      queuedQueries.add(query);
      if (!sending) {
        sending = true;
        Thread.startVirtualThread(this::sendQueries);
      }
    }
    try {
      return query.result().join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof LinkException cause ? cause : failure;
    }
  }

  private void sendQueries() {
    for (List<Query> queries = removeQueries(); !queries.isEmpty(); queries = removeQueries()) {
      try {
        exchangeMessages(queries);
      } catch (RuntimeException failure) {
        queries.forEach(query -> query.result().completeExceptionally(failure));
      }
    }
  }

  private synchronized List<Query> removeQueries() {
    List<Query> queries = new ArrayList<>();
    while (!queuedQueries.isEmpty() && queries.size() < MAX_KEYS_PER_REQUEST) {
      queries.add(queuedQueries.remove());
    }
    sending = !queries.isEmpty();
    return queries;
  }

  private void exchangeMessages(List<Query> queries) {
    LinkConnection connection = link.openConnection(LinkProtocol.OPEN_RECEIPTS, 0);
    try {
      if (!connection.supportsReceipts()) {
        Receipt unknown = new Receipt(WriteOutcome.UNKNOWN, new byte[0]);
        queries.forEach(query -> query.result().complete(unknown));
        return;
      }
      MessageWriter writer = new MessageWriter(connection.output());
      writer.beginMessage(LinkProtocol.RECEIPT).writeShort(queries.size());
      queries.forEach(query -> query.key().encode(writer));
      writer.endMessage();
      writer.flush();
      connection.socket().setSoTimeout(ShardLink.CONNECT_TIMEOUT_MILLIS);
      for (Query query : queries) {
        Message reply = connection.reader().readMessage();
        if (reply.type() == LinkProtocol.FAILURE) {
          throw LinkException.decode(reply);
        }
        query.result().complete(Receipt.decode(reply.openPayload()));
      }
    } catch (IOException failure) {
      throw link.createFailure(LinkException.Kind.ABORTED, failure);
    } finally {
      link.closeSocket(connection.socket());
    }
  }
}
