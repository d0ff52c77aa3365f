package dev.lockstep.postgres.change.inplace;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.plan.ChangeEstimator.PartitionSize;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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
  private static final Duration WAIT_POLL_INTERVAL = Duration.ofMillis(200);

  /** Each build that waits for older snapshots keeps a connection. */
  private static final int MAX_WAITING_BUILD_COUNT = 16;

  private static final String QUERY_AWAITS_SNAPSHOTS =
      """
      SELECT count(*) > 0 FROM pg_stat_progress_create_index
      WHERE relid = ?::oid AND datname = current_database() AND phase = 'waiting for old snapshots'
      """;

  /** Work that reads a whole partition, and that is idempotent. */
  @FunctionalInterface
  interface Scan {
    void run(PartitionSize size, int workerCount) throws SQLException, InterruptedException;
  }

  /** {@code isParallel} tells whether {@code scan} can use more than one worker. */
  record Task(boolean isParallel, Scan scan) {}

  private record Build(long partitionOid, Thread thread) {}

  /** The permit of one partition's build. One thread at a time uses it. */
  private final class Permit implements AutoCloseable {
    private final Semaphore buildPermits;
    private @Nullable Semaphore heldPermits;

    Permit(boolean isSmall) {
      buildPermits = isSmall ? smallBuildPermits : largeBuildPermits;
    }

    void acquirePermit() throws InterruptedException {
      if (!buildPermits.equals(heldPermits)) {
        close();
        buildPermits.acquire();
        heldPermits = buildPermits;
      }
    }

    /** Lets the next large partition start, unless too many are waiting. */
    void yieldPermit() {
      if (buildPermits.equals(largeBuildPermits) && waiterPermits.tryAcquire()) {
        close();
        heldPermits = waiterPermits;
      }
    }

    @Override
    public void close() {
      if (heldPermits != null) {
        heldPermits.release();
        heldPermits = null;
      }
    }
  }

  private final Throttle throttle;
  private final ChangeConnections connections;
  private final BuildFailures failures;
  private final Runnable completionListener;
  private final Semaphore smallBuildPermits = new Semaphore(1, true);
  private final Semaphore largeBuildPermits;
  private final Semaphore waiterPermits = new Semaphore(MAX_WAITING_BUILD_COUNT);
  private final Map<String, Build> builds = new HashMap<>();
  private final Map<String, PartitionState> states = new ConcurrentHashMap<>();

  IndexScheduler(
      Throttle throttle,
      ChangeConnections connections,
      BuildFailures failures,
      Runnable completionListener) {
    this.connections = connections;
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
    try (Permit permit = new Permit(size.totalBytes() <= SMALL_PARTITION_BYTES)) {
      permit.acquirePermit();
      long chargedRowCount = awaitRateLimit(name, size.rowCount());
      for (Task task : missing) {
        permit.acquirePermit();
        runTask(
            task,
            size,
            permit,
            () ->
                states.put(
                    name,
                    new PartitionState(PartitionPhase.INDEXING, chargedRowCount, size.rowCount())));
      }
    } catch (SQLException failure) {
      throw BuildFailures.addPartitionName(name, failure);
    }
    states.put(name, new PartitionState(PartitionPhase.READY, size.rowCount(), size.rowCount()));
    if (isComplete()) {
      completionListener.run();
    }
  }

  /**
   * A concurrent build ends with a wait for every older snapshot of the database, such as that of
   * an incoming partition's COPY. Its workers and its permit are free meanwhile.
   */
  private void runTask(Task task, PartitionSize size, Permit permit, Runnable startListener)
      throws SQLException, InterruptedException {
    long parallelRowCount = task.isParallel() ? size.rowCount() : 0;
    BlockingQueue<Integer> admission = new ArrayBlockingQueue<>(1);
    CountDownLatch finished = new CountDownLatch(1);
    ParallelTasks.runTasks(
        2,
        index -> {
          if (index == 0) {
            int workerCount = admission.take();
            startListener.run();
            throttle.runIsolated(() -> task.scan().run(size, workerCount));
            finished.countDown();
          } else if (throttle.runTask(
              Math.clamp(
                  parallelRowCount / MAX_ROWS_PER_WORKER,
                  1,
                  (throttle.getMaxWorkerCount() + 1) / 2),
              computeWorkerShare(parallelRowCount),
              workerCount -> {
                admission.put(workerCount);
                return awaitSnapshotWait(size.oid(), finished);
              })) {
            permit.yieldPermit();
          }
        });
  }

  /** Returns false if the task has {@code finished} instead. */
  private boolean awaitSnapshotWait(long partitionOid, CountDownLatch finished)
      throws InterruptedException {
    while (!finished.await(WAIT_POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
      try {
        if (connections.callWithConnection(
            connection ->
                Jdbc.queryOne(
                    connection, QUERY_AWAITS_SNAPSHOTS, row -> row.getBoolean(1), partitionOid))) {
          return true;
        }
      } catch (SQLException _) {
        // A refused connection must not cancel the build, which reports a server's failure itself.
      }
    }
    return false;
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
