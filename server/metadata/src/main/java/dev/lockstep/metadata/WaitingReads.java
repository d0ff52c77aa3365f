package dev.lockstep.metadata;

import dev.lockstep.client.MetadataMethods;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CatalogUpdate;
import dev.lockstep.core.model.ChangePhase;

/**
 * The reads that the leader answers as soon as it has applied a decision. Their round trips to the
 * other replicas precede the decision, for which writers wait.
 */
record WaitingReads(RaftReplica replica) {
  /** See {@link MetadataMethods#AWAIT_DECISION}. */
  ShardView awaitDecision(MetadataMethods.DecisionRequest request) throws InterruptedException {
    return replica.executeQueryWhen(request.query(), () -> !isVoting(request.changeId()));
  }

  /** See {@link MetadataMethods#AWAIT_CATALOG}. */
  CatalogUpdate awaitCatalog(long knownVersion) throws InterruptedException {
    Catalog older = replica.queryAppliedState(new Query.GetCatalog());
    Catalog newer =
        replica.executeQueryWhen(
            new Query.GetCatalog(),
            () -> replica.queryAppliedState(new Query.GetCatalog()).version() != knownVersion);
    return older.version() == knownVersion
        ? CatalogUpdate.between(older, newer)
        : CatalogUpdate.ofCatalog(newer);
  }

  private boolean isVoting(String changeId) {
    return replica.queryAppliedState(new Query.GetChange(changeId)).changes().stream()
        .anyMatch(change -> change.phase() == ChangePhase.VOTING);
  }
}
