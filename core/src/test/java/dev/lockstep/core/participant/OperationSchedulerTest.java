package dev.lockstep.core.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules that the simulator's runs do not reach or do not assert directly. */
class OperationSchedulerTest {
  private static final Intent INTENT =
      new Intent("c", 0, 1, "t", 1, 2, ChangePlan.EMPTY, List.of());
  private static final Decision COMMIT = new Decision(Outcome.COMMIT, null, 5, 0);
  private static final long CATALOG_VERSION = 3;

  private final OperationScheduler scheduler = new OperationScheduler(0);

  @Test
  void rebuildsALostCommitWithoutAStep() {
    ShardView view = createView(COMMIT, 0);

    assertThat(runOperations(view, ShardPhase.IDLE, CATALOG_VERSION - 1)).isEmpty();
    assertThat(runOperations(view, ShardPhase.IDLE, CATALOG_VERSION))
        .containsExactly(ShardAction.BEGIN);
    assertThat(runOperations(view, ShardPhase.READY, CATALOG_VERSION))
        .containsExactly(ShardAction.PREPARE);
    assertThat(runOperations(view, ShardPhase.PREPARED, CATALOG_VERSION))
        .containsExactly(ShardAction.SWAP);
    assertThat(runOperations(view, ShardPhase.COMMITTED, CATALOG_VERSION))
        .containsExactly(ShardAction.CLEAN_UP);
  }

  /** The catalog waits for the swap of a move, so the rebuild must not wait for the catalog. */
  @Test
  void rebuildsALostMoveBeforeTheCatalogIsApplied() {
    Move move = new Move(new Partition(2, "t_0", 0, 1, 0), KeyType.DATE, Map.of(), 1);
    Table table =
        new Table(
            1,
            new TableDefinition("t", "", Map.of(), "day", KeyType.DATE),
            2,
            TableSchema.EMPTY,
            List.of(new SchemaRevision(2, "c", ChangePlan.EMPTY.withMoves(List.of(move)))),
            List.of());
    ShardView view =
        new ShardView(
            1,
            5,
            null,
            CATALOG_VERSION,
            new Catalog(CATALOG_VERSION, List.of(table)),
            createView(COMMIT, 0).changes());

    assertThat(runOperations(view, ShardPhase.IDLE, CATALOG_VERSION - 1))
        .containsExactly(ShardAction.BEGIN);
  }

  @Test
  void beginsOnlyAfterAStepAndThePartitionsOfItsCatalog() {
    ShardView view = createView(null, 0);
    assertThat(runOperations(view, ShardPhase.IDLE, CATALOG_VERSION)).isEmpty();

    scheduler.acceptStep(new Step.Begin(5, "c"), ShardAction.BEGIN, view);

    assertThat(runOperations(view, ShardPhase.IDLE, CATALOG_VERSION - 1)).isEmpty();
    assertThat(runOperations(view, ShardPhase.IDLE, CATALOG_VERSION))
        .containsExactly(ShardAction.BEGIN);
  }

  @Test
  void withdrawsOnlyTheVoteOfAClosedAttempt() {
    assertThat(runOperations(createView(null, 0), ShardPhase.PREPARED, CATALOG_VERSION)).isEmpty();
    assertThat(runOperations(createView(null, 1), ShardPhase.PREPARED, CATALOG_VERSION))
        .containsExactly(ShardAction.WITHDRAW);
  }

  private List<ShardAction> runOperations(
      ShardView view, ShardPhase phase, long appliedCatalogVersion) {
    List<Operation> operations =
        scheduler.startOperations(
            view,
            5,
            List.of(new ObservedChange("c", 1, 1, phase, phase != ShardPhase.IDLE, 0, true)),
            _ -> new ObservedTable(1, appliedCatalogVersion),
            0);
    operations.forEach(
        operation -> scheduler.completeOperation(operation, new OperationResult.Done(), 0));
    return operations.stream().map(Operation::action).toList();
  }

  private static ShardView createView(Decision decision, int voteAttempt) {
    var change =
        new ShardChange(
            "c", INTENT, ChangeControls.DEFAULT, ChangePhase.VOTING, decision, voteAttempt, false);
    return new ShardView(1, 5, null, CATALOG_VERSION, null, List.of(change));
  }
}
