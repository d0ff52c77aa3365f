package dev.lockstep.postgres.change.build;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.adopted.ddl.RemovedChecks;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.context.BuildFailures.ResumableWork;
import dev.lockstep.postgres.change.build.context.UpdateRate;
import dev.lockstep.postgres.change.build.context.WindowLogLimit;
import dev.lockstep.postgres.change.build.replay.SuspendedPartitions;
import dev.lockstep.postgres.change.capture.CaptureLifecycle;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Owns the threads that build the partitions of one change, and runs the rounds of its {@link
 * BuildAdmission}, {@link ReplayScheduler} and {@link FinalMaintenance} under one lock.
 *
 * <p>One thread runs {@link #runUntilInterrupted}; each running build has its own virtual thread.
 * The other methods may be called from any thread.
 */
public final class BuildScheduler {
  private final BuildContext context;
  private final BuildFailures failures;
  private final SuspendedPartitions suspended;
  private final RemovedChecks removedChecks;
  private final UpdateRate updateRate;
  private final ReplayScheduler replay;
  private final FinalMaintenance finalMaintenance;
  private final Map<String, LocalBuild> builds = new ConcurrentHashMap<>();
  private final Set<LocalBuild> rejectedBuilds = ConcurrentHashMap.newKeySet();
  private final Semaphore phaseChanges = new Semaphore(0);
  private final ReentrantLock roundLock = new ReentrantLock(true);
  private volatile boolean loaded;

  // Guarded by roundLock.
  private final Map<LocalBuild, Thread> threads = new HashMap<>();
  private final BuildAdmission admission;
  private boolean partitionsChanged = true;
  private boolean initialized;

  public BuildScheduler(
      BuildContext context,
      BuildFailures failures,
      SuspendedPartitions suspended,
      RemovedChecks removedChecks,
      List<Partition> catalogPartitions) {
    this.context = context;
    this.failures = failures;
    this.suspended = suspended;
    this.removedChecks = removedChecks;
    this.updateRate = new UpdateRate(context.connections());
    this.admission = new BuildAdmission(context, updateRate, catalogPartitions, threads.keySet());
    this.replay = new ReplayScheduler(context, suspended, builds.values());
    this.finalMaintenance = new FinalMaintenance(context, failures);
  }

  public BuildContext getContext() {
    return context;
  }

  public ReplayScheduler getReplayScheduler() {
    return replay;
  }

  List<PartitionTables> listPartitions() {
    return builds.values().stream().map(LocalBuild::getTables).toList();
  }

  public boolean isReady() {
    return finalMaintenance.isComplete() && arePartitionsReady();
  }

  private boolean arePartitionsReady() {
    return loaded && builds.values().stream().allMatch(LocalBuild::isReady);
  }

  /** Describes the invalid rows or the replay backlog that keep Prepare from succeeding. */
  public Optional<String> findVoteWait() {
    return suspended.findWait().or(() -> replay.findBacklogWait(isReady()));
  }

  /** See {@link LocalBuild#findUpdateConflict}. */
  public Optional<String> findUpdateConflict() {
    return builds.values().stream().flatMap(build -> build.findUpdateConflict().stream()).findAny();
  }

  public Map<String, PartitionState> getPartitionStates() {
    return builds.entrySet().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                Map.Entry::getKey,
                entry ->
                    entry
                        .getValue()
                        .getState()
                        .withInvalidRows(suspended.listInvalidRows(entry.getKey()))));
  }

  /** Runs until an interrupt or a permanent failure, and stops every build before it returns. */
  public void runUntilInterrupted() {
    replay.invalidateBacklog();
    failures.runWithRetries(
        () -> {
          while (failures.getPermanentFailure() == null) {
            runExclusively(
                new DirectPartitionDdl(context)
                    .addRetry(this::listPartitions, removedChecks.addRetry(this::runRound)));
            var _ = phaseChanges.tryAcquire(replay.getNanosUntilNextRound(), TimeUnit.NANOSECONDS);
            phaseChanges.drainPermits();
          }
        });
    roundLock.lock();
    try {
      stopBuilds(List.copyOf(threads.keySet()));
      suspended.stopScans(_ -> true);
      finalMaintenance.stopAnalysis();
    } finally {
      roundLock.unlock();
    }
  }

  /** Runs {@code work} while no build starts and no finished partition is replayed. */
  public void runExclusively(ResumableWork work) throws SQLException, InterruptedException {
    roundLock.lockInterruptibly();
    try {
      if (partitionsChanged) {
        loadPartitions();
      }
      work.run();
    } finally {
      roundLock.unlock();
    }
  }

  /**
   * Stops the builds whose names match {@code filter}, and runs {@code work}, which adds or removes
   * those partitions.
   */
  public void modifyPartitions(Predicate<String> filter, ResumableWork work)
      throws SQLException, InterruptedException {
    runExclusively(
        () -> {
          partitionsChanged = true;
          stopBuilds(
              threads.keySet().stream()
                  .filter(build -> filter.test(build.getTables().name()))
                  .toList());
          suspended.stopScans(filter);
          work.run();
          loadPartitions();
        });
  }

  private void runRound() throws SQLException, InterruptedException {
    context.throttle().getDiskGuard().checkReserve();
    new DirectPartitionDdl(context).followPartitions(this);
    if (!initialized) {
      initializeBuilds();
      initialized = true;
    }
    if (threads.keySet().removeIf(LocalBuild::isReady)) {
      replay.recordFinishedBuild();
    }
    threads.keySet().removeIf(rejectedBuilds::remove);
    startBuilds();
    if (arePartitionsReady()) {
      finalMaintenance.startRemainingSteps();
    }
    replay.replayIfDue(roundLock::hasQueuedThreads);
  }

  private void initializeBuilds() throws SQLException, InterruptedException {
    Checkpoints.Stage stage =
        context
            .connections()
            .callInTransaction(
                Durability.ASYNCHRONOUS,
                new CaptureLifecycle(context.layout(), context.checkpoints())::upgradeAndLockStage);
    finalMaintenance.recordStage(stage);
    EmptyPartitions.capturePartitions(context);
    context.throttle().sampleLoad();
    boolean predecessorsStarted = true;
    for (LocalBuild build : listWaitingBuilds()) {
      if (!admission.isSmall(build)) {
        build.detachEarly();
      }
      predecessorsStarted =
          predecessorsStarted && !admission.isSmall(build) && tryStartBuild(build);
    }
  }

  private void loadPartitions() throws SQLException, InterruptedException {
    List<PartitionCheckpoint> checkpoints =
        context.connections().callWithConnection(context.checkpoints()::readPartitions);
    admission.sampleSizes();
    if (!loaded) {
      finalMaintenance.loadAnalysisState();
    }
    Set<PartitionTables> current =
        checkpoints.stream().map(PartitionCheckpoint::tables).collect(Collectors.toSet());
    builds.values().removeIf(build -> !current.contains(build.getTables()));
    for (PartitionCheckpoint checkpoint : checkpoints) {
      builds.computeIfAbsent(
          checkpoint.tables().name(),
          _ ->
              new LocalBuild(
                  context,
                  checkpoint,
                  admission.getSize(checkpoint.tables()).rowCount(),
                  updateRate));
    }
    partitionsChanged = false;
    loaded = true;
  }

  private void startBuilds() throws SQLException, InterruptedException {
    if (admission.isSampleDue() && !isReady()) {
      admission.sampleSizes();
      checkLogSizes();
    }
    for (LocalBuild build : listWaitingBuilds()) {
      if (!tryStartBuild(build)) {
        return;
      }
    }
  }

  private void checkLogSizes() throws SQLException, InterruptedException {
    if (!context.throttle().waitsForWindow()) {
      return;
    }
    for (LocalBuild build : builds.values()) {
      if (build.getPhase() != PartitionPhase.PENDING && !build.isReady()) {
        context
            .connections()
            .runInTransaction(
                Durability.ASYNCHRONOUS,
                connection ->
                    WindowLogLimit.checkLog(connection, build.getTables(), context.throttle()));
      }
    }
  }

  /** Returns the builds that are not running, in the order in which they should start. */
  private List<LocalBuild> listWaitingBuilds() {
    return builds.values().stream()
        .filter(build -> !build.isReady() && !threads.containsKey(build))
        .filter(build -> !suspended.isSuspended(build.getTables().name()))
        .sorted(admission.getStartOrder())
        .toList();
  }

  private boolean tryStartBuild(LocalBuild build) {
    if (!admission.canStart(build)
        || (build.getPhase() == PartitionPhase.PENDING && context.throttle().waitsForWindow())) {
      return false;
    }
    long requiredBytes = admission.getSize(build.getTables()).totalBytes();
    threads.put(
        build,
        Thread.ofVirtual()
            .name("build-" + build.getTables().name())
            .start(() -> runBuild(build, requiredBytes)));
    return true;
  }

  /** The capture starts only if {@code requiredBytes} fit, because its log grows during a wait. */
  private void runBuild(LocalBuild build, long requiredBytes) {
    failures.runWithRetries(
        () -> {
          if (build.getState().phase() == PartitionPhase.PENDING) {
            context.throttle().getDiskGuard().awaitSpace(requiredBytes);
          }
          try {
            new DirectPartitionDdl(context)
                .addRetry(
                    () -> List.of(build.getTables()),
                    removedChecks.addRetry(() -> build.buildPartition(phaseChanges::release)))
                .run();
          } catch (SQLException failure) {
            if (!suspended.trySuspend(context, build.getTables(), failure)) {
              throw BuildFailures.addPartitionName(build.getTables().name(), failure);
            }
            build.recordRejection();
            rejectedBuilds.add(build);
          }
        });
    phaseChanges.release();
  }

  private void stopBuilds(List<LocalBuild> stopped) {
    ParallelTasks.stopThreads(stopped.stream().map(threads::remove).toList());
    stopped.forEach(rejectedBuilds::remove);
  }
}
