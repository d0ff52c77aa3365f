package dev.lockstep.core.coordinator;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;

/**
 * Derives one shard's rates and remaining time from one sample per second. Not thread-safe. See
 * journal/dashboard-answers.md.
 */
final class ShardProgressTracker {
  private static final int RATE_SAMPLE_COUNT = 15;

  /** The ETA needs a longer window than the rate, because an index build reports no progress. */
  private static final int ETA_SAMPLE_COUNT = 600;

  /** PostgreSQL extends a heap in steps, so a growth rate needs at least the first count. */
  private static final int MIN_GROWTH_SAMPLE_COUNT = 10;

  private static final int MAX_GROWTH_SAMPLE_COUNT = 30;

  /** After this time without progress, an ETA that is shorter than that time is discarded. */
  private static final double MAX_STALL_SECONDS = 30;

  /** The share of a partition's work that is done when its rows are copied. */
  private static final double COPY_FRACTION = 0.8;

  private final List<Sample> samples = new ArrayList<>();
  private Map<Long, List<Sample>> copySamplesByPartition = Map.of();
  private long lastProgressMillis;

  /** Work is measured in rows; an empty partition counts as one row. */
  record Work(long copiedRows, long totalRows, double completed, double total) {
    static final Work NONE = new Work(0, 0, 0, 0);

    static Work measureShard(ShardReport report) {
      return report.partitions().stream().map(Work::measurePartition).reduce(NONE, Work::add);
    }

    static Work measurePartition(PartitionProgress progress) {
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

    double getRemainingWork() {
      return total - completed;
    }
  }

  /** The copy of a partition that grows meanwhile. The rates are in rows per second. */
  record GrowingCopy(long partitionId, long remainingRows, double copyRate, double growthRate) {
    /** Returns infinity if the copy does not converge. */
    double computeRemainingSeconds() {
      return remainingRows / Math.max(0, copyRate - growthRate);
    }

    boolean isConverging() {
      return copyRate > growthRate;
    }
  }

  private record Sample(long timeMillis, Work work) {}

  void recordSample(long nowMillis, ShardReport report) {
    Work work = Work.measureShard(report);
    if (samples.isEmpty() || work.completed() != samples.getLast().work().completed()) {
      lastProgressMillis = nowMillis;
    }
    // A shard lists no partition before its first report.
    if (work.total() > 0) {
      appendSample(samples, new Sample(nowMillis, work), ETA_SAMPLE_COUNT);
    }
    Map<Long, List<Sample>> copying = new HashMap<>();
    for (PartitionProgress partition : report.partitions()) {
      if (partition.phase() == PartitionPhase.COPYING) {
        List<Sample> copySamples =
            copySamplesByPartition.getOrDefault(partition.partitionId(), new ArrayList<>());
        // A copy reports the first estimate of its size together with its first rows.
        if (partition.copiedRows() > 0) {
          appendSample(
              copySamples,
              new Sample(nowMillis, Work.measurePartition(partition)),
              MAX_GROWTH_SAMPLE_COUNT);
        }
        copying.put(partition.partitionId(), copySamples);
      }
    }
    copySamplesByPartition = copying;
  }

  double computeRowsPerSecond() {
    return computeRate(samples, Work::copiedRows, RATE_SAMPLE_COUNT);
  }

  /** Returns the time since the completed work last changed. */
  double getStallSeconds() {
    return samples.isEmpty() ? 0 : (samples.getLast().timeMillis() - lastProgressMillis) / 1e3;
  }

  /** Returns the copy of a growing partition that will end last. */
  Optional<GrowingCopy> findGrowingCopy() {
    return copySamplesByPartition.entrySet().stream()
        .filter(entry -> entry.getValue().size() >= MIN_GROWTH_SAMPLE_COUNT)
        .map(entry -> measureCopy(entry.getKey(), entry.getValue()))
        .filter(copy -> copy.growthRate() > 0 && copy.remainingRows() > 0)
        .max(Comparator.comparingDouble(GrowingCopy::computeRemainingSeconds));
  }

  private static GrowingCopy measureCopy(long partitionId, List<Sample> copySamples) {
    Work work = copySamples.getLast().work();
    return new GrowingCopy(
        partitionId,
        work.totalRows() - work.copiedRows(),
        computeRate(copySamples, Work::copiedRows, MAX_GROWTH_SAMPLE_COUNT),
        computeRate(copySamples, Work::totalRows, MAX_GROWTH_SAMPLE_COUNT));
  }

  /** Returns the time until {@code work} and the rows that arrive meanwhile are complete. */
  OptionalDouble estimateRemainingSeconds(Work work) {
    if (work.getRemainingWork() <= 0) {
      return OptionalDouble.of(0);
    }
    // A rate of 0 gives infinity.
    double workRate = computeRate(samples, Work::completed, ETA_SAMPLE_COUNT);
    double seconds = work.getRemainingWork() / workRate;
    GrowingCopy copy = findGrowingCopy().orElse(null);
    if (copy != null) {
      double copySeconds = copy.computeRemainingSeconds();
      seconds = Math.max(copySeconds, seconds + copySeconds * copy.growthRate() / workRate);
    }
    double stallSeconds = getStallSeconds();
    return !Double.isFinite(seconds) || stallSeconds > Math.max(seconds, MAX_STALL_SECONDS)
        ? OptionalDouble.empty()
        : OptionalDouble.of(Math.max(seconds, stallSeconds));
  }

  private static void appendSample(List<Sample> window, Sample sample, int maxSampleCount) {
    window.add(sample);
    if (window.size() > maxSampleCount) {
      window.removeFirst();
    }
  }

  /** Returns the increase per second over the last {@code sampleCount} samples, at least 0. */
  private static double computeRate(
      List<Sample> window, ToDoubleFunction<Work> measure, int sampleCount) {
    if (window.size() < 2) {
      return 0;
    }
    Sample first = window.get(Math.max(0, window.size() - sampleCount));
    Sample last = window.getLast();
    double increase = measure.applyAsDouble(last.work()) - measure.applyAsDouble(first.work());
    return Math.max(0, increase) * 1_000 / (last.timeMillis() - first.timeMillis());
  }
}
