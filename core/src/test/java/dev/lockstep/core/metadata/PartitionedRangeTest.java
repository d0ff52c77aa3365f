package dev.lockstep.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionedRangeTest {
  private static final PartitionKey KEY =
      new PartitionKey(PartitionMethod.HASH, "id", KeyType.BIGINT);

  private final MetadataFixture metadata = new MetadataFixture();

  private static Command createRange(long day, long schemaVersion) {
    return new CatalogCommand.CreatePartitionedRange(
        "range-" + day,
        MetadataFixture.TABLE_ID,
        schemaVersion,
        new PartitionedRange(0, "day_" + day, day, day + 1, KEY));
  }

  private static Command createChange(ChangePlan plan) {
    return new ChangeCommand.Submit(
        "change", MetadataFixture.TABLE_ID, Table.INITIAL_VERSION, plan, ChangeOptions.DEFAULT, 0);
  }

  private static ChangePlan createPlan() {
    return new ChangePlan(List.of("DDL"), Map.of(), Strategy.COPY, "", Map.of(), TableSchema.EMPTY);
  }

  private Command createLeaf(int remainder) {
    var leaf =
        new CatalogCommand.NewPartition(
            "leaf_" + remainder,
            new DiscreteBound.Hash(4, remainder),
            getTable().partitionedRanges().getFirst(),
            null);
    return new CatalogCommand.CreatePartitions(
        leaf.name(), MetadataFixture.TABLE_ID, List.of(leaf));
  }

  private Table getTable() {
    return metadata.getTable();
  }

  @Test
  void firstRangeRequiresTheValidatedSchema() {
    metadata.assertRejected(
        createRange(0, Table.INITIAL_VERSION + 1), RejectionCode.STALE_SCHEMA_VERSION);
    metadata.apply(createChange(createPlan()));
    metadata.assertRejected(
        createRange(0, Table.INITIAL_VERSION), RejectionCode.CHANGE_IN_PROGRESS);
  }

  @Test
  void changeMustHaveBeenCheckedForTheKey() {
    metadata.apply(createRange(0, Table.INITIAL_VERSION));
    metadata.assertRejected(createChange(createPlan()), RejectionCode.STALE_SCHEMA_VERSION);
    assertThat(metadata.apply(createChange(createPlan().withSubpartitionKey(KEY))))
        .isInstanceOf(CommandResult.ChangeResult.class);
    assertThat(metadata.apply(createRange(1, Table.INITIAL_VERSION)))
        .isInstanceOf(CommandResult.Accepted.class);
  }

  @Test
  void movingLeafOccupiesItsSourceAndItsTarget() {
    metadata.apply(createRange(0, Table.INITIAL_VERSION));
    metadata.apply(createLeaf(0));
    Partition leaf = getTable().partitions().getFirst();
    assertThat(leaf.shardId()).isZero();
    metadata.apply(
        createChange(
            ChangePlan.EMPTY.withMoves(List.of(new Move(leaf, KeyType.DATE, Map.of(), 1)))));

    metadata.apply(createLeaf(1));

    assertThat(getTable().partitions()).extracting(Partition::shardId).containsExactly(0, 2);
    metadata.assertRejected(createLeaf(2), RejectionCode.UNSUPPORTED);
  }

  @Test
  void leavesAvoidTheHostsOfTheirSiblings() {
    List<ShardPlacement> placements =
        IntStream.range(0, 12)
            .mapToObj(
                id ->
                    ShardPlacement.createUninitialized(
                        id, List.of("a" + id / 3, "b" + id / 3, "c" + id / 3)))
            .toList();
    PartitionedRange range = new PartitionedRange(1, "day", 0, 1, KEY);
    PartitionLayout layout = new PartitionLayout(List.of(), List.of(range), List.of(), placements);
    for (int remainder = 0; remainder < 4; remainder++) {
      layout.addPartition(
          remainder,
          new CatalogCommand.NewPartition(
              "leaf_" + remainder, new DiscreteBound.Hash(4, remainder), range, null));
    }
    assertThat(layout.getPartitions())
        .flatExtracting(leaf -> placements.get(leaf.shardId()).replicas())
        .hasSize(12)
        .doesNotHaveDuplicates();
  }
}
