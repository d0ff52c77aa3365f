package dev.lockstep.shard.control;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.HandoffCommand;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.Reversal;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.SourceChange;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.state.StateStore;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operations with which the source of moves passes its partitions to their targets. No
 * coordinator takes part while writers wait.
 */
record SourceHandoff(
    int shardId,
    MovePeers peers,
    ViewReader views,
    DecisionWatcher watcher,
    LocalState state,
    StateStore store,
    Cache<String, HandoffBarrier> barriers) {
  private static final Logger LOG = LoggerFactory.getLogger(SourceHandoff.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Above the sum of a handoff's own timeouts, and below the time for which a gateway holds a
   * client.
   */
  private static final int TIMEOUT_SECONDS = 15;

  /** The last voter reads the decision itself if its {@link DecisionWatcher} is this late. */
  private static final Duration WATCHER_TIMEOUT = Duration.ofMillis(20);

  private static final Duration SWAP_POLL_INTERVAL = Duration.ofMillis(50);

  SourceHandoff(
      int shardId,
      MovePeers peers,
      ViewReader views,
      DecisionWatcher watcher,
      LocalState state,
      StateStore store) {
    this(
        shardId,
        peers,
        views,
        watcher,
        state,
        store,
        Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(TIMEOUT_SECONDS)).build());
  }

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
    SourceChange source = change.getSource();
    String changeId = change.getRecord().changeId();
    Thread watchdog = Thread.startVirtualThread(this::requestFailoverAfterTimeout);
    try (RetainedGate gate = new RetainedGate(tableGate)) {
      watcher.startWatching(changeId);
      // This has no effect. It finds the metadata leader and loads the code that the vote needs.
      castVote(changeId, voteAttempt - 1, CALL_TIMEOUT);
      peers.refreshTopology();
      SourceDrain drain =
          new SourceDrain(peers, change.getIntent(), voteAttempt, source.readServerRun());
      BooleanSupplier hasVoteEnded = () -> change.getRecord().phase() != ChangePhase.VOTING;
      HandoffSequence sequence =
          drain.startSequence(
              HandoffOrder.ofIntent(change.getIntent(), this::findIntent), hasVoteEnded);
      sequence.runRounds(getBarrier(changeId, voteAttempt));
      if (hasVoteEnded.getAsBoolean()) {
        throw new SQLException("the vote has ended", SqlState.NOT_IN_PREREQUISITE_STATE);
      }

      source.stopWriters(gate);
      long stoppedMillis = gate.getClosedMillis();
      drain.drainWithClosedGate(gate.getRemainingTime(ProtocolTimeouts.HANDOFF_DRAIN_MILLIS));
      sequence.reportDrain();
      long drainedMillis = gate.getClosedMillis();

      change.setHandedOff(true);
      // A metadata recovery commits the change only if every source has this record.
      store.runTransaction(
          connection -> {
            Jdbc.execute(connection, "SET LOCAL synchronous_commit = off");
            hook.run(connection);
            hook.beforeCommit(connection);
          });
      drain.confirmReplication(gate.getRemainingTime(ProtocolTimeouts.HANDOFF_DRAIN_MILLIS));
      long recordedMillis = gate.getClosedMillis();
      CommandResult result =
          castVote(changeId, voteAttempt, gate.getRemainingTime(sequence.getDecisionMillis()));
      long votedMillis = gate.getClosedMillis();
      if (result instanceof CommandResult.ChangeResult(Change voted)
          && voted.phase() != ChangePhase.VOTING
          && !state.awaitCondition(hasVoteEnded, WATCHER_TIMEOUT)) {
        views.refreshView();
      }
      state.awaitCondition(hasVoteEnded, gate.getRemainingTime(sequence.getDecisionMillis()));
      LOG.info(
          "change={} shard={} handoff: writers ended after {} ms, drained after {} ms, recorded"
              + " after {} ms, voted after {} ms, phase {} after {} ms",
          changeId,
          shardId,
          stoppedMillis,
          drainedMillis,
          recordedMillis,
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

  private Optional<Intent> findIntent(String changeId) {
    return views
        .findLatest()
        .flatMap(leased -> leased.view().findChange(changeId))
        .map(ShardChange::intent);
  }

  HandoffBarrier getBarrier(String changeId, int voteAttempt) {
    return barriers.get(voteAttempt + "/" + changeId, _ -> new HandoffBarrier());
  }

  private CommandResult castVote(String changeId, int voteAttempt, Duration timeout) {
    return peers
        .getMetadata()
        .execute(
            new HandoffCommand.CastHandoffVote(
                changeId, shardId, voteAttempt, System.currentTimeMillis()),
            timeout);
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
   * Throws 55000 unless each target of the partitions that the cleanup of {@code change} drops has
   * swapped. Until then these may be the only usable ones.
   */
  void awaitTargetSwaps(LocalChange change) throws SQLException, InterruptedException {
    Intent intent = change.getIntent();
    Reversal reversal = intent.plan().reversal();
    if (state.readPhase(intent.changeId()) == ShardPhase.COMMITTED) {
      awaitSwaps(SourceDrain.listTargetIds(intent), intent.changeId());
    } else if (reversal != null && intent.plan().restoresTables()) {
      awaitSwaps(
          reversal.retainedPlan().listOutgoingMoves(shardId).stream()
              .map(Move::targetShardId)
              .distinct()
              .toList(),
          reversal.retainedChangeId());
    }
  }

  private void awaitSwaps(List<Integer> targetIds, String changeId)
      throws SQLException, InterruptedException {
    for (int targetId : targetIds) {
      if (!awaitSwap(targetId, changeId)) {
        throw new SQLException(
            "the swap of shard %d, which receives partitions of this shard".formatted(targetId),
            SqlState.NOT_IN_PREREQUISITE_STATE);
      }
    }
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
}
