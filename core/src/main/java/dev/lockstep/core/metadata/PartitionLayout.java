package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CatalogCommand.NewPartition;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ShardPlacement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A working copy of a table's partitions that validates bounds and assigns shards. Not thread-safe.
 */
final class PartitionLayout {
  private final NavigableMap<Long, Partition> partitionsByLowerBound = new TreeMap<>();
  private final int[] partitionCounts;
  private final List<ShardPlacement> placements;

  PartitionLayout(List<Partition> partitions, List<ShardPlacement> placements) {
    this.placements = placements;
    partitionCounts = new int[placements.size()];
    partitions.forEach(this::putPartition);
  }

  /** Returns the reason why {@code request} cannot be added, or null if it can. */
  @Nullable Rejected validatePartition(NewPartition request) {
    Integer shardId = request.shardId();
    if (shardId != null && (shardId < 0 || shardId >= partitionCounts.length)) {
      return new Rejected(
          RejectionCode.INVALID_ARGUMENT,
          "shardId %d is not in [0, %d)".formatted(shardId, partitionCounts.length));
    }
    if (request.lowerBound() >= request.upperBound()) {
      return new Rejected(
          RejectionCode.INVALID_PARTITION_BOUNDS,
          "empty range bound specified for partition \"" + request.name() + "\"");
    }
    Map.Entry<Long, Partition> preceding = partitionsByLowerBound.lowerEntry(request.upperBound());
    if (preceding != null && preceding.getValue().upperBound() > request.lowerBound()) {
      return new Rejected(
          RejectionCode.INVALID_PARTITION_BOUNDS,
          "partition \"%s\" would overlap partition \"%s\""
              .formatted(request.name(), preceding.getValue().name()));
    }
    return null;
  }

  void addPartition(long partitionId, NewPartition request) {
    int shardId = request.shardId() != null ? request.shardId() : selectShard(request);
    putPartition(
        new Partition(
            partitionId, request.name(), request.lowerBound(), request.upperBound(), shardId));
  }

  List<Partition> getPartitions() {
    return List.copyOf(partitionsByLowerBound.values());
  }

  private void putPartition(Partition partition) {
    partitionsByLowerBound.put(partition.lowerBound(), partition);
    partitionCounts[partition.shardId()]++;
  }

  /**
   * Prefers a shard that holds neither neighbour, then the fewest partitions, then the hosts whose
   * partitions are the most distant, then the lowest id.
   */
  private int selectShard(NewPartition request) {
    long lowerBound = request.lowerBound();
    Map<String, Integer> nodeDistances = new HashMap<>();
    if (request.considersHosts()) {
      addNodeDistances(partitionsByLowerBound.tailMap(lowerBound, false), nodeDistances);
      addNodeDistances(
          partitionsByLowerBound.headMap(lowerBound, false).descendingMap(), nodeDistances);
    }
    List<Integer> neighbourShardIds =
        Stream.of(
                partitionsByLowerBound.lowerEntry(lowerBound),
                partitionsByLowerBound.higherEntry(lowerBound))
            .filter(Objects::nonNull)
            .map(entry -> entry.getValue().shardId())
            .toList();
    return IntStream.range(0, partitionCounts.length)
        .boxed()
        .min(
            Comparator.<Integer, Boolean>comparing(neighbourShardIds::contains)
                .thenComparingInt(shardId -> partitionCounts[shardId])
                .thenComparingInt(shardId -> -getShardDistance(shardId, nodeDistances))
                .thenComparingInt(shardId -> shardId))
        .orElseThrow();
  }

  private void addNodeDistances(
      Map<Long, Partition> nearestFirst, Map<String, Integer> nodeDistances) {
    Iterator<Partition> partitions = nearestFirst.values().iterator();
    for (int distance = 0; distance < placements.size() && partitions.hasNext(); distance++) {
      for (String nodeName : placements.get(partitions.next().shardId()).replicas()) {
        nodeDistances.merge(nodeName, distance, Math::min);
      }
    }
  }

  private int getShardDistance(int shardId, Map<String, Integer> nodeDistances) {
    return placements.get(shardId).replicas().stream()
        .mapToInt(nodeName -> nodeDistances.getOrDefault(nodeName, Integer.MAX_VALUE))
        .min()
        .orElseThrow();
  }
}
