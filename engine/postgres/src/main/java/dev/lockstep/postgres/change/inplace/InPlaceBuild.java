package dev.lockstep.postgres.change.inplace;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.BuildProgress.Failure;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.SwapBlockerMonitor;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.context.BuildFailures.ResumableWork;
import dev.lockstep.postgres.change.cutover.TableHosting;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import dev.lockstep.postgres.change.plan.ChangeEstimator.PartitionSize;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The background work of an in-place change: it keeps the plan current, adds the hidden columns,
 * builds the indexes, validates the constraints, and decides whether the shard is ready to vote.
 * Thread-safe; rounds synchronize on the instance.
 */
final class InPlaceBuild {
  private static final ResumableWork NO_WORK = () -> {};
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A retention lasts for days, and each round reads pg_locks, which delays clients. */
  private static final Duration RETENTION_POLL_INTERVAL = Duration.ofSeconds(2);

  /** Concurrent builds wait for old snapshots, and concurrent drops for every reader. */
  private static final String QUERY_SNAPSHOT_HOLDER =
      """
      SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity LEFT JOIN pg_stat_progress_create_index USING (pid)
      WHERE application_name = current_setting('application_name') AND wait_event = 'virtualxid'
        AND coalesce(phase = 'waiting for old snapshots', true)
      """;

  /** The search of one partition for rows that violate a constraint which is not yet added. */
  private record Scan(long partitionOid, EarlyCheck check) {}

  private final InPlacePlanner planner;
  private final ChangeConnections connections;
  private final TemporaryIndexes indexes;
  private final EarlyObjects earlyObjects;
  private final Throttle throttle;
  private final BuildFailures failures;
  private final IndexScheduler scheduler;
  private final TableHosting hosting;
  private final SwapBlockerMonitor blockers;
  private final Semaphore roundRequested = new Semaphore(0);
  private final AtomicBoolean started = new AtomicBoolean();
  private final AtomicBoolean retaining = new AtomicBoolean();
  private final Thread thread;

  /** The scans that have found no violation. A new plan does not repeat them. */
  private final Set<Scan> passedScans = ConcurrentHashMap.newKeySet();

  private volatile @Nullable InPlacePlan plan;
  private volatile boolean ready;
  private volatile @Nullable String waitReason;

  // Used only by the background thread.
  private boolean columnsAdded;
  private boolean tasksScheduled;

  InPlaceBuild(
      InPlacePlanner planner,
      TemporaryIndexes indexes,
      EarlyObjects earlyObjects,
      Throttle throttle,
      BuildFailures failures,
      TableHosting hosting) {
    this.planner = planner;
    this.connections = indexes.connections();
    this.indexes = indexes;
    this.earlyObjects = earlyObjects;
    this.throttle = throttle;
    this.failures = failures;
    this.scheduler = new IndexScheduler(throttle, connections, failures, roundRequested::release);
    this.hosting = hosting;
    this.blockers = hosting.createBlockerMonitor(Strategy.IN_PLACE);
    this.thread =
        Thread.ofVirtual()
            .name("build-" + planner.layout().workNamespace())
            .unstarted(this::runUntilStopped);
  }

  void startBuild() {
    if (!started.getAndSet(true)) {
      thread.start();
    }
  }

  /** Ends the background work permanently. */
  void stopBuild() {
    if (started.getAndSet(true)) {
      ParallelTasks.stopThreads(List.of(thread));
    }
  }

  void setControls(ChangeControls controls) {
    throttle.setControls(controls);
    if (retaining.getAndSet(planner.plan().reversal() != null && controls.postponed())
        && !controls.postponed()) {
      roundRequested.release();
    }
  }

  BuildProgress getProgress() {
    Failure failure = failures.getPermanentFailure();
    return new BuildProgress(
        failure == null && ready,
        failure,
        Optional.ofNullable(waitReason)
            .or(earlyObjects.locks()::findWait)
            .or(throttle::findWait)
            .or(failures::findRetryReason)
            .or(throttle::findGrantLimit)
            .orElse(null),
        scheduler.getPartitionStates());
  }

  /**
   * Returns the plan, after checking that the swap would find exactly the planned indexes.
   *
   * @throws SQLException with state 55000 otherwise
   */
  synchronized InPlacePlan verifyPlan(Connection connection)
      throws SQLException, InterruptedException {
    InPlacePlan current = plan;
    if (current != null && getProgress().ready()) {
      Map<String, Boolean> expected =
          current.indexes().stream()
              .collect(Collectors.toMap(PartitionIndex::temporaryName, _ -> true));
      List<String> outgoingNames = planner.readOutgoingNames(connection);
      if (planner.isCurrent(connection, current)
          && indexes.readValidity(connection, outgoingNames).equals(expected)
          && outgoingNames.containsAll(earlyObjects.readUnvalidatedPartitions())) {
        if (current.hasNewDependencies()) {
          // DDL that preceded the dependency table may have committed since.
          planner.checkPartitions(connection);
        }
        blockers.checkUnblocked(connection, planner.getLockMode(), waitsForClients());
        return current;
      }
      invalidatePlan();
    }
    throw new SQLException(
        "the in-place change of table \"%s\" is not ready".formatted(planner.layout().tableName()),
        SqlState.NOT_IN_PREREQUISITE_STATE);
  }

  /** See {@link SwapBlockerMonitor#awaitOpenTransactions}. */
  void awaitReaders() throws SQLException, InterruptedException {
    if (ready && planner.excludesReaders()) {
      connections.callWithConnection(
          connection -> {
            blockers.awaitOpenTransactions(connection, planner.getLockMode());
            return true;
          });
    }
  }

  /** Returns the hosting's policy, or one that terminates long transactions if they never cease. */
  LockPolicy selectSwapPolicy(Connection connection) throws SQLException {
    if (!hosting.getInPlaceLockPolicy().equals(LockPolicy.TERMINATE_QUERIES)) {
      // A restarted agent has only the samples of its blocked swaps.
      var _ = blockers.findWait(connection, planner.getLockMode(), true);
      if (blockers.hasRecurringTransactions()) {
        return LockPolicy.terminateAfter(Duration.ZERO);
      }
    }
    return hosting.getInPlaceLockPolicy();
  }

  /**
   * Stops the builds whose names match {@code filter}, and runs {@code work}, which adds or removes
   * those partitions.
   */
  synchronized void modifyPartitions(Predicate<String> filter, ResumableWork work)
      throws SQLException, InterruptedException {
    invalidatePlan();
    scheduler.stopBuilds(filter);
    work.run();
  }

  private void invalidatePlan() {
    ready = false;
    plan = null;
  }

  private void runUntilStopped() {
    failures.runWithRetries(
        () -> {
          while (failures.getPermanentFailure() == null) {
            runRound().run();
            Duration interval = ready && retaining.get() ? RETENTION_POLL_INTERVAL : POLL_INTERVAL;
            var _ = roundRequested.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS);
          }
        });
    synchronized (this) {
      scheduler.stopBuilds(_ -> true);
      waitReason = null;
    }
  }

  /** Returns the work that can wait long for a lock, and so must not delay a new partition. */
  private synchronized ResumableWork runRound() throws SQLException, InterruptedException {
    // While the vote stands, each partition change maintains the indexes itself.
    if (connections.callWithConnection(
        new VoteRecord(planner.layout(), planner::isSource)::isWritten)) {
      return NO_WORK;
    }
    if (plan == null) {
      connections.runInTransaction(Durability.ASYNCHRONOUS, hosting::checkPreviousChange);
      if (!tryDropObsoleteIndexes()) {
        waitReason = "long transactions that use an index of an earlier change to end";
        return NO_WORK;
      }
      plan = connections.callInTransaction(Durability.ASYNCHRONOUS, planner::planPartitions);
      tasksScheduled = false;
    }
    InPlacePlan current = requireNonNull(plan);
    if (!columnsAdded) {
      return () -> addColumns(current);
    } else if (!tasksScheduled) {
      scheduleTasks(current);
    }
    // A second reading could report READY after the last scan, before the constraints exist.
    boolean complete = scheduler.isComplete();
    if (complete && earlyObjects.lacksChecks(current)) {
      scheduler.stopBuilds(_ -> true);
      tasksScheduled = false;
      waitReason = null;
      return () -> earlyObjects.addChecks(current);
    }
    throttle.getDiskGuard().checkReserve();
    updateReadiness(complete);
    return NO_WORK;
  }

  private void addColumns(InPlacePlan current) throws SQLException, InterruptedException {
    earlyObjects.protectDependencies(current);
    waitReason = "open write transactions to end";
    earlyObjects.publishMask(current);
    waitReason = null;
    earlyObjects.addColumns(current);
    columnsAdded = true;
    roundRequested.release();
  }

  private void updateReadiness(boolean complete) throws SQLException, InterruptedException {
    Optional<String> blockerWait =
        connections.callWithConnection(
            connection -> blockers.findWait(connection, planner.getLockMode(), waitsForClients()));
    if (complete) {
      waitReason = blockerWait.orElse(null);
      ready = blockerWait.isEmpty();
    } else {
      waitReason =
          connections
              .callWithConnection(
                  connection ->
                      Jdbc.queryOptional(
                          connection,
                          QUERY_SNAPSHOT_HOLDER,
                          row ->
                              "a transaction with an old snapshot to end (backend pid "
                                  + row.getLong(1)
                                  + ")"))
              .orElse(null);
    }
  }

  /** The vote waits for long queries, and for long writes unless the swap may terminate them. */
  private boolean waitsForClients() throws SQLException {
    return planner.excludesReaders()
        || !hosting.getInPlaceLockPolicy().equals(LockPolicy.TERMINATE_QUERIES);
  }

  /** The swap could otherwise attach an index that an aborted change has not yet dropped. */
  private boolean tryDropObsoleteIndexes() throws SQLException, InterruptedException {
    try {
      indexes.dropIndexes(name -> !indexes.isOwnIndex(name));
      return true;
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure)) {
        throw failure;
      }
      return false;
    }
  }

  /**
   * Rows are checked once before their constraint is added, so that a rule which they already
   * violate never rejects a write.
   */
  private void scheduleTasks(InPlacePlan current) throws SQLException, InterruptedException {
    List<PartitionSize> sizes =
        connections.callWithConnection(
            connection -> ChangeEstimator.readPartitionSizes(connection, planner.layout()));
    Map<String, Boolean> validity =
        connections.callWithConnection(connection -> indexes.readValidity(connection, List.of()));
    boolean checksAdded = !earlyObjects.lacksChecks(current);
    Set<String> unvalidatedNames = Set.copyOf(earlyObjects.readUnvalidatedPartitions());
    Map<String, Long> oids =
        current.partitions().stream()
            .collect(Collectors.toMap(RelationDefinition::name, RelationDefinition::oid));
    scheduler.startBuilds(
        current,
        sizes,
        name ->
            Stream.concat(
                    current.checks().stream()
                        .map(check -> new Scan(requireNonNull(oids.get(name)), check))
                        .filter(
                            scan ->
                                checksAdded
                                    ? unvalidatedNames.contains(name)
                                    : !passedScans.contains(scan))
                        .map(scan -> createScanTask(name, scan, checksAdded)),
                    current.getIndexes(name).stream()
                        .filter(index -> !validity.getOrDefault(index.temporaryName(), false))
                        .map(this::createIndexTask))
                .toList());
    tasksScheduled = true;
  }

  private IndexScheduler.Task createScanTask(String partitionName, Scan scan, boolean isAdded) {
    return new IndexScheduler.Task(
        false,
        (_, _) -> {
          earlyObjects.scanPartition(partitionName, scan.check(), isAdded);
          passedScans.add(scan);
        });
  }

  private IndexScheduler.Task createIndexTask(PartitionIndex index) {
    return new IndexScheduler.Task(
        true, (_, workerCount) -> indexes.buildIndex(index, workerCount));
  }
}
