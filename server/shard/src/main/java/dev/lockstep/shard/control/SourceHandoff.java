package dev.lockstep.shard.control;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.MoveMethods;
import dev.lockstep.common.Polling;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.HandoffCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.move.MoveSourceChange;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.rpc.RpcException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operations with which the source of moves passes its partitions to their targets. No
 * coordinator takes part while writers wait.
 */
record SourceHandoff(int shardId, MovePeers peers, ViewReader views, StateStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(SourceHandoff.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Above the sum of a handoff's own timeouts, and below the time for which a gateway holds a
   * client.
   */
  private static final int TIMEOUT_SECONDS = 15;

  private static final Duration DECISION_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration SWAP_POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * Each drain before the gate closes leaves only the writes of its own duration. Draining for a
   * fixed time also makes busy and quiet sources close their gates together.
   */
  private static final Duration PRELIMINARY_DRAIN_TIME = Duration.ofMillis(300);

  /** Keeps a gate closed beyond the transaction that closed it. */
  private static final class RetainedGate implements SwapGate, AutoCloseable {
    private final SwapGate gate;
    private volatile @Nullable Long closedAtNanos;

    RetainedGate(SwapGate gate) {
      this.gate = gate;
    }

    @Override
    public void closeGate() throws SQLException, InterruptedException {
      long startNanos = System.nanoTime();
      gate.closeGate();
      closedAtNanos = startNanos;
    }

    @Override
    public void reopenGate() {}

    long getClosedMillis() {
      return (System.nanoTime() - requireNonNull(closedAtNanos)) / 1_000_000;
    }

    Duration getRemainingTime(long limitMillis) {
      return Duration.ofMillis(limitMillis - getClosedMillis());
    }

    @Override
    public void close() {
      if (closedAtNanos != null) {
        gate.reopenGate();
      }
    }
  }

  /**
   * After a failure before the vote, the shard serves again at once; after the vote, only the
   * metadata can release it.
   */
  void handOffPartitions(
      LocalChange change, int voteAttempt, TransactionHook hook, SwapGate tableGate)
      throws SQLException, InterruptedException {
    MoveSourceChange source = (MoveSourceChange) change.getExecution();
    String changeId = change.getRecord().changeId();
    Thread watchdog = Thread.startVirtualThread(this::requestFailoverAfterTimeout);
    try (RetainedGate gate = new RetainedGate(tableGate)) {
      // This has no effect. It finds the metadata leader and loads the code that the vote needs.
      closeVote(changeId, voteAttempt - 1);
      peers.refreshTopology();
      String serverRun = source.readServerRun();
      long closeNanos = System.nanoTime() + PRELIMINARY_DRAIN_TIME.toNanos();
      while (System.nanoTime() - closeNanos < 0) {
        drainIntoTargets(change, voteAttempt, serverRun, false, CALL_TIMEOUT);
      }
      source.stopWriters(gate);
      long stoppedMillis = gate.getClosedMillis();
      drainIntoTargets(
          change,
          voteAttempt,
          serverRun,
          true,
          gate.getRemainingTime(ProtocolTimeouts.HANDOFF_DRAIN_MILLIS));
      long drainedMillis = gate.getClosedMillis();
      change.setHandedOff(true);
      // A metadata recovery commits the change only if every source has this record.
      store.runTransaction(
          connection -> {
            hook.run(connection);
            hook.beforeCommit(connection);
          });
      awaitCalls(
          List.of(peers::confirmReplication),
          gate.getRemainingTime(ProtocolTimeouts.HANDOFF_DRAIN_MILLIS));
      CommandResult result =
          peers
              .getMetadata()
              .execute(
                  new HandoffCommand.CastHandoffVote(
                      changeId, shardId, voteAttempt, System.currentTimeMillis()),
                  gate.getRemainingTime(ProtocolTimeouts.HANDOFF_DECISION_MILLIS));
      long votedMillis = gate.getClosedMillis();
      if (result instanceof CommandResult.ChangeResult(Change voted)
          && voted.phase() != ChangePhase.VOTING) {
        notifyParticipants(voted.plan());
        views.refreshView();
      }
      var _ =
          Polling.waitUntil(
              gate.getRemainingTime(ProtocolTimeouts.HANDOFF_DECISION_MILLIS),
              DECISION_POLL_INTERVAL,
              () -> change.getRecord().phase() != ChangePhase.VOTING);
      LOG.info(
          "change={} shard={} handoff: writers ended after {} ms, drained after {} ms, voted after"
              + " {} ms, phase {} after {} ms",
          changeId,
          shardId,
          stoppedMillis,
          drainedMillis,
          votedMillis,
          change.getRecord().phase(),
          gate.getClosedMillis());
    } catch (SQLException | MetadataUnavailableException failure) {
      // Other sources may be waiting, and an immediate repetition would stop the writers again.
      closeVote(changeId, voteAttempt);
      throw new SQLException(
          "the handoff failed: " + failure.getMessage(),
          SqlState.NOT_IN_PREREQUISITE_STATE,
          failure);
    } finally {
      watchdog.interrupt();
    }
  }

  /** A backend that hangs keeps its table lock, and only the end of its server releases that. */
  private void requestFailoverAfterTimeout() {
    try {
      // A pause of this process counts as one second.
      for (int second = 0; second < TIMEOUT_SECONDS; second++) {
        Thread.sleep(Duration.ofSeconds(1));
      }
      peers.requestFailover("a handoff has not ended for " + TIMEOUT_SECONDS + " s");
    } catch (InterruptedException handoffEnded) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Throws 55000 unless each target has swapped. Until then the retired partitions may be the only
   * usable ones.
   */
  void awaitTargetSwaps(LocalChange change) throws SQLException, InterruptedException {
    for (int targetId : listTargetIds(change)) {
      if (!awaitSwap(targetId, change.getRecord().changeId())) {
        throw new SQLException(
            "the swap of shard %d, which receives partitions of this shard".formatted(targetId),
            SqlState.NOT_IN_PREREQUISITE_STATE);
      }
    }
  }

  private List<Integer> listTargetIds(LocalChange change) {
    return change.getIntent().plan().listMoves(shardId).stream()
        .map(Move::targetShardId)
        .filter(targetId -> targetId != shardId)
        .distinct()
        .toList();
  }

  private boolean awaitSwap(int targetId, String changeId) throws InterruptedException {
    try (StateStore target = StateStore.openReadOnly(() -> peers.openConnection(targetId))) {
      long startNanos = System.nanoTime();
      while (target.readPhase(changeId) != ShardPhase.COMMITTED) {
        if (System.nanoTime() - startNanos > CALL_TIMEOUT.toNanos()) {
          return false;
        }
        Thread.sleep(SWAP_POLL_INTERVAL);
      }
      return true;
    } catch (SQLException failure) {
      LOG.debug("shard={} cannot read the phase of shard {}", shardId, targetId, failure);
      // A shard is removed only after its partitions have moved on.
      return peers.isRemoved(targetId);
    }
  }

  void closeVote(String changeId, int voteAttempt) throws SQLException {
    try {
      peers
          .getMetadata()
          .execute(
              new HandoffCommand.CloseVote(
                  changeId, shardId, voteAttempt, System.currentTimeMillis()),
              CALL_TIMEOUT);
      views.refreshView();
    } catch (MetadataUnavailableException failure) {
      throw new SQLException(
          "a metadata quorum, without which the source cannot serve the table",
          SqlState.NOT_IN_PREREQUISITE_STATE,
          failure);
    }
  }

  /**
   * The source's own replication proves that the targets have read no commit that a failover can
   * lose.
   */
  private void drainIntoTargets(
      LocalChange change, int voteAttempt, String serverRun, boolean last, Duration timeout)
      throws SQLException, InterruptedException {
    List<Callable<Boolean>> calls = new ArrayList<>(List.of(peers::confirmReplication));
    for (int targetId : listTargetIds(change)) {
      var request =
          new MoveMethods.DrainRequest(
              targetId, change.getRecord().changeId(), voteAttempt, shardId, serverRun, last);
      calls.add(() -> peers.getShards().call(targetId, MoveMethods.DRAIN_SOURCE, request, timeout));
    }
    awaitCalls(calls, timeout);
  }

  private static void awaitCalls(List<Callable<Boolean>> calls, Duration timeout)
      throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<FutureTask<Boolean>> tasks = calls.stream().map(FutureTask::new).toList();
    tasks.forEach(Thread::startVirtualThread);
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

  private void notifyParticipants(ChangePlan plan) {
    plan.moves().stream()
        .flatMap(move -> Stream.of(move.targetShardId(), move.getSourceShardId()))
        .filter(otherId -> otherId != shardId)
        .distinct()
        .forEach(
            otherId ->
                Thread.startVirtualThread(
                    () -> {
                      try {
                        peers
                            .getShards()
                            .call(otherId, MoveMethods.REFRESH_VIEW, otherId, CALL_TIMEOUT);
                      } catch (RpcException failure) {
                        LOG.debug("shard={} reads the decision at its next poll", otherId, failure);
                      }
                    }));
  }
}
