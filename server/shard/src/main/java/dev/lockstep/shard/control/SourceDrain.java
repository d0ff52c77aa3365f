package dev.lockstep.shard.control;

import dev.lockstep.client.MoveMethods;
import dev.lockstep.client.MoveMethods.HandoffSource;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.rpc.RpcException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the targets of one source copy its remaining writes, in one vote attempt.
 *
 * @param serverRun see {@link MoveMethods.DrainRequest}
 */
record SourceDrain(MovePeers peers, Intent intent, int voteAttempt, String serverRun) {
  private static final Logger LOG = LoggerFactory.getLogger(SourceDrain.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Lets the rounds shrink, and every party open its connections. */
  private static final Duration MIN_PRELIMINARY_TIME = Duration.ofMillis(300);

  /** The rounds of the other targets would take processors from the busiest partition's. */
  private static final Duration QUIET_ROUND_INTERVAL = Duration.ofMillis(100);

  /** A round counts as short up to this multiple of the shortest one. */
  private static final double SHORT_ROUND_RATIO = 1.5;

  /** Returns the shards that replay the logs of this one, that of the busiest partition first. */
  static List<Integer> listTargetIds(Intent intent) {
    return Stream.concat(
            intent.plan().listOutgoingMoves(intent.shardId()).stream().map(Move::targetShardId),
            intent.plan().restoresTables() ? Stream.of(intent.shardId()) : Stream.empty())
        .distinct()
        .toList();
  }

  /**
   * Drains while writers continue, and returns when the gate is due to close. Each round leaves
   * only the writes of its own duration, and no round is running at the end.
   *
   * @param sources the first of them selects the time at which all gates close
   */
  void drainWithOpenGate(HandoffBarrier barrier, List<HandoffSource> sources)
      throws SQLException, InterruptedException {
    List<Integer> targetIds = listTargetIds(intent);
    HandoffSource self = new HandoffSource(intent.changeId(), intent.shardId());
    CountDownLatch ending = new CountDownLatch(1);
    List<FutureTask<Boolean>> quietDrains =
        startCalls(
            targetIds.stream()
                .skip(1)
                .<Callable<Boolean>>map(targetId -> () -> drainPeriodically(targetId, ending))
                .toList());
    boolean leads = sources.getFirst().equals(self);
    if (!leads) {
      Thread.startVirtualThread(() -> awaitLeadingSource(sources.getFirst(), self, ending));
    }
    try {
      long startNanos = System.nanoTime();
      long shortestNanos = Long.MAX_VALUE;
      while (true) {
        long roundNanos = drainBusiestTarget(targetIds);
        if (ending.getCount() == 0 && quietDrains.stream().allMatch(FutureTask::isDone)) {
          break;
        }
        shortestNanos = Math.min(shortestNanos, roundNanos);
        long elapsedNanos = System.nanoTime() - startNanos;
        if (elapsedNanos >= HandoffBarrier.TIMEOUT.toNanos()
            || (leads
                && elapsedNanos >= MIN_PRELIMINARY_TIME.toNanos()
                && roundNanos <= SHORT_ROUND_RATIO * shortestNanos
                && barrier.haveArrived(sources.subList(1, sources.size())))) {
          ending.countDown();
          barrier.releaseSources();
        }
      }
    } finally {
      ending.countDown();
      barrier.releaseSources();
    }
    awaitTasks(quietDrains, CALL_TIMEOUT);
  }

  /**
   * Follows the end of all writers. The source's own replication proves that the targets have read
   * no commit that a failover can lose.
   */
  void drainWithClosedGate(Duration timeout) throws SQLException, InterruptedException {
    List<Callable<Boolean>> calls = new ArrayList<>();
    for (int targetId : listTargetIds(intent)) {
      calls.add(() -> drainTarget(targetId, true, timeout));
    }
    calls.add(peers::confirmReplication);
    awaitTasks(startCalls(calls), timeout);
  }

  /** Throws 08006 unless the source's commits replicate within {@code timeout}. */
  void confirmReplication(Duration timeout) throws SQLException, InterruptedException {
    awaitTasks(startCalls(List.of(peers::confirmReplication)), timeout);
  }

  /** Returns the duration in nanoseconds. A source whose moves were cancelled has no target. */
  private long drainBusiestTarget(List<Integer> targetIds)
      throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    List<Callable<Boolean>> calls = new ArrayList<>();
    if (!targetIds.isEmpty()) {
      calls.add(() -> drainTarget(targetIds.getFirst(), false, CALL_TIMEOUT));
    }
    calls.add(peers::confirmReplication);
    awaitTasks(startCalls(calls), CALL_TIMEOUT);
    return System.nanoTime() - startNanos;
  }

  private boolean drainPeriodically(int targetId, CountDownLatch ending)
      throws InterruptedException {
    do {
      drainTarget(targetId, false, CALL_TIMEOUT);
    } while (!ending.await(QUIET_ROUND_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
    return true;
  }

  private boolean drainTarget(int targetId, boolean last, Duration timeout) {
    var request =
        new MoveMethods.DrainRequest(
            targetId, intent.changeId(), voteAttempt, intent.shardId(), serverRun, last);
    return peers.getShards().call(targetId, MoveMethods.DRAIN_SOURCE, request, timeout);
  }

  private void awaitLeadingSource(HandoffSource leader, HandoffSource self, CountDownLatch ending) {
    var request = new MoveMethods.JoinRequest(leader, voteAttempt, self);
    try {
      peers
          .getShards()
          .call(leader.shardId(), MoveMethods.JOIN_HANDOFF, request, HandoffBarrier.TIMEOUT);
    } catch (RpcException failure) {
      LOG.debug("shard={} hands off without {}", intent.shardId(), leader, failure);
    } finally {
      ending.countDown();
    }
  }

  private static List<FutureTask<Boolean>> startCalls(List<Callable<Boolean>> calls) {
    List<FutureTask<Boolean>> tasks = calls.stream().map(FutureTask::new).toList();
    tasks.forEach(Thread::startVirtualThread);
    return tasks;
  }

  private static void awaitTasks(List<FutureTask<Boolean>> tasks, Duration timeout)
      throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      for (FutureTask<Boolean> task : tasks) {
        if (!task.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          throw new SQLException("no standby has confirmed the drain", SqlState.CONNECTION_FAILURE);
        }
      }
    } catch (ExecutionException | TimeoutException failure) {
      throw new SQLException(
          "the drain did not complete within %d ms: %s".formatted(timeout.toMillis(), failure),
          SqlState.CONNECTION_FAILURE,
          failure);
    }
  }
}
