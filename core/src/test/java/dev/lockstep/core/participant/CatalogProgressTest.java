package dev.lockstep.core.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogProgressTest {
  private static final Table TABLE =
      new Table(
          1,
          new TableDefinition("events", "", Map.of(), "day", KeyType.DATE),
          1,
          TableSchema.EMPTY,
          List.of(),
          List.of());

  /** Version 6 moves a partition from shard 0 to shard 1, and version 7 drops it. */
  @ParameterizedTest
  @CsvSource({"1, 5", "2, 7"})
  void onlyTheTargetReconcilesAfterAMoveWhosePartitionWasDropped(
      int shardId, long expectedVersion) {

    Move move = new Move(new Partition(2, "first", 0, 10, 0), KeyType.DATE, Map.of(), 1);
    ChangePlan plan = ChangePlan.EMPTY.withMoves(List.of(move.withNewPartitionId(3)));
    CatalogProgress progress = new CatalogProgress(shardId, 5, new Catalog(5, List.of(TABLE)));

    progress.observeCatalog(
        new Catalog(7, List.of(TABLE.withRevision(new SchemaRevision(2, "a", plan)))));

    assertThat(progress.getAppliedVersion(1)).isEqualTo(expectedVersion);
  }

  /** Version 6 creates a partition on shard 0, and version 7 drops it. */
  @ParameterizedTest
  @CsvSource({"0, 5", "1, 7"})
  void onlyTheOwnerReconcilesAfterACreationAndADropThatItDidNotStore(
      int shardId, long expectedVersion) {
    CatalogProgress progress = new CatalogProgress(shardId, 5, new Catalog(5, List.of(TABLE)));
    DropRecord drop = new DropRecord(7, 1, new Partition(2, "first", 0, 10, 0), false);

    progress.observeCatalog(new Catalog(7, List.of(TABLE), List.of(drop), 0));

    assertThat(progress.getAppliedVersion(1)).isEqualTo(expectedVersion);
  }
}
