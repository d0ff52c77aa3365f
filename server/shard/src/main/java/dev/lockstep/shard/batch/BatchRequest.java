package dev.lockstep.shard.batch;

import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.InsertMerger;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.SharedWriter;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One autocommit write or point read, from its arrival on a write link to its reply.
 *
 * @param key has the timestamp 0 if the sender reads no receipts
 * @param deferrable see {@link LinkProtocol#DEFERRABLE_REQUEST}
 */
record BatchRequest(
    ReceiptKey key,
    BoundStatement statement,
    RowHint row,
    boolean deferrable,
    @Nullable InsertMerger merger,
    Map<String, String> settings,
    SharedWriter replyWriter,
    long arrivalNanos) {
  Versions getVersions() {
    return statement.template().versions();
  }

  /** Returns an upper estimate of the bytes that are sent to PostgreSQL. */
  int getByteCount() {
    return statement.getByteCount();
  }

  int getRowHash() {
    return row.rowHash();
  }

  boolean locksExistingRows() {
    return statement.template().access() == Access.WRITE;
  }

  boolean isRead() {
    return statement.template().access() == Access.READ;
  }

  /** Each flush has its own thread, so a gateway that does not read delays no other. */
  static void flushReplies(List<BatchRequest> requests) {
    requests.stream()
        .map(BatchRequest::replyWriter)
        .distinct()
        .forEach(writer -> Thread.startVirtualThread(writer::flush));
  }

  /** Buffers the reply; the caller flushes {@link #replyWriter}. */
  void appendReply(List<Message> messages) {
    replyWriter.appendMessages(
        output -> {
          output.beginMessage(LinkProtocol.WRITE_RESULT).writeLong(key.requestId());
          for (Message message : messages) {
            output
                .writeByte(message.type())
                .writeInt(Integer.BYTES + message.body().length)
                .writeBytes(message.body());
          }
          output.endMessage();
        });
  }
}
