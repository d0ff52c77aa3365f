package dev.lockstep.postgres.change.cutover;

import static java.util.stream.Collectors.joining;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections.Action;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.WriterLocks.LockedTransaction;
import dev.lockstep.postgres.change.build.BuildScheduler;
import dev.lockstep.postgres.change.build.ReplayScheduler;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.replay.LogReplayer;
import dev.lockstep.postgres.change.build.replay.ReplayFence;
import dev.lockstep.postgres.change.capture.CaptureLifecycle;
import dev.lockstep.postgres.change.capture.MirrorFunctions;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.Stage;
import dev.lockstep.postgres.change.shadow.ShadowHierarchy;
import dev.lockstep.postgres.change.shadow.ShadowIntegrity;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Switches a finished build from logging to mirroring. Writers wait only while the last few log
 * entries of a bounded number of partitions are replayed; everything else happens earlier. If that
 * backlog is too large and the key is preserved, the mirror starts first and the {@code
 * MirrorBackfill} follows. Otherwise one attempt blocks the writers for longer. Used once, while
 * the scheduler is excluded.
 */
public final class PrepareStep {
  private static final Duration BLOCKER_GRACE = Duration.ofSeconds(3);

  /** Well below the vote's timeout. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  /** Limits each statement that runs while writers wait. */
  private static final Duration LOCKED_STATEMENT_TIMEOUT = Duration.ofMillis(300);

  /** The largest backlog that is replayed while writers wait, unless it cannot be deferred. */
  private static final long MAX_LOCKED_WEIGHT = 10_000;

  /** A larger backlog would always exceed LOCKED_STATEMENT_TIMEOUT. */
  private static final long MAX_UNDEFERRABLE_WEIGHT = 50_000;

  /** Limits all statements of the one attempt that follows the failure of every shorter method. */
  private static final Duration LONG_ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

  /** A larger backlog would always exceed LONG_ATTEMPT_TIMEOUT. */
  private static final long MAX_LONG_ATTEMPT_WEIGHT = 500_000;

  /** The number of partitions that one lock switches. */
  private static final int GROUP_SIZE = 64;

  /** After this many consecutive lock timeouts, the vote takes over: it may end the blockers. */
  private static final int MAX_GROUP_FAILURE_COUNT = 8;

  /** The backlog cannot be replayed within the stall limit now. The build continues. */
  private static final class BacklogTooLargeException extends SQLException {
    private static final long serialVersionUID = 1;

    BacklogTooLargeException(String measurement) {
      super(
          "the replay backlog is too large for a cutover: " + measurement,
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  private final ReplayScheduler scheduler;
  private final BuildContext context;
  private final ShadowHierarchy hierarchy;
  private final BuildFailures failures;
  private final long startNanos = System.nanoTime();
  private boolean canDeferBacklog;
  private boolean catchUpBlocked;
  private boolean isLongAttempt;
  private @Nullable Long graceEndNanos;
  private @Nullable LogReplayer activeReplayer;

  public PrepareStep(BuildScheduler scheduler, ShadowHierarchy hierarchy, BuildFailures failures) {
    this.scheduler = scheduler.getReplayScheduler();
    this.context = scheduler.getContext();
    this.hierarchy = hierarchy;
    this.failures = failures;
  }

  /**
   * Mirrors every partition, and commits {@code hook} with the stage PREPARED.
   *
   * @throws SQLException with state 55000 if the backlog stays too large
   */
  public void prepareChange(TransactionHook hook) throws SQLException, InterruptedException {
    try {
      canDeferBacklog =
          context.connections().callWithConnection(context::getLineage).preservesKey();
      List<LogReplayer> remaining = mirrorQuietPartitions();
      int longAttempt = canDeferBacklog ? 3 : 2;
      int attempt = 1;
      while (true) {
        isLongAttempt = attempt == longAttempt;
        try {
          if (catchUpBlocked) {
            catchUpBlocked = false;
            catchUp(remaining, LogReplayer.CAUGHT_UP_WEIGHT, Long.MAX_VALUE);
          }
          if (attempt > 1 && canDeferBacklog) {
            remaining = mirrorAndBackfill(remaining);
          }
          mirrorAndVote(remaining, hook);
          return;
        } catch (BacklogTooLargeException failure) {
          if (attempt++ >= longAttempt && isExpired()) {
            throw failure;
          }
        } catch (ReplayFence.OutdatedFenceException failure) {
          activeReplayer = null;
          if (isExpired()) {
            throw failure;
          }
        }
      }
    } catch (SQLException failure) {
      if (activeReplayer == null) {
        throw failure;
      }
      // The search for the key runs after the rollback has released the writers.
      throw failures.recordIfPermanent(
          scheduler.handleReplayFailure(activeReplayer, activeReplayer.addRowKey(failure)));
    }
  }

  private void mirrorAndVote(List<LogReplayer> replayers, TransactionHook hook)
      throws SQLException, InterruptedException {
    if (replayers.isEmpty()) {
      context
          .locks()
          .runUnlocked(
              hook,
              connection -> {
                WriterLocks.lockDefinition(connection, context.layout().getLiveTable());
                recordVote(connection);
              });
      return;
    }
    runWithoutWriters(
        hook,
        connection -> {
          recordVote(connection);
          switchToMirroring(connection, replayers, getMaxLockedWeight());
        },
        connection -> replayRemainingEntries(connection, replayers));
  }

  /** Mirrors {@code replayers} whatever their backlog, and returns those that still have one. */
  private List<LogReplayer> mirrorAndBackfill(List<LogReplayer> replayers)
      throws SQLException, InterruptedException {
    runWithoutWriters(
        connection -> context.checkpoints().lockStage(connection, Set.of(Stage.BUILDING)),
        connection -> switchToMirroring(connection, replayers, Long.MAX_VALUE),
        connection -> deferRemainingEntries(connection, replayers));
    catchUp(replayers, 0, Long.MAX_VALUE);
    return context
        .connections()
        .callWithConnection(connection -> LogReplayer.findPendingReplayers(connection, replayers));
  }

  /** All attempts share one grace period. */
  private void runWithoutWriters(TransactionHook hook, Action beforeLock, Action underLock)
      throws SQLException, InterruptedException {
    if (graceEndNanos == null) {
      graceEndNanos = System.nanoTime() + BLOCKER_GRACE.toNanos();
    }
    context
        .locks()
        .runTransaction(
            new LockedTransaction(
                context.layout().getLiveTable(),
                "SHARE ROW EXCLUSIVE",
                Durability.LOCAL,
                hook,
                beforeLock,
                underLock),
            LockPolicy.terminateAfter(Duration.ofNanos(graceEndNanos - System.nanoTime())));
  }

  /**
   * Switches all but the busiest group of partitions, each group under its own lock. Returns the
   * partitions that still log, which include the groups that a writer held.
   */
  private List<LogReplayer> mirrorQuietPartitions() throws SQLException, InterruptedException {
    List<LogReplayer> logging =
        context
            .connections()
            .callInTransaction(
                Durability.ASYNCHRONOUS,
                connection -> {
                  new CaptureLifecycle(context.layout(), context.checkpoints())
                      .upgradeAndLockStage(connection);
                  return listUnfinishedReplayers(connection);
                });
    int quietCount = Math.max(0, logging.size() - GROUP_SIZE);
    Queue<List<LogReplayer>> groups =
        new ArrayDeque<>(
            logging.stream().limit(quietCount).gather(Gatherers.windowFixed(GROUP_SIZE)).toList());
    int failureCount = 0;
    while (!groups.isEmpty() && failureCount < MAX_GROUP_FAILURE_COUNT) {
      List<LogReplayer> group = groups.remove();
      if (tryMirrorGroup(group)) {
        failureCount = 0;
      } else {
        failureCount++;
        groups.add(group);
      }
    }
    return Stream.concat(groups.stream().flatMap(List::stream), logging.stream().skip(quietCount))
        .toList();
  }

  /** Returns the partitions that are not mirrored or await a backfill, least written first. */
  private List<LogReplayer> listUnfinishedReplayers(Connection connection) throws SQLException {
    List<LogReplayer> replayers = scheduler.listReplayersByWriteRate();
    Set<Long> mirroredOids = context.checkpoints().readMirroredOids(connection);
    Predicate<LogReplayer> isMirrored =
        replayer -> mirroredOids.contains(replayer.getTables().oid());
    List<LogReplayer> pending =
        LogReplayer.findPendingReplayers(
            connection, replayers.stream().filter(isMirrored).toList());
    return replayers.stream().filter(isMirrored.negate().or(pending::contains)).toList();
  }

  /** The vote commits later, which makes this transaction durable. */
  private boolean tryMirrorGroup(List<LogReplayer> group)
      throws SQLException, InterruptedException {
    String lock =
        group.stream()
            .map(replayer -> replayer.getTables().getLiveTable())
            .collect(joining(", ", "LOCK TABLE ", " IN "));
    try {
      context
          .connections()
          .runInTransaction(
              Durability.ASYNCHRONOUS,
              connection -> {
                Jdbc.execute(
                    connection,
                    WriterLocks.SET_LONG_LOCK_TIMEOUT + ";" + lock + "SHARE UPDATE EXCLUSIVE MODE");
                context.checkpoints().lockStage(connection, Set.of(Stage.BUILDING));
                switchToMirroring(connection, group, getMaxLockedWeight());
                Jdbc.execute(
                    connection,
                    "SET LOCAL statement_timeout = '40ms';" + lock + "SHARE ROW EXCLUSIVE MODE");
                replayRemainingEntries(connection, group);
              });
      return true;
    } catch (BacklogTooLargeException failure) {
      if (isExpired()) {
        throw failure;
      }
      return false;
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure) && !isCancellation(failure)) {
        throw failure;
      }
      activeReplayer = null;
      return false;
    }
  }

  private void recordVote(Connection connection) throws SQLException {
    context
        .checkpoints()
        .advanceStage(connection, Set.of(Stage.BUILDING, Stage.PREPARED), Stage.PREPARED);
    try {
      hierarchy.checkLiveDefinition(connection);
      new ShadowIntegrity(context.layout()).checkShadow(connection);
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
  }

  /**
   * Replaces the trigger functions, and then replays until the backlog is small. The replay runs on
   * other connections, which queue behind any statement that waits for the lock of {@code
   * connection}. PostgreSQL cannot detect that deadlock, so a lock timeout leaves the backlog to
   * {@code connection}.
   */
  private void switchToMirroring(Connection connection, List<LogReplayer> replayers, long maxWeight)
      throws SQLException, InterruptedException {
    try {
      new MirrorFunctions(context.layout(), context.getLineage(connection))
          .startMirroring(connection, replayers.stream().map(LogReplayer::getTables).toList());
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
    try {
      context
          .connections()
          .runWithShortLockTimeout(
              () -> catchUp(replayers, LogReplayer.CAUGHT_UP_WEIGHT, maxWeight));
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure)) {
        throw failure;
      }
      catchUpBlocked = true;
    }
  }

  /**
   * Replays until the backlog reaches {@code targetWeight}, or stops shrinking below {@code
   * maxWeight}.
   */
  private void catchUp(List<LogReplayer> replayers, long targetWeight, long maxWeight)
      throws SQLException, InterruptedException {
    long weight = Long.MAX_VALUE;
    while (weight > targetWeight) {
      long previousWeight = weight;
      try {
        weight = scheduler.replayPartitions(replayers, this::isExpired);
      } catch (SQLException failure) {
        throw failures.recordIfPermanent(failure);
      }
      if (weight >= previousWeight || isExpired()) {
        if (weight <= maxWeight) {
          return;
        }
        if (hasElapsed(BLOCKER_GRACE)) {
          throw createWeightFailure(weight);
        }
      }
    }
  }

  /**
   * In READ COMMITTED these statements see every write that committed during the lock wait. That
   * can be a bulk write, so the backlog is measured again.
   */
  private void replayRemainingEntries(Connection connection, List<LogReplayer> replayers)
      throws SQLException, InterruptedException {
    long lockNanos = System.nanoTime();
    runWithStatementTimeout(
        connection,
        () -> {
          List<LogReplayer> pending = LogReplayer.findPendingReplayers(connection, replayers);
          long weight = 0;
          for (LogReplayer replayer : pending) {
            weight += replayer.measureWeight(connection);
            if (weight > getMaxLockedWeight()) {
              throw createWeightFailure(weight);
            }
          }
          for (LogReplayer replayer : pending) {
            activeReplayer = replayer;
            if (isLongAttempt) {
              setStatementTimeout(
                  connection, LONG_ATTEMPT_TIMEOUT.minusNanos(System.nanoTime() - lockNanos));
            }
            replayer.replayAll(connection);
            replayer.removeTail(connection);
          }
          activeReplayer = null;
          if (!LogReplayer.findPendingReplayers(connection, pending).isEmpty()) {
            throw new SQLException(
                "a log has entries although writers are locked out",
                SqlState.SERIALIZATION_FAILURE);
          }
        });
  }

  private void deferRemainingEntries(Connection connection, List<LogReplayer> replayers)
      throws SQLException, InterruptedException {
    runWithStatementTimeout(
        connection,
        () -> {
          for (LogReplayer replayer : LogReplayer.findPendingReplayers(connection, replayers)) {
            replayer.deferBacklog(connection);
          }
        });
  }

  private void runWithStatementTimeout(Connection connection, BuildFailures.ResumableWork work)
      throws SQLException, InterruptedException {
    Duration timeout = isLongAttempt ? LONG_ATTEMPT_TIMEOUT : LOCKED_STATEMENT_TIMEOUT;
    setStatementTimeout(connection, timeout);
    try {
      context.connections().runWithShortLockTimeout(work::run);
    } catch (SQLException failure) {
      if (!isCancellation(failure)) {
        throw failure;
      }
      activeReplayer = null;
      throw new BacklogTooLargeException("its replay exceeded " + timeout.toMillis() + " ms");
    }
    Jdbc.execute(connection, "SET LOCAL statement_timeout = 0");
  }

  private static void setStatementTimeout(Connection connection, Duration timeout)
      throws SQLException {
    Jdbc.execute(connection, "SET LOCAL statement_timeout = " + Math.max(1, timeout.toMillis()));
  }

  private long getMaxLockedWeight() {
    if (canDeferBacklog) {
      return MAX_LOCKED_WEIGHT;
    }
    return isLongAttempt ? MAX_LONG_ATTEMPT_WEIGHT : MAX_UNDEFERRABLE_WEIGHT;
  }

  private boolean isExpired() {
    return hasElapsed(CATCH_UP_TIMEOUT);
  }

  private boolean hasElapsed(Duration duration) {
    return System.nanoTime() - startNanos >= duration.toNanos();
  }

  private static boolean isCancellation(SQLException failure) {
    return SqlState.QUERY_CANCELED.equals(failure.getSQLState());
  }

  private SQLException createWeightFailure(long weight) {
    return new BacklogTooLargeException(
        "it equals %d writes, and the limit is %d".formatted(weight, getMaxLockedWeight()));
  }
}
