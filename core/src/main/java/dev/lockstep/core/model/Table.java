package dev.lockstep.core.model;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.OptionalField;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A managed table at its committed schema version.
 *
 * @param history committed changes, oldest first
 * @param partitions disjoint and sorted by lower bound
 * @param rejectedPartitions partitions that direct clients have created on adopted servers, and
 *     that cannot be added to {@code partitions}; their ids are 0
 */
public record Table(
    long tableId,
    TableDefinition definition,
    long schemaVersion,
    TableSchema schema,
    List<SchemaRevision> history,
    List<Partition> partitions,
    @OptionalField List<Partition> rejectedPartitions) {
  /** The schema version of a new table. */
  public static final long INITIAL_VERSION = 1;

  public Table(
      long tableId,
      TableDefinition definition,
      long schemaVersion,
      TableSchema schema,
      List<SchemaRevision> history,
      List<Partition> partitions) {
    this(tableId, definition, schemaVersion, schema, history, partitions, List.of());
  }

  public String name() {
    return definition.name();
  }

  public boolean isAdopted() {
    return definition.adoptedNamespace() != null;
  }

  /** Returns whether the servers of this adopted table have no common schema yet. */
  public boolean awaitsConvergence() {
    return isAdopted() && schema.columns().isEmpty();
  }

  /** Returns the PostgreSQL schema that holds the table on each shard. */
  public String getNamespace() {
    return Namespaces.getLive(tableId, definition.adoptedNamespace());
  }

  public String keyColumn() {
    return definition.keyColumn();
  }

  public KeyType keyType() {
    return definition.keyType();
  }

  /** Finds the partition that contains {@code key}, by binary search. */
  public Optional<Partition> findPartition(long key) {
    int low = 0;
    int high = partitions.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Partition partition = partitions.get(middle);
      if (partition.containsKey(key)) {
        return Optional.of(partition);
      }
      if (key < partition.lowerBound()) {
        high = middle - 1;
      } else {
        low = middle + 1;
      }
    }
    return Optional.empty();
  }

  public Optional<Partition> findPartitionByName(String name) {
    return partitions.stream().filter(partition -> partition.name().equals(name)).findFirst();
  }

  public List<Partition> getPartitionsOnShard(int shardId) {
    return partitions.stream().filter(partition -> partition.shardId() == shardId).toList();
  }

  public boolean hasIndex(String name) {
    return schema.indexes().stream().anyMatch(index -> index.name().equals(name));
  }

  public Table withPartitions(List<Partition> newPartitions) {
    return new Table(
        tableId,
        definition,
        schemaVersion,
        schema,
        history,
        List.copyOf(newPartitions),
        rejectedPartitions);
  }

  public Table withRejectedPartitions(List<Partition> rejected) {
    return new Table(
        tableId, definition, schemaVersion, schema, history, partitions, List.copyOf(rejected));
  }

  /** Returns the DEFAULT partitions of adopted servers. Each can have rows with any key. */
  public List<Partition> listDefaultPartitions() {
    return rejectedPartitions.stream()
        .filter(
            partition ->
                partition.lowerBound() == Long.MIN_VALUE
                    && partition.upperBound() == Long.MAX_VALUE)
        .toList();
  }

  /** Finds a rejected partition on another shard that shares a key with {@code partition}. */
  public Optional<Partition> findOverlap(Partition partition) {
    return rejectedPartitions.stream()
        .filter(
            other ->
                other.shardId() != partition.shardId()
                    && other.lowerBound() < partition.upperBound()
                    && partition.lowerBound() < other.upperBound())
        .findFirst();
  }

  /** Returns this table after {@code revision} has committed. */
  public Table withRevision(SchemaRevision revision) {
    Map<Partition, Partition> moved =
        revision.plan().moves().stream()
            .filter(move -> !move.cancelled())
            .collect(Collectors.toMap(Move::partition, Move::getMovedPartition));
    return new Table(
        tableId,
        definition,
        revision.schemaVersion(),
        revision.plan().resultingSchema(),
        Stream.concat(history.stream(), Stream.of(revision)).toList(),
        partitions.stream().map(partition -> moved.getOrDefault(partition, partition)).toList(),
        rejectedPartitions);
  }

  /**
   * Returns whether a shard at {@code localVersion} may create and drop partitions to match this
   * table. Only a swap moves one: across it, the shard would drop rows or create the partition
   * empty.
   */
  public boolean permitsReconciliation(int shardId, long localVersion) {
    return localVersion <= schemaVersion
        && history.stream()
            .filter(revision -> revision.schemaVersion() > localVersion)
            .allMatch(revision -> revision.plan().listMoves(shardId).isEmpty());
  }
}
