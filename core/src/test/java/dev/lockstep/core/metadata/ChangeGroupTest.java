package dev.lockstep.core.metadata;

import static dev.lockstep.core.metadata.MetadataFixture.SHARD_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.ChangeCommand.SubmitGroup;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChangeGroupTest {
  private final MetadataFixture metadata = new MetadataFixture();

  @BeforeEach
  void createSecondTable() {
    metadata.apply(
        new CatalogCommand.CreateTable(
            "create-2",
            new TableDefinition("shipments", "", Map.of(), "day", KeyType.DATE),
            TableSchema.EMPTY));
  }

  private static SubmitGroup createGroup(String changeId, String statement, long... tableIds) {
    var plan =
        new ChangePlan(
            List.of(statement), Map.of(), Strategy.COPY, "", Map.of(), TableSchema.EMPTY);
    return new SubmitGroup(
        changeId,
        List.of(statement),
        Arrays.stream(tableIds)
            .mapToObj(tableId -> new SubmitGroup.Member(tableId, 1, plan))
            .toList(),
        ChangeOptions.DEFAULT,
        0,
        null);
  }

  private List<Change> getMembers() {
    return metadata.machine.query(new Query.GetChange("a")).changes();
  }

  @Test
  void submitsAllMembersOrNone() {
    metadata.startCopy("other");
    metadata.assertRejected(createGroup("a", "DDL", 2, 1), RejectionCode.CHANGE_IN_PROGRESS);
    metadata.assertRejected(createGroup("a", "DDL", 2, 2), RejectionCode.INVALID_ARGUMENT);
    metadata.assertRejected(createGroup("a", "DDL", 2, 3), RejectionCode.UNKNOWN_RELATION);
    metadata.apply(new ChangeCommand.ResolveStatus("a#2", 0));
    metadata.assertRejected(createGroup("a", "DDL", 2, 1), RejectionCode.DUPLICATE_CHANGE_ID);
  }

  @Test
  void repeatedIdRequiresTheSameStatements() {
    CommandResult result = metadata.apply(createGroup("a", "DDL", 1, 2));
    assertThat(metadata.apply(createGroup("a", "DDL", 1, 2))).isEqualTo(result);
    metadata.assertRejected(createGroup("a", "other DDL", 1, 2), RejectionCode.DUPLICATE_CHANGE_ID);
    assertThat(metadata.machine.takeSnapshot().formatVersion())
        .isEqualTo(MetadataSnapshot.GROUP_FORMAT_VERSION);
  }

  @Test
  void commitRequiresTheIntentsAndVotesOfEveryMember() {
    metadata.apply(createGroup("a", "DDL", 1, 2));
    metadata.apply(new CoordinatorCommand.RecordIntents(1, "a", SHARD_IDS, 0));
    metadata.assertRejected(
        new CoordinatorCommand.OpenVote(1, "a", 0), RejectionCode.INVALID_STATE);
    metadata.apply(new CoordinatorCommand.RecordIntents(1, "a#2", SHARD_IDS, 0));
    metadata.apply(new CoordinatorCommand.OpenVote(1, "a", 0));
    metadata.assertRejected(
        new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0, Map.of("a#2", List.of(0, 1))),
        RejectionCode.INVALID_STATE);

    metadata.apply(
        new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0, Map.of("a#2", SHARD_IDS)));

    assertThat(getMembers())
        .extracting(Change::phase)
        .containsExactly(ChangePhase.APPLYING, ChangePhase.APPLYING);
    assertThat(metadata.machine.query(new Query.GetCatalog()).tables())
        .extracting(Table::schemaVersion)
        .containsExactly(2L, 3L);
  }

  @Test
  void commitAppliesTheEditOrDoesNotCommit() {
    createPartition("old", 0);
    openVoteWithEdit();
    assertThat(listPartitionNames()).containsExactly("old");

    metadata.apply(
        new ChangeCommand.Submit("other", 2, 1, ChangePlan.EMPTY, ChangeOptions.DEFAULT, 0));
    metadata.apply(new CoordinatorCommand.RecordIntents(1, "other", SHARD_IDS, 0));
    metadata.apply(new CoordinatorCommand.OpenVote(1, "other", 0));
    metadata.apply(new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0));
    assertThat(metadata.getChange("a").phase()).isEqualTo(ChangePhase.COPYING);
    assertThat(metadata.getTable().schemaVersion()).isEqualTo(1);

    metadata.apply(new ChangeCommand.Cancel("other", "cancelled", 0));
    // Another client has created the same partition.
    createPartition("new", 1);
    metadata.apply(new CoordinatorCommand.OpenVote(1, "a", 0));
    metadata.apply(new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 1));
    assertThat(metadata.getTable().schemaVersion()).isEqualTo(2);
    assertThat(listPartitionNames()).containsExactly("new");
  }

  @Test
  void conflictingPartitionAbortsTheChangeAndItsDrop() {
    createPartition("old", 0);
    openVoteWithEdit();
    createPartition("conflicting", 1);

    metadata.apply(new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0));

    assertThat(metadata.getChange("a").reason()).contains("conflicting", "42P17");
    assertThat(metadata.getTable().schemaVersion()).isEqualTo(1);
    assertThat(listPartitionNames()).containsExactly("old", "conflicting");
  }

  /** The drop has an outdated id, as after a move. */
  private void openVoteWithEdit() {
    var edit =
        new CatalogEdit(
            List.of(new CatalogEdit.Creation(2, List.of(new Partition(0, "new", 1, 2, 0)))),
            List.of(new CatalogEdit.Drop(2, 99L, "old")));
    metadata.apply(
        new SubmitGroup(
            "a", List.of(), createGroup("a", "DDL", 1).members(), ChangeOptions.DEFAULT, 0, edit));
    metadata.apply(new CoordinatorCommand.RecordIntents(1, "a", SHARD_IDS, 0));
    metadata.apply(new CoordinatorCommand.OpenVote(1, "a", 0));
  }

  private void createPartition(String name, long day) {
    metadata.apply(
        new CatalogCommand.CreatePartitions(
            name, 2, List.of(new CatalogCommand.NewPartition(name, day, day + 1, null))));
  }

  private List<String> listPartitionNames() {
    return metadata
        .machine
        .query(new Query.GetCatalog())
        .findTable(2)
        .orElseThrow()
        .partitions()
        .stream()
        .map(Partition::name)
        .toList();
  }

  @Test
  void controlsApplyToEveryMemberAndShareTheRateLimit() {
    metadata.apply(createGroup("a", "DDL", 1, 2));
    metadata.apply(new ChangeCommand.SetThrottle("a", 1_000, 0));
    assertThat(metadata.machine.query(new Query.GetShardView(0, List.of())).changes())
        .extracting(change -> change.controls().maxRowsPerSecond())
        .containsExactly(500L, 500L);

    metadata.apply(new ChangeCommand.Cancel("a#2", "cancelled", 0));

    assertThat(getMembers())
        .extracting(Change::state)
        .containsExactly(ChangeState.ABORTED, ChangeState.ABORTED);
    assertThat(metadata.machine.query(new Query.ListChanges(1)).changes()).isEqualTo(getMembers());
  }
}
