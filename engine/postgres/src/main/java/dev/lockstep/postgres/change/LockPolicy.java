package dev.lockstep.postgres.change;

import java.time.Duration;

/**
 * How long a lock request yields to other transactions, and which of them it then terminates.
 *
 * @param grace the duration of the attempts that terminate nothing; one final attempt follows
 * @param minTransactionAge the final attempt spares a younger transaction
 * @param minIdleTime it terminates a transaction that has run no statement for this long
 * @param statementGrace it terminates any other transaction after waiting for this long
 */
public record LockPolicy(
    Duration grace, Duration minTransactionAge, Duration minIdleTime, Duration statementGrace) {
  /** A younger transaction may be an ordinary write on a saturated server. */
  public static final Duration LONG_TRANSACTION_AGE = Duration.ofMillis(500);

  private static final Duration UNLIMITED = Duration.ofNanos(Long.MAX_VALUE);

  /**
   * Retries until it has the lock. It awaits a transaction of any length, and terminates only long
   * transactions that overlap without end.
   */
  public static final LockPolicy WAIT = terminateAfter(UNLIMITED);

  /** Terminates idle transactions at once, and running statements once they count as long. */
  public static final LockPolicy TERMINATE_QUERIES =
      new LockPolicy(Duration.ZERO, Duration.ZERO, Duration.ofMillis(40), LONG_TRANSACTION_AGE);

  /** Terminates only abandoned transactions, and never a running statement. */
  public static final LockPolicy TERMINATE_IDLE =
      new LockPolicy(Duration.ZERO, Duration.ZERO, Duration.ofSeconds(3), UNLIMITED);

  /** Retries during {@code grace}, and then terminates the long transactions that block it. */
  public static LockPolicy terminateAfter(Duration grace) {
    return new LockPolicy(grace, LONG_TRANSACTION_AGE, Duration.ZERO, Duration.ZERO);
  }

  /** Returns whether the final attempt terminates {@code holder} after {@code waitTime}. */
  boolean terminatesHolder(LockHolder holder, Duration waitTime) {
    return holder.kind() == LockHolder.Kind.CLIENT
        // Without pg_read_all_stats the age reads as zero, and the wait is its lower bound.
        && (holder.age().compareTo(minTransactionAge) >= 0
            || (holder.age().isZero() && waitTime.compareTo(minTransactionAge) >= 0))
        && (holder.idleTime().compareTo(minIdleTime) >= 0
            || waitTime.compareTo(statementGrace) >= 0);
  }
}
