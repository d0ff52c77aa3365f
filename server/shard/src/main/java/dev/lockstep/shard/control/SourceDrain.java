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
import java.util.function.BooleanSupplier;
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

  private static final Duration JOIN_TIMEOUT = HandoffBarrier.TIMEOUT.multipliedBy(2);

  /** The rounds of the other targets would take processors from the busiest partition's. */
  private static final Duration QUIET_ROUND_INTERVAL = Duration.ofMillis(100);

  /** Returns the shards that replay the logs of this one, that of the busiest partition first. */
  static List<Integer> listTargetIds(Intent intent) {
    return Stream.concat(
            intent.plan().listOutgoingMoves(intent.shardId()).stream().map(Move::targetShardId),
            intent.plan().restoresTables() ? Stream.of(intent.shardId()) : Stream.empty())
        .distinct()
        .toList();
  }

  /** Starts the rounds that precede the closing of the gate; the result must run them. */
  HandoffSequence startSequence(HandoffOrder order, BooleanSupplier hasVoteEnded) {
    HandoffSource self = new HandoffSource(intent.changeId(), intent.shardId());
    return new HandoffSequence(
        self,
        order,
        new OpenGateRounds(this),
        stage ->
            joinStage(new MoveMethods.JoinRequest(order.getLeader(), voteAttempt, self, stage)),
        hasVoteEnded,
        System::nanoTime);
  }

  private static final class OpenGateRounds implements HandoffSequence.Rounds {
    private final SourceDrain drain;
    private final List<Integer> targetIds;
    private final CountDownLatch ending = new CountDownLatch(1);
    private final List<FutureTask<Boolean>> quietDrains;

    OpenGateRounds(SourceDrain drain) {
      this.drain = drain;
      targetIds = listTargetIds(drain.intent);
      quietDrains =
          startCalls(
              targetIds.stream()
                  .skip(1)
                  .<Callable<Boolean>>map(
                      targetId -> () -> drain.drainPeriodically(targetId, ending))
                  .toList());
    }

    @Override
    public long runBusiestRound() throws SQLException, InterruptedException {
      return drain.drainBusiestTarget(targetIds);
    }

    @Override
    public void stopQuietRounds() {
      ending.countDown();
    }

    @Override
    public boolean haveQuietRoundsEnded() {
      return quietDrains.stream().allMatch(FutureTask::isDone);
    }

    @Override
    public void awaitQuietRounds() throws SQLException, InterruptedException {
      awaitTasks(quietDrains, CALL_TIMEOUT);
    }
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

  private boolean joinStage(MoveMethods.JoinRequest request) {
    try {
      return peers
          .getShards()
          .call(request.leader().shardId(), MoveMethods.JOIN_HANDOFF, request, JOIN_TIMEOUT);
    } catch (RpcException failure) {
      LOG.debug("shard={} hands off without {}", intent.shardId(), request.leader(), failure);
      return true;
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
