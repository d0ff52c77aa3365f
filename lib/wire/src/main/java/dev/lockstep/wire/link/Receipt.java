package dev.lockstep.wire.link;

import dev.lockstep.core.failover.WriteOutcome;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import java.util.List;

/**
 * A primary's answer about one {@link ReceiptKey}.
 *
 * @param reply the framed messages of a committed batched write; otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent") // Replies are forwarded without a copy and not compared.
public record Receipt(WriteOutcome outcome, byte[] reply) {

  /** Returns the result that {@link ShardLink#executeInBatch} would have returned. */
  public List<Message> decodeReply() {
    return WriteLink.decodeReply(new PayloadReader(reply));
  }

  static Receipt decode(PayloadReader payload) {
    return new Receipt(WriteOutcome.valueOf(payload.readString()), payload.readRemainder());
  }

  public void encode(PayloadWriter payload) {
    payload.writeString(outcome.name()).writeBytes(reply);
  }
}
