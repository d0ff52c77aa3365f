package dev.lockstep.shard.transaction;

import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.link.ReceiptKey;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * The replies to the writes of one batch, in the format of the column {@code receipt_v1.replies}:
 * the distinct replies, and then for each link its id, a base request id, and 6 bytes per write.
 * Not thread-safe.
 */
public final class BatchReceipt {
  private static final int WRITE_BYTES = Integer.BYTES + Short.BYTES;

  /** Each write has its request id's offset from {@code baseRequestId}, and a reply index. */
  private record LinkWrites(long baseRequestId, PayloadWriter writes) {}

  private final Map<ByteBuffer, Integer> replyIndexes = new LinkedHashMap<>();
  private final Map<Long, LinkWrites> writesByLinkId = new HashMap<>();
  private List<Message> lastReply = List.of();
  private int lastReplyIndex;
  private long timestamp;

  public void addWrite(ReceiptKey key, List<Message> reply) {
    // Merged inserts share one reply.
    if (!reply.equals(lastReply)) {
      PayloadWriter messages = new PayloadWriter(32);
      reply.forEach(messages::writeMessage);
      lastReply = reply;
      lastReplyIndex =
          replyIndexes.computeIfAbsent(
              ByteBuffer.wrap(messages.toByteArray()), _ -> replyIndexes.size());
    }
    LinkWrites link =
        writesByLinkId.computeIfAbsent(
            key.senderId(), _ -> new LinkWrites(key.requestId(), new PayloadWriter(128)));
    link.writes().writeInt(Math.toIntExact(key.requestId() - link.baseRequestId()));
    link.writes().writeShort(lastReplyIndex);
    timestamp = Math.max(timestamp, key.timestamp());
  }

  public boolean isEmpty() {
    return writesByLinkId.isEmpty();
  }

  long getTimestamp() {
    return timestamp;
  }

  Set<Long> getLinkIds() {
    return writesByLinkId.keySet();
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  byte[] encodeReplies() {
    PayloadWriter output = new PayloadWriter(1024).writeShort(replyIndexes.size());
    replyIndexes.keySet().forEach(reply -> output.writeValue(reply.array()));
    writesByLinkId.forEach(
        (linkId, link) ->
            output
                .writeLong(linkId)
                .writeLong(link.baseRequestId())
                .writeValue(link.writes().toByteArray()));
    return output.toByteArray();
  }

  /** Passes the reply and the request id of each write of {@code linkId} to {@code consumer}. */
  static void decodeReplies(byte[] encoded, long linkId, ObjLongConsumer<byte[]> consumer) {
    PayloadReader input = new PayloadReader(encoded);
    List<byte[]> replies = input.readList(reply -> reply.readBytes(reply.readInt()));
    while (input.hasRemaining()) {
      boolean matches = input.readLong() == linkId;
      long baseRequestId = input.readLong();
      for (int writeCount = input.readInt() / WRITE_BYTES; writeCount > 0; writeCount--) {
        long requestId = baseRequestId + input.readInt();
        byte[] reply = replies.get(input.readUnsignedShort());
        if (matches) {
          consumer.accept(reply, requestId);
        }
      }
    }
  }
}
