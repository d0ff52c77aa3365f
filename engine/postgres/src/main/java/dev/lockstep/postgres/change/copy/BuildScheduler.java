package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.change.BuildProgress.PartitionState;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.copy.BuildFailures.ResumableWork;
import dev.lockstep.postgres.change.copy.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import dev.lockstep.postgres.change.plan.ChangeEstimator.PartitionSize;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds the partitions of one change, least written first, and keeps the finished ones caught up.
 *
 * <p>One thread runs {@link #runUntilInterrupted}; each running build has its own virtual thread.
 * The other methods may be called from any thread.
 */
final class BuildScheduler {
  private static final Duration MIN_REPLAY_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_REPLAY_INTERVAL = Duration.ofMillis(500);

  /** A larger round is a burst of WAL and processor use that delays client commits. */
  private static final long TARGET_ENTRIES_PER_ROUND = 2_500;

  private static final Duration WRITE_RATE_WINDOW = Duration.ofSeconds(1);
  private static final int MAX_REPLAY_THREAD_COUNT = 6;

  /** A quiet shard replays on few connections, because a new backend costs more than it saves. */
  private static final long ENTRIES_PER_REPLAY_THREAD = 100;

  /** The share of the 1 s stall limit that Prepare's lock wait leaves to the last replay. */
  private static final Duration MAX_READY_DRAIN_TIME = Duration.ofMillis(300);

  /** A round that runs longer is blocked, and its measurement of the backlog is outdated. */
  private static final Duration MAX_READY_ROUND_TIME = Duration.ofSeconds(2);

  private final BuildContext context;
  private final BuildFailures failures;
  private final SuspendedPartitions suspended;
  private final UpdateRate updateRate;
  private final Map<String, Long> lowerBounds;
  private final Map<String, PartitionBuild> builds = new ConcurrentHashMap<>();
  private final Set<PartitionBuild> rejectedBuilds = ConcurrentHashMap.newKeySet();
  private final Semaphore phaseChanges = new Semaphore(0);
  private final ReentrantLock roundLock = new ReentrantLock(true);
  private volatile boolean loaded;
  private volatile boolean awaitsFirstRound;

  /** The start of the oldest round that has not succeeded yet. */
  private volatile @Nullable Long roundStartNanos;

  private volatile boolean parentAnalyzed;
  private volatile boolean vacuumsComplete;

  // Guarded by roundLock.
  private final Map<PartitionBuild, Thread> threads = new HashMap<>();
  private final Map<Long, PartitionSize> sizes = new HashMap<>();
  private final Map<Long, Long> recentWriteCounts = new HashMap<>();
  private boolean partitionsChanged = true;
  private boolean initialized;
  private @Nullable Thread parentAnalysis;
  private long lastSizeSampleNanos;
  private long lastBacklog;
  private long lastReplayNanos = System.nanoTime() - MAX_REPLAY_INTERVAL.toNanos();
  private long lastFullPollNanos = lastReplayNanos;
  private long replayIntervalNanos = MAX_REPLAY_INTERVAL.toNanos();

  /**
   * Until write rates are measured, {@code catalogPartitions} with higher bounds count as busier.
   */
  BuildScheduler(
      BuildContext context,
      BuildFailures failures,
      SuspendedPartitions suspended,
      List<Partition> catalogPartitions) {
    this.lowerBounds =
        catalogPartitions.stream()
            .collect(Collectors.toMap(Partition::name, Partition::lowerBound));
    this.context = context;
    this.failures = failures;
    this.suspended = suspended;
    this.updateRate = new UpdateRate(context.connections());
  }

  BuildContext getContext() {
    return context;
  }

  boolean isReady() {
    return vacuumsComplete && parentAnalyzed && arePartitionsReady();
  }

  private boolean arePartitionsReady() {
    return loaded && builds.values().stream().allMatch(PartitionBuild::isReady);
  }

  /** Describes the invalid rows or the replay backlog that keep Prepare from succeeding. */
  Optional<String> findVoteWait() {
    return suspended.findWait().or(this::findBacklogWait);
  }

  private Optional<String> findBacklogWait() {
    if (awaitsFirstRound && isReady()) {
      return Optional.of("the first measurement of the replay backlog");
    }
    Duration drainTime = Duration.ZERO;
    long weight = 0;
    for (LogReplayer replayer : listReplayers()) {
      drainTime = drainTime.plus(replayer.estimateDrainTime());
      weight += replayer.getBacklogWeight();
    }
    Long startNanos = roundStartNanos;
    return drainTime.compareTo(MAX_READY_DRAIN_TIME) > 0
            || (startNanos != null
                && System.nanoTime() - startNanos > MAX_READY_ROUND_TIME.toNanos())
        ? Optional.of("a replay backlog of " + weight + " writes to shrink")
        : Optional.empty();
  }

  Map<String, PartitionState> getPartitionStates() {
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

  /** Returns the finished partitions, least written first. Requires {@link #runExclusively}. */
  List<LogReplayer> listReplayersByWriteRate() {
    return listReplayers().stream()
        .sorted(
            Comparator.comparingLong((LogReplayer replayer) -> replayer.getBacklogWeight())
                .thenComparingLong(LogReplayer::getReplayedWeight))
        .toList();
  }

  private List<LogReplayer> listReplayers() {
    return builds.values().stream()
        .filter(PartitionBuild::isReady)
        .map(PartitionBuild::getReplayer)
        .toList();
  }

  /** Runs until an interrupt or a permanent failure, and stops every build before it returns. */
  void runUntilInterrupted() {
    awaitsFirstRound = true;
    failures.runWithRetries(
        () -> {
          while (failures.getPermanentFailure() == null) {
            runExclusively(new DirectPartitionDdl(context).addRetry(this::runRound));
            long remainingNanos = lastReplayNanos + replayIntervalNanos - System.nanoTime();
            var _ = phaseChanges.tryAcquire(remainingNanos, TimeUnit.NANOSECONDS);
            phaseChanges.drainPermits();
          }
        });
    roundLock.lock();
    try {
      stopBuilds(List.copyOf(threads.keySet()));
      suspended.stopScans(_ -> true);
      if (parentAnalysis != null) {
        ParallelTasks.stopThreads(List.of(parentAnalysis));
      }
    } finally {
      roundLock.unlock();
    }
  }

  /** Runs {@code work} while no build starts and no finished partition is replayed. */
  void runExclusively(ResumableWork work) throws SQLException, InterruptedException {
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
   * Stops the build of {@code partitionName}, and runs {@code work}, which adds or drops that
   * partition.
   */
  void modifyPartition(String partitionName, ResumableWork work)
      throws SQLException, InterruptedException {
    runExclusively(
        () -> {
          partitionsChanged = true;
          stopBuilds(
              threads.keySet().stream()
                  .filter(build -> build.getTables().name().equals(partitionName))
                  .toList());
          suspended.stopScans(partitionName::equals);
          work.run();
          loadPartitions();
        });
  }

  /**
   * Runs one round of each of {@code replayers} that has a backlog, the busiest first, and returns
   * the sum of their weights. Requires {@link #runExclusively}.
   */
  long replayPartitions(List<LogReplayer> replayers, BooleanSupplier shouldYield)
      throws SQLException, InterruptedException {
    Queue<LogReplayer> pending =
        context
            .connections()
            .callWithConnection(
                connection -> LogReplayer.findPendingReplayers(connection, replayers))
            .stream()
            .sorted(Comparator.comparingLong(replayer -> -replayer.getBacklogWeight()))
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    AtomicLong weight = new AtomicLong();
    ParallelTasks.runTasks(
        Math.min(
            pending.size(),
            Math.clamp(lastBacklog / ENTRIES_PER_REPLAY_THREAD, 2, MAX_REPLAY_THREAD_COUNT)),
        _ -> {
          for (LogReplayer replayer = pending.poll(); replayer != null; replayer = pending.poll()) {
            try {
              weight.addAndGet(replayer.replayBacklog(shouldYield));
            } catch (SQLException failure) {
              throw handleReplayFailure(replayer, failure);
            }
          }
        });
    lastBacklog = weight.get();
    return lastBacklog;
  }

  /** Returns the exception to throw, which is transient if the partition is now suspended. */
  SQLException handleReplayFailure(LogReplayer replayer, SQLException failure) {
    String name = replayer.getTables().name();
    return suspended.trySuspend(name, failure)
        ? new SQLException(
            "partition " + name + " has an invalid row", SqlState.SERIALIZATION_FAILURE)
        : BuildFailures.addPartitionName(name, failure);
  }

  /** Polls the idle partitions less often than the busy ones, because there can be thousands. */
  private long replayFinishedPartitions() throws SQLException, InterruptedException {
    long nowNanos = System.nanoTime();
    boolean pollsAll =
        awaitsFirstRound || nowNanos - lastFullPollNanos >= MAX_REPLAY_INTERVAL.toNanos() / 2;
    if (pollsAll) {
      lastFullPollNanos = nowNanos;
    }
    roundStartNanos = Objects.requireNonNullElse(roundStartNanos, nowNanos);
    List<LogReplayer> polled =
        listReplayers().stream()
            .filter(replayer -> !suspended.isSuspended(replayer.getTables().name()))
            .filter(replayer -> pollsAll || replayer.getBacklogWeight() > 0)
            .toList();
    long previousWeight = polled.stream().mapToLong(LogReplayer::getReplayedWeight).sum();
    replayPartitions(polled, roundLock::hasQueuedThreads);
    roundStartNanos = null;
    awaitsFirstRound = false;
    return polled.stream().mapToLong(LogReplayer::getReplayedWeight).sum() - previousWeight;
  }

  private void runRound() throws SQLException, InterruptedException {
    context.throttle().checkFreeDisk(0);
    new DirectPartitionDdl(context).followPartitions(this);
    if (!initialized) {
      Checkpoints.Stage stage =
          context
              .connections()
              .callInTransaction(
                  Durability.ASYNCHRONOUS,
                  new CaptureLifecycle(context.layout(), context.checkpoints())
                      ::upgradeAndLockStage);
      vacuumsComplete = stage != Checkpoints.Stage.BUILDING;
      EmptyPartitions.capturePartitions(context);
      context.throttle().sampleLoad();
      boolean predecessorsStarted = true;
      for (PartitionBuild build : listWaitingBuilds()) {
        if (!isSmall(build)) {
          build.detachEarly();
        }
        predecessorsStarted = predecessorsStarted && !isSmall(build) && tryStartBuild(build);
      }
      initialized = true;
    }
    if (threads.keySet().removeIf(PartitionBuild::isReady)) {
      // The write rate of a newly finished partition is unknown.
      replayIntervalNanos = Math.min(replayIntervalNanos, MAX_REPLAY_INTERVAL.toNanos() / 4);
    }
    threads.keySet().removeIf(rejectedBuilds::remove);
    startBuilds();
    if (!vacuumsComplete && arePartitionsReady()) {
      new ShadowMaintenance(context).repeatIncompleteVacuums();
      vacuumsComplete = true;
    }
    if (vacuumsComplete && !parentAnalyzed && parentAnalysis == null && arePartitionsReady()) {
      parentAnalysis =
          Thread.ofVirtual()
              .name("analyze-parent")
              .start(() -> failures.runWithRetries(this::analyzeParent));
    }
    long elapsedNanos = System.nanoTime() - lastReplayNanos;
    if (elapsedNanos >= replayIntervalNanos) {
      lastReplayNanos += elapsedNanos;
      replayIntervalNanos =
          Math.clamp(
              elapsedNanos / Math.max(1, replayFinishedPartitions()) * TARGET_ENTRIES_PER_ROUND,
              MIN_REPLAY_INTERVAL.toNanos(),
              // A round that an open writer kept from copying says nothing about the write rate.
              Math.min(MAX_REPLAY_INTERVAL.toNanos(), replayIntervalNanos * 3 / 2));
    }
  }

  private void analyzeParent() throws SQLException, InterruptedException {
    new ShadowMaintenance(context).analyzeParent();
    parentAnalyzed = true;
  }

  private void loadPartitions() throws SQLException, InterruptedException {
    List<PartitionCheckpoint> checkpoints =
        context.connections().callWithConnection(context.checkpoints()::readPartitions);
    sampleSizes();
    if (!loaded) {
      parentAnalyzed = !new ShadowMaintenance(context).requiresParentAnalysis();
      context
          .throttle()
          .checkFreeDisk(
              checkpoints.stream()
                  .filter(checkpoint -> checkpoint.phase() == PartitionPhase.PENDING)
                  .mapToLong(checkpoint -> getSize(checkpoint.tables()).totalBytes())
                  .sum());
    }
    Set<PartitionTables> current =
        checkpoints.stream().map(PartitionCheckpoint::tables).collect(Collectors.toSet());
    builds.values().removeIf(build -> !current.contains(build.getTables()));
    for (PartitionCheckpoint checkpoint : checkpoints) {
      builds.computeIfAbsent(
          checkpoint.tables().name(),
          _ ->
              new PartitionBuild(
                  context, checkpoint, getSize(checkpoint.tables()).rowCount(), updateRate));
    }
    partitionsChanged = false;
    loaded = true;
  }

  private void sampleSizes() throws SQLException, InterruptedException {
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
    return threads.keySet().stream()
        .mapToLong(build -> getSize(build.getTables()).totalBytes())
        .sum();
  }

  private void startBuilds() throws SQLException, InterruptedException {
    if (System.nanoTime() - lastSizeSampleNanos > WRITE_RATE_WINDOW.toNanos() && !isReady()) {
      sampleSizes();
    }
    for (PartitionBuild build : listWaitingBuilds()) {
      if (!tryStartBuild(build)) {
        return;
      }
    }
  }

  /** Returns the builds that are not running, in the order in which they should start. */
  private List<PartitionBuild> listWaitingBuilds() {
    return builds.values().stream()
        .filter(build -> !build.isReady() && !threads.containsKey(build))
        .filter(build -> !suspended.isSuspended(build.getTables().name()))
        .sorted(
            Comparator.comparing(
                    (PartitionBuild build) -> build.getState().phase() == PartitionPhase.PENDING)
                .thenComparingLong(
                    build -> recentWriteCounts.getOrDefault(build.getTables().oid(), 0L))
                .thenComparingLong(
                    build -> lowerBounds.getOrDefault(build.getTables().name(), Long.MAX_VALUE))
                .thenComparingLong(build -> build.getTables().oid()))
        .toList();
  }

  private boolean tryStartBuild(PartitionBuild build) {
    if (!canStart(build)) {
      return false;
    }
    threads.put(
        build,
        Thread.ofVirtual().name("build-" + build.getTables().name()).start(() -> runBuild(build)));
    return true;
  }

  /**
   * Small partitions run one at a time, because a new backend costs more than one of them does. Any
   * other partition starts when copy streams are free, unless the index builds are too far behind.
   */
  private boolean canStart(PartitionBuild build) {
    if (isSmall(build)) {
      return threads.keySet().stream().noneMatch(this::isSmall);
    }
    int streamCount = context.throttle().getStreamCount();
    long copyingCount =
        threads.keySet().stream()
            .filter(running -> !isSmall(running) && !running.isCopied())
            .count();
    return copyingCount * CopyStreams.USUAL_STREAMS_PER_PARTITION < streamCount
        && threads.size() <= streamCount + 2;
  }

  private boolean isSmall(PartitionBuild build) {
    return getSize(build.getTables()).totalBytes() <= PartitionBuild.SMALL_PARTITION_BYTES;
  }

  private PartitionSize getSize(PartitionTables partition) {
    return sizes.getOrDefault(partition.oid(), new PartitionSize(partition.oid(), 0, 0, 0));
  }

  private void runBuild(PartitionBuild build) {
    failures.runWithRetries(
        () -> {
          try {
            new DirectPartitionDdl(context)
                .addRetry(() -> build.buildPartition(phaseChanges::release))
                .run();
          } catch (SQLException failure) {
            if (!suspended.trySuspend(build.getTables().name(), failure)) {
              throw BuildFailures.addPartitionName(build.getTables().name(), failure);
            }
            build.recordRejection();
            rejectedBuilds.add(build);
          }
        });
    phaseChanges.release();
  }

  private void stopBuilds(List<PartitionBuild> stopped) {
    ParallelTasks.stopThreads(stopped.stream().map(threads::remove).toList());
    stopped.forEach(rejectedBuilds::remove);
  }
}
