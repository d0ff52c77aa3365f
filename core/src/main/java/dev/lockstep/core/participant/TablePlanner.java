package dev.lockstep.core.participant;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.ShardPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Selects the operations of one table on one shard, as a pure function of its stored state, the
 * metadata and the accepted steps. Recovery is therefore the normal path.
 *
 * <pre>
 * IDLE -BEGIN-&gt; COPYING -DRAIN-&gt; COPYING -PREPARE-&gt; PREPARED -SWAP-&gt; COMMITTED -CLEAN_UP
 *               COPYING &lt;-WITHDRAW- PREPARED
 * IDLE -(SWAP of the retained change)-&gt; COPYING, for a reverse change
 * COPYING -REVISE_MOVES-&gt; COPYING
 * PREPARED -HAND_OFF-&gt; PREPARED -CLOSE_VOTE-&gt; PREPARED, on the source of moves
 * IDLE, COPYING or PREPARED -ROLL_BACK-&gt; ABORTED -CLEAN_UP
 * </pre>
 */
final class TablePlanner {
  private TablePlanner() {}

  /**
   * Returns the cleanups that are due, and at most one other operation.
   *
   * @param steps the accepted steps, by change id
   */
  static List<Operation> planOperations(
      ObservedTable table,
      List<ObservedChange> changes,
      ShardView view,
      Map<String, AcceptedStep> steps) {
    List<Operation> operations = new ArrayList<>();
    Operation transition = null;
    for (ObservedChange change : changes) {
      ShardAction action = planAction(table, changes, change, view, steps.get(change.changeId()));
      if (action == ShardAction.CLEAN_UP) {
        operations.add(new Operation(change.changeId(), change.tableId(), action));
      } else if (action != null && (transition == null || change.isRunning())) {
        transition = new Operation(change.changeId(), change.tableId(), action);
      }
    }
    if (transition != null) {
      operations.add(transition);
    }
    return operations;
  }

  private static @Nullable ShardAction planAction(
      ObservedTable table,
      List<ObservedChange> changes,
      ObservedChange change,
      ShardView view,
      @Nullable AcceptedStep step) {
    if (change.marked() && !change.isRunning()) {
      return ShardAction.CLEAN_UP;
    }
    if (!change.coveredByView()
        || Participant.awaitsRetainedSwap(change.changeId(), view, change.phase())) {
      return null;
    }
    Optional<ShardAction> decided =
        Participant.followDecision(change.changeId(), view, change.phase());
    ShardChange record = view.findChange(change.changeId()).orElse(null);
    if (decided.isPresent() || record == null) {
      return decided.orElse(null);
    }
    if (change.phase() == ShardPhase.PREPARED && change.voteAttempt() < record.voteAttempt()) {
      return ShardAction.WITHDRAW;
    }
    if (change.handedOff()) {
      return ShardAction.CLOSE_VOTE;
    }
    // Earlier changes must have ended, and the partitions must be those of the catalog.
    if (table.schemaVersion() != change.sourceVersion()
        || changes.stream().anyMatch(other -> other.isRunning() && !other.equals(change))) {
      return null;
    }
    boolean hasCatalog =
        table.catalogVersion() >= view.catalogVersion()
            || (record.decision() != null && defersCatalog(table, record, view));
    if (lacksMoves(change, record)) {
      // No step may precede this: a yes vote covers every move of the plan.
      return hasCatalog ? ShardAction.REVISE_MOVES : null;
    }
    if (record.decision() != null) {
      return hasCatalog ? planRebuild(change.phase()) : null;
    }
    return step != null && table.catalogVersion() >= step.catalogVersion() ? step.action() : null;
  }

  private static boolean lacksMoves(ObservedChange change, ShardChange record) {
    Intent intent = record.intent();
    return intent != null
        && ShardAction.REVISE_MOVES.isLegalFrom(change.phase())
        && change.moveRevision() < intent.plan().moveRevision();
  }

  /** Returns whether the table gets the catalog's partitions only after the swap of a move. */
  private static boolean defersCatalog(ObservedTable table, ShardChange record, ShardView view) {
    Catalog catalog = view.catalog();
    Intent intent = record.intent();
    return catalog != null
        && intent != null
        && catalog
            .findTable(intent.tableId())
            .filter(
                current -> !current.permitsReconciliation(intent.shardId(), table.schemaVersion()))
            .isPresent();
  }

  /**
   * Repeats a committed change that an accepted last copy or a promoted asynchronous standby lacks.
   * The COMMIT is the only authority that these operations need.
   */
  private static @Nullable ShardAction planRebuild(ShardPhase phase) {
    return switch (phase) {
      case IDLE -> ShardAction.BEGIN;
      case COPYING, READY -> ShardAction.PREPARE;
      case PREPARED, COMMITTED, ABORTED -> null;
    };
  }
}
