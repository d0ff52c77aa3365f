package dev.lockstep.shard.control;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.SubmittingTransaction;
import dev.lockstep.core.participant.Operation;
import dev.lockstep.core.participant.OperationResult;
import dev.lockstep.core.participant.OperationScheduler;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StepLog;
import dev.lockstep.postgres.table.SharedObjects;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one operation: the engine's work in one transaction with the phase record, the audit row and
 * the epoch check. Thread-safe; operations of different tables run concurrently.
 *
 * @param swapGates the gate of each table, by table id
 */
record OperationExecutor(
    int shardId,
    LocalState state,
    StateStore store,
    OperationScheduler scheduler,
    LongFunction<SwapGate> swapGates,
    SourceHandoff handoff) {
  private static final Logger LOG = LoggerFactory.getLogger(OperationExecutor.class);
  private static final Duration RELOAD_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration ABORT_POLL_INTERVAL = Duration.ofMillis(100);

  /** Returns once {@link LocalState} shows the effect of the attempt, whatever its result. */
  OperationResult executeOperation(Operation operation, ShardChange record)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    OperationResult result = new OperationResult.Done();
    try {
      runUntilAborted(operation, record);
    } catch (SQLException failure) {
      result = classifyFailure(operation, failure);
    } catch (RuntimeException defect) {
      LOG.error("change={} shard={}: unexpected exception", operation.changeId(), shardId, defect);
      result =
          classifyFailure(operation, new SQLException(defect.toString(), SqlState.INTERNAL_ERROR));
    }
    reloadState(operation.tableId(), result instanceof OperationResult.Unfinished);
    state.findChange(operation.changeId()).ifPresent(change -> change.setPreparing(false));
    if (result instanceof OperationResult.Failed && operation.action().precedesVote()) {
      state
          .findChange(operation.changeId())
          .filter(LocalChange::isCommitted)
          .ifPresent(this::discardFailure);
    }
    // The coordinator repeats DRAIN with every poll.
    if (result instanceof OperationResult.Done && operation.action() != ShardAction.DRAIN) {
      LOG.info(
          "change={} epoch={} shard={} applied {} in {} ms",
          operation.changeId(),
          state.getStored().epoch(),
          shardId,
          operation.action(),
          (System.nanoTime() - startNanos) / 1_000_000);
      if (operation.action() == ShardAction.CLEAN_UP) {
        state.findChange(operation.changeId()).ifPresent(state::closeChange);
      }
    }
    return result;
  }

  /** An execution keeps its first failure, but a committed change must outlast the cause. */
  private void discardFailure(LocalChange change) {
    try {
      String digest = store.callWithConnection(SharedObjects::readRoutineDigest);
      if (change.isRetryDue(digest)) {
        state.reopenChange(change, change.getStoredChange().record()).setRoutineDigest(digest);
      }
    } catch (SQLException failure) {
      LOG.debug("shard={} cannot reopen a change; its next attempt does", shardId, failure);
    }
  }

  /** Interrupts an operation that an ABORT has made useless, because the rollback waits for it. */
  private void runUntilAborted(Operation operation, ShardChange record)
      throws SQLException, InterruptedException {
    // A handoff has its own timeout, which also covers a backend that keeps its lock.
    if (!operation.action().precedesVote() || operation.action() == ShardAction.HAND_OFF) {
      runAction(operation, record);
      return;
    }
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              runAction(operation, record);
              return true;
            });
    Thread thread = Thread.startVirtualThread(task);
    try {
      while (!thread.join(ABORT_POLL_INTERVAL)) {
        if (state.findChange(operation.changeId()).filter(LocalChange::isAborted).isPresent()) {
          throw new SQLException("the change was aborted", SqlState.QUERY_CANCELED);
        }
      }
      task.get();
    } catch (ExecutionException failure) {
      throw ParallelTasks.unwrapFailure(failure);
    } finally {
      ParallelTasks.stopThreads(List.of(thread));
    }
  }

  /** A crash or a failover can reassign a transaction id, so the backend's name must match too. */
  private boolean hasLostSubmitter(String changeId) throws SQLException {
    SubmittingTransaction submitter = SubmittingTransaction.parseChangeId(changeId).orElse(null);
    if (submitter == null || submitter.shardId() != shardId) {
      return false;
    }
    return store.callWithConnection(
        connection ->
            Jdbc.queryOne(
                connection,
                "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_xid ="
                    + " ?::xid8::xid AND application_name = ?)",
                row -> row.getBoolean(1),
                Long.toString(submitter.transactionId()),
                SubmittingTransaction.APPLICATION_NAME));
  }

  private void runAction(Operation operation, ShardChange record)
      throws SQLException, InterruptedException {
    TransactionHook hook = createHook(operation, record);
    if (operation.action() == ShardAction.ROLL_BACK
        && state.readPhase(operation.changeId()) == ShardPhase.IDLE) {
      state.findChange(operation.changeId()).ifPresent(state::closeChange);
      store.runTransaction(hook);
      return;
    }
    LocalChange change = state.openChange(record);
    if (operation.action() == ShardAction.BEGIN && !change.isOpenedWith(record)) {
      change = state.reopenChange(change, record);
    }
    if (change.isCommitted()
        && operation.action().precedesVote()
        && !change.getIntent().plan().listIncomingMoves(shardId).isEmpty()) {
      throw new SQLException(
          "the shard has lost the partitions that this change moved to it: restore the table from a"
              + " backup",
          SqlState.DATA_CORRUPTED);
    }
    if ((operation.action() == ShardAction.DRAIN || operation.action() == ShardAction.PREPARE)
        && record.decision() == null
        && hasLostSubmitter(operation.changeId())) {
      String message = "the transaction that submitted the change was rolled back";
      change.recordFailure(new BuildProgress.Failure(SqlState.SERIALIZATION_FAILURE, message));
      throw new SQLException(message, SqlState.SERIALIZATION_FAILURE);
    }
    ChangeExecution execution = change.getExecution();
    switch (operation.action()) {
      case BEGIN -> execution.begin(hook);
      case REVISE_MOVES -> execution.reviseMoves(requireNonNull(record.intent()).plan(), hook);
      case DRAIN -> execution.drainSnapshots(hook);
      case PREPARE -> {
        change.setHandedOff(false);
        change.setPreparing(true);
        execution.prepare(hook);
      }
      case HAND_OFF ->
          handoff.handOffPartitions(
              change, record.voteAttempt(), hook, swapGates.apply(operation.tableId()));
      case CLOSE_VOTE -> handoff.closeVote(operation.changeId(), record.voteAttempt());
      case WITHDRAW -> execution.withdrawVote(hook);
      case SWAP -> execution.swap(hook, createSwapGate(change));
      case ROLL_BACK -> execution.abort(hook);
      case CLEAN_UP -> {
        handoff.awaitTargetSwaps(change);
        execution.cleanUp();
        store.clearMarker(operation.changeId());
      }
    }
  }

  /**
   * The epoch is checked last, so that a long operation holds the shard's state row only for its
   * commit, and delays neither a fence nor another table.
   */
  private TransactionHook createHook(Operation operation, ShardChange record) {
    return new TransactionHook() {
      @Override
      public void run(Connection connection) throws SQLException {
        StepLog.lockTable(connection, operation.tableId());
        StepLog.recordTransition(connection, record, operation.action());
        if (scheduler.findAuthorizingStep(operation).isEmpty()) {
          StepLog.admitDecision(connection, operation.changeId(), operation.action());
        }
      }

      @Override
      public void beforeCommit(Connection connection) throws SQLException {
        Optional<Step.ChangeStep> step = scheduler.findAuthorizingStep(operation);
        if (step.isPresent()) {
          StepLog.admitStep(connection, step.get());
        }
      }
    };
  }

  private OperationResult classifyFailure(Operation operation, SQLException failure) {
    BuildProgress.Failure buildFailure =
        state
            .findChange(operation.changeId())
            .filter(_ -> operation.action().precedesVote())
            .map(change -> change.getExecution().getProgress().failure())
            .orElse(null);
    if (buildFailure != null) {
      return new OperationResult.Failed(
          AbortReasons.formatReason(buildFailure.message(), buildFailure.sqlState()));
    }
    String sqlState = SqlFailures.getState(failure);
    String message = SqlFailures.describeFailure(failure);
    if (SqlState.LOCK_NOT_AVAILABLE.equals(sqlState)
        || SqlState.NOT_IN_PREREQUISITE_STATE.equals(sqlState)) {
      return new OperationResult.Blocked(message);
    }
    // The detail of a deadlock can quote the statements of clients.
    return SqlFailures.isTransient(failure)
        ? new OperationResult.Retry("a retry after SQLSTATE " + sqlState)
        : new OperationResult.Failed(AbortReasons.formatReason(message, sqlState));
  }

  /** A transaction whose connection failed may still be committing; its row lock ends with it. */
  private void reloadState(long tableId, boolean inDoubt) throws InterruptedException {
    while (true) {
      try {
        if (inDoubt) {
          store.runTransaction(
              connection -> {
                Jdbc.execute(connection, WriterLocks.SET_SHORT_LOCK_TIMEOUT);
                StepLog.lockTable(connection, tableId);
              });
        }
        state.reloadState();
        return;
      } catch (SQLException failure) {
        LOG.debug("shard={} cannot read its state", shardId, failure);
        Thread.sleep(RELOAD_RETRY_DELAY);
      }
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
