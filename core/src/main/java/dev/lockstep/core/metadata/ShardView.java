package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.ShardPlacement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one shard reads to validate a step or renew its serving lease.
 *
 * @param position the log index of the last applied command, which agents store as a witness
 * @param placement null until the topology is initialized
 * @param catalog all tables with only this shard's partitions, or null if the shard has this
 *     version
 * @param changes the unfinished changes and the requested ones, in order of target version; a
 *     requested id is absent if the metadata does not know it
 * @param pendingDrops those that this shard has to confirm
 * @param partitionIds by name, for the partitions of all shards. It accompanies the catalog of
 *     shard 0, which receives the statements on unknown names.
 */
public record ShardView(
    long position,
    long epoch,
    @Nullable ShardPlacement placement,
    long catalogVersion,
    @Nullable Catalog catalog,
    List<ShardChange> changes,
    @OptionalField List<DropRecord> pendingDrops,
    @OptionalField Map<String, Long> partitionIds) {
  public ShardView(
      long position,
      long epoch,
      @Nullable ShardPlacement placement,
      long catalogVersion,
      @Nullable Catalog catalog,
      List<ShardChange> changes) {
    this(position, epoch, placement, catalogVersion, catalog, changes, List.of(), Map.of());
  }

  /** Returns whether the shard has a catalog to apply, a change or a drop to confirm. */
  public boolean hasWork() {
    return catalog != null || !changes.isEmpty() || !pendingDrops.isEmpty();
  }

  public Optional<ShardChange> findChange(String changeId) {
    return changes.stream().filter(change -> change.changeId().equals(changeId)).findFirst();
  }
}
