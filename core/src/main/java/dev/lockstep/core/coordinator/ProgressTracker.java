package dev.lockstep.core.coordinator;

import dev.lockstep.core.coordinator.ShardProgressTracker.GrowingCopy;
import dev.lockstep.core.coordinator.ShardProgressTracker.Work;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeProgress.Condition;
import dev.lockstep.core.model.ChangeProgress.SlowShard;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.WaitReasons;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Derives percentage, copy rate and remaining time from shard reports. Not thread-safe. */
final class ProgressTracker {
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;
  private static final double MAX_UNFINISHED_PERCENT = 99.9;
  private static final int MAX_SLOW_SHARDS = 5;

  private static final Comparator<SlowShard> SLOWEST_FIRST =
      Comparator.comparing(SlowShard::etaSeconds, Comparator.nullsFirst(Comparator.reverseOrder()))
          .thenComparingDouble(SlowShard::percent)
          .thenComparing(SlowShard::remainingRows, Comparator.reverseOrder());

  private final Map<Integer, ShardProgressTracker> trackers = new HashMap<>();
  private long nextSampleMillis = Long.MIN_VALUE;
  private ChangeControls controls = ChangeControls.DEFAULT;

  void recordSample(
      long nowMillis, ChangeControls currentControls, Supplier<List<ShardReport>> reports) {
    if (controls.suspendsWork() != currentControls.suspendsWork()
        || controls.maxRowsPerSecond() != currentControls.maxRowsPerSecond()) {
      trackers.clear();
      nextSampleMillis = nowMillis;
    }
    controls = currentControls;
    if (nowMillis >= nextSampleMillis) {
      nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
      reports.get().forEach(report -> getTracker(report).recordSample(nowMillis, report));
    }
  }

  ChangeProgress summarizeProgress(
      String changeId,
      List<ShardReport> reports,
      Set<Integer> unreachableShardIds,
      Transition transition,
      boolean includeShards) {
    Map<ShardPhase, Integer> shardCounts = new EnumMap<>(ShardPhase.class);
    reports.forEach(report -> shardCounts.merge(report.phase(), 1, Integer::sum));
    List<Integer> unknownShardIds =
        reports.stream()
            .filter(
                report ->
                    report.phase() == ShardPhase.IDLE
                        || unreachableShardIds.contains(report.shardId()))
            .map(ShardReport::shardId)
            .toList();
    List<SlowShard> unfinished = listUnfinishedShards(reports, unreachableShardIds);
    Long etaSeconds = unfinished.isEmpty() ? null : unfinished.getFirst().etaSeconds();
    Work sum = reports.stream().map(Work::measureShard).reduce(Work.NONE, Work::add);
    // A shard that has not listed its partitions counts as one of average size, at 0%.
    int measuredCount = reports.size() - shardCounts.getOrDefault(ShardPhase.IDLE, 0);
    return new ChangeProgress(
        changeId,
        unfinished.stream().mapToDouble(SlowShard::percent).min().orElse(100),
        sum.copiedRows(),
        sum.totalRows(),
        unfinished.stream().mapToDouble(SlowShard::rowsPerSecond).sum(),
        // Shards work in parallel, so the slowest one determines the time.
        etaSeconds != null && etaSeconds > 0 && unknownShardIds.isEmpty() ? etaSeconds : null,
        describeWait(transition, reports),
        shardCounts,
        unfinished.stream().limit(MAX_SLOW_SHARDS).toList(),
        includeShards ? List.copyOf(reports) : List.of(),
        unfinished.isEmpty() ? 100 : sum.getPercent() * measuredCount / reports.size(),
        unknownShardIds,
        reports.stream()
            .flatMap(report -> report.invalidRows().stream())
            .limit(InvalidRow.MAX_LISTED_COUNT)
            .toList(),
        classifyCondition(reports, unfinished.isEmpty()),
        reports.stream().mapToLong(ShardReport::retainedBytes).sum());
  }

  private ShardProgressTracker getTracker(ShardReport report) {
    return trackers.computeIfAbsent(report.shardId(), _ -> new ShardProgressTracker());
  }

  private List<SlowShard> listUnfinishedShards(
      List<ShardReport> reports, Set<Integer> unreachableShardIds) {
    List<ShardReport> unfinished =
        reports.stream().filter(report -> report.phase().compareTo(ShardPhase.READY) < 0).toList();
    SlowShardReasons reasons =
        new SlowShardReasons(
            controls,
            computeMedian(reports, report -> (double) Work.measureShard(report).totalRows()),
            computeMedian(unfinished, report -> getTracker(report).computeRowsPerSecond()));
    return unfinished.stream()
        .map(report -> measureShard(report, reasons, unreachableShardIds))
        .sorted(
            Comparator.comparing((SlowShard shard) -> isConverging(shard.shardId()))
                .thenComparing(SLOWEST_FIRST))
        .toList();
  }

  private SlowShard measureShard(
      ShardReport report, SlowShardReasons reasons, Set<Integer> unreachableShardIds) {
    ShardProgressTracker tracker = getTracker(report);
    Work work = Work.measureShard(report);
    boolean isIdle = report.phase() == ShardPhase.IDLE;
    boolean isUnreachable = unreachableShardIds.contains(report.shardId());
    boolean isKnown = !isIdle && !isUnreachable;
    OptionalDouble seconds =
        isKnown && !controls.suspendsWork() && report.invalidRows().isEmpty()
            ? tracker.estimateRemainingSeconds(work)
            : OptionalDouble.empty();
    return new SlowShard(
        report.shardId(),
        isIdle ? 0 : Math.min(work.getPercent(), MAX_UNFINISHED_PERCENT),
        work.totalRows() - work.copiedRows(),
        report.waitingFor(),
        isKnown && work.getRemainingWork() > 0 ? tracker.computeRowsPerSecond() : 0,
        seconds.isPresent() ? Long.valueOf((long) Math.ceil(seconds.getAsDouble())) : null,
        isUnreachable ? "its primary does not answer" : reasons.describeShard(report, tracker));
  }

  private Condition classifyCondition(List<ShardReport> reports, boolean isEveryShardReady) {
    if (controls.paused()) {
      return Condition.PAUSED;
    } else if (controls.waitsForWindow()) {
      return Condition.OUTSIDE_WINDOW;
    } else if (reports.stream().anyMatch(report -> !report.invalidRows().isEmpty())) {
      return Condition.INVALID_ROWS;
    } else if (isEveryShardReady) {
      return controls.postponed() ? Condition.POSTPONED : Condition.FINISHING;
    }
    return trackers.keySet().stream().allMatch(this::isConverging)
        ? Condition.BUILDING
        : Condition.NOT_CONVERGING;
  }

  private boolean isConverging(int shardId) {
    ShardProgressTracker tracker = trackers.get(shardId);
    return tracker == null || tracker.findGrowingCopy().map(GrowingCopy::isConverging).orElse(true);
  }

  /** Returns the median of the positive values, or 0 if there is none. */
  private static double computeMedian(
      List<ShardReport> reports, ToDoubleFunction<ShardReport> measure) {
    double[] values =
        reports.stream().mapToDouble(measure).filter(value -> value > 0).sorted().toArray();
    return values.length == 0
        ? 0
        : (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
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
            .min(Comparator.comparing(report -> WaitReasons.THROTTLE.equals(report.waitingFor())))
            .map(report -> " (shard " + report.shardId() + ": " + report.waitingFor() + ")")
            .orElse("");
    return condition + " on " + AbortReasons.formatShardIds(shardIds) + detail;
  }
}
