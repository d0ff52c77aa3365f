package dev.lockstep.core.coordinator;

import dev.lockstep.core.coordinator.ShardProgressTracker.GrowingCopy;
import dev.lockstep.core.coordinator.ShardProgressTracker.Work;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Explains why a shard is not ready, from its report and its difference from the other shards.
 *
 * @param medianRowCount the rows of the median shard that has any
 * @param medianRowsPerSecond the rate of the median shard that copies
 */
record SlowShardReasons(
    ChangeControls controls, double medianRowCount, double medianRowsPerSecond) {
  /** A smaller ratio to the median shard explains little. */
  private static final double MIN_NOTABLE_RATIO = 1.5;

  private static final double MIN_NOTABLE_STALL_SECONDS = 10;
  private static final double MIN_RATE_LIMIT_UTILIZATION = 0.7;

  String describeShard(ShardReport report, ShardProgressTracker tracker) {
    if (controls.suspendsWork()) {
      return controls.paused() ? "paused" : "outside the window";
    } else if (report.phase() == ShardPhase.IDLE && report.waitingFor() == null) {
      return "has not reported the start of the change";
    }
    List<String> clauses = new ArrayList<>();
    tracker
        .findGrowingCopy()
        .map(copy -> describeGrowth(report, copy))
        .or(() -> describeLargestBuild(report))
        .ifPresent(clauses::add);
    if (report.waitingFor() != null) {
      clauses.add("waiting for " + report.waitingFor());
    }
    if (tracker.getStallSeconds() >= MIN_NOTABLE_STALL_SECONDS) {
      clauses.add(
          String.format(
              Locale.ROOT, "no measurable progress for %,.0f s", tracker.getStallSeconds()));
    }
    double rate = tracker.computeRowsPerSecond();
    long rateLimit = controls.maxRowsPerSecond();
    if (rateLimit > 0 && rate >= MIN_RATE_LIMIT_UTILIZATION * rateLimit) {
      clauses.add(String.format(Locale.ROOT, "at the limit of %,d rows/s", rateLimit));
    } else if (rate >= 1 && rate * MIN_NOTABLE_RATIO <= medianRowsPerSecond) {
      clauses.add(
          String.format(
              Locale.ROOT, "%.0f%% of the median shard's rate", 100 * rate / medianRowsPerSecond));
    }
    long rowCount = Work.measureShard(report).totalRows();
    if (medianRowCount > 0 && rowCount >= MIN_NOTABLE_RATIO * medianRowCount) {
      clauses.add(
          String.format(
              Locale.ROOT, "%.1f times the median shard's rows", rowCount / medianRowCount));
    }
    return clauses.isEmpty() ? "no partition is being built" : String.join("; ", clauses);
  }

  private static String describeGrowth(ShardReport report, GrowingCopy copy) {
    return String.format(
        Locale.ROOT,
        "%scopying %s at %,.0f rows/s while it grows by %,.0f rows/s",
        copy.isConverging() ? "" : "not converging: ",
        report.partitions().stream()
            .filter(partition -> partition.partitionId() == copy.partitionId())
            .map(PartitionProgress::name)
            .filter(name -> name != null)
            .findFirst()
            .orElse("a partition"),
        copy.copyRate(),
        copy.growthRate());
  }

  private static Optional<String> describeLargestBuild(ShardReport report) {
    List<PartitionProgress> running =
        report.partitions().stream().filter(partition -> partition.phase().isRunning()).toList();
    return running.stream()
        .max(
            Comparator.comparingDouble(
                partition -> Work.measurePartition(partition).getRemainingWork()))
        .map(
            largest ->
                describePhase(largest.phase())
                    + (largest.name() == null ? " a partition" : " " + largest.name())
                    + (running.size() > 1 ? " (1 of " + running.size() + " builds)" : ""));
  }

  private static String describePhase(PartitionPhase phase) {
    return phase == PartitionPhase.CATCHING_UP
        ? "catching up with the writes to"
        : phase.name().toLowerCase(Locale.ROOT);
  }
}
