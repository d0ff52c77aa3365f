package dev.lockstep.core.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParticipantTest {
  private static final Intent INTENT =
      new Intent("c", 0, 1, "t", 1, 2, ChangePlan.EMPTY, List.of());
  private static final ShardView UNDECIDED = createView(INTENT, null);
  private static final ShardView COMMITTED =
      createView(INTENT, new Decision(Outcome.COMMIT, null, 5, 0));

  private static ShardView createView(Intent intent, Decision decision) {
    var change = new ShardChange("c", intent, ChangeControls.DEFAULT, ChangePhase.VOTING, decision);
    return new ShardView(1, 5, null, 1, null, List.of(change));
  }

  @Test
  void rejectsAnEpochBelowEitherTheMetadataOrTheStoredOne() {
    assertThat(Participant.validateStep(new Step.Commit(4, "c"), COMMITTED, 4, ShardPhase.PREPARED))
        .isEqualTo(new StepVerdict.Reject(new StepResult.StaleEpoch(5)));
    assertThat(Participant.validateStep(new Step.Commit(5, "c"), COMMITTED, 6, ShardPhase.PREPARED))
        .isEqualTo(new StepVerdict.Reject(new StepResult.StaleEpoch(6)));
  }

  @Test
  void refusesBeginWithoutAnIntentAndCommitWithoutADecision() {
    assertThat(
            Participant.validateStep(
                new Step.Begin(5, "c"), createView(null, null), 5, ShardPhase.IDLE))
        .isInstanceOf(StepVerdict.Reject.class);
    assertThat(Participant.validateStep(new Step.Commit(5, "c"), UNDECIDED, 5, ShardPhase.PREPARED))
        .isInstanceOf(StepVerdict.Reject.class);
  }

  @Test
  void ignoresBeginAfterATombstone() {
    assertThat(Participant.validateStep(new Step.Begin(5, "c"), UNDECIDED, 5, ShardPhase.ABORTED))
        .isEqualTo(new StepVerdict.Acknowledge());
  }

  @Test
  void followsTheDecisionAndPresumesAbortOnlyForAnUnknownChange() {
    assertThat(Participant.followDecision("c", UNDECIDED, ShardPhase.PREPARED)).isEmpty();
    assertThat(Participant.followDecision("c", COMMITTED, ShardPhase.PREPARED))
        .contains(ShardAction.SWAP);
    assertThat(Participant.followDecision("unknown", COMMITTED, ShardPhase.PREPARED))
        .contains(ShardAction.ROLL_BACK);
  }

  @Test
  void grantsNoLeaseOnTheSourceVersionAfterCommit() {
    assertThat(Participant.renewsSourceVersionLease("c", UNDECIDED)).isTrue();
    assertThat(Participant.renewsSourceVersionLease("c", COMMITTED)).isFalse();
  }
}
