package dev.lockstep.core.coordinator;

import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeProgress.SlowShard;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Derives percentage, copy rate and remaining time from shard reports. Not thread-safe. */
final class ProgressTracker {
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;
  private static final int RATE_SAMPLE_COUNT = 15;

  /** The ETA needs a longer window than the rate, because an index build reports no progress. */
  private static final int ETA_SAMPLE_COUNT = 600;

  private static final double MAX_UNFINISHED_PERCENT = 99.9;
  private static final int MAX_SLOW_SHARDS = 5;

  /** The share of a partition's work that is done when its rows are copied. */
  private static final double COPY_FRACTION = 0.8;

  private final List<Sample> samples = new ArrayList<>();
  private ChangeControls controls = ChangeControls.DEFAULT;

  /** Work is measured in rows; an empty partition counts as one row. */
  private record Work(long copiedRows, long totalRows, double completed, double total) {
    static final Work NONE = new Work(0, 0, 0, 0);

    Work add(Work other) {
      return new Work(
          copiedRows + other.copiedRows,
          totalRows + other.totalRows,
          completed + other.completed,
          total + other.total);
    }

    double getPercent() {
      return total == 0 ? 100 : 100 * completed / total;
    }
  }

  private record Sample(long timeMillis, List<Work> shards) {}

  void recordSample(
      long nowMillis, ChangeControls currentControls, Supplier<List<ShardReport>> reports) {
    if (controls.paused() != currentControls.paused()
        || controls.maxRowsPerSecond() != currentControls.maxRowsPerSecond()) {
      samples.clear();
    }
    controls = currentControls;
    if (samples.isEmpty() || nowMillis - samples.getLast().timeMillis() >= SAMPLE_INTERVAL_MILLIS) {
      samples.add(
          new Sample(
              nowMillis, reports.get().stream().map(ProgressTracker::measureShard).toList()));
      if (samples.size() > ETA_SAMPLE_COUNT) {
        samples.removeFirst();
      }
    }
  }

  ChangeProgress summarizeProgress(
      String changeId,
      List<ShardReport> reports,
      Set<Integer> unreachableShardIds,
      Transition transition,
      boolean includeShards) {
    Work sum = Work.NONE;
    double rowsPerSecond = 0;
    double etaSeconds = 0;
    Map<ShardPhase, Integer> shardCounts = new EnumMap<>(ShardPhase.class);
    List<SlowShard> unfinished = new ArrayList<>();
    List<Integer> unknownShardIds = new ArrayList<>();
    for (ShardReport report : reports) {
      int shardId = report.shardId();
      int index = ChangeObservations.findIndex(reports, shardId);
      Work work = measureShard(report);
      sum = sum.add(work);
      shardCounts.merge(report.phase(), 1, Integer::sum);
      boolean isIdle = report.phase() == ShardPhase.IDLE;
      if (isIdle || report.phase() == ShardPhase.COPYING) {
        unfinished.add(
            new SlowShard(
                shardId,
                isIdle ? 0 : Math.min(work.getPercent(), MAX_UNFINISHED_PERCENT),
                work.totalRows() - work.copiedRows(),
                report.waitingFor()));
      }
      if (isIdle || unreachableShardIds.contains(shardId)) {
        unknownShardIds.add(shardId);
      } else if (report.phase() == ShardPhase.COPYING && work.completed() < work.total()) {
        rowsPerSecond += computeRate(index, Work::copiedRows, RATE_SAMPLE_COUNT);
        // Shards work in parallel, so the slowest one determines the time. Rate 0 gives infinity.
        double workPerSecond = computeRate(index, Work::completed, ETA_SAMPLE_COUNT);
        etaSeconds = Math.max(etaSeconds, (work.total() - work.completed()) / workPerSecond);
      }
    }
    unfinished.sort(
        Comparator.comparingDouble(SlowShard::percent)
            .thenComparing(SlowShard::remainingRows, Comparator.reverseOrder()));
    boolean hasEta =
        etaSeconds > 0
            && Double.isFinite(etaSeconds)
            && unknownShardIds.isEmpty()
            && !controls.paused();
    // A shard that has not listed its partitions counts as one of average size, at 0%.
    int measuredCount = reports.size() - shardCounts.getOrDefault(ShardPhase.IDLE, 0);
    return new ChangeProgress(
        changeId,
        unfinished.isEmpty() ? 100 : unfinished.getFirst().percent(),
        sum.copiedRows(),
        sum.totalRows(),
        rowsPerSecond,
        hasEta ? Long.valueOf((long) Math.ceil(etaSeconds)) : null,
        describeWait(transition, reports),
        shardCounts,
        unfinished.stream().limit(MAX_SLOW_SHARDS).toList(),
        includeShards ? List.copyOf(reports) : List.of(),
        unfinished.isEmpty() ? 100 : sum.getPercent() * measuredCount / reports.size(),
        unknownShardIds,
        reports.stream()
            .flatMap(report -> report.invalidRows().stream())
            .limit(InvalidRow.MAX_LISTED_COUNT)
            .toList());
  }

  /** Returns a rate per second, ignoring samples from before the shard's first report. */
  private double computeRate(int index, ToDoubleFunction<Work> measure, int sampleCount) {
    for (Sample first :
        samples.subList(Math.max(0, samples.size() - sampleCount), samples.size())) {
      Sample last = samples.getLast();
      if (first.shards().get(index).total() > 0 && first.timeMillis() < last.timeMillis()) {
        double increase =
            measure.applyAsDouble(last.shards().get(index))
                - measure.applyAsDouble(first.shards().get(index));
        return Math.max(0, increase) * 1_000 / (last.timeMillis() - first.timeMillis());
      }
    }
    return 0;
  }

  private static String describeWait(Transition transition, List<ShardReport> reports) {
    if (!(transition instanceof Transition.Wait(String condition, List<Integer> shardIds, _))) {
      return "a metadata write";
    }
    if (shardIds.isEmpty()) {
      return condition;
    }
    String detail =
        shardIds.stream()
            .map(shardId -> reports.get(ChangeObservations.findIndex(reports, shardId)))
            .filter(report -> report.waitingFor() != null)
            .findFirst()
            .map(report -> " (shard " + report.shardId() + ": " + report.waitingFor() + ")")
            .orElse("");
    return condition + " on " + AbortReasons.formatShardIds(shardIds) + detail;
  }

  private static Work measureShard(ShardReport report) {
    return report.partitions().stream()
        .map(ProgressTracker::measurePartition)
        .reduce(Work.NONE, Work::add);
  }

  private static Work measurePartition(PartitionProgress progress) {
    long totalRows = Math.max(progress.totalRows(), progress.copiedRows());
    double weight = (double) Math.max(totalRows, 1);
    double fraction =
        switch (progress.phase()) {
          case PENDING, COPYING -> COPY_FRACTION * progress.copiedRows() / weight;
          case INDEXING -> COPY_FRACTION;
          case CATCHING_UP, VERIFYING -> 0.95;
          case READY -> 1;
        };
    return new Work(progress.copiedRows(), totalRows, fraction * weight, weight);
  }
}
