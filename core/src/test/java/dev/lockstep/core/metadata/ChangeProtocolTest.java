package dev.lockstep.core.metadata;

import static dev.lockstep.core.metadata.MetadataFixture.SHARD_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeProtocolTest {
  private final MetadataFixture metadata = new MetadataFixture();

  @Test
  void commitPublishesTheVersionAndIsReportedOnlyAfterFinish() {
    metadata.startVote("a");
    metadata.apply(new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0));
    assertThat(metadata.getTable().schemaVersion()).isEqualTo(2);
    assertThat(metadata.getChange("a").state()).isEqualTo(ChangeState.RUNNING);
    metadata.assertRejected(metadata.createSubmit("b", "DDL"), RejectionCode.CHANGE_IN_PROGRESS);
    metadata.apply(new ChangeCommand.Finish("a", 0));
    assertThat(metadata.getChange("a").state()).isEqualTo(ChangeState.COMMITTED);
  }

  @Test
  void commitRequiresAnOpenVoteEveryVoteAndTheCurrentEpoch() {
    metadata.startCopy("a");
    metadata.assertRejected(
        new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0), RejectionCode.INVALID_STATE);
    metadata.apply(new CoordinatorCommand.OpenVote(1, "a", 0));
    metadata.assertRejected(
        new CoordinatorCommand.DecideCommit(1, "a", List.of(0, 1, 1), 0, 0),
        RejectionCode.INVALID_STATE);
    metadata.assertRejected(new ChangeCommand.Finish("a", 0), RejectionCode.INVALID_STATE);
    metadata.acquireLease("coordinator-1");
    metadata.assertRejected(
        new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0), RejectionCode.STALE_EPOCH);
  }

  @Test
  void firstDecisionWinsInBothOrders() {
    metadata.startVote("a");
    metadata.apply(new ChangeCommand.Cancel("a", "cancelled", 0));
    metadata.apply(new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0));
    assertThat(metadata.getChange("a").state()).isEqualTo(ChangeState.ABORTED);
    assertThat(metadata.getTable().schemaVersion()).isEqualTo(1);

    metadata.startVote("b");
    metadata.apply(new CoordinatorCommand.DecideCommit(1, "b", SHARD_IDS, 0, 0));
    metadata.apply(new ChangeCommand.Cancel("b", "cancelled", 0));
    assertThat(metadata.getChange("b").hasOutcome(Outcome.COMMIT)).isTrue();
    assertThat(metadata.getTable().schemaVersion()).as("version 2 is not reused").isEqualTo(3);
  }

  @Test
  void delayedSubmitLosesToTheTombstone() {
    metadata.apply(new ChangeCommand.ResolveStatus("a", 0));
    metadata.apply(metadata.createSubmit("a", "DDL"));
    assertThat(metadata.getChange("a").reason()).isEqualTo("never submitted");
    assertThat(metadata.getView().changes()).isEmpty();
    assertThat(metadata.machine.query(new Query.ListChanges(10)).changes()).isEmpty();
  }

  @Test
  void changeIdIsAnIdempotencyKey() {
    CommandResult first = metadata.apply(metadata.createSubmit("a", "DDL"));
    assertThat(metadata.apply(metadata.createSubmit("a", "DDL"))).isEqualTo(first);
    metadata.assertRejected(
        metadata.createSubmit("a", "other DDL"), RejectionCode.DUPLICATE_CHANGE_ID);
    metadata.assertRejected(metadata.createSubmit("a\nb", "DDL"), RejectionCode.INVALID_ARGUMENT);
  }

  @Test
  void planForAnOlderVersionIsRejected() {
    Command stale = metadata.createSubmit("b", "DDL");
    metadata.startVote("a");
    metadata.apply(new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0));
    metadata.apply(new ChangeCommand.Finish("a", 0));
    metadata.assertRejected(stale, RejectionCode.STALE_SCHEMA_VERSION);
  }

  @Test
  void shardSeesOnlyItsOwnRecordedIntent() {
    metadata.apply(metadata.createSubmit("a", "DDL"));
    metadata.apply(new CoordinatorCommand.RecordIntents(1, "a", List.of(1), 0));
    assertThat(SHARD_IDS)
        .filteredOn(
            shardId ->
                metadata
                        .machine
                        .query(new Query.GetShardView(shardId, List.of()))
                        .changes()
                        .getFirst()
                        .intent()
                    != null)
        .containsExactly(1);
    metadata.assertRejected(
        new CoordinatorCommand.OpenVote(1, "a", 0), RejectionCode.INVALID_STATE);
  }

  @Test
  void controlsSurviveATakeoverAndBlockTheVote() {
    metadata.startCopy("a");
    metadata.apply(new ChangeCommand.SetPaused("a", true, 0));
    metadata.apply(new ChangeCommand.SetThrottle("a", 500, 0));
    metadata.assertRejected(
        new ChangeCommand.SetThrottle("a", -1, 0), RejectionCode.INVALID_ARGUMENT);
    metadata.acquireLease("coordinator-1");
    assertThat(metadata.getChange("a").controls()).isEqualTo(new ChangeControls(true, 500, false));
    assertThat(metadata.getChange("a").epoch()).isEqualTo(2);
    metadata.assertRejected(
        new CoordinatorCommand.OpenVote(2, "a", 0), RejectionCode.INVALID_STATE);
  }

  @Test
  void renewalDefeatsAConcurrentTakeover() {
    CoordinatorLease observed = metadata.getView().lease();
    metadata.apply(new LeaseCommand.RenewLease(1, 1, List.of()));
    metadata.assertRejected(
        new LeaseCommand.AcquireLease("coordinator-1", 1, observed, 0), RejectionCode.LEASE_HELD);
  }

  @Test
  void restoredSnapshotContinuesIdentically() {
    metadata.startVote("a");
    MetadataStateMachine restored = new MetadataStateMachine();
    restored.restoreSnapshot(metadata.machine.takeSnapshot());
    Command commit = new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0);
    assertThat(restored.apply(100, commit)).isEqualTo(metadata.machine.apply(100, commit));
    assertThat(restored.takeSnapshot()).isEqualTo(metadata.machine.takeSnapshot());
  }
}
