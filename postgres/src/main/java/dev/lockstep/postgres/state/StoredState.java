package dev.lockstep.postgres.state;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.ShardPhase;
import java.util.List;
import java.util.Map;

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
  /** A managed table at its local schema version. */
  public record StoredTable(long tableId, String name, long schemaVersion) {}

  /** A change's local phase, with its metadata record as of the last transition. */
  public record StoredChange(ShardPhase phase, ShardChange record) {}
}
