package dev.lockstep.wire.link;

import dev.lockstep.core.SqlState;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import org.jspecify.annotations.Nullable;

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
    /** Not executed: a trigger of the write could observe a batch. It requires a session. */
    UNBATCHABLE_TRIGGER,
    /** A connection failed. A request that commits may have taken effect. */
    OUTCOME_UNKNOWN
  }

  /** Is a message and not a kind, because an older gateway rejects an unknown kind. */
  private static final String YIELDED_TO_CHANGE =
      "the statement waited for a lock of a migration whose change waited for its snapshot";

  private final Kind kind;
  private final long lastContactNanos;
  private final transient @Nullable ReceiptKey receiptKey;

  public LinkException(Kind kind, String message) {
    this(kind, message, System.nanoTime());
  }

  public LinkException(Kind kind, String message, long lastContactNanos) {
    this(kind, message, lastContactNanos, null);
  }

  private LinkException(
      Kind kind, String message, long lastContactNanos, @Nullable ReceiptKey receiptKey) {
    super(message, null, false, false);
    this.receiptKey = receiptKey;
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

  /** Returns the failure of a lock wait that was cancelled to release its snapshot. */
  public static LinkException createYieldToChange() {
    return new LinkException(Kind.ABORTED, YIELDED_TO_CHANGE);
  }

  /** Returns whether this is {@link #createYieldToChange}, which recurs until the change ends. */
  public boolean hasYieldedToChange() {
    return YIELDED_TO_CHANGE.equals(getMessage());
  }

  /** Returns whether {@code error} is the SQL error for {@link #createYieldToChange}. */
  public static boolean isYieldToChange(PostgresException error) {
    return YIELDED_TO_CHANGE.equals(error.getMessage());
  }

  public PostgresException toSerializationFailure() {
    return new PostgresException(SqlState.SERIALIZATION_FAILURE, String.valueOf(getMessage()));
  }

  /** Returns null unless {@link ShardLink#readReceipt} can determine the request's outcome. */
  public @Nullable ReceiptKey getReceiptKey() {
    return receiptKey;
  }

  /** Adds {@code key} to an unknown outcome, and returns any other failure unchanged. */
  LinkException withReceiptKey(@Nullable ReceiptKey key) {
    return kind == Kind.OUTCOME_UNKNOWN
        ? new LinkException(kind, String.valueOf(getMessage()), lastContactNanos, key)
        : this;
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
