package dev.lockstep.core.metadata;

import static dev.lockstep.core.metadata.MetadataFixture.SHARD_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CatalogUpdate;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogUpdateTest {
  private final MetadataFixture metadata = new MetadataFixture();
  private final Catalog older = readCatalog();

  private Catalog readCatalog() {
    return metadata.machine.query(new Query.GetCatalog());
  }

  private void commitChange(String changeId) {
    metadata.startVote(changeId);
    metadata.apply(new CoordinatorCommand.DecideCommit(1, changeId, SHARD_IDS, 0, 0));
    metadata.apply(new ChangeCommand.Finish(changeId, 0));
  }

  private CatalogUpdate createVerifiedUpdate() {
    CatalogUpdate update = CatalogUpdate.between(older, readCatalog());
    assertThat(update.applyTo(older)).isEqualTo(readCatalog());
    return update;
  }

  @Test
  void commitRequiresOnlyItsRevision() {
    assertThat(createVerifiedUpdate().catalog()).isNull();

    commitChange("a");

    assertThat(createVerifiedUpdate().catalog()).isNull();
    assertThat(createVerifiedUpdate().revisions()).containsOnlyKeys(MetadataFixture.TABLE_ID);
  }

  @Test
  void twoCommitsOnOneTableRequireTheWholeCatalog() {
    commitChange("a");
    commitChange("b");

    assertThat(createVerifiedUpdate().catalog()).isNotNull();
  }

  @Test
  void anyOtherModificationRequiresTheWholeCatalog() {
    commitChange("a");
    metadata.apply(
        new CatalogCommand.CreateTable(
            "create-2",
            new TableDefinition("shipments", "", Map.of(), "day", KeyType.DATE),
            TableSchema.EMPTY));

    assertThat(createVerifiedUpdate().catalog()).isNotNull();
  }
}
