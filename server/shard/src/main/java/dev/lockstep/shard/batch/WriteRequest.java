package dev.lockstep.shard.batch;

import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.InsertMerger;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.SharedWriter;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One autocommit write, from its arrival on a write link to its reply. */
record WriteRequest(
    long requestId,
    BoundStatement statement,
    int rowHash,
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

  boolean locksExistingRows() {
    return statement.template().access() != Access.APPEND;
  }

  /** Buffers the reply; the caller flushes {@link #replyWriter}. */
  void appendReply(List<Message> messages) {
    replyWriter.appendMessages(
        output -> {
          output.beginMessage(LinkProtocol.WRITE_RESULT).writeLong(requestId);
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
