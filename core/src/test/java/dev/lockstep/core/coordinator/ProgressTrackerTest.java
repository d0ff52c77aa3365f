package dev.lockstep.core.coordinator;

import static dev.lockstep.core.model.PartitionPhase.CATCHING_UP;
import static dev.lockstep.core.model.PartitionPhase.COPYING;
import static dev.lockstep.core.model.PartitionPhase.PENDING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeProgress.Condition;
import dev.lockstep.core.model.ChangeProgress.SlowShard;
import dev.lockstep.core.model.ChangeWindow;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class ProgressTrackerTest {
  private final ProgressTracker tracker = new ProgressTracker();
  private ChangeControls controls = ChangeControls.DEFAULT;
  private long currentSecond;

  @Test
  void etaCountsTheRowsThatArriveDuringTheCopy() {
    ChangeProgress progress =
        recordSamples(
            20, second -> List.of(createCopyReport(0, 1_000 * second, 20_000 + 900 * second)));

    // The remaining 18,000 rows shrink by 100 a second. Without the growth, the ETA is 28 s.
    assertThat(progress.etaSeconds()).isBetween(180L, 240L);
    assertThat(progress.condition()).isEqualTo(Condition.BUILDING);
    assertThat(progress.slowestShards().getFirst().reason())
        .isEqualTo("copying events_0 at 1,000 rows/s while it grows by 900 rows/s");
  }

  @Test
  void copyThatIsSlowerThanTheGrowthHasNoEtaAndIsListedFirst() {
    ChangeProgress progress =
        recordSamples(
            20,
            second ->
                List.of(
                    createCopyReport(0, 1_000 * second, 100_000),
                    createCopyReport(1, 1_000 * second, 1_000 + 1_100 * second),
                    createCopyReport(2, 20_000, 100_000)));

    assertThat(progress.etaSeconds()).isNull();
    assertThat(progress.condition()).isEqualTo(Condition.NOT_CONVERGING);
    assertThat(progress.percent()).isEqualTo(16);
    assertThat(progress.slowestShards()).extracting(SlowShard::shardId).containsExactly(1, 2, 0);
    assertThat(progress.slowestShards().getFirst().reason()).startsWith("not converging");
    assertThat(progress.slowestShards().getLast().etaSeconds()).isEqualTo(105);
  }

  @Test
  void addedMoveIsNotGrowth() {
    recordSamples(20, second -> List.of(createCopyReport(0, 1_000 * second, 100_000)));

    ChangeProgress progress =
        recordSamples(
            5,
            second ->
                List.of(
                    createReport(
                        0,
                        new PartitionProgress(0, COPYING, 1_000 * second, 100_000),
                        new PartitionProgress(1, PENDING, 0, 100_000))));

    assertThat(progress.condition()).isEqualTo(Condition.BUILDING);
    assertThat(progress.etaSeconds()).isEqualTo(225);
  }

  @Test
  void etaIsDiscardedOnceAShardHasStalledForLonger() {
    recordSamples(10, second -> List.of(createCopyReport(0, 1_000 * second, 10_000)));
    List<ShardReport> stalled =
        List.of(createReport(0, new PartitionProgress(0, CATCHING_UP, 10_000, 10_000, "events_0")));

    assertThat(recordSamples(21, _ -> stalled).etaSeconds()).isEqualTo(20);
    ChangeProgress progress = recordSamples(20, _ -> stalled);

    assertThat(progress.etaSeconds()).isNull();
    assertThat(progress.slowestShards().getFirst().reason())
        .isEqualTo("catching up with the writes to events_0; no measurable progress for 40 s");
  }

  @Test
  void invalidRowRemovesTheEta() {
    recordSamples(9, second -> List.of(createCopyReport(0, 1_000 * second, 10_000)));
    ShardReport report =
        new ShardReport(
            0,
            "change",
            ShardPhase.COPYING,
            null,
            "the correction of 1 row",
            createCopyReport(0, 9_000, 10_000).partitions(),
            false,
            0,
            List.of(new InvalidRow("events_0", "(id)=(7)", "23502", "null value")),
            null);

    ChangeProgress progress = recordSamples(1, _ -> List.of(report));

    assertThat(progress.etaSeconds()).isNull();
    assertThat(progress.condition()).isEqualTo(Condition.INVALID_ROWS);
    assertThat(progress.slowestShards().getFirst().reason()).contains("the correction of 1 row");
  }

  @Test
  void reasonComparesAShardWithTheMedianAndTheRateLimit() {
    controls = new ChangeControls(false, 1_000, false);

    ChangeProgress progress =
        recordSamples(
            5,
            second ->
                List.of(
                    createCopyReport(0, 1_000 * second, 10_000),
                    createCopyReport(1, 100 * second, 10_000),
                    createCopyReport(2, 1_000 * second, 30_000)));

    assertThat(progress.slowestShards())
        .extracting(SlowShard::reason)
        .containsExactly(
            "copying events_1; 10% of the median shard's rate",
            "copying events_2; at the limit of 1,000 rows/s; 3.0 times the median shard's rows",
            "copying events_0; at the limit of 1,000 rows/s");
    assertThat(progress.slowestShards().getFirst().rowsPerSecond()).isEqualTo(100);
  }

  @Test
  void postponedChangeIsBuildingUntilEveryShardIsReady() {
    controls = new ChangeControls(false, 0, true);
    List<ShardReport> ready = List.of(ShardReport.of(0, "change", ShardPhase.READY));

    assertThat(recordSamples(1, _ -> List.of(createCopyReport(0, 1, 2))).condition())
        .isEqualTo(Condition.BUILDING);
    assertThat(recordSamples(1, _ -> ready).condition()).isEqualTo(Condition.POSTPONED);
    controls = new ChangeControls(true, 0, true);
    assertThat(recordSamples(1, _ -> ready).condition()).isEqualTo(Condition.PAUSED);
  }

  @Test
  void closedWindowRemovesTheEtaAndDoesNotCountAsAStall() {
    recordSamples(10, second -> List.of(createCopyReport(0, 1_000 * second, 100_000)));
    controls = controls.withWindow(new ChangeWindow("22:00", "06:00", true, 0));

    ChangeProgress closed = recordSamples(100, _ -> List.of(createCopyReport(0, 10_000, 100_000)));
    controls = ChangeControls.DEFAULT;
    ChangeProgress opened =
        recordSamples(10, second -> List.of(createCopyReport(0, 1_000 * (second - 100), 100_000)));

    assertThat(closed.condition()).isEqualTo(Condition.OUTSIDE_WINDOW);
    assertThat(closed.etaSeconds()).isNull();
    assertThat(opened.etaSeconds()).isEqualTo(105);
  }

  /** {@code reportsBySecond} receives the seconds since the start of the test, from 1. */
  private ChangeProgress recordSamples(
      int sampleCount, LongFunction<List<ShardReport>> reportsBySecond) {
    for (int index = 0; index < sampleCount; index++) {
      currentSecond++;
      tracker.recordSample(
          currentSecond * 1_000, controls, () -> reportsBySecond.apply(currentSecond));
    }
    return tracker.summarizeProgress(
        "change", reportsBySecond.apply(currentSecond), Set.of(), new Transition.OpenVote(), false);
  }

  private static ShardReport createCopyReport(int shardId, long copiedRows, long totalRows) {
    return createReport(
        shardId,
        new PartitionProgress(shardId, COPYING, copiedRows, totalRows, "events_" + shardId));
  }

  private static ShardReport createReport(int shardId, PartitionProgress... partitions) {
    return new ShardReport(
        shardId, "change", ShardPhase.COPYING, null, null, List.of(partitions), false);
  }
}
