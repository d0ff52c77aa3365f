package dev.lockstep.core.metadata;

import static dev.lockstep.core.metadata.MetadataFixture.SHARD_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Notification;
import dev.lockstep.core.model.WalPosition;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestorePointRulesTest {
  private final MetadataFixture metadata = new MetadataFixture();

  @Test
  void noPointOverlapsADecision() {
    metadata.startCopy("a");
    MetadataSnapshot copying = metadata.machine.takeSnapshot();
    assertThat(RestorePointRules.findObstacle(copying, copying)).isEmpty();
    metadata.apply(new CoordinatorCommand.OpenVote(1, "a", 0));
    assertThat(RestorePointRules.findObstacle(copying, metadata.machine.takeSnapshot()))
        .contains("change a is VOTING");
    metadata.apply(new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0));
    assertThat(RestorePointRules.findObstacle(metadata.machine.takeSnapshot()))
        .contains("change a is APPLYING");
    metadata.apply(new ChangeCommand.Finish("a", 0));
    MetadataSnapshot finished = metadata.machine.takeSnapshot();
    assertThat(RestorePointRules.findObstacle(copying, finished)).isPresent();
    assertThat(RestorePointRules.findObstacle(finished, finished)).isEmpty();
    assertThat(RestorePointRules.isDdlCommitted(copying, true, "a")).isFalse();
    assertThat(RestorePointRules.isDdlCommitted(finished, true, "a")).isTrue();
    assertThat(RestorePointRules.isDdlCommitted(finished, true, "unsubmitted")).isFalse();
    assertThat(RestorePointRules.isDdlCommitted(finished, false, "unsubmitted")).isFalse();
  }

  @Test
  void aRestoredClusterPostsNoNotificationOfItsSource() {
    ChangeCommand.Submit submit = metadata.createSubmit("a", "DDL");
    ChangeOptions options =
        submit.options().withNotification(new Notification("http://localhost/secret", 0));
    metadata.apply(
        new ChangeCommand.Submit(
            "a", submit.tableId(), submit.sourceVersion(), submit.plan(), options, 0));
    assertThat(Notification.isPending(metadata.getChange("a"))).isTrue();

    MetadataSnapshot stored =
        RestorePointRules.removeTransientState(metadata.machine.takeSnapshot());
    MetadataFixture target = new MetadataFixture();
    target.machine.restoreSnapshot(
        RestorePointRules.buildRestoredSnapshot(
            stored, Map.of(), target.machine.takeSnapshot(), "id", 0));

    assertThat(Notification.isPending(target.getChange("a"))).isFalse();
    assertThat(stored.toString()).doesNotContain("secret");
  }

  @Test
  void aRestoreAbortsUndecidedChangesAndReusesNoCounter() {
    metadata.apply(new RepositoryCommand.SetRepository("/repository"));
    metadata.startCopy("a");
    MetadataSnapshot stored =
        RestorePointRules.removeTransientState(metadata.machine.takeSnapshot());
    metadata.apply(new ChangeCommand.Cancel("a", "cancelled", 0));
    metadata.startCopy("b");
    metadata.acquireLease("coordinator-1");
    MetadataSnapshot later = metadata.machine.takeSnapshot();

    WalPosition position = new WalPosition(7, 100);
    MetadataFixture target = new MetadataFixture();
    MetadataSnapshot restored =
        RestorePointRules.buildRestoredSnapshot(
            stored,
            Map.of(0, position, 1, position, 2, position),
            target.machine.takeSnapshot(),
            "id",
            0);
    target.machine.restoreSnapshot(restored);

    assertThat(target.getChange("a").state()).isEqualTo(ChangeState.ABORTED);
    assertThat(restored.repositoryLocation()).isNull();
    assertThat(restored.lease().epoch()).isGreaterThan(later.lease().epoch());
    assertThat(restored.lastId()).isGreaterThan(later.lastId());
    assertThat(restored.lastSchemaVersion()).isGreaterThan(later.lastSchemaVersion());
    assertThat(restored.placements())
        .hasSize(3)
        .allSatisfy(
            placement -> {
              assertThat(placement.term()).isEqualTo(8);
              assertThat(placement.primary()).isNull();
              assertThat(placement.replicatedPosition()).isEqualTo(position);
              assertThat(placement.findRestoreId()).contains("id");
            });
  }
}
