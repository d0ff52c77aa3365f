package dev.lockstep.postgres.state;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a shard's durable protocol state.
 *
 * @param catalogVersion the catalog version that the local tables and partitions match
 * @param minimumCatalogVersion a statement routed by an older catalog is stale
 * @param markedChanges the changes that are running or whose cleanup has not finished
 */
public record StoredState(
    long epoch,
    long catalogVersion,
    long minimumCatalogVersion,
    Map<Long, StoredTable> tables,
    List<StoredChange> markedChanges) {
  /** Returns the next committed revision that the local copy of {@code table} lacks. */
  public Optional<SchemaRevision> findMissingRevision(Table table) {
    StoredTable local = tables.get(table.tableId());
    return table.history().stream()
        .filter(revision -> local != null && revision.schemaVersion() > local.schemaVersion())
        .findFirst();
  }

  /** A managed table at its local schema version. */
  public record StoredTable(
      long tableId, String name, long schemaVersion, @Nullable String adoptedNamespace) {
    public boolean isAdopted() {
      return adoptedNamespace != null;
    }

    public String getNamespace() {
      return Namespaces.getLive(tableId, adoptedNamespace);
    }
  }

  /** A change's local phase, with its metadata record as of the last transition. */
  public record StoredChange(ShardPhase phase, ShardChange record) {}
}
