package dev.lockstep.postgres.change.build;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.replay.LogReplayer;
import dev.lockstep.postgres.change.build.replay.SuspendedPartitions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the finished partitions of one change caught up, and measures their backlog. A method that
 * replays requires {@link BuildScheduler#runExclusively}.
 */
public final class ReplayScheduler {
  private static final Duration MIN_REPLAY_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_REPLAY_INTERVAL = Duration.ofMillis(500);

  /** A larger round is a burst of WAL and processor use that delays client commits. */
  private static final long TARGET_ENTRIES_PER_ROUND = 2_500;

  private static final int MAX_REPLAY_THREAD_COUNT = 6;

  /** A quiet shard replays on few connections, because a new backend costs more than it saves. */
  private static final long ENTRIES_PER_REPLAY_THREAD = 100;

  /** The share of the 1 s stall limit that Prepare's lock wait leaves to the last replay. */
  private static final Duration MAX_READY_DRAIN_TIME = Duration.ofMillis(300);

  /** A round that runs longer is blocked, and its measurement of the backlog is outdated. */
  private static final Duration MAX_READY_ROUND_TIME = Duration.ofSeconds(2);

  private final BuildContext context;
  private final SuspendedPartitions suspended;
  private final Collection<LocalBuild> builds;
  private volatile boolean awaitsFirstRound;

  /** The start of the oldest round that has not succeeded yet. */
  private volatile @Nullable Long roundStartNanos;

  private long lastBacklog;
  private long lastReplayNanos = System.nanoTime() - MAX_REPLAY_INTERVAL.toNanos();
  private long lastFullPollNanos = lastReplayNanos;
  private long replayIntervalNanos = MAX_REPLAY_INTERVAL.toNanos();

  /** {@code builds} is a thread-safe view of the change's current builds. */
  ReplayScheduler(
      BuildContext context, SuspendedPartitions suspended, Collection<LocalBuild> builds) {
    this.context = context;
    this.suspended = suspended;
    this.builds = builds;
  }

  /** Marks the measured backlog as outdated until the next round has succeeded. */
  void invalidateBacklog() {
    awaitsFirstRound = true;
  }

  /** Shortens the interval, because the write rate of a newly finished partition is unknown. */
  void recordFinishedBuild() {
    replayIntervalNanos = Math.min(replayIntervalNanos, MAX_REPLAY_INTERVAL.toNanos() / 4);
  }

  long getNanosUntilNextRound() {
    return lastReplayNanos + replayIntervalNanos - System.nanoTime();
  }

  /** Runs a round if one is due, and adapts the interval to the replayed weight. */
  void replayIfDue(BooleanSupplier shouldYield) throws SQLException, InterruptedException {
    long elapsedNanos = System.nanoTime() - lastReplayNanos;
    if (elapsedNanos >= replayIntervalNanos) {
      lastReplayNanos += elapsedNanos;
      replayIntervalNanos =
          Math.clamp(
              elapsedNanos
                  / Math.max(1, replayFinishedPartitions(shouldYield))
                  * TARGET_ENTRIES_PER_ROUND,
              MIN_REPLAY_INTERVAL.toNanos(),
              // A round that an open writer kept from copying says nothing about the write rate.
              Math.min(MAX_REPLAY_INTERVAL.toNanos(), replayIntervalNanos * 3 / 2));
    }
  }

  /** Describes the replay backlog that keeps Prepare from succeeding. */
  Optional<String> findBacklogWait(boolean buildsComplete) {
    if (awaitsFirstRound && buildsComplete) {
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

  /** Returns the finished partitions, least written first. */
  public List<LogReplayer> listReplayersByWriteRate() {
    return listReplayers().stream()
        .sorted(
            Comparator.comparingLong((LogReplayer replayer) -> replayer.getBacklogWeight())
                .thenComparingLong(LogReplayer::getReplayedWeight))
        .toList();
  }

  private List<LogReplayer> listReplayers() {
    return builds.stream().filter(LocalBuild::isReady).map(LocalBuild::getReplayer).toList();
  }

  /**
   * Runs one round of each of {@code replayers} that has a backlog, the busiest first, and returns
   * the sum of their weights.
   */
  public long replayPartitions(List<LogReplayer> replayers, BooleanSupplier shouldYield)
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
  public SQLException handleReplayFailure(LogReplayer replayer, SQLException failure) {
    String name = replayer.getTables().name();
    return suspended.trySuspend(context, replayer.getTables(), failure)
        ? new SQLException(
            "partition " + name + " has an invalid row", SqlState.SERIALIZATION_FAILURE)
        : BuildFailures.addPartitionName(name, failure);
  }

  /** Polls the idle partitions less often than the busy ones, because there can be thousands. */
  private long replayFinishedPartitions(BooleanSupplier shouldYield)
      throws SQLException, InterruptedException {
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
    replayPartitions(polled, shouldYield);
    roundStartNanos = null;
    awaitsFirstRound = false;
    return polled.stream().mapToLong(LogReplayer::getReplayedWeight).sum() - previousWeight;
  }
}
