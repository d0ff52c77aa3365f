package dev.lockstep.postgres.change.inplace;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import dev.lockstep.postgres.change.plan.ChangeEstimator.PartitionSize;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Runs the index builds and validation scans of every partition, largest first, as fast as the
 * throttle admits them. Each build has a virtual thread. {@link #getPartitionStates} and {@link
 * #isComplete} are thread-safe; the caller serializes the other methods.
 */
final class IndexScheduler {
  /** Partitions up to this size are indexed one at a time: a new backend costs more than each. */
  private static final long SMALL_PARTITION_BYTES = 1 << 20;

  /** A slower build holds its snapshot longer, which slows the updates of hot rows. */
  private static final long MAX_ROWS_PER_WORKER = 1_000_000;

  private static final Duration RATE_INTERVAL = Duration.ofMillis(100);

  /** Work that reads a whole partition, and that is idempotent. */
  @FunctionalInterface
  interface Scan {
    void run(PartitionSize size, int workerCount) throws SQLException, InterruptedException;
  }

  /** {@code isParallel} tells whether {@code scan} can use more than one worker. */
  record Task(boolean isParallel, Scan scan) {}

  private record Build(long partitionOid, Thread thread) {}

  private final Throttle throttle;
  private final BuildFailures failures;
  private final Runnable completionListener;
  private final Semaphore smallBuildPermits = new Semaphore(1, true);
  private final Semaphore largeBuildPermits;
  private final Map<String, Build> builds = new HashMap<>();
  private final Map<String, PartitionState> states = new ConcurrentHashMap<>();

  IndexScheduler(Throttle throttle, BuildFailures failures, Runnable completionListener) {

    this.throttle = throttle;
    this.failures = failures;
    this.completionListener = completionListener;
    this.largeBuildPermits = new Semaphore(throttle.getMaxWorkerCount(), true);
  }

  Map<String, PartitionState> getPartitionStates() {
    return Map.copyOf(states);
  }

  boolean isComplete() {
    return states.values().stream().allMatch(state -> state.phase() == PartitionPhase.READY);
  }

  /** Starts a build for each partition of {@code plan} that has tasks and no running build. */
  void startBuilds(
      InPlacePlan plan, List<PartitionSize> sizes, Function<String, List<Task>> tasksByPartition) {
    Map<Long, String> names =
        plan.partitions().stream()
            .collect(Collectors.toMap(RelationDefinition::oid, RelationDefinition::name));
    stopBuilds(name -> !names.containsKey(requireNonNull(builds.get(name)).partitionOid()));
    builds.values().removeIf(build -> !build.thread().isAlive());
    states.keySet().retainAll(names.values());
    List<Thread> threads = new ArrayList<>();
    for (PartitionSize size :
        sizes.stream()
            .sorted(Comparator.comparingLong(PartitionSize::totalBytes).reversed())
            .toList()) {
      String name = names.get(size.oid());
      if (name == null || builds.containsKey(name)) {
        continue;
      }
      List<Task> missing = tasksByPartition.apply(name);
      if (missing.isEmpty()) {
        states.put(
            name, new PartitionState(PartitionPhase.READY, size.rowCount(), size.rowCount()));
      } else {
        states.put(name, new PartitionState(PartitionPhase.PENDING, 0, size.rowCount()));
        threads.add(
            Thread.ofVirtual()
                .name("index-" + name)
                .unstarted(
                    () -> failures.runWithRetries(() -> buildPartition(name, size, missing))));
        builds.put(name, new Build(size.oid(), threads.getLast()));
      }
    }
    threads.forEach(Thread::start);
  }

  /** Stops the builds of the partitions whose names match {@code filter}. */
  void stopBuilds(Predicate<String> filter) {
    ParallelTasks.stopThreads(
        List.copyOf(builds.keySet()).stream()
            .filter(filter)
            .map(builds::remove)
            .map(Build::thread)
            .toList());
  }

  private void buildPartition(String name, PartitionSize size, List<Task> missing)
      throws SQLException, InterruptedException {
    Semaphore permits =
        size.totalBytes() <= SMALL_PARTITION_BYTES ? smallBuildPermits : largeBuildPermits;
    permits.acquire();
    try {
      long chargedRowCount = awaitRateLimit(name, size.rowCount());
      for (Task task : missing) {
        long parallelRowCount = task.isParallel() ? size.rowCount() : 0;
        throttle
            .getDiskGuard()
            .awaitSpace(parallelRowCount * ChangeEstimator.ESTIMATED_INDEX_ENTRY_BYTES);
        throttle.runTask(
            Math.clamp(
                parallelRowCount / MAX_ROWS_PER_WORKER, 1, (throttle.getMaxWorkerCount() + 1) / 2),
            computeWorkerShare(parallelRowCount),
            workerCount -> {
              states.put(
                  name,
                  new PartitionState(PartitionPhase.INDEXING, chargedRowCount, size.rowCount()));
              task.scan().run(size, workerCount);
              return true;
            });
      }
    } catch (SQLException failure) {
      throw BuildFailures.addPartitionName(name, failure);
    } finally {
      permits.release();
    }
    states.put(name, new PartitionState(PartitionPhase.READY, size.rowCount(), size.rowCount()));
    if (isComplete()) {
      completionListener.run();
    }
  }

  /**
   * An index build cannot be slowed down, so its rows are charged before it starts, in increments
   * that follow a changing limit. Returns the number of rows charged.
   */
  private long awaitRateLimit(String name, long rowCount) throws InterruptedException {
    long chargedRowCount = 0;
    while (chargedRowCount < rowCount && Double.isFinite(throttle.getRowBudget(RATE_INTERVAL))) {
      long increment =
          Math.clamp((long) throttle.getRowBudget(RATE_INTERVAL), 1, rowCount - chargedRowCount);
      throttle.awaitRowBudget(increment);
      chargedRowCount += increment;
      states.put(name, new PartitionState(PartitionPhase.INDEXING, chargedRowCount, rowCount));
    }
    return chargedRowCount;
  }

  /** Separate builds scale better than one parallel build, whose validation scan is serial. */
  private int computeWorkerShare(long rowCount) {
    long remainingRowCount =
        states.values().stream()
            .filter(state -> state.phase() != PartitionPhase.READY)
            .mapToLong(PartitionState::totalRows)
            .sum();
    return (int) (throttle.getMaxWorkerCount() * rowCount / Math.max(1, remainingRowCount));
  }
}
