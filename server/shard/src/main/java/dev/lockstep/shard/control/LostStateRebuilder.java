package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.state.StepLog;
import dev.lockstep.postgres.state.StoredState;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Repeats the committed changes that an external server has lost in a failover to an asynchronous
 * standby. The metadata's COMMIT is the only authority that these steps need. The caller runs
 * exclusively and repeats the call until the shard has caught up.
 */
record LostStateRebuilder(
    int shardId, LocalState state, ViewReader views, TransitionRunner transitions) {
  /** Returns the next revision that the local copy of {@code table} lacks. */
  static Optional<SchemaRevision> findMissingRevision(Table table, StoredState stored) {
    StoredState.StoredTable local = stored.tables().get(table.tableId());
    return table.history().stream()
        .filter(
            revision ->
                table.isAdopted()
                    && local != null
                    && revision.schemaVersion() > local.schemaVersion())
        .findFirst();
  }

  void advanceRebuilds(Catalog catalog) throws SQLException, InterruptedException {
    for (Table table : catalog.tables()) {
      Optional<SchemaRevision> revision = findMissingRevision(table, state.getStored());
      if (revision.isPresent()) {
        advanceRebuild(revision.get().changeId());
      }
    }
  }

  /** From PREPARED, the swap follows the recorded decision like any other. */
  private void advanceRebuild(String changeId) throws SQLException, InterruptedException {
    ShardPhase phase = state.readPhase(changeId);
    if (phase == ShardPhase.IDLE || phase == ShardPhase.READY) {
      ShardAction action = phase == ShardPhase.IDLE ? ShardAction.BEGIN : ShardAction.PREPARE;
      transitions.applyAction(
          readRecord(changeId),
          action,
          connection -> StepLog.admitDecision(connection, changeId, action));
      transitions.startBuilds();
    }
    BuildProgress.Failure failure =
        state
            .findChange(changeId)
            .map(change -> change.getExecution().getProgress().failure())
            .orElse(null);
    if (failure != null) {
      throw new SQLException(
          "change=%s is committed but cannot be rebuilt; correct the cause and restart the agent: %s"
              .formatted(changeId, failure.message()));
    }
  }

  private ShardChange readRecord(String changeId) {
    views.subscribe(changeId);
    try {
      views.refreshView();
      return views.findLatest().flatMap(leased -> leased.view().findChange(changeId)).orElseThrow();
    } finally {
      views.unsubscribe(changeId);
    }
  }
}
