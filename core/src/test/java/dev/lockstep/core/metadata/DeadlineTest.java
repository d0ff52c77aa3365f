package dev.lockstep.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ProtocolTimeouts;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a leader's tick planner against the state machine, on a virtual clock. */
class DeadlineTest {
  private final MetadataFixture metadata = new MetadataFixture();
  private TickPlanner planner = new TickPlanner();
  private long nowMillis;
  private boolean clientReachable = true;

  /** The holder's report in each renewal, or null while no coordinator runs. */
  private @Nullable List<Integer> suspectedShardIds;

  @BeforeEach
  void startCopy() {
    metadata.startCopy("change");
  }

  @Test
  void restartsTheShardTimeoutWhenTheShardAnswers() {
    runLeader(40, List.of(1));
    runLeader(1, List.of());

    assertThat(runLeader(45, List.of(1)).state()).isEqualTo(ChangeState.RUNNING);
    assertThat(runLeader(1, List.of(1)).reason())
        .isEqualTo("shard 1 had no reachable primary for 45000 ms");
  }

  @Test
  void shardThatEitherTheHolderOrTheLeaderReachesIsNotLost() {
    suspectedShardIds = List.of(0);

    assertThat(runLeader(100, List.of(1)).state()).isEqualTo(ChangeState.RUNNING);
    assertThat(planner.listSuspectedShardIds(metadata.getView(), nowMillis)).containsExactly(0);
  }

  @Test
  void outdatedReportOfAResumedHolderKeepsTheShardTimer() {
    suspectedShardIds = List.of();
    runLeader(10, List.of());
    suspectedShardIds = null;
    runLeader(12, List.of(1));
    suspectedShardIds = List.of();
    runLeader(3, List.of(1));
    suspectedShardIds = List.of(1);

    assertThat(runLeader(31, List.of(1)).state()).isEqualTo(ChangeState.RUNNING);
    assertThat(runLeader(1, List.of(1)).state()).isEqualTo(ChangeState.ABORTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 14})
  void shardThatOnlyAnOverloadedHolderReachesIsNotLost(int pauseSeconds) {
    while (nowMillis < 200_000) {
      suspectedShardIds = null;
      runLeader(pauseSeconds, List.of(1));
      suspectedShardIds = List.of();

      assertThat(runLeader(1, List.of(1)).state()).isEqualTo(ChangeState.RUNNING);
    }
  }

  @Test
  void runsNoTimeoutWhileTheQuorumReachesNoOtherNode() {
    clientReachable = false;
    assertThat(runLeader(100, MetadataFixture.SHARD_IDS).state()).isEqualTo(ChangeState.RUNNING);

    clientReachable = true;
    assertThat(runLeader(45, MetadataFixture.SHARD_IDS).state()).isEqualTo(ChangeState.RUNNING);
    assertThat(runLeader(1, MetadataFixture.SHARD_IDS).state()).isEqualTo(ChangeState.ABORTED);
  }

  @Test
  void newLeaderKeepsTheTimerAndCountsAtMostFiveSecondsOfAnOutage() {
    runLeader(31, List.of(1));
    planner = new TickPlanner();
    planner.observeView(metadata.getView(), nowMillis);
    nowMillis += 600_000;
    metadata.apply(planner.planTick(metadata.getView(), nowMillis, 0).orElseThrow());
    planner.observeView(metadata.getView(), nowMillis);

    assertThat(runLeader(9, List.of(1)).state()).isEqualTo(ChangeState.RUNNING);
    assertThat(runLeader(1, List.of(1)).state()).isEqualTo(ChangeState.ABORTED);
  }

  @Test
  void waitForTheWitnessesCountsTowardTheShardTimeout() {
    metadata.apply(new TimerCommand.ReportUnreachable(List.of(1), 30_000));

    assertThat(runLeader(15, List.of(1)).state()).isEqualTo(ChangeState.RUNNING);
    assertThat(runLeader(1, List.of(1)).state()).isEqualTo(ChangeState.ABORTED);
  }

  @Test
  void nextChangeDoesNotInheritAnExpiredTimer() {
    runLeader(46, List.of(1));
    metadata.startCopy("next");
    runLeader(45, List.of(1));

    assertThat(metadata.getChange("next").state()).isEqualTo(ChangeState.RUNNING);
  }

  @Test
  void ignoresProbesFromBeforeItsOwnPause() {
    runLeader(10, List.of());
    metadata.apply(new TimerCommand.ReportUnreachable(List.of(1), 0));

    assertThat(
            planner
                .planTick(metadata.getView(), nowMillis + 30_000, 0)
                .orElseThrow()
                .tick()
                .unreachableShardIds())
        .containsExactly(1);
  }

  @Test
  void tickAppliesOnce() {
    Command tick = new TimerCommand.Tick(0, 0, List.of(1), true, 0);

    assertThat(metadata.apply(tick)).isInstanceOf(CommandResult.Accepted.class);
    metadata.assertRejected(tick, RejectionCode.INVALID_STATE);
  }

  @Test
  void voteAbortsWithoutACoordinator() {
    assertThat(expireVote(List.of()).reason()).startsWith("no coordinator was running");
  }

  @Test
  void voteAbortsWithAnUnreachableShard() {
    suspectedShardIds = List.of(1);

    assertThat(expireVote(List.of(1)).reason()).isEqualTo("shard 1 did not vote within 30000 ms");
  }

  @Test
  void voteOfSlowShardsIsClosedAndItsYesVotesNeverCount() {
    suspectedShardIds = List.of();

    assertThat(expireVote(List.of()).phase()).isEqualTo(ChangePhase.COPYING);

    metadata.assertRejected(createCommit(0), RejectionCode.INVALID_STATE);
    metadata.apply(new CoordinatorCommand.OpenVote(1, "change", 0));
    metadata.assertRejected(createCommit(0), RejectionCode.INVALID_STATE);
    metadata.apply(createCommit(1));
    assertThat(metadata.getChange("change").hasOutcome(Outcome.COMMIT)).isTrue();
  }

  @Test
  void timeoutOfTheLastAttemptAborts() {
    suspectedShardIds = List.of();
    for (int attempt = 1; attempt < ProtocolTimeouts.MAX_VOTE_ATTEMPTS; attempt++) {
      assertThat(expireVote(List.of()).state()).isEqualTo(ChangeState.RUNNING);
    }

    assertThat(expireVote(List.of()).reason()).endsWith("in 100 attempts");
  }

  @ParameterizedTest
  @CsvSource({"1000, false", "6000, false", "20000, false", "0, true", "20000, true"})
  void votesRepeatForFortySecondsAfterAQuorumLossInAVote(long outageMillis, boolean restarts) {
    suspectedShardIds = List.of();
    runLeader(10, List.of());
    metadata.apply(new CoordinatorCommand.OpenVote(1, "change", nowMillis));
    runLeader(1, List.of());
    nowMillis += outageMillis;
    if (restarts) {
      planner = new TickPlanner();
    }
    assertThat(runLeader(35, List.of()).phase()).isEqualTo(ChangePhase.COPYING);

    // The deadline is replicated state, and expires between two votes too.
    planner = new TickPlanner();
    metadata.machine.restoreSnapshot(metadata.machine.takeSnapshot());

    assertThat(runLeader(5, List.of()).state()).isEqualTo(ChangeState.RUNNING);
    assertThat(runLeader(2, List.of()).reason())
        .isEqualTo("no vote succeeded within 40000 ms of the quorum's return");
  }

  @Test
  void neitherClockSkewNorAQuorumLossDuringTheCopyLimitsTheVotes() {
    suspectedShardIds = List.of();
    runLeader(10, List.of());
    nowMillis += 20_000;
    runLeader(10, List.of());
    metadata.apply(new CoordinatorCommand.OpenVote(1, "change", nowMillis - 30_000));

    assertThat(runLeader(100, List.of()).state()).isEqualTo(ChangeState.RUNNING);
  }

  @Test
  void tickOfFormatVersion2ReplaysToTheSameDecision() {
    metadata.apply(new CoordinatorCommand.OpenVote(1, "change", 0));
    for (long clockMillis = 0; clockMillis < 40_000; clockMillis += 5_000) {
      metadata.apply(new TimerCommand.Tick(clockMillis, 5_000, List.of(), true, 60_000));
    }

    assertThat(metadata.getChange("change").reason()).endsWith("the quorum was lost meanwhile");
    assertThat(metadata.getView().formatVersion()).isEqualTo(2);
  }

  private static Command createCommit(int voteAttempt) {
    return new CoordinatorCommand.DecideCommit(
        1, "change", MetadataFixture.SHARD_IDS, 0, voteAttempt);
  }

  /** The vote opens at the end of a long tick, none of which may count. */
  private Change expireVote(List<Integer> unreachableShardIds) {
    runLeader(10, List.of());
    // Other entries commit during that tick, so the quorum is not lost.
    for (int second = 0; second < 4; second++) {
      nowMillis += 1_000;
      metadata.apply(new TimerCommand.AdvanceClock(List.of()));
      planner.observeView(metadata.getView(), nowMillis);
    }
    metadata.apply(new CoordinatorCommand.OpenVote(1, "change", nowMillis));
    assertThat(runLeader(30, unreachableShardIds).phase()).isEqualTo(ChangePhase.VOTING);
    return runLeader(2, unreachableShardIds);
  }

  private Change runLeader(int seconds, List<Integer> unreachableShardIds) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      if (suspectedShardIds != null) {
        var renewal = new LeaseCommand.RenewLease(1, nowMillis, suspectedShardIds);
        metadata.apply(renewal);
        planner.recordRenewal(renewal, nowMillis);
      }
      Map<Integer, Boolean> reachability =
          planner.listSuspectedShardIds(metadata.getView(), nowMillis).stream()
              .collect(
                  Collectors.toMap(
                      Function.identity(), shardId -> !unreachableShardIds.contains(shardId)));
      planner.recordRound(new TickPlanner.ProbeRound(nowMillis, reachability, clientReachable));
      planner
          .planTick(metadata.getView(), nowMillis, nowMillis)
          .ifPresent(
              tick -> {
                metadata.apply(tick);
                planner.recordAcceptance(tick, nowMillis);
              });
    }
    return metadata.getChange("change");
  }
}
