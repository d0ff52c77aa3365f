package dev.lockstep.core.model;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.OptionalField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A managed table at its committed schema version.
 *
 * @param history committed changes, oldest first
 * @param partitions disjoint and in the order of {@link PartitionSet}
 * @param rejectedPartitions partitions that direct clients have created on adopted servers, and
 *     that cannot be added to {@code partitions}; their ids are 0
 * @param partitionedRanges the parents of subpartitions, which all have the same key
 */
public record Table(
    long tableId,
    TableDefinition definition,
    long schemaVersion,
    TableSchema schema,
    List<SchemaRevision> history,
    List<Partition> partitions,
    @OptionalField List<Partition> rejectedPartitions,
    @OptionalField List<PartitionedRange> partitionedRanges,
    @OptionalField @Nullable PolicyState policy) {
  /** The schema version of a new table. */
  public static final long INITIAL_VERSION = 1;

  public Table(
      long tableId,
      TableDefinition definition,
      long schemaVersion,
      TableSchema schema,
      List<SchemaRevision> history,
      List<Partition> partitions) {
    this(
        tableId,
        definition,
        schemaVersion,
        schema,
        history,
        partitions,
        List.of(),
        List.of(),
        null);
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

  /** Returns the key of the partitioned ranges, or null if there are none. */
  public @Nullable PartitionKey findSubpartitionKey() {
    return partitionedRanges.isEmpty() ? null : partitionedRanges.getFirst().key();
  }

  /** Returns the keys that route a row: the table's, and then any subpartition key. */
  public List<PartitionKey> listKeys() {
    PartitionKey subpartitionKey = findSubpartitionKey();
    return subpartitionKey == null
        ? List.of(definition.getKey())
        : List.of(definition.getKey(), subpartitionKey);
  }

  /** Returns the distinct columns of {@link #listKeys}. */
  public List<String> listKeyColumns() {
    return listKeys().stream().map(PartitionKey::column).distinct().toList();
  }

  /** Returns the partitions whose range contains {@code key}: a range partition, or siblings. */
  public List<Partition> findPartitions(long key) {
    int end = findFirstIndex(partition -> partition.lowerBound() > key);
    if (end == 0 || !partitions.get(end - 1).containsKey(key)) {
      return List.of();
    }
    Partition last = partitions.get(end - 1);
    return partitions.subList(
        last.discreteBound() == null
            ? end - 1
            : findFirstIndex(partition -> partition.lowerBound() >= last.lowerBound()),
        end);
  }

  /**
   * Finds the partition of a row.
   *
   * @param key the range key; any number if the table has none
   * @param value the discrete key; null if it is NULL or the table has none
   */
  public Optional<Partition> findPartition(long key, @Nullable KeyValue value) {
    List<Partition> siblings = findPartitions(key);
    int count = siblings.size();
    // The first candidate matches if the siblings are a complete set with one modulus.
    int start = value == null || count == 0 ? 0 : (int) Long.remainderUnsigned(value.hash(), count);
    for (int offset = 0; offset < count; offset++) {
      Partition candidate = siblings.get((start + offset) % count);
      if (candidate.containsValue(value)) {
        return Optional.of(candidate);
      }
    }
    return Optional.empty();
  }

  /** Returns the index of the first partition that satisfies {@code monotonic}, or their count. */
  public int findFirstIndex(Predicate<Partition> monotonic) {
    int low = 0;
    int high = partitions.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (monotonic.test(partitions.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * Returns the shards that have a leaf of the parent of {@code partition}, and cannot receive it.
   */
  public Set<Integer> findSiblingShardIds(Partition partition) {
    return findPartitions(partition.lowerBound()).stream()
        .filter(partition::hasSameParent)
        .map(Partition::shardId)
        .collect(Collectors.toSet());
  }

  /** Returns whether partitions on different shards can have the same name. */
  public boolean allowsRepeatedPartitionNames() {
    return isAdopted() && definition.getKey().isDiscrete();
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
        rejectedPartitions,
        partitionedRanges,
        policy);
  }

  public Table withRejectedPartitions(List<Partition> rejected) {
    return new Table(
        tableId,
        definition,
        schemaVersion,
        schema,
        history,
        partitions,
        List.copyOf(rejected),
        partitionedRanges,
        policy);
  }

  public Table withPartitionedRanges(List<PartitionedRange> ranges) {
    return new Table(
        tableId,
        definition,
        schemaVersion,
        schema,
        history,
        partitions,
        rejectedPartitions,
        List.copyOf(ranges),
        policy);
  }

  public Table withPolicy(@Nullable PolicyState newPolicy) {
    return new Table(
        tableId,
        definition,
        schemaVersion,
        schema,
        history,
        partitions,
        rejectedPartitions,
        partitionedRanges,
        newPolicy);
  }

  /** Returns the DEFAULT partitions of adopted servers. Each can have rows with any key. */
  public List<Partition> listDefaultPartitions() {
    return rejectedPartitions.stream()
        .filter(
            partition ->
                partition.lowerBound() == Long.MIN_VALUE
                    && partition.upperBound() == Long.MAX_VALUE
                    && partition.discreteBound() == null)
        .toList();
  }

  /** Finds a rejected partition on another shard that shares a key with {@code partition}. */
  public Optional<Partition> findOverlap(Partition partition) {
    return rejectedPartitions.stream()
        .filter(
            other -> other.shardId() != partition.shardId() && other.overlapsPartition(partition))
        .findFirst();
  }

  /** Returns this table after {@code revision} has committed. */
  public Table withRevision(SchemaRevision revision) {
    // Writers wait for this method, which runs too rarely to be compiled.
    Map<Long, Partition> moved = new HashMap<>();
    for (Move move : revision.plan().moves()) {
      if (!move.cancelled()) {
        moved.put(move.partition().partitionId(), move.getMovedPartition());
      }
    }
    List<Partition> newPartitions = new ArrayList<>(partitions.size());
    for (Partition partition : partitions) {
      newPartitions.add(moved.getOrDefault(partition.partitionId(), partition));
    }
    return new Table(
        tableId,
        definition,
        revision.schemaVersion(),
        revision.plan().resultingSchema(),
        Stream.concat(history.stream(), Stream.of(revision)).toList(),
        List.copyOf(newPartitions),
        rejectedPartitions,
        partitionedRanges,
        policy);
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
