package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.participant.OperationScheduler;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.core.participant.StepVerdict;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StepLog;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.shard.primary.PrimaryContext;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates a coordinator's steps, and reports their effect. No operation delays it. Thread-safe.
 */
record StepHandler(
    PrimaryContext primary,
    LocalState state,
    StateStore store,
    ViewReader views,
    OperationScheduler scheduler,
    OperationDispatcher dispatcher) {
  private static final Logger LOG = LoggerFactory.getLogger(StepHandler.class);
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);

  /** A longer operation continues, and the reply shows the unchanged phase. */
  private static final Duration OPERATION_WAIT_TIMEOUT = Duration.ofMillis(750);

  StepResult applyStep(Step step) throws SQLException, InterruptedException {
    if (!(step instanceof Step.ChangeStep changeStep)) {
      return admitStep(step, readView(), ShardPhase.IDLE)
              instanceof StepVerdict.Reject(StepResult rejection)
          ? rejection
          : new StepResult.Fenced(step.epoch());
    }
    String changeId = changeStep.changeId();
    views.subscribe(changeId);
    try {
      ShardView view = readView();
      StepVerdict verdict = admitStep(step, view, state.readPhase(changeId));
      if (verdict instanceof StepVerdict.Reject(StepResult rejection)) {
        return rejection;
      }
      if (verdict instanceof StepVerdict.Perform(ShardAction action)) {
        scheduler.acceptStep(changeStep, action, view);
        dispatcher.triggerRound();
        state.awaitCondition(() -> !scheduler.hasStep(changeId), OPERATION_WAIT_TIMEOUT);
      }
      return new StepResult.Applied(getReport(changeId));
    } finally {
      views.unsubscribe(changeId);
    }
  }

  /** Reports a change. A vote or an applied decision is reported only once it has replicated. */
  ShardReport getReport(String changeId) throws SQLException {
    LocalChange change = state.findChange(changeId).orElse(null);
    ShardReport report =
        change == null
            ? ShardReport.of(primary.shardId(), changeId, state.readPhase(changeId))
            : change.buildReport(
                scheduler
                    .findDelay(changeId, OperationDispatcher.getMonotonicMillis())
                    .orElse(null));
    boolean requiresReplication =
        switch (report.phase()) {
          case IDLE, COPYING, READY -> false;
          case PREPARED, COMMITTED, ABORTED -> true;
        };
    if (requiresReplication && !primary.replication().confirmReplication(REPLICATION_TIMEOUT)) {
      throw new RequestDeclinedException(
          "no standby of shard %d has confirmed phase %s"
              .formatted(primary.shardId(), report.phase()));
    }
    return report;
  }

  private ShardView readView() {
    views.refreshView();
    return views
        .findLatest()
        .orElseThrow(() -> new RequestDeclinedException("the primary's term has ended"))
        .view();
  }

  private StepVerdict admitStep(Step step, ShardView view, ShardPhase phase) throws SQLException {
    StepVerdict verdict = Participant.validateStep(step, view, state.getStored().epoch(), phase);
    if (verdict instanceof StepVerdict.Reject(StepResult result)) {
      LOG.warn("epoch={} shard={} rejected {}: {}", step.epoch(), primary.shardId(), step, result);
      store.runTransaction(connection -> StepLog.auditStep(connection, step, result.toString()));
    } else if (step.epoch() > state.getStored().epoch()) {
      store.runTransaction(
          connection -> StepLog.admitStep(connection, new Step.Fence(step.epoch())));
      state.reloadState();
    }
    return verdict;
  }
}
