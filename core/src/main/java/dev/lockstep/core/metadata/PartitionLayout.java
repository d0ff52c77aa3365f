package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CatalogCommand.NewPartition;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionSet;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.ShardPlacement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A working copy of a table's partitions that validates bounds and assigns shards. Not thread-safe.
 */
final class PartitionLayout {
  private final PartitionSet partitions = new PartitionSet();
  private final List<PartitionedRange> ranges;
  private final List<Move> moves;
  private final int[] partitionCounts;
  private final List<ShardPlacement> placements;
  private Set<Integer> excludedShardIds = Set.of();
  private boolean adopted;

  /** {@code moves} are those of the table's running change. */
  PartitionLayout(
      List<Partition> partitions,
      List<PartitionedRange> ranges,
      List<Move> moves,
      List<ShardPlacement> placements) {
    this.ranges = ranges;
    this.moves = moves;
    this.placements = placements;
    partitionCounts = new int[placements.size()];
    partitions.forEach(this::putPartition);
  }

  /** Takes a request with a shard for a partition that a direct client has created. */
  void setAdopted(boolean adopted) {
    this.adopted = adopted;
  }

  /** Assigns no new partition to {@code shardIds}. */
  void excludeShards(Set<Integer> shardIds) {
    excludedShardIds = shardIds;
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
    Partition partition = request.toPartition(0, 0);
    PartitionedRange parent = request.parent();
    if (parent != null && !ranges.contains(parent)) {
      return new Rejected(
          RejectionCode.UNKNOWN_RELATION, "relation \"" + parent.name() + "\" does not exist");
    }
    for (PartitionedRange range : ranges) {
      if (parent == null && range.overlapsRange(request.lowerBound(), request.upperBound())) {
        return rejectOverlap(request, range.name());
      }
    }
    Partition overlap = partitions.findOverlap(partition).orElse(null);
    if (overlap != null) {
      return request.discreteBound() instanceof DiscreteBound.Hash hash
              && overlap.discreteBound() instanceof DiscreteBound.Hash other
              && !hash.hasCompatibleModulus(other)
          ? new Rejected(
              RejectionCode.INVALID_PARTITION_BOUNDS,
              "modulus %d is neither a factor nor a multiple of modulus %d of partition \"%s\""
                  .formatted(hash.modulus(), other.modulus(), overlap.name()))
          : rejectOverlap(request, overlap.name());
    }
    if (parent != null && streamCandidates(partition).findAny().isEmpty()) {
      return new Rejected(
          RejectionCode.UNSUPPORTED,
          "partition \"%s\" cannot be placed: a shard stores at most one partition of \"%s\", and no shard is free"
              .formatted(request.name(), parent.name()));
    }
    return null;
  }

  private static Rejected rejectOverlap(NewPartition request, String otherName) {
    return new Rejected(
        RejectionCode.INVALID_PARTITION_BOUNDS,
        "partition \"%s\" would overlap partition \"%s\"".formatted(request.name(), otherName));
  }

  boolean hasNameOnShard(NewPartition request) {
    return getPartitions().stream()
        .anyMatch(
            partition ->
                partition.name().equals(request.name())
                    && Objects.equals(partition.shardId(), request.shardId()));
  }

  void addPartition(long partitionId, NewPartition request) {
    int shardId =
        request.shardId() != null
            ? request.shardId()
            : selectShard(request, _ -> true).orElseThrow();
    putPartition(
        request
            .toPartition(partitionId, shardId)
            .withFoundOnServer(adopted && request.hasChosenShard()));
  }

  /** Selects a shard from the first of {@code shardGroups} that has a candidate, if any has. */
  Optional<Integer> findShard(NewPartition request, List<List<Integer>> shardGroups) {
    return shardGroups.stream()
        .flatMap(group -> selectShard(request, Set.copyOf(group)::contains).stream())
        .findFirst();
  }

  List<Partition> getPartitions() {
    return partitions.toList();
  }

  private void putPartition(Partition partition) {
    partitions.addPartition(partition);
    partitionCounts[partition.shardId()]++;
  }

  /** Returns the existing partitions that have the range of {@code partition}. */
  private List<Partition> listSiblings(Partition partition) {
    List<Partition> siblings = new ArrayList<>();
    for (Partition other : partitions.listSuccessors(partition)) {
      if (other.lowerBound() != partition.lowerBound()) {
        break;
      }
      siblings.add(other);
    }
    return siblings;
  }

  /** Returns the shards that neither have nor are about to receive a leaf of the same parent. */
  private Stream<Integer> streamCandidates(Partition partition) {
    Set<Integer> occupiedShardIds =
        Stream.concat(
                listSiblings(partition).stream(),
                moves.stream().filter(move -> !move.cancelled()).map(Move::getMovedPartition))
            .filter(partition::hasSameParent)
            .map(Partition::shardId)
            .collect(Collectors.toSet());
    return IntStream.range(0, partitionCounts.length)
        .boxed()
        .filter(
            shardId -> !occupiedShardIds.contains(shardId) && !excludedShardIds.contains(shardId));
  }

  /**
   * Prefers a shard with the fewest siblings, then with the fewest on its hosts, then one that
   * holds neither neighbour, then the fewest partitions, then the hosts whose partitions are the
   * most distant, then the lowest id.
   */
  private Optional<Integer> selectShard(NewPartition request, Predicate<Integer> filter) {
    Partition partition = request.toPartition(0, 0);
    int[] siblingCounts = new int[placements.size()];
    Map<String, Integer> nodeSiblingCounts = new HashMap<>();
    for (Partition sibling : listSiblings(partition)) {
      siblingCounts[sibling.shardId()]++;
      placements
          .get(sibling.shardId())
          .replicas()
          .forEach(nodeName -> nodeSiblingCounts.merge(nodeName, 1, Integer::sum));
    }
    Map<String, Integer> nodeDistances = new HashMap<>();
    List<Integer> neighbourShardIds = new ArrayList<>();
    for (Collection<Partition> nearestFirst :
        List.of(partitions.listSuccessors(partition), partitions.listPredecessors(partition))) {
      if (request.considersHosts()) {
        addNodeDistances(nearestFirst, nodeDistances);
      }
      Iterator<Partition> neighbours = nearestFirst.iterator();
      if (neighbours.hasNext()) {
        neighbourShardIds.add(neighbours.next().shardId());
      }
    }
    return streamCandidates(partition)
        .filter(filter)
        .min(
            Comparator.<Integer>comparingInt(shardId -> siblingCounts[shardId])
                .thenComparingInt(
                    shardId ->
                        placements.get(shardId).replicas().stream()
                            .mapToInt(nodeName -> nodeSiblingCounts.getOrDefault(nodeName, 0))
                            .sum())
                .thenComparing(neighbourShardIds::contains)
                .thenComparingInt(shardId -> partitionCounts[shardId])
                .thenComparingInt(shardId -> -getShardDistance(shardId, nodeDistances))
                .thenComparingInt(shardId -> shardId));
  }

  private void addNodeDistances(
      Collection<Partition> nearestFirst, Map<String, Integer> nodeDistances) {
    Iterator<Partition> iterator = nearestFirst.iterator();
    for (int distance = 0; distance < placements.size() && iterator.hasNext(); distance++) {
      for (String nodeName : placements.get(iterator.next().shardId()).replicas()) {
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
