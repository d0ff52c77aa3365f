package dev.lockstep.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.simulator.change.ChangeSimulation;
import dev.lockstep.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeSimulationTest {
  @Test
  void promisesHoldUnderEveryKindOfFault() {
    SeedRunner.Summary summary = runSeeds(4_000, 4);
    assertThat(summary.counters())
        .containsKeys(
            "committed",
            "crash",
            "pause",
            "network partition",
            "message lost",
            "message delayed",
            "message duplicated",
            "metadata write failed",
            "disk rolled back",
            "step fenced",
            "step fenced in transaction",
            "operation Retry",
            "operation Blocked",
            "operation Failed",
            "stalled BEGIN",
            "stalled PREPARE",
            "WITHDRAW",
            "stalled SWAP",
            "stalled CLEAN_UP",
            "statement refused",
            "statement served",
            "aborted without a coordinator",
            "aborted: cancelled",
            "aborted: never submitted",
            "aborted: shard N: a row violates the new schema",
            "aborted: shard N did not vote within N ms",
            "aborted: shard N had no reachable primary for N ms",
            "aborted: the intent write for shard N failed N times",
            "aborted: coordinator epoch N ended and the recovery policy is abort");
  }

  @Test
  void promisesHoldWhilePartitionsMove() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(1, 4_000, scheduler -> ChangeSimulation.runWithMoves(scheduler, 4));
    assertThat(summary.failures())
        .as("replay with bin/simulate --moves --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters()).containsKeys("committed", "HAND_OFF", "CLOSE_VOTE", "WITHDRAW");
  }

  @Test
  void promisesHoldWhileMovesAreAdded() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(
            1, 2_000, scheduler -> ChangeSimulation.runWithAddedMoves(scheduler, 4));
    assertThat(summary.failures())
        .as("replay with bin/simulate --added-moves --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters())
        .containsKeys(
            "REVISE_MOVES",
            "committed move: a random choice",
            "committed move: builds slow the hot rows of shard N",
            "committed move to a source");
  }

  @Test
  void promisesHoldWithRepacksAndWindows() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(
            1, 1_000, scheduler -> ChangeSimulation.runWithMaintenance(scheduler, 4));
    assertThat(summary.failures())
        .as("replay with bin/simulate --maintenance --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters())
        .containsKeys("repack COMMITTED", "repack ABORTED", "COMMITTED after a closed window");
  }

  @Test
  void promisesHoldAcrossTheTablesOfAGroup() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(1, 2_000, scheduler -> ChangeSimulation.runWithGroups(scheduler, 4));
    assertThat(summary.failures())
        .as("replay with bin/simulate --groups --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters())
        .containsKeys(
            "member COMMITTED",
            "member COMMITTED with moves",
            "member ABORTED",
            "join served",
            "WITHDRAW");
  }

  @Test
  void promisesHoldForRetainedChangesAndTheirReverts() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(1, 1_500, scheduler -> ChangeSimulation.runWithRetention(scheduler, 4));

    assertThat(summary.failures())
        .as("replay with bin/simulate --retention --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters())
        .containsKeys(
            "reverse COMMITTED",
            "reverse COMMITTED in a group after moves",
            "reverse ABORTED",
            "aborted: the retention expired",
            "swap after the end of its retention");
  }

  @Test
  void promisesHoldWithOneShard() {
    runSeeds(500, 1);
  }

  @Test
  void promisesHoldWith120Shards() {
    runSeeds(40, 120);
  }

  @Test
  void promisesHoldWith1000Shards() {
    runSeeds(4, 1_000);
  }

  @Test
  void seedDeterminesTheTrace() {
    assertThat(recordTrace(7)).isEqualTo(recordTrace(7)).isNotEqualTo(recordTrace(8));
  }

  private static List<String> recordTrace(long seed) {
    List<String> lines = new ArrayList<>();
    ChangeSimulation.run(new Scheduler(seed, lines::add), 4);
    return lines;
  }

  private static SeedRunner.Summary runSeeds(int seedCount, int shardCount) {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(1, seedCount, scheduler -> ChangeSimulation.run(scheduler, shardCount));
    assertThat(summary.failures())
        .as("replay with bin/simulate --trace --shards %d --seed SEED", shardCount)
        .isEmpty();
    return summary;
  }
}
