package dev.lockstep.core.metadata;

import static dev.lockstep.core.metadata.MetadataFixture.SHARD_IDS;
import static dev.lockstep.core.metadata.MetadataFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final long COMMIT_MILLIS = 5_000;
  private static final long DURATION_MILLIS = 3_600_000;
  private static final long EXPIRY_MILLIS = COMMIT_MILLIS + DURATION_MILLIS;

  private final MetadataFixture metadata = new MetadataFixture();

  private static ChangeCommand.Submit createSubmit(String changeId) {
    var schema = new TableSchema(List.of(), List.of(new TableSchema.Index("added", "")));
    var plan = new ChangePlan(List.of("DDL"), Map.of(), Strategy.IN_PLACE, "", Map.of(), schema);
    var retention = new Retention(DURATION_MILLIS, plan, List.of(), HiddenObjects.NONE, 0);
    return new ChangeCommand.Submit(
        changeId, TABLE_ID, 1, plan.withRetention(retention), ChangeOptions.DEFAULT, 0);
  }

  private void commitRetainedChange() {
    metadata.apply(createSubmit("a"));
    metadata.apply(new CoordinatorCommand.RecordIntents(1, "a", SHARD_IDS, 0));
    commitChange("a");
  }

  private void commitChange(String changeId) {
    metadata.apply(new CoordinatorCommand.OpenVote(1, changeId, 0));
    metadata.apply(new CoordinatorCommand.DecideCommit(1, changeId, SHARD_IDS, COMMIT_MILLIS, 0));
  }

  private Change applyTicks(int tickCount, long timestampMillis, Integer... unreachableShardIds) {
    for (int index = 0; index < tickCount; index++) {
      var tick =
          new TimerCommand.Tick(
              metadata.getView().quorumClockMillis(),
              1_000,
              List.of(unreachableShardIds),
              false,
              timestampMillis);
      metadata.apply(new TimerCommand.QuorumTick(tick, List.of("a.revert")));
    }
    return metadata.getChange("a.revert");
  }

  @Test
  void revertPublishesTheOldSchemaUnderANewVersion() {
    commitRetainedChange();
    metadata.assertRejected(
        new CoordinatorCommand.OpenVote(1, "a.revert", 0), RejectionCode.INVALID_STATE);
    ShardView view = metadata.machine.query(new Query.GetShardView(1, List.of(), 0));
    assertThat(view.findChange("a").orElseThrow().findReverseChange())
        .isEqualTo(view.findChange("a.revert"))
        .isPresent();

    metadata.apply(new ChangeCommand.Cutover("a.revert", 0));
    commitChange("a.revert");

    assertThat(metadata.getTable().schemaVersion()).isEqualTo(3);
    assertThat(metadata.getTable().schema()).isEqualTo(TableSchema.EMPTY);
    assertThat(metadata.machine.takeSnapshot().formatVersion())
        .isGreaterThanOrEqualTo(MetadataSnapshot.RETENTION_FORMAT_VERSION);
  }

  @Test
  void reverseChangeHoldsTheChangeSlotUntilItIsCancelled() {
    commitRetainedChange();
    assertThat(metadata.apply(metadata.createSubmit("b", "DDL")).toString()).contains("a.revert");
    metadata.apply(new ChangeCommand.Finish("a", 0));
    metadata.assertRejected(metadata.createSubmit("b", "DDL"), RejectionCode.CHANGE_IN_PROGRESS);

    metadata.apply(new ChangeCommand.Cancel("a.revert", "cancelled", 0));
    metadata.apply(metadata.createSubmit("b", "DDL"));

    assertThat(metadata.getChange("a").state()).isEqualTo(ChangeState.COMMITTED);
    assertThat(metadata.getChange("b").targetVersion()).isEqualTo(4);
  }

  @Test
  void reverseVoteFreezesThePartitionsBeforeTheRetainedChangeHasFinished() {
    commitRetainedChange();
    metadata.apply(new ChangeCommand.Cutover("a.revert", 0));
    metadata.apply(new CoordinatorCommand.OpenVote(1, "a.revert", 0));

    metadata.assertRejected(
        new CatalogCommand.CreatePartitions(
            "create-partition",
            TABLE_ID,
            List.of(new CatalogCommand.NewPartition("p", 0, 1, null))),
        RejectionCode.VOTE_OPEN);
  }

  @Test
  void reverseIdIsReservedFromTheSubmission() {
    metadata.apply(new ChangeCommand.ResolveStatus("b.revert", 0));
    metadata.assertRejected(createSubmit("b"), RejectionCode.DUPLICATE_CHANGE_ID);

    metadata.apply(createSubmit("a"));
    metadata.assertRejected(
        new ChangeCommand.ResolveStatus("a.revert", 0), RejectionCode.DUPLICATE_CHANGE_ID);
    metadata.apply(new ChangeCommand.Cancel("a", "cancelled", 0));

    assertThat(metadata.getView().listUndecidedChanges()).isEmpty();
  }

  @Test
  void retentionExpiresAfterATakeoverAndASnapshot() {
    commitRetainedChange();
    metadata.acquireLease("coordinator-1");
    metadata.machine.restoreSnapshot(metadata.machine.takeSnapshot());

    assertThat(applyTicks(1, EXPIRY_MILLIS - 1).state()).isEqualTo(ChangeState.RUNNING);
    assertThat(applyTicks(1, EXPIRY_MILLIS).reason()).isEqualTo("the retention expired");
  }

  @Test
  void outageEndsNeitherARetentionNorARequestedRevert() {
    commitRetainedChange();
    assertThat(applyTicks(100, 0, 2).state()).isEqualTo(ChangeState.RUNNING);

    metadata.apply(new ChangeCommand.Cutover("a.revert", 0));
    metadata.apply(new CoordinatorCommand.OpenVote(1, "a.revert", 0));

    assertThat(applyTicks(100, EXPIRY_MILLIS, 2).phase()).isEqualTo(ChangePhase.COPYING);
    assertThat(applyTicks(1, EXPIRY_MILLIS + ProtocolTimeouts.REVERT_GRACE_MILLIS).state())
        .isEqualTo(ChangeState.ABORTED);
  }

  @Test
  void restoreEndsTheRetention() {
    commitRetainedChange();
    metadata.apply(new ChangeCommand.Finish("a", 0));
    MetadataSnapshot stored = metadata.machine.takeSnapshot();
    assertThat(RestorePointRules.findObstacle(stored)).isEmpty();

    MetadataSnapshot restored =
        RestorePointRules.buildRestoredSnapshot(
            RestorePointRules.removeTransientState(stored),
            Map.of(),
            new MetadataFixture().machine.takeSnapshot(),
            "id",
            0);

    assertThat(restored.changes())
        .extracting(Change::state)
        .containsExactly(ChangeState.COMMITTED, ChangeState.ABORTED);
  }
}
