package dev.lockstep.gateway.schema;

import dev.lockstep.client.DropVote;
import dev.lockstep.client.ShardClient;
import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.Backoff;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.wire.PostgresException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The wait of one DROP before its decision, which has no effect. It ends at lock_timeout,
 * statement_timeout or a cancel request, with an error that names the blocker. Not thread-safe.
 */
final class DropWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration NOTICE_DELAY = Duration.ofSeconds(1);
  private static final Duration NOTICE_INTERVAL = Duration.ofMinutes(1);
  private static final int MAX_DESCRIBED_COUNT = 5;

  private final Session session;
  private final long startNanos = System.nanoTime();
  private long noticeNanos = startNanos + NOTICE_DELAY.toNanos();
  private @Nullable String reason;

  DropWait(Session session) {
    this.session = session;
  }

  /** Repeats {@code vote} until all of its shards vote yes in one round. */
  void awaitApproval(DropVote vote) {
    ShardClient shards = session.getServices().shardClient();
    DropVote.Waiter waiter = findWaiter();
    while (true) {
      DropVote.Result result;
      try {
        result =
            session
                .getCancellation()
                .awaitResult(() -> vote.collectVotes(shards, waiter, Backoff.RETRY_TIMEOUT));
      } catch (PostgresException cancellation) {
        throw addReason(cancellation);
      }
      if (result.blockers().isEmpty()) {
        return;
      }
      reason = describeBlockers(result.blockers());
      if (result.deadlocked()) {
        throw addReason(new PostgresException(SqlState.DEADLOCK_DETECTED, "deadlock detected"));
      }
      awaitRetry(reason);
    }
  }

  /** Pauses before the next attempt, or throws the error that ends the wait. */
  void awaitRetry(String newReason) {
    reason = newReason;
    if (System.nanoTime() - noticeNanos >= 0) {
      noticeNanos = System.nanoTime() + NOTICE_INTERVAL.toNanos();
      session.sendNotice(
          "NOTICE", SqlState.SUCCESSFUL_COMPLETION, "DROP TABLE waits for " + reason);
      session.getChannel().flush();
    }
    Duration lockTimeout = session.getSessionSettings().getTimeout("lock_timeout");
    long remainingNanos =
        lockTimeout.isZero()
            ? Long.MAX_VALUE
            : lockTimeout.toNanos() - (System.nanoTime() - startNanos);
    if (remainingNanos <= 0) {
      throw addReason(
          new PostgresException(
              SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout"));
    }
    LockSupport.parkNanos(Math.min(remainingNanos, POLL_INTERVAL.toNanos()));
    try {
      session.getCancellation().checkWaitAllowed();
    } catch (PostgresException cancellation) {
      throw addReason(cancellation);
    }
  }

  /** Returns null if the client holds no lock, and so cannot be part of a deadlock. */
  private DropVote.@Nullable Waiter findWaiter() {
    Participants participants = session.getTransaction().getParticipants();
    return participants.isEmpty() && !participants.isPinned(Session.HOME_SHARD_ID)
        ? null
        : new DropVote.Waiter(session.getClientId(), participants.hasPreparedWrites());
  }

  private PostgresException addReason(PostgresException error) {
    return error.withField(
        PostgresException.DETAIL_FIELD,
        "DROP TABLE waited for %s, and had no effect."
            .formatted(reason == null ? "the vote of its shards" : reason));
  }

  private static String describeBlockers(List<DropVote.Blocker> blockers) {
    return blockers.stream()
            .limit(MAX_DESCRIBED_COUNT)
            .map(DropVote.Blocker::toString)
            .collect(Collectors.joining("; "))
        + (blockers.size() > MAX_DESCRIBED_COUNT
            ? " and %d more".formatted(blockers.size() - MAX_DESCRIBED_COUNT)
            : "");
  }
}
