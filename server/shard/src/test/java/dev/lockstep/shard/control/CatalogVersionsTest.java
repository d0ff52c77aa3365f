package dev.lockstep.shard.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.shard.backend.ServingAuthority.Verdict;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A catalog change of one table affects no statement on another. */
class CatalogVersionsTest {
  private static final Table STABLE = createTable(1, "stable");
  private static final Table CHANGED = createTable(2, "changed");
  private static final Table EXTENDED =
      CHANGED.withPartitions(List.of(new Partition(3, "changed_0", 0, 1, 0)));

  private final CatalogVersions versions =
      new CatalogVersions(
          0,
          new StoredState(0, 5, 4, Map.of(), List.of()),
          new Catalog(5, List.of(STABLE, CHANGED)));

  @Test
  void waitsOnlyForTheTableWithANewPartition() {
    assertThat(checkTable(STABLE, 6)).isEqualTo(Verdict.BEHIND);
    versions.observeCatalog(new Catalog(6, List.of(STABLE, EXTENDED)));
    versions.observeCatalog(new Catalog(7, List.of(STABLE, EXTENDED)));
    assertThat(checkTable(STABLE, 7)).isEqualTo(Verdict.CURRENT);
    assertThat(checkTable(CHANGED, 6)).isEqualTo(Verdict.BEHIND);
    versions.markServable(CHANGED.tableId(), 6, true, null);
    assertThat(checkTable(CHANGED, 7)).isEqualTo(Verdict.CURRENT);
  }

  @Test
  void waitsForAPartitionThatWasCreatedAndDroppedAgain() {
    versions.observeCatalog(new Catalog(6, List.of(STABLE, EXTENDED)));
    versions.observeCatalog(new Catalog(7, List.of(STABLE, CHANGED)));
    versions.markServable(CHANGED.tableId(), 6, true, null);
    assertThat(checkTable(CHANGED, 7)).isEqualTo(Verdict.BEHIND);
  }

  @Test
  void refusesAnOldCatalogOnlyForTheTableThatLostAPartition() {
    versions.raiseMinimumVersion(CHANGED.tableId(), 6);
    assertThat(checkTable(CHANGED, 5)).isEqualTo(Verdict.STALE);
    assertThat(checkTable(STABLE, 4)).isEqualTo(Verdict.CURRENT);
    assertThat(checkTable(STABLE, 3)).isEqualTo(Verdict.STALE);
  }

  @Test
  void refusesAnOldCatalogOnlyForAStatementThatNamesANewTable() {
    Table created = createTable(4, "created");
    versions.observeCatalog(new Catalog(6, List.of(STABLE, created)));
    versions.recordCreation(created, 6);
    assertThat(versions.mayNameNewerTable(5, "TABLE stable")).isFalse();
    assertThat(versions.mayNameNewerTable(5, "SELECT FROM stable, CREATED")).isTrue();
    assertThat(versions.mayNameNewerTable(5, "TABLE u&\"\\0063reated\"")).isTrue();
    assertThat(versions.mayNameNewerTable(6, "TABLE created")).isFalse();
  }

  private Verdict checkTable(Table table, long catalogVersion) {
    return versions.checkVersions(
        new Versions(catalogVersion, List.of(new Versions.TableVersion(table.tableId(), 1))));
  }

  private static Table createTable(long tableId, String name) {
    return new Table(
        tableId,
        new TableDefinition(name, "", Map.of(), "id", KeyType.INTEGER),
        1,
        TableSchema.EMPTY,
        List.of(),
        List.of());
  }
}
