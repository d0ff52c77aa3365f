package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ProtocolTimeouts;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Adds to the shard and vote timeouts the time that the quorum clock omits. That clock advances
 * only with lease renewals, so it stops during each takeover and metadata election, although a
 * quorum exists. Every candidate and {@link ShardLossMonitor} therefore also measures the age of
 * each timer on its own clock, from the first view that contains it. An age never exceeds the real
 * one. Not thread-safe.
 */
final class TimeoutTracker {
  private enum Kind {
    SUBMISSION,
    VOTE,
    UNREACHABLE_SHARD
  }

  /** {@code subject} is a change id or shard id, and {@code startMillis} is on the quorum clock. */
  private record Timer(Kind kind, String subject, long startMillis) {
    /** A timer that starts between two renewals is younger than the next step of the clock. */
    long getMinimumAgeMillis(long clockMillis) {
      long errorMillis =
          kind == Kind.UNREACHABLE_SHARD ? 0 : ProtocolTimeouts.MAX_CLOCK_STEP_MILLIS;
      return clockMillis - startMillis - errorMillis;
    }
  }

  private Map<Timer, Long> agesMillis = Map.of();
  private long lastViewMillis;
  private long lastQuorumClockMillis;

  /** Returns {@code view} with the start of each timer moved back by the omitted time. */
  CoordinatorView adjustTimers(CoordinatorView view, long nowMillis) {
    long clockMillis = view.quorumClockMillis();
    long gapMillis = nowMillis - lastViewMillis;
    // The rest of a long gap counts only as far as the quorum clock shows that a quorum existed.
    long elapsedMillis =
        Math.min(
            gapMillis,
            Math.max(ProtocolTimeouts.MAX_VIEW_GAP_MILLIS, clockMillis - lastQuorumClockMillis));
    lastViewMillis = nowMillis;
    lastQuorumClockMillis = clockMillis;

    Map<Timer, Long> previousAgesMillis = agesMillis;
    agesMillis = new HashMap<>();
    ToLongFunction<Timer> adjustStart =
        timer -> {
          Long previousAgeMillis = previousAgesMillis.get(timer);
          long ageMillis =
              Math.max(
                  timer.getMinimumAgeMillis(clockMillis),
                  previousAgeMillis == null ? 0 : previousAgeMillis + elapsedMillis);
          agesMillis.put(timer, ageMillis);
          return clockMillis - ageMillis;
        };

    Map<Integer, Long> unreachableSinceMillis = new HashMap<>(view.unreachableSinceMillis());
    unreachableSinceMillis.replaceAll(
        (shardId, startMillis) ->
            adjustStart.applyAsLong(
                new Timer(Kind.UNREACHABLE_SHARD, shardId.toString(), startMillis)));
    return new CoordinatorView(
        view.position(),
        view.lease(),
        view.shardCount(),
        clockMillis,
        unreachableSinceMillis,
        view.changes().stream().map(active -> adjustChange(active, adjustStart)).toList());
  }

  /**
   * Returns how far the quorum clock of the last view can advance without exceeding the age of any
   * timer. It is 0 while all shards are reachable, because a vote could then open at any moment.
   */
  long getOmittedMillis() {
    if (agesMillis.keySet().stream().noneMatch(timer -> timer.kind() == Kind.UNREACHABLE_SHARD)) {
      return 0;
    }
    return agesMillis.entrySet().stream()
        .mapToLong(age -> age.getKey().startMillis() + age.getValue() - lastQuorumClockMillis)
        .min()
        .orElseThrow();
  }

  private static ActiveChange adjustChange(ActiveChange active, ToLongFunction<Timer> adjustStart) {
    String changeId = active.change().changeId();
    return new ActiveChange(
        active.change(),
        active.intentShardIds(),
        active.startEpoch(),
        adjustStart.applyAsLong(new Timer(Kind.SUBMISSION, changeId, active.submittedAtMillis())),
        active.change().phase() == ChangePhase.VOTING
            ? adjustStart.applyAsLong(new Timer(Kind.VOTE, changeId, active.voteOpenedAtMillis()))
            : active.voteOpenedAtMillis(),
        active.voteAttempt());
  }
}
