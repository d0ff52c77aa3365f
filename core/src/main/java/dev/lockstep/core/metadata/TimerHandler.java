package dev.lockstep.core.metadata;

import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.TimelineEvent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Owns the quorum clock, the shard timeout, the vote timeout and the expiry of retentions. Runs on
 * the state machine's thread.
 */
final class TimerHandler {
  /** Every shard is unreachable to a new coordinator until its first reply. */
  private static final long MIN_OUTAGE_MILLIS = 2_000;

  private final MetadataState state;

  TimerHandler(MetadataState state) {
    this.state = state;
  }

  /**
   * Returns the start of a timer that begins between two ticks. The next tick lowers it, because
   * part of that tick's time precedes the timer.
   */
  static long getProvisionalStartMillis(long clockMillis) {
    return clockMillis + ProtocolTimeouts.MAX_TICK_MILLIS + ProtocolTimeouts.TICK_INTERVAL_MILLIS;
  }

  CommandResult apply(TimerCommand command) {
    return switch (command) {
      case TimerCommand.Tick tick -> applyTick(tick, null);
      case TimerCommand.QuorumTick(TimerCommand.Tick tick, List<String> changeIds) ->
          applyTick(tick, changeIds);
      case TimerCommand.ReportUnreachable report -> backdateShardTimers(report);
      case TimerCommand.AdvanceClock _ -> state.acceptCommand();
    };
  }

  /** {@code interruptedChangeIds} is null in an entry of format version 2. */
  private CommandResult applyTick(
      TimerCommand.Tick tick, @Nullable List<String> interruptedChangeIds) {
    if (tick.observedClockMillis() != state.quorumClockMillis) {
      return new CommandResult.Rejected(
          RejectionCode.INVALID_STATE,
          "observedClockMillis %d is not the quorum clock %d"
              .formatted(tick.observedClockMillis(), state.quorumClockMillis));
    }
    advanceClock(tick.elapsedMillis());
    state.unreachableSinceMillis.keySet().retainAll(Set.copyOf(tick.unreachableShardIds()));
    for (int shardId : tick.unreachableShardIds()) {
      state.unreachableSinceMillis.putIfAbsent(shardId, state.quorumClockMillis);
    }
    if (interruptedChangeIds != null) {
      state.raiseFormatVersion(MetadataSnapshot.MOVE_FORMAT_VERSION);
      interruptedChangeIds.forEach(this::startDecisionDeadline);
    }
    for (String changeId : List.copyOf(state.activeChanges.keySet())) {
      new WindowTimer(state)
          .updateWindow(
              Objects.requireNonNull(state.changes.get(changeId)), tick.timestampMillis());
      // The deadline of an earlier member can have modified its whole group.
      ActiveChange active = Objects.requireNonNull(state.activeChanges.get(changeId));
      if (active.change().decision() == null && active.change().plan().reversal() != null) {
        expireReverseDeadlines(active, tick);
      } else if (active.change().decision() == null) {
        expireDeadlines(active, tick, interruptedChangeIds == null);
      }
    }
    return state.acceptCommand();
  }

  private void startDecisionDeadline(String changeId) {
    ActiveChange active = state.activeChanges.get(changeId);
    if (active != null
        && active.decisionDeadlineMillis() == 0
        && !active.change().controls().waitsForWindow()) {
      state.putActiveChange(
          active.withDecisionDeadline(
              state.quorumClockMillis + ProtocolTimeouts.INTERRUPTED_VOTE_TIMEOUT_MILLIS));
    }
  }

  private CommandResult backdateShardTimers(TimerCommand.ReportUnreachable report) {
    advanceClock(0);
    for (int shardId : report.shardIds()) {
      state.unreachableSinceMillis.merge(
          shardId, state.quorumClockMillis - report.durationMillis(), Math::min);
    }
    return state.acceptCommand();
  }

  /**
   * Advances by at least 1 ms, which rejects every tick that was planned from the earlier state.
   */
  private void advanceClock(long elapsedMillis) {
    state.raiseFormatVersion(MetadataSnapshot.TICK_FORMAT_VERSION);
    state.quorumClockMillis += Math.clamp(elapsedMillis, 1, ProtocolTimeouts.MAX_TICK_MILLIS);
  }

  private void expireDeadlines(ActiveChange active, TimerCommand.Tick tick, boolean isVersion2) {
    long timeoutMillis = active.change().options().shardTimeoutMillis();
    List<Integer> lostShardIds = findUnreachableShards(timeoutMillis);
    if (!lostShardIds.isEmpty() && new WindowTimer(state).appliesShardTimeout(active.change())) {
      abortChange(
          active,
          "shard %d had no reachable primary for %d ms"
              .formatted(lostShardIds.getFirst(), timeoutMillis),
          tick);
    } else if (active.decisionDeadlineMillis() != 0
        && state.quorumClockMillis >= active.decisionDeadlineMillis()) {
      abortChange(
          active,
          "no vote succeeded within %d ms of the quorum's return"
              .formatted(ProtocolTimeouts.INTERRUPTED_VOTE_TIMEOUT_MILLIS),
          tick);
    } else if (active.change().phase() == ChangePhase.VOTING && advanceVoteTimer(active)) {
      endVote(active, tick, isVersion2);
    }
  }

  /** The abort of a reverse change destroys the old values, so no outage causes one. */
  private void expireReverseDeadlines(ActiveChange active, TimerCommand.Tick tick) {
    Change change = active.change();
    if (change.phase() == ChangePhase.VOTING) {
      if (advanceVoteTimer(active)) {
        String cause =
            "a shard did not vote within " + ProtocolTimeouts.VOTE_TIMEOUT_MILLIS + " ms";
        VoteAttempts.closeAttempt(state, active, cause, tick.timestampMillis());
      }
    } else if (tick.timestampMillis() - change.getExpiryMillis()
        >= (change.controls().postponed() ? 0 : ProtocolTimeouts.REVERT_GRACE_MILLIS)) {
      abortChange(active, AbortReasons.RETENTION_EXPIRED, tick);
    }
  }

  /** Returns whether the open vote has timed out. */
  private boolean advanceVoteTimer(ActiveChange active) {
    long startMillis =
        Math.min(
            active.voteOpenedAtMillis(),
            state.quorumClockMillis + ProtocolTimeouts.TICK_INTERVAL_MILLIS);
    if (state.quorumClockMillis - startMillis >= ProtocolTimeouts.VOTE_TIMEOUT_MILLIS) {
      return true;
    }
    state.putActiveChange(active.withVote(startMillis, active.voteAttempt()));
    return false;
  }

  /** A vote that only slow shards have missed is closed, which keeps their copies for another. */
  private void endVote(ActiveChange active, TimerCommand.Tick tick, boolean isVersion2) {
    String cause = " did not vote within " + ProtocolTimeouts.VOTE_TIMEOUT_MILLIS + " ms";
    List<Integer> unreachableShardIds = findUnreachableShards(MIN_OUTAGE_MILLIS);

    if (!tick.coordinatorRunning()) {
      abortChange(active, "no coordinator was running, or the shards" + cause, tick);
    } else if (!unreachableShardIds.isEmpty()) {
      abortChange(active, AbortReasons.formatShardIds(unreachableShardIds) + cause, tick);
    } else if (isVersion2 && hasLostQuorumDuringVote(active.change(), tick)) {
      abortChange(active, "a shard" + cause + ", and the quorum was lost meanwhile", tick);
    } else {
      VoteAttempts.closeAttempt(state, active, "a shard" + cause, tick.timestampMillis());
    }
  }

  /** The rule of format version 2, whose entries must replay to the same decisions. */
  private static boolean hasLostQuorumDuringVote(Change change, TimerCommand.Tick tick) {
    return change.events().reversed().stream()
        .filter(event -> event.kind() == TimelineEvent.Kind.VOTE_OPENED)
        .limit(1)
        .anyMatch(
            opening ->
                tick.timestampMillis() - opening.timestampMillis()
                    > ProtocolTimeouts.VOTE_TIMEOUT_MILLIS + ProtocolTimeouts.MAX_TICK_MILLIS);
  }

  private List<Integer> findUnreachableShards(long minimumMillis) {
    return state.unreachableSinceMillis.entrySet().stream()
        .filter(timer -> state.quorumClockMillis - timer.getValue() >= minimumMillis)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void abortChange(ActiveChange active, String reason, TimerCommand.Tick tick) {
    DecisionSlot.writeOnce(state, active.change(), Outcome.ABORT, reason, tick.timestampMillis());
  }
}
