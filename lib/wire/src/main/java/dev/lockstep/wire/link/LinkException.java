package dev.lockstep.wire.link;

import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;

/** A request to a shard that failed for a reason other than an SQL error. */
public final class LinkException extends RuntimeException {
  /** What the sender knows about the request. */
  public enum Kind {
    /** Not executed: its versions are outdated. The transaction remains open. */
    STALE,
    /** Not executed: its snapshot barrier failed. The transaction remains open. */
    SNAPSHOT_LOST,
    /** Not committed, and the shard's part of the transaction is rolled back. */
    ABORTED,
    /** Not executed: the shard is at a connection or queue limit. */
    OVERLOADED,
    /** Rolled back: the write is too slow or too large for a batch and requires a session. */
    REQUIRES_SESSION,
    /** A connection failed. A request that commits may have taken effect. */
    OUTCOME_UNKNOWN
  }

  private final Kind kind;
  private final long lastContactNanos;

  public LinkException(Kind kind, String message) {
    this(kind, message, System.nanoTime());
  }

  public LinkException(Kind kind, String message, long lastContactNanos) {
    super(message, null, false, false);
    this.kind = kind;
    this.lastContactNanos = lastContactNanos;
  }

  /**
   * Returns the {@link System#nanoTime} of the last heartbeat reply if a connection failed, and
   * otherwise that of this failure.
   */
  public long getLastContactNanos() {
    return lastContactNanos;
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns whether the session and its transaction can continue. */
  public boolean keepsTransaction() {
    return kind == Kind.STALE || kind == Kind.SNAPSHOT_LOST;
  }

  static LinkException decode(Message message) {
    PayloadReader payload = message.openPayload();
    return new LinkException(Kind.valueOf(payload.readString()), payload.readString());
  }

  public Message toMessage() {
    return Message.encode(
        LinkProtocol.FAILURE,
        payload -> payload.writeString(kind.name()).writeString(String.valueOf(getMessage())));
  }
}
