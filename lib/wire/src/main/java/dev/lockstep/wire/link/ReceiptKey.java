package dev.lockstep.wire.link;

import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;

/**
 * Identifies a request that commits; see {@link dev.lockstep.core.failover.WriteOutcome}.
 *
 * @param timestamp the gateway's time in seconds since the epoch
 * @param senderId the random id of a write link, or of one commit of a session
 * @param requestId the id on the write link, or 0 for the commit of a session
 */
public record ReceiptKey(long timestamp, long senderId, long requestId) {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Whoever knows the id could store a false receipt, so it is unpredictable. */
  static long generateSenderId() {
    return RANDOM.nextLong();
  }

  static long readTimestamp() {
    return TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
  }

  public boolean isBatched() {
    return requestId != 0;
  }

  public static ReceiptKey decode(PayloadReader payload) {
    return new ReceiptKey(payload.readLong(), payload.readLong(), payload.readLong());
  }

  void encode(PayloadWriter payload) {
    payload.writeLong(timestamp).writeLong(senderId).writeLong(requestId);
  }
}
