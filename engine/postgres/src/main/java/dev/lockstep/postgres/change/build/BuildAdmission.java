package dev.lockstep.postgres.change.build;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.CopyStreams;
import dev.lockstep.postgres.change.build.context.UpdateRate;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import dev.lockstep.postgres.change.plan.ChangeEstimator.PartitionSize;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Samples the sizes and write rates of the live partitions, and decides which builds start. Not
 * thread-safe.
 */
final class BuildAdmission {
  private static final Duration WRITE_RATE_WINDOW = Duration.ofSeconds(1);

  private final BuildContext context;
  private final UpdateRate updateRate;
  private final Map<String, Long> lowerBounds;
  private final Collection<LocalBuild> runningBuilds;
  private final Map<Long, PartitionSize> sizes = new HashMap<>();
  private final Map<Long, Long> recentWriteCounts = new HashMap<>();
  private long lastSizeSampleNanos;

  /**
   * Until write rates are measured, {@code catalogPartitions} with higher bounds count as busier.
   *
   * @param runningBuilds a view of the builds that have a thread
   */
  BuildAdmission(
      BuildContext context,
      UpdateRate updateRate,
      List<Partition> catalogPartitions,
      Collection<LocalBuild> runningBuilds) {
    this.lowerBounds =
        catalogPartitions.stream()
            .collect(Collectors.toMap(Partition::name, Partition::lowerBound));
    this.context = context;
    this.updateRate = updateRate;
    this.runningBuilds = runningBuilds;
  }

  boolean isSampleDue() {
    return System.nanoTime() - lastSizeSampleNanos > WRITE_RATE_WINDOW.toNanos();
  }

  void sampleSizes() throws SQLException, InterruptedException {
    updateRate.sampleRate();
    double elapsedSeconds =
        Math.max(WRITE_RATE_WINDOW.toNanos(), System.nanoTime() - lastSizeSampleNanos) / 1e9;
    long previousBytes = sumRunningBytes();
    lastSizeSampleNanos = System.nanoTime();
    for (PartitionSize size :
        context
            .connections()
            .callWithConnection(
                connection -> ChangeEstimator.readPartitionSizes(connection, context.layout()))) {
      PartitionSize previous = sizes.put(size.oid(), size);
      long writeCount = previous == null ? 0 : size.writeCount() - previous.writeCount();
      recentWriteCounts.merge(size.oid(), writeCount, (older, newer) -> older / 2 + newer);
    }
    context.throttle().recordGrowth((sumRunningBytes() - previousBytes) / elapsedSeconds);
  }

  private long sumRunningBytes() {
    return runningBuilds.stream().mapToLong(build -> getSize(build.getTables()).totalBytes()).sum();
  }

  /** Orders interrupted builds first, and then the least written partitions. */
  Comparator<LocalBuild> getStartOrder() {
    return Comparator.comparing(
            (LocalBuild build) -> build.getState().phase() == PartitionPhase.PENDING)
        .thenComparingLong(build -> recentWriteCounts.getOrDefault(build.getTables().oid(), 0L))
        .thenComparingLong(
            build -> lowerBounds.getOrDefault(build.getTables().name(), Long.MAX_VALUE))
        .thenComparingLong(build -> build.getTables().oid());
  }

  /**
   * Small partitions run one at a time, because a new backend costs more than one of them does. Any
   * other partition starts when copy streams are free, unless the index builds are too far behind.
   */
  boolean canStart(LocalBuild build) {
    if (isSmall(build)) {
      return runningBuilds.stream().noneMatch(this::isSmall);
    }
    int streamCount = context.throttle().getStreamCount();
    long copyingCount =
        runningBuilds.stream().filter(running -> !isSmall(running) && !running.isCopied()).count();
    return copyingCount * CopyStreams.USUAL_STREAMS_PER_PARTITION < streamCount
        && runningBuilds.size() <= streamCount + 2;
  }

  boolean isSmall(LocalBuild build) {
    return getSize(build.getTables()).totalBytes() <= LocalBuild.SMALL_PARTITION_BYTES;
  }

  PartitionSize getSize(PartitionTables partition) {
    return sizes.getOrDefault(partition.oid(), new PartitionSize(partition.oid(), 0, 0, 0));
  }
}
