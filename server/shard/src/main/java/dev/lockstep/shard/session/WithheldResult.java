package dev.lockstep.shard.session;

import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.LinkException;
import java.util.ArrayList;
import java.util.List;

/**
 * The response to a read that starts in the vote of an in-place change, from its first row. The
 * gateway receives all of it or no row, so it can repeat a read that the swap would have
 * interrupted. Not thread-safe.
 */
final class WithheldResult {
  private static final int MAX_BYTES = 256 << 10;

  /** Approximates the memory of a message beyond its body. */
  private static final int MESSAGE_OVERHEAD_BYTES = 32;

  private final List<Message> messages = new ArrayList<>();
  private int byteCount;

  /** Throws ABORTED if {@code message} shows that the result would stream. */
  void addMessage(Message message) {
    byteCount += message.body().length + MESSAGE_OVERHEAD_BYTES;
    if (byteCount > MAX_BYTES || message.type() == BackendType.PORTAL_SUSPENDED) {
      throw createFailure();
    }
    messages.add(message);
  }

  List<Message> getMessages() {
    return messages;
  }

  static LinkException createFailure() {
    return new LinkException(
        LinkException.Kind.ABORTED,
        "a result cannot start to stream during the vote of an in-place schema change");
  }
}
