package dev.lockstep.core.metadata;

import static dev.lockstep.core.metadata.MetadataFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.CatalogCommand.DropRelations;
import dev.lockstep.core.metadata.CatalogCommand.NewPartition;
import dev.lockstep.core.metadata.CatalogCommand.RelationId;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogHandlerTest {
  private final MetadataFixture metadata = new MetadataFixture();

  private static Command createPartitions(String requestId, NewPartition... partitions) {
    return new CatalogCommand.CreatePartitions(requestId, TABLE_ID, List.of(partitions));
  }

  private static NewPartition createRange(long lowerBound, long upperBound) {
    return new NewPartition("p" + lowerBound, lowerBound, upperBound, null);
  }

  private static Command createIndexChange(String changeId, long tableId, String indexName) {
    TableSchema schema =
        new TableSchema(List.of(), List.of(new TableSchema.Index(indexName, "DDL")));
    ChangePlan plan = new ChangePlan(List.of("DDL"), Map.of(), Strategy.COPY, "", Map.of(), schema);
    return new ChangeCommand.Submit(
        changeId, tableId, Table.INITIAL_VERSION, plan, ChangeOptions.DEFAULT, 0);
  }

  @Test
  void rejectsADuplicateIndexName() {
    metadata.apply(createIndexedTable("orders"));
    metadata.assertRejected(createIndexedTable("invoices"), RejectionCode.DUPLICATE_RELATION);
  }

  private static Command createIndexedTable(String name) {
    return new CatalogCommand.CreateTable(
        "create-" + name,
        new TableDefinition(name, "CREATE TABLE " + name, Map.of(), "day", KeyType.DATE),
        new TableSchema(List.of(), List.of(new TableSchema.Index("shared_key", "DDL"))));
  }

  @Test
  void changeReservesItsIndexNamesUntilItAborts() {
    metadata.apply(
        new CatalogCommand.CreateTable(
            "create-orders",
            new TableDefinition("orders", "CREATE TABLE orders", Map.of(), "day", KeyType.DATE),
            TableSchema.EMPTY));
    metadata.apply(createIndexChange("first", TABLE_ID, "by_day"));
    Command second = createIndexChange("second", TABLE_ID + 1, "by_day");
    metadata.assertRejected(second, RejectionCode.DUPLICATE_RELATION);
    metadata.assertRejected(
        createPartitions("r", new NewPartition("by_day", 0, 1, null)),
        RejectionCode.DUPLICATE_RELATION);
    metadata.apply(new ChangeCommand.Cancel("first", "test", 0));
    assertThat(metadata.apply(second)).isInstanceOf(CommandResult.ChangeResult.class);
  }

  @Test
  void neighboursAreOnDifferentShardsInAnyCreationOrder() {
    metadata.apply(
        createPartitions(
            "r",
            createRange(0, 10),
            createRange(20, 30),
            createRange(40, 50),
            createRange(10, 20)));
    Table table = metadata.getTable();
    assertThat(table.partitions()).extracting(Partition::shardId).containsExactly(0, 2, 1, 2);
    assertThat(table.findPartition(10, null)).map(Partition::name).hasValue("p10");
    assertThat(table.findPartition(30, null)).isEmpty();
  }

  @Test
  void invalidBatchCreatesNothing() {
    metadata.assertRejected(
        createPartitions("r", createRange(0, 10), createRange(-5, 20)),
        RejectionCode.INVALID_PARTITION_BOUNDS);
    metadata.assertRejected(
        createPartitions("r", createRange(5, 5)), RejectionCode.INVALID_PARTITION_BOUNDS);
    metadata.assertRejected(
        createPartitions("r", new NewPartition("events", 0, 1, null)),
        RejectionCode.DUPLICATE_RELATION);
    metadata.assertRejected(
        createPartitions("r", new NewPartition("p", 0, 1, 3)), RejectionCode.INVALID_ARGUMENT);
  }

  @Test
  void keepsTheOutcomeOfARequestWithPreparedWrites() {
    String committedId = "committed" + CatalogCommand.PERMANENT_ID_SUFFIX;
    String abortedId = "aborted" + CatalogCommand.PERMANENT_ID_SUFFIX;
    metadata.apply(createPartitions("ordinary", createRange(0, 10)));
    metadata.apply(createPartitions(committedId, createRange(10, 20)));
    metadata.apply(new CatalogCommand.DecideRequest(abortedId, false));
    for (int index = 0; index < 4_100; index++) {
      metadata.apply(new CatalogCommand.DecideRequest("later-" + index, true));
    }
    assertThat(metadata.apply(new CatalogCommand.DecideRequest(committedId, false)))
        .isInstanceOf(CommandResult.Accepted.class);
    metadata.assertRejected(
        createPartitions(abortedId, createRange(20, 30)), RejectionCode.INVALID_STATE);
    assertThat(metadata.apply(new CatalogCommand.DecideRequest("ordinary", false)))
        .isInstanceOf(CommandResult.Rejected.class);
  }

  @Test
  void delayedRetryDoesNotRecreateADroppedPartition() {
    Command create = createPartitions("create-p0", createRange(0, 10));
    metadata.apply(create);
    long firstId = metadata.getTable().partitions().getFirst().partitionId();
    metadata.apply(new CatalogCommand.DropPartition("drop-p0", TABLE_ID, firstId));
    assertThat(metadata.apply(create)).isInstanceOf(CommandResult.Accepted.class);
    assertThat(metadata.getTable().partitions()).isEmpty();
    metadata.apply(createPartitions("recreate-p0", createRange(0, 10)));
    assertThat(metadata.getTable().partitions().getFirst().partitionId()).isGreaterThan(firstId);
  }

  @Test
  void refusedDropOfSeveralRelationsDropsNone() {
    metadata.apply(createPartitions("create-p0", createRange(0, 10)));
    RelationId partition = getFirstPartitionId();
    metadata.startCopy("a");
    metadata.assertRejected(
        new DropRelations("r1", List.of(partition, new RelationId(TABLE_ID, null))),
        RejectionCode.CHANGE_IN_PROGRESS);
    metadata.assertRejected(
        new DropRelations("r2", List.of(partition, new RelationId(TABLE_ID, 99L))),
        RejectionCode.UNKNOWN_RELATION);
  }

  @Test
  void droppedPartitionIsReservedUntilItsShardConfirms() {
    metadata.apply(createPartitions("create-p0", createRange(0, 10)));
    metadata.apply(new DropRelations("drop-p0", List.of(getFirstPartitionId())));
    Command overlapping = createPartitions("r1", createRange(5, 15));
    metadata.assertRejected(overlapping, RejectionCode.DROP_PENDING);
    metadata.assertRejected(
        createPartitions("r2", new NewPartition("p0", 50, 60, null)), RejectionCode.DROP_PENDING);
    assertThat(getShardView(1).pendingDrops()).isEmpty();

    metadata.apply(
        new CatalogCommand.ConfirmDrops(
            getShardView(0).pendingDrops().stream().map(DropRecord::getRelationId).toList()));

    assertThat(metadata.apply(overlapping)).isInstanceOf(CommandResult.Accepted.class);
    assertThat(getShardView(0).pendingDrops()).isEmpty();
    assertThat(getShardView(0).catalog().drops()).as("for an older copy of the shard").hasSize(1);
  }

  @Test
  void directRemovalLeavesNoDropRecord() {
    metadata.apply(createPartitions("create-p0", createRange(0, 10)));
    long partitionId = metadata.getTable().partitions().getFirst().partitionId();
    metadata.apply(new CatalogCommand.DropPartition("remove-p0", TABLE_ID, partitionId, true));
    assertThat(metadata.getTable().partitions()).isEmpty();
    assertThat(getShardView(0).catalog().drops()).isEmpty();
  }

  private RelationId getFirstPartitionId() {
    return new RelationId(TABLE_ID, metadata.getTable().partitions().getFirst().partitionId());
  }

  private ShardView getShardView(int shardId) {
    return metadata.machine.query(new Query.GetShardView(shardId, List.of(), 0));
  }

  @Test
  void partitionSetIsFrozenOnlyDuringTheVote() {
    metadata.startCopy("a");
    metadata.apply(createPartitions("r1", createRange(0, 10)));
    metadata.assertRejected(
        new CatalogCommand.DropTable("drop", TABLE_ID), RejectionCode.CHANGE_IN_PROGRESS);
    metadata.apply(new CoordinatorCommand.OpenVote(1, "a", 0));
    Command create = createPartitions("r2", createRange(10, 20));
    metadata.assertRejected(create, RejectionCode.VOTE_OPEN);
    metadata.apply(new CoordinatorCommand.DecideAbort(1, "a", "test", 0));
    metadata.apply(create);
    assertThat(metadata.getTable().partitions()).hasSize(2);
  }
}
