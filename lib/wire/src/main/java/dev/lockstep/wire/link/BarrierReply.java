package dev.lockstep.wire.link;

import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import java.util.List;

/** The state of a {@link SnapshotBarrier} on one shard, and the transactions that it defers. */
public record BarrierReply(State state, List<String> deferredIds) {
  /** The state of the whole barrier is the last one in this order that any shard has. */
  public enum State {
    /** Every conflicting commit has ended or is deferred. */
    DRAINED,
    DRAINING,
    REVOKED,
    /** Not set, because the pool has no free connection for the session. */
    NO_CONNECTION,
    /** A transaction with one of the new peers has ended since the session's snapshot. */
    OUTDATED
  }

  static BarrierReply decode(Message message) {
    PayloadReader payload = message.openPayload();
    return new BarrierReply(
        State.valueOf(payload.readString()), payload.readList(PayloadReader::readString));
  }

  public Message toMessage() {
    return Message.encode(
        LinkProtocol.BARRIER,
        payload -> {
          payload.writeString(state.name()).writeShort(deferredIds.size());
          deferredIds.forEach(payload::writeString);
        });
  }
}
