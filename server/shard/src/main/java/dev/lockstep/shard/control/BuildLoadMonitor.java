package dev.lockstep.shard.control;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.common.StealMonitor;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.BuildLoad;
import dev.lockstep.core.model.Intent;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.DiskGuard;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import dev.lockstep.postgres.change.plan.ChangeEstimator.PartitionSize;
import dev.lockstep.postgres.change.throttle.HotRowDetector;
import dev.lockstep.postgres.state.StateStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures what one change's builds cost a shard, and what the shard can offer to more.
 * Thread-safe; readers never block.
 */
final class BuildLoadMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BuildLoadMonitor.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** With thousands of partitions, the samples still take only this share of a processor. */
  private static final int INTERVAL_TO_SAMPLE_RATIO = 20;

  private static final Duration MAX_SAMPLE_DELAY = Duration.ofSeconds(4);

  /** A checkpoint can end a shorter wait for disk space. */
  private static final Duration MIN_DISK_WAIT = Duration.ofSeconds(5);

  private static final int MAX_REPORTED_PARTITION_COUNT = 8;

  /** Creates the monitors of one primary. {@code hosts} are those of its shard. */
  record Factory(ShardEnvironment environment, StateStore store, Supplier<Set<String>> hosts) {
    BuildLoadMonitor createMonitor(
        Intent intent, Supplier<BuildProgress> progress, BooleanSupplier isCopying) {
      return new BuildLoadMonitor(this, intent, progress, isCopying);
    }
  }

  private final Intent intent;
  private final ShardEnvironment environment;
  private final Supplier<Set<String>> hosts;
  private final Supplier<BuildProgress> progress;
  private final BooleanSupplier isCopying;
  private final AtomicBoolean started = new AtomicBoolean();
  private final StateStore store;
  private final HotRowDetector hotRows;
  private final PeriodicTask sampling;
  private volatile @Nullable BuildLoad load;
  private volatile @Nullable String slowedTableName;

  // Used only by the sampling thread.
  private Map<Long, Long> writeCounts = Map.of();
  private long sampleNanos;
  private long sampleCount;
  private long spaceAvailableNanos = System.nanoTime();
  private double bytesPerRow = Double.NaN;

  private BuildLoadMonitor(
      Factory factory, Intent intent, Supplier<BuildProgress> progress, BooleanSupplier isCopying) {
    this.intent = intent;
    this.environment = factory.environment();
    this.hosts = factory.hosts();
    this.progress = progress;
    this.isCopying = isCopying;
    this.store = factory.store().openSibling();
    this.hotRows =
        new HotRowDetector(
            Namespaces.getWork(intent.tableId(), intent.targetVersion()),
            Namespaces.getIncoming(intent.tableId(), intent.targetVersion()));
    this.sampling =
        new PeriodicTask(
            "load sampling of change " + intent.changeId(), SAMPLE_INTERVAL, this::takeSample);
  }

  /** Idempotent. */
  void startSampling() {
    if (!started.getAndSet(true)) {
      sampling.start();
    }
  }

  /** Returns null before the first sample, and for a change whose moves are fixed. */
  @Nullable BuildLoad getLoad() {
    return load;
  }

  Optional<String> describeHotRows() {
    return Optional.ofNullable(slowedTableName)
        .map("builds whose snapshots slow the updates of hot rows in \"%s\""::formatted);
  }

  private void takeSample() throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    boolean isBuilding = isCopying.getAsBoolean() && !progress.get().ready();
    // A short change needs no further connection.
    slowedTableName =
        isBuilding && sampleCount++ > 0
            ? store.callWithConnection(hotRows::findSlowedTable).orElse(null)
            : null;
    if (intent.plan().isScheduled() && isCopying.getAsBoolean()) {
      load = store.callWithConnection(this::measureLoad);
    }
    long delayNanos =
        (System.nanoTime() - startNanos) * INTERVAL_TO_SAMPLE_RATIO - SAMPLE_INTERVAL.toNanos();
    Thread.sleep(Duration.ofNanos(Math.clamp(delayNanos, 0, MAX_SAMPLE_DELAY.toNanos())));
  }

  private BuildLoad measureLoad(Connection connection) throws SQLException {
    if (Double.isNaN(bytesPerRow)) {
      List<PartitionSize> sizes =
          ChangeEstimator.readPartitionSizes(
              connection,
              TableLayout.ofManagedTable(
                  intent.tableId(), intent.tableName(), intent.targetVersion()));
      long rowCount = sizes.stream().mapToLong(PartitionSize::rowCount).sum();
      bytesPerRow =
          rowCount == 0
              ? 0
              : sizes.stream().mapToDouble(PartitionSize::totalBytes).sum() / rowCount;
    }
    Map<Long, Double> rates = measureWriteRates(connection);
    return new BuildLoad(
        hosts.get(),
        Runtime.getRuntime().availableProcessors(),
        StealMonitor.INSTANCE.getStolenShare(),
        rates.values().stream().mapToDouble(Double::doubleValue).sum(),
        rates.entrySet().stream()
            .sorted(Map.Entry.<Long, Double>comparingByValue().reversed())
            .limit(MAX_REPORTED_PARTITION_COUNT)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        environment.getBulkDiskBytes(),
        bytesPerRow,
        findObstacle());
  }

  /** Returns the writes per second of each partition that had any, by id. */
  private Map<Long, Double> measureWriteRates(Connection connection) throws SQLException {
    Map<Long, Long> counts = PartitionMeter.readWriteCounts(connection);
    long nowNanos = System.nanoTime();
    Map<Long, Double> rates = new HashMap<>();
    counts.forEach(
        (partitionId, count) -> {
          long addedCount = count - writeCounts.getOrDefault(partitionId, count);
          if (addedCount > 0) {
            rates.put(partitionId, addedCount * 1e9 / (nowNanos - sampleNanos));
          }
        });
    writeCounts = counts;
    sampleNanos = nowNanos;
    return rates;
  }

  private BuildLoad.@Nullable Obstacle findObstacle() {
    if (!DiskGuard.describesShortage(progress.get().waitingFor())) {
      spaceAvailableNanos = System.nanoTime();
    }
    if (System.nanoTime() - spaceAvailableNanos > MIN_DISK_WAIT.toNanos()) {
      return BuildLoad.Obstacle.DISK_SPACE;
    }
    return slowedTableName == null ? null : BuildLoad.Obstacle.HOT_ROWS;
  }

  @Override
  public void close() {
    sampling.close();
    try {
      store.close();
    } catch (SQLException failure) {
      LOG.debug("change={} cannot close the connection of its samples", intent.changeId(), failure);
    }
  }
}
