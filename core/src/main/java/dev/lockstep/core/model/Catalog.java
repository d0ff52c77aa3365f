package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * All managed tables.
 *
 * @param version raised when a table or partition is created or dropped, and by each COMMIT
 *     decision
 * @param drops oldest first. A shard reads the recent ones that concern it, and any other reader
 *     the pending ones. Their confirmation does not raise {@code version}.
 * @param minimumVersion shards serve no table under an older catalog, whose gateway may not know
 *     every shard
 */
public record Catalog(
    long version,
    List<Table> tables,
    @OptionalField List<DropRecord> drops,
    @OptionalField long minimumVersion) {
  public static final Catalog EMPTY = new Catalog(0, List.of());

  /** A recovery of the metadata raises the newest version that a shard has stored by this much. */
  public static final long RECOVERY_VERSION_GAP = 1_000_000;

  public Catalog(long version, List<Table> tables) {
    this(version, tables, List.of(), 0);
  }

  /** Returns the next version, which has {@code newTables}. */
  public Catalog withTables(List<Table> newTables) {
    return new Catalog(version + 1, newTables, drops, minimumVersion);
  }

  public Catalog withDrops(List<DropRecord> newDrops) {
    return new Catalog(version, tables, List.copyOf(newDrops), minimumVersion);
  }

  /** Returns this catalog with only the partitions and drops of {@code shardId}. */
  public Catalog restrictToShard(int shardId) {
    return new Catalog(
        version,
        tables.stream()
            .map(table -> table.withPartitions(table.getPartitionsOnShard(shardId)))
            .toList(),
        drops.stream().filter(drop -> drop.concernsShard(shardId)).toList(),
        minimumVersion);
  }

  /** Returns the id of the newest partition with each name. */
  public Map<String, Long> collectPartitionIds() {
    return tables.stream()
        .flatMap(table -> table.partitions().stream())
        .collect(Collectors.toMap(Partition::name, Partition::partitionId, Math::max));
  }

  public boolean hasPendingDrop(Table table) {
    return drops.stream().anyMatch(drop -> drop.pending() && drop.tableId() == table.tableId());
  }

  public List<DropRecord> listPendingDrops() {
    return drops.stream().filter(DropRecord::pending).toList();
  }

  public Optional<Table> findTable(String name) {
    return findFirst(table -> table.name().equals(name));
  }

  public Optional<Table> findTable(long tableId) {
    return findFirst(table -> table.tableId() == tableId);
  }

  public Optional<Table> findTableByIndex(String indexName) {
    return findFirst(table -> table.hasIndex(indexName));
  }

  public Optional<Table> findTableByPartition(String partitionName) {
    return findFirst(table -> table.findPartitionByName(partitionName).isPresent());
  }

  private Optional<Table> findFirst(Predicate<Table> predicate) {
    return tables.stream().filter(predicate).findFirst();
  }
}
