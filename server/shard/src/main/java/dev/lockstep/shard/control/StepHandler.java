package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.core.participant.StepVerdict;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StepLog;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.shard.primary.PrimaryContext;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates and applies a coordinator's steps, and reports their effect. Thread-safe. */
record StepHandler(
    PrimaryContext primary,
    LocalState state,
    StateStore store,
    ViewReader views,
    TransitionRunner transitions,
    CatalogReconciler reconciler) {
  private static final Logger LOG = LoggerFactory.getLogger(StepHandler.class);
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);

  StepResult applyStep(Step step) throws SQLException, InterruptedException {
    if (!(step instanceof Step.ChangeStep changeStep)) {
      return processStep(step) instanceof StepVerdict.Reject(StepResult rejection)
          ? rejection
          : new StepResult.Fenced(step.epoch());
    }
    views.subscribe(changeStep.changeId());
    try {
      return processStep(step) instanceof StepVerdict.Reject(StepResult rejection)
          ? rejection
          : new StepResult.Applied(getReport(changeStep.changeId()));
    } finally {
      views.unsubscribe(changeStep.changeId());
    }
  }

  /** Reports a change. A vote or an applied decision is reported only once it has replicated. */
  ShardReport getReport(String changeId) throws SQLException {
    ShardPhase phase = state.readPhase(changeId);
    boolean requiresReplication =
        switch (phase) {
          case IDLE, COPYING, READY -> false;
          case PREPARED, COMMITTED, ABORTED -> true;
        };
    if (requiresReplication && !primary.replication().confirmReplication(REPLICATION_TIMEOUT)) {
      throw new RequestDeclinedException(
          "no standby of shard %d has confirmed phase %s".formatted(primary.shardId(), phase));
    }
    return state
        .findChange(changeId)
        .map(change -> change.buildReport(phase))
        .orElseGet(() -> ShardReport.of(primary.shardId(), changeId, phase));
  }

  /** Applies the decisions and the catalog of the newest view, with no coordinator. */
  void followMetadata() throws SQLException, InterruptedException {
    state.runExclusively(
        () -> {
          LeasedView leased = views.findLatest().orElse(null);
          if (leased != null) {
            transitions.followDecisions(leased);
            transitions.startBuilds();
            Catalog catalog = leased.view().catalog();
            if (catalog != null) {
              reconciler.applyCatalog(catalog);
              new LostStateRebuilder(primary.shardId(), state, views, transitions)
                  .advanceRebuilds(catalog);
            }
          }
        });
  }

  private StepVerdict processStep(Step step) throws SQLException, InterruptedException {
    AtomicReference<StepVerdict> verdict = new AtomicReference<>(new StepVerdict.Acknowledge());
    views.refreshView();
    state.runExclusively(() -> verdict.set(executeStep(step)));
    return verdict.getPlain();
  }

  private StepVerdict executeStep(Step step) throws SQLException, InterruptedException {
    ShardView view =
        views
            .findLatest()
            .orElseThrow(() -> new RequestDeclinedException("the primary's term has ended"))
            .view();
    ShardPhase phase =
        step instanceof Step.ChangeStep changeStep
            ? state.readPhase(changeStep.changeId())
            : ShardPhase.IDLE;
    StepVerdict verdict = Participant.validateStep(step, view, state.getStored().epoch(), phase);
    switch (verdict) {
      case StepVerdict.Reject(StepResult result) -> {
        LOG.warn(
            "epoch={} shard={} rejected {}: {}", step.epoch(), primary.shardId(), step, result);
        store.runTransaction(connection -> StepLog.auditStep(connection, step, result.toString()));
      }
      case StepVerdict.Acknowledge _ -> {
        if (step.epoch() > state.getStored().epoch()) {
          Step fence = new Step.Fence(step.epoch());
          state.applyWrite(
              () -> store.runTransaction(connection -> StepLog.admitStep(connection, fence)));
        }
      }
      case StepVerdict.Perform(ShardAction action) ->
          performAction((Step.ChangeStep) step, action, view);
    }
    return verdict;
  }

  /** After a failure the report shows the unchanged phase, and a no vote if it is permanent. */
  private void performAction(Step.ChangeStep step, ShardAction action, ShardView view)
      throws InterruptedException {
    try {
      if (action == ShardAction.BEGIN
          || action == ShardAction.DRAIN
          || action == ShardAction.PREPARE) {
        // Earlier changes must have ended, and the partitions must be those of the catalog.
        followMetadata();
      }
      transitions.applyAction(
          view.findChange(step.changeId()).orElseThrow(),
          action,
          connection -> StepLog.admitStep(connection, step));
      transitions.startBuilds();
    } catch (SQLException failure) {
      LOG.warn(
          "change={} epoch={} shard={} {} failed: {}",
          step.changeId(),
          step.epoch(),
          primary.shardId(),
          action,
          failure.toString());
    }
  }
}
