package dev.lockstep.shard.primary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StepLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class StateExporterTest {
  @Test
  void exportsAHandoffFromItsTransitionUntilTheVoteIsWithdrawn() throws Exception {
    Intent intent = new Intent("a", 0, 1, "events", 1, 2, ChangePlan.EMPTY, List.of());
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        StateStore store = new StateStore(postgres.getAgentLogin())) {
      for (ShardAction action :
          List.of(
              ShardAction.BEGIN,
              ShardAction.PREPARE,
              ShardAction.HAND_OFF,
              ShardAction.WITHDRAW,
              ShardAction.PREPARE)) {
        boolean expected = action == ShardAction.HAND_OFF;
        // The metadata's view of the handoff must not affect the stored record.
        ShardChange viewed =
            new ShardChange(
                "a", intent, ChangeControls.DEFAULT, ChangePhase.VOTING, null, 0, !expected);

        store.runTransaction(connection -> StepLog.recordTransition(connection, viewed, action));

        assertThat(StateExporter.exportState(store).changes())
            .as("after %s", action)
            .extracting(ShardChange::handoffOpen)
            .containsExactly(expected);
      }
    }
  }
}
