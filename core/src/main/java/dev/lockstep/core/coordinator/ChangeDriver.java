package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Executes the {@link ChangePlanner}'s steps for one table's change in one epoch: it calls all
 * shards concurrently, retries, and collects their reports. Not thread-safe.
 */
final class ChangeDriver {
  static final long RETRY_MILLIS = 200;
  private static final long MIN_POLL_MILLIS = 100;
  private static final long MAX_POLL_MILLIS = 500;

  /**
   * The shard timeout starts before the call times out, which leaves more of P4's 60 s as slack.
   */
  private static final long OVERDUE_REPORT_MILLIS = 2_000;

  /** The last few shards determine when the vote opens, so they are polled more often. */
  private static final long LAST_SHARD_COUNT = 4;

  private static final long LAST_SHARD_POLL_FACTOR = 5;

  /** The time between two votes, in which partitions can be created and dropped. */
  private static final long VOTE_RETRY_MILLIS = 5_000;

  private final long epoch;
  private final String changeId;
  private final CoordinatorEnvironment environment;
  private final Set<Integer> unreachableShardIds;

  private final IntentWriter intentWriter;
  private final MoveWriter moveWriter;

  private final List<ShardReport> reports = new ArrayList<>();
  private final Map<Integer, ShardCall> shardCalls = new HashMap<>();

  private final long startedAtMillis;

  private @Nullable Long decisionReadAtMillis;
  private long copyingShardCount;
  private int voteAttempt;
  private long nextVoteMillis = Long.MIN_VALUE;

  /** While the vote could open, the shards that have not reported since then. */
  private @Nullable Set<Integer> unconfirmedShardIds;

  /** The request that is being repeated to a shard: a step, or a report request if null. */
  private record ShardCall(@Nullable Step step, CallSchedule schedule) {}

  ChangeDriver(
      long epoch,
      String changeId,
      List<Integer> shardIds,
      CoordinatorEnvironment environment,
      Set<Integer> unreachableShardIds,
      Runnable refreshView) {
    this.epoch = epoch;
    this.changeId = changeId;
    this.environment = environment;
    this.unreachableShardIds = unreachableShardIds;

    this.intentWriter = new IntentWriter(epoch, changeId, shardIds, environment, refreshView);
    this.moveWriter = new MoveWriter(epoch, changeId, environment, refreshView);
    this.startedAtMillis = environment.getMonotonicMillis();
    for (int shardId : shardIds) {
      reports.add(ShardReport.of(shardId, changeId, ShardPhase.IDLE));
      shardCalls.put(shardId, new ShardCall(null, new CallSchedule()));
    }
  }

  /** Returns the transition that is due unless another member of the group delays it. */
  Transition planTransition(CoordinatorView view, ActiveChange active) {
    long nowMillis = environment.getMonotonicMillis();
    if (decisionReadAtMillis == null && active.change().decision() != null) {
      decisionReadAtMillis = nowMillis;
    }
    Transition transition =
        ChangePlanner.planTransition(
            view,
            active,
            new ChangeObservations(
                reports,
                unreachableShardIds,
                intentWriter.getFailure(),
                decisionReadAtMillis == null ? 0 : nowMillis - decisionReadAtMillis));
    return transition instanceof Transition.OpenVote
            && moveWriter.isRevising(active.change().plan())
        ? new Transition.Wait("the record of further moves", List.of())
        : transition;
  }

  /** Sends the intents and steps that are due while the group awaits {@code transition}. */
  void sendDueRequests(ActiveChange active, Transition transition) {
    long nowMillis = environment.getMonotonicMillis();
    if (transition instanceof Transition.RecordIntents
        && active.change().phase() == ChangePhase.SUBMITTED) {
      intentWriter.writeMissingIntents(active);
    } else if (transition instanceof Transition.Wait && unreachableShardIds.isEmpty()) {
      moveWriter.scheduleMoves(active, reports);
    }
    for (ShardReport report : reports) {
      Step step = ChangePlanner.planStep(epoch, active, report);
      if (step == null) {
        step = ChangePlanner.planDrain(epoch, transition, report);
      }
      if (step != null
          || report.phase() == ShardPhase.COPYING
          || report.phase() == ShardPhase.READY
          || active.change().phase() == ChangePhase.COPYING) {
        callShard(report.shardId(), step, nowMillis);
      }
    }

    copyingShardCount =
        reports.stream().filter(report -> report.phase().compareTo(ShardPhase.READY) < 0).count();
  }

  /** Returns the latest report of each shard, in order of id. */
  List<ShardReport> getReports() {
    return reports;
  }

  /** Delays a planned vote until every shard has repeated READY, which depends on its backlog. */
  Transition confirmReadiness(ActiveChange active, Transition transition) {
    long nowMillis = environment.getMonotonicMillis();
    if (active.voteAttempt() != voteAttempt) {
      voteAttempt = active.voteAttempt();
      nextVoteMillis = nowMillis + VOTE_RETRY_MILLIS;
    }
    boolean ready = transition instanceof Transition.OpenVote;
    if (!ready || nowMillis < nextVoteMillis) {
      unconfirmedShardIds = null;
      return ready ? new Transition.Wait("the next vote attempt", List.of()) : transition;
    }
    if (unconfirmedShardIds == null) {
      unconfirmedShardIds = new TreeSet<>(active.intentShardIds());
      shardCalls.replaceAll((_, _) -> new ShardCall(null, new CallSchedule()));
    }
    return unconfirmedShardIds.isEmpty()
        ? transition
        : new Transition.Wait("a current report", List.copyOf(unconfirmedShardIds));
  }

  List<Integer> collectYesVotes(ActiveChange active) {
    return reports.stream()
        .filter(report -> ChangePlanner.isYesVote(active, report))
        .map(ShardReport::shardId)
        .toList();
  }

  private void callShard(int shardId, @Nullable Step step, long nowMillis) {
    if (!Objects.equals(step, Objects.requireNonNull(shardCalls.get(shardId)).step())) {
      // A new step does not wait for the previous call, which may be blocked until its timeout.
      shardCalls.put(shardId, new ShardCall(step, new CallSchedule()));
    }
    ShardCall call = Objects.requireNonNull(shardCalls.get(shardId));
    // An unreachable shard ends the drain, so a slow Drain must not count as one.
    if (!(step instanceof Step.Drain)
        && call.schedule().getPendingMillis(nowMillis) >= OVERDUE_REPORT_MILLIS) {
      unreachableShardIds.add(shardId);
    }
    if (!call.schedule().tryStartCall(nowMillis)) {
      return;
    }
    if (step == null) {
      environment.requestReport(
          shardId,
          changeId,
          (int) copyingShardCount,
          reply -> receiveReport(shardId, call, reply.orElse(null)));
    } else {
      environment.sendStep(
          shardId,
          step,
          reply ->
              receiveReport(
                  shardId,
                  call,
                  reply.orElse(null) instanceof StepResult.Applied(ShardReport report)
                      ? report
                      : null));
    }
  }

  private void receiveReport(int shardId, ShardCall call, @Nullable ShardReport report) {
    if (!call.equals(shardCalls.get(shardId))) {
      return;
    }
    long nowMillis = environment.getMonotonicMillis();
    if (report == null) {
      unreachableShardIds.add(shardId);
      call.schedule().completeCall(nowMillis + RETRY_MILLIS);
      return;
    }
    unreachableShardIds.remove(shardId);
    reports.set(ChangeObservations.findIndex(reports, shardId), report);
    if (unconfirmedShardIds != null) {
      unconfirmedShardIds.remove(shardId);
    }
    // The interval grows with the age of the change: polling adds about 5% to a short change.
    boolean waitingForOthers = call.step() == null && report.phase() == ShardPhase.READY;
    long delayMillis =
        waitingForOthers
            ? MAX_POLL_MILLIS
            : Math.clamp((nowMillis - startedAtMillis) / 20, MIN_POLL_MILLIS, MAX_POLL_MILLIS);
    if (!waitingForOthers && copyingShardCount <= LAST_SHARD_COUNT) {
      delayMillis /= LAST_SHARD_POLL_FACTOR;
    }
    call.schedule().completeCall(nowMillis + delayMillis);
  }
}
