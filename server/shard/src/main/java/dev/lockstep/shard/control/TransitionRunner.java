package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StepLog;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Applies the transitions that {@link Participant} selects. The caller runs exclusively.
 *
 * @param swapGates the gate of each table, by table id
 */
record TransitionRunner(
    int shardId, LocalState state, StateStore store, LongFunction<SwapGate> swapGates) {
  private static final Logger LOG = LoggerFactory.getLogger(TransitionRunner.class);

  /** Applies every decision in {@code leased}, and rolls back changes that it does not know. */
  void followDecisions(LeasedView leased) throws SQLException, InterruptedException {
    ShardView view = leased.view();
    Map<String, ShardChange> records = new LinkedHashMap<>();
    view.changes().forEach(record -> records.put(record.changeId(), record));
    for (String changeId : leased.requestedChangeIds()) {
      state
          .findChange(changeId)
          .ifPresent(change -> records.putIfAbsent(changeId, change.getRecord()));
    }
    for (ShardChange record : records.values()) {
      String changeId = record.changeId();
      Optional<ShardAction> action =
          Participant.followDecision(changeId, view, state.readPhase(changeId));
      if (action.isPresent()) {
        applyAction(
            record,
            action.get(),
            connection -> StepLog.admitDecision(connection, changeId, action.get()));
      }
    }
  }

  /** Applies {@code action} in one transaction with {@code admission} and the phase record. */
  void applyAction(ShardChange record, ShardAction action, TransactionHook admission)
      throws SQLException, InterruptedException {
    TransactionHook hook =
        connection -> {
          admission.run(connection);
          StepLog.recordTransition(connection, record, action);
        };
    long startNanos = System.nanoTime();
    if (action == ShardAction.ROLL_BACK && state.readPhase(record.changeId()) == ShardPhase.IDLE) {
      state.findChange(record.changeId()).ifPresent(state::closeChange);
      state.applyWrite(() -> store.runTransaction(hook));
    } else {
      state.applyWrite(() -> executeAction(state.openChange(record), action, hook));
    }
    // The coordinator repeats DRAIN with every poll.
    LOG.atLevel(action == ShardAction.DRAIN ? Level.DEBUG : Level.INFO)
        .log(
            "change={} epoch={} shard={} applied {} in {} ms",
            record.changeId(),
            state.getStored().epoch(),
            shardId,
            action,
            (System.nanoTime() - startNanos) / 1_000_000);
  }

  /** Starts or resumes the background work of every running change. */
  void startBuilds() {
    for (LocalChange change : state.getChanges()) {
      if (change.isRunning()) {
        change.getExecution().setControls(change.getRecord().controls());
        change.getExecution().startBuild();
      }
    }
  }

  private void executeAction(LocalChange change, ShardAction action, TransactionHook hook)
      throws SQLException, InterruptedException {
    ChangeExecution execution = change.getExecution();
    switch (action) {
      case BEGIN -> execution.begin(hook);
      case DRAIN -> execution.drainSnapshots(hook);
      case PREPARE -> execution.prepare(hook);
      case SWAP -> execution.swap(hook, createSwapGate(change));
      case ROLL_BACK -> execution.abort(hook);
    }
  }

  private SwapGate createSwapGate(LocalChange change) {
    SwapGate gate = swapGates.apply(change.getIntent().tableId());
    return new SwapGate() {
      @Override
      public void closeGate() throws SQLException, InterruptedException {
        gate.closeGate();
      }

      @Override
      public void abortRestartableReads() throws InterruptedException {
        gate.abortRestartableReads();
      }

      @Override
      public void reopenGate() {
        // Statements of either version now wait until the outcome of the swap is published.
        change.revokeSourceVersionLease();
        gate.reopenGate();
      }
    };
  }
}
