package dev.lockstep.shard.control;

import dev.lockstep.client.MoveMethods.HandoffSource;
import dev.lockstep.client.MoveMethods.HandoffStage;
import dev.lockstep.core.model.ProtocolTimeouts;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Selects the time at which one source closes its gate. The writers of each source wait for the
 * last vote, so no gate closes while any source runs a long round. Early sources close theirs
 * first, and the busy ones only after those have drained. No promise depends on it. An instance
 * serves one vote attempt. See journal/handoff-order.md.
 */
final class HandoffSequence {
  /** The rounds that the targets of this source run while its gate is open. */
  interface Rounds {
    /** Runs a round of the busiest target, and returns its duration in nanoseconds. */
    long runBusiestRound() throws SQLException, InterruptedException;

    /** Lets the other targets finish their current rounds, and start no more. */
    void stopQuietRounds();

    boolean haveQuietRoundsEnded();

    /** Throws if one of those rounds has failed. */
    void awaitQuietRounds() throws SQLException, InterruptedException;
  }

  /** Calls {@link HandoffBarrier#arriveAndAwait} on the leading source. */
  @FunctionalInterface
  interface Leader {
    /** Returns true also if the leader does not answer. */
    boolean joinStage(HandoffStage stage);
  }

  /** No writer waits meanwhile, and an attempt without a late source would fail. */
  private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(3);

  /** Allows for a leader that starts later, and for its wait for the early sources. */
  private static final Duration RELEASE_TIMEOUT = ARRIVAL_TIMEOUT.plusSeconds(2);

  /** Lets the rounds shrink, and every party open its connections. */
  private static final Duration MIN_PRELIMINARY_TIME = Duration.ofMillis(300);

  private static final Duration SHORT_ROUND_TIMEOUT = Duration.ofSeconds(1);

  /** A round counts as short up to this multiple of the shortest one. */
  private static final double SHORT_ROUND_RATIO = 1.5;

  private final HandoffSource self;
  private final HandoffOrder order;
  private final Rounds rounds;
  private final Leader leader;
  private final BooleanSupplier hasVoteEnded;
  private final LongSupplier clock;
  private final long startNanos;
  private long shortestRoundNanos = Long.MAX_VALUE;
  private long lastRoundNanos;

  HandoffSequence(
      HandoffSource self,
      HandoffOrder order,
      Rounds rounds,
      Leader leader,
      BooleanSupplier hasVoteEnded,
      LongSupplier clock) {
    this.self = self;
    this.order = order;
    this.rounds = rounds;
    this.leader = leader;
    this.hasVoteEnded = hasVoteEnded;
    this.clock = clock;
    this.startNanos = clock.getAsLong();
  }

  /**
   * Runs rounds until the gate is due to close, or the vote has ended. Each round leaves only the
   * writes of its own duration, and none is running at the end.
   */
  void runRounds(HandoffBarrier barrier) throws SQLException, InterruptedException {
    try {
      runRound();
      if (order.getLeader().equals(self)) {
        leadSources(barrier);
      } else {
        followLeader();
      }
    } finally {
      rounds.stopQuietRounds();
      List.of(HandoffStage.values()).forEach(barrier::releaseStage);
    }
    rounds.awaitQuietRounds();
  }

  /** Lets the busy sources close their gates. It does not wait for the reply. */
  void reportDrain() {
    if (order.isEarly(self)) {
      Thread.startVirtualThread(() -> leader.joinStage(HandoffStage.DRAINED));
    }
  }

  /** Returns how long after closing its gate this source waits for the decision. */
  long getDecisionMillis() {
    return order.isEarly(self)
        ? ProtocolTimeouts.EARLY_HANDOFF_DECISION_MILLIS
        : ProtocolTimeouts.HANDOFF_DECISION_MILLIS;
  }

  private void leadSources(HandoffBarrier barrier) throws SQLException, InterruptedException {
    List<HandoffSource> followers = order.sources().subList(1, order.sources().size());
    runRoundsUntil(
        () ->
            hasElapsed(ARRIVAL_TIMEOUT)
                || (hasElapsed(MIN_PRELIMINARY_TIME)
                    && barrier.haveArrived(HandoffStage.STARTED, followers)));
    barrier.releaseStage(HandoffStage.STARTED);
    rounds.stopQuietRounds();
    List<HandoffSource> early = followers.stream().filter(order::isEarly).toList();
    List<HandoffSource> late = followers.stream().filter(source -> !order.isEarly(source)).toList();
    runRoundsUntil(rounds::haveQuietRoundsEnded);
    runRoundsUntil(
        () ->
            hasElapsed(ARRIVAL_TIMEOUT)
                || (barrier.haveArrived(HandoffStage.EARLY_IDLE, early)
                    && barrier.haveArrived(HandoffStage.LATE_IDLE, late)
                    && (lastRoundNanos <= SHORT_ROUND_RATIO * shortestRoundNanos
                        || hasElapsed(SHORT_ROUND_TIMEOUT))));
    barrier.releaseStage(HandoffStage.EARLY_IDLE);
    // An early source whose drain fails ends the vote within this time.
    Duration drainDeadline = getElapsed().plusMillis(ProtocolTimeouts.HANDOFF_DECISION_MILLIS);
    runRoundsUntil(
        () -> barrier.haveArrived(HandoffStage.DRAINED, early) || hasElapsed(drainDeadline));
  }

  private void followLeader() throws SQLException, InterruptedException {
    runRoundsUntil(startJoin(HandoffStage.STARTED));
    rounds.stopQuietRounds();
    if (order.isEarly(self)) {
      rounds.awaitQuietRounds();
      joinStage(HandoffStage.EARLY_IDLE);
    } else {
      runRoundsUntil(rounds::haveQuietRoundsEnded);
      runRoundsUntil(startJoin(HandoffStage.LATE_IDLE));
    }
  }

  /** Returns a condition that holds once the leader has released {@code stage}. */
  private BooleanSupplier startJoin(HandoffStage stage) {
    Thread join = Thread.startVirtualThread(() -> joinStage(stage));
    return () -> !join.isAlive();
  }

  private void joinStage(HandoffStage stage) {
    while (!hasElapsed(RELEASE_TIMEOUT)
        && !hasVoteEnded.getAsBoolean()
        && !leader.joinStage(stage)) {}
  }

  private void runRoundsUntil(BooleanSupplier condition) throws SQLException, InterruptedException {
    while (!condition.getAsBoolean() && !hasVoteEnded.getAsBoolean()) {
      runRound();
    }
  }

  private void runRound() throws SQLException, InterruptedException {
    lastRoundNanos = rounds.runBusiestRound();
    shortestRoundNanos = Math.min(shortestRoundNanos, lastRoundNanos);
  }

  private Duration getElapsed() {
    return Duration.ofNanos(clock.getAsLong() - startNanos);
  }

  private boolean hasElapsed(Duration duration) {
    return getElapsed().compareTo(duration) >= 0;
  }
}
