package dev.lockstep.postgres.change.copy;

import static java.util.stream.Collectors.joining;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.WriterLocks.LockedTransaction;
import dev.lockstep.postgres.change.copy.Checkpoints.Stage;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Switches a finished build from logging to mirroring. Writers wait only while the last few log
 * entries of a bounded number of partitions are replayed; everything else happens earlier. Used
 * once, while the scheduler is excluded.
 */
final class PrepareStep {
  private static final Duration BLOCKER_GRACE = Duration.ofSeconds(3);

  /** Well below the vote's timeout. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  /** Limits each statement that runs while writers wait. */
  private static final Duration LOCKED_STATEMENT_TIMEOUT = Duration.ofMillis(300);

  /** The largest backlog that is replayed while writers wait. */
  private static final long MAX_LOCKED_WEIGHT = 10_000;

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

  private final BuildScheduler scheduler;
  private final BuildContext context;
  private final ShadowHierarchy hierarchy;
  private final BuildFailures failures;
  private final long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
  private @Nullable LogReplayer activeReplayer;

  PrepareStep(BuildScheduler scheduler, ShadowHierarchy hierarchy, BuildFailures failures) {
    this.scheduler = scheduler;
    this.context = scheduler.getContext();
    this.hierarchy = hierarchy;
    this.failures = failures;
  }

  /**
   * Mirrors every partition, and commits {@code hook} with the stage PREPARED.
   *
   * @throws SQLException with state 55000 if the backlog stays too large
   */
  void prepareChange(TransactionHook hook) throws SQLException, InterruptedException {
    try {
      List<LogReplayer> remaining = mirrorQuietPartitions();
      LockedTransaction transaction =
          new LockedTransaction(
              context.layout().getLiveTable(),
              "SHARE ROW EXCLUSIVE",
              Durability.LOCAL,
              hook,
              connection -> {
                recordVote(connection);
                switchToMirroring(connection, remaining);
              },
              connection -> replayRemainingEntries(connection, remaining));
      while (true) {
        try {
          context.locks().runTransaction(transaction, LockPolicy.terminateAfter(BLOCKER_GRACE));
          return;
        } catch (BacklogTooLargeException failure) {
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
          BuildFailures.addPartitionName(
              activeReplayer.getTables().name(), activeReplayer.addRowKey(failure)));
    }
  }

  /**
   * Switches all but the busiest group of partitions, each group under its own lock. Returns the
   * partitions that still log, which include the groups that a writer held.
   */
  private List<LogReplayer> mirrorQuietPartitions() throws SQLException, InterruptedException {
    Set<Long> mirroredOids =
        context
            .connections()
            .callInTransaction(
                Durability.ASYNCHRONOUS,
                connection -> {
                  new CaptureLifecycle(context.layout(), context.checkpoints())
                      .initializeCapture(connection);
                  return context.checkpoints().readMirroredOids(connection);
                });
    List<LogReplayer> logging =
        scheduler.listReplayersByWriteRate().stream()
            .filter(replayer -> !mirroredOids.contains(replayer.getTables().oid()))
            .toList();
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
                switchToMirroring(connection, group);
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
      new ShadowGuard(context.layout()).checkSignatures(connection);
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
  }

  /** Replaces the trigger functions, and then replays until the backlog is small. */
  private void switchToMirroring(Connection connection, List<LogReplayer> replayers)
      throws SQLException, InterruptedException {
    long weight = Long.MAX_VALUE;
    boolean caughtUp;
    try {
      new MirrorFunctions(context.layout(), context.getLineage(connection))
          .startMirroring(connection, replayers.stream().map(LogReplayer::getTables).toList());
      do {
        long previousWeight = weight;
        weight = scheduler.replayPartitions(replayers, this::isExpired);
        caughtUp =
            weight <= LogReplayer.CAUGHT_UP_WEIGHT
                || ((weight >= previousWeight || isExpired()) && weight <= MAX_LOCKED_WEIGHT);
      } while (!caughtUp && !isExpired());
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
    if (!caughtUp) {
      throw createWeightFailure(weight);
    }
  }

  /**
   * In READ COMMITTED these statements see every write that committed during the lock wait. That
   * can be a bulk write, so the backlog is measured again.
   */
  private void replayRemainingEntries(Connection connection, List<LogReplayer> replayers)
      throws SQLException, InterruptedException {
    Jdbc.execute(
        connection, "SET LOCAL statement_timeout = " + LOCKED_STATEMENT_TIMEOUT.toMillis());
    try {
      List<LogReplayer> pending = LogReplayer.findPendingReplayers(connection, replayers);
      long weight = 0;
      for (LogReplayer replayer : pending) {
        weight += replayer.measureWeight(connection);
        if (weight > MAX_LOCKED_WEIGHT) {
          throw createWeightFailure(weight);
        }
      }
      for (LogReplayer replayer : pending) {
        activeReplayer = replayer;
        replayer.replayAll(connection);
        replayer.removeTail(connection);
      }
      activeReplayer = null;
      if (!LogReplayer.findPendingReplayers(connection, pending).isEmpty()) {
        throw new SQLException(
            "a log has entries although writers are locked out", SqlState.SERIALIZATION_FAILURE);
      }
    } catch (SQLException failure) {
      if (!isCancellation(failure)) {
        throw failure;
      }
      activeReplayer = null;
      throw new BacklogTooLargeException(
          "its replay exceeded " + LOCKED_STATEMENT_TIMEOUT.toMillis() + " ms");
    }
    Jdbc.execute(connection, "SET LOCAL statement_timeout = 0");
  }

  private boolean isExpired() {
    return System.nanoTime() - deadlineNanos >= 0;
  }

  private static boolean isCancellation(SQLException failure) {
    return SqlState.QUERY_CANCELED.equals(failure.getSQLState());
  }

  private static SQLException createWeightFailure(long weight) {
    return new BacklogTooLargeException(
        "it equals %d writes, and the limit is %d".formatted(weight, MAX_LOCKED_WEIGHT));
  }
}
