package dev.lockstep.core.move;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Selects moves that equalize bytes and writes per processor. Each move lowers the sum of the
 * squared loads, so planning terminates. An instance plans once.
 */
public final class RebalancePlanner {
  /** A partition moves only if it costs this many times more on its shard than on the target. */
  private static final double MIN_COST_RATIO = 1.1;

  /** In a cluster with fewer writes per second, writes weigh less than bytes. */
  private static final double FULL_WEIGHT_WRITES_PER_SECOND = 1_000;

  /**
   * A shard and its partitions of all tables.
   *
   * @param processorCounts those of the hosts of its replicas, by host
   */
  public record Shard(
      int shardId, Map<String, Integer> processorCounts, List<PartitionLoad> partitions) {}

  /** A load and a capacity, both as shares of the cluster's total. */
  private static final class Resource {
    private final double capacity;
    private double load;

    Resource(double capacity) {
      this.capacity = capacity;
    }

    /** Returns the growth of load² / (2 × capacity) if {@code share} is added. */
    double computeCost(double share) {
      return share * (load + share / 2) / capacity;
    }
  }

  private record Owner(
      int shardId,
      Resource bytes,
      Resource writes,
      List<Resource> hostWrites,
      List<PartitionLoad> movable) {
    double getUtilization() {
      return (bytes.load + writes.load) / bytes.capacity;
    }
  }

  private record Candidate(PartitionLoad partition, Owner target, double gain) {}

  private final List<Owner> owners = new ArrayList<>();
  private final Map<Long, Integer> initialShardIds = new HashMap<>();
  private final Map<Long, Integer> targetShardIds = new LinkedHashMap<>();
  private final Map<Long, List<Partition>> siblings = new HashMap<>();
  private final List<PartitionLoad> evacuated;
  private final double totalBytes;
  private final double totalWrites;

  /**
   * Creates a planner.
   *
   * @param shards those that remain in the cluster
   * @param evacuated the partitions of the other shards
   * @param pinnedIds the partitions of {@code shards} that count as load, but do not move
   */
  public RebalancePlanner(List<Shard> shards, List<PartitionLoad> evacuated, Set<Long> pinnedIds) {
    this.evacuated = evacuated;
    List<PartitionLoad> all =
        Stream.concat(
                evacuated.stream(), shards.stream().flatMap(shard -> shard.partitions().stream()))
            .toList();
    totalBytes = Math.max(1, all.stream().mapToDouble(load -> (double) load.bytes()).sum());
    totalWrites =
        Math.max(
            FULL_WEIGHT_WRITES_PER_SECOND,
            all.stream().mapToDouble(PartitionLoad::writesPerSecond).sum());
    Map<String, Integer> processorCounts = new HashMap<>();
    Map<String, Integer> shardCounts = new HashMap<>();
    for (Shard shard : shards) {
      processorCounts.putAll(shard.processorCounts());
      shard.processorCounts().keySet().forEach(host -> shardCounts.merge(host, 1, Integer::sum));
    }
    double totalProcessors = processorCounts.values().stream().mapToInt(count -> count).sum();
    double totalCapacity =
        shards.stream().mapToDouble(shard -> computeCapacity(shard, shardCounts)).sum();
    Map<String, Resource> hosts = new HashMap<>();
    for (Shard shard : shards) {
      double capacity = computeCapacity(shard, shardCounts) / totalCapacity;
      Owner owner =
          new Owner(
              shard.shardId(),
              new Resource(capacity),
              new Resource(capacity),
              shard.processorCounts().entrySet().stream()
                  .map(
                      host ->
                          hosts.computeIfAbsent(
                              host.getKey(), _ -> new Resource(host.getValue() / totalProcessors)))
                  .toList(),
              new ArrayList<>());
      owners.add(owner);
      for (PartitionLoad partition : shard.partitions()) {
        addLoad(owner, partition, 1);
        initialShardIds.put(partition.partitionId(), shard.shardId());
        if (!pinnedIds.contains(partition.partitionId())) {
          owner.movable().add(partition);
        }
      }
    }
  }

  /** The shards of a host share its processors, and the smallest share limits a shard. */
  private static double computeCapacity(Shard shard, Map<String, Integer> shardCounts) {
    return shard.processorCounts().entrySet().stream()
        .mapToDouble(host -> (double) host.getValue() / shardCounts.getOrDefault(host.getKey(), 1))
        .min()
        .orElseThrow();
  }

  /** Keeps the leaves of each partitioned range of {@code table} on different shards. */
  public void separateSiblings(Table table) {
    for (PartitionedRange range : table.partitionedRanges()) {
      List<Partition> leaves = table.findPartitions(range.lowerBound());
      leaves.forEach(leaf -> siblings.put(leaf.partitionId(), leaves));
    }
  }

  /** A sibling also excludes the shard that it leaves, so that the moves are valid in any order. */
  private boolean permitsTarget(PartitionLoad partition, Owner target) {
    for (Partition sibling : siblings.getOrDefault(partition.partitionId(), List.of())) {
      if (sibling.partitionId() != partition.partitionId()
          && (sibling.shardId() == target.shardId()
              || targetShardIds.getOrDefault(sibling.partitionId(), -1) == target.shardId())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Like {@link #planMoves}, but moves only the evacuated partitions, the largest load first. It
   * omits a leaf whose siblings occupy all other shards.
   */
  public Map<Long, Integer> planEvacuation() {
    Comparator<PartitionLoad> byShare =
        Comparator.comparingDouble(
            load -> load.bytes() / totalBytes + load.writesPerSecond() / totalWrites);
    for (PartitionLoad partition : evacuated.stream().sorted(byShare.reversed()).toList()) {
      owners.stream()
          .filter(owner -> permitsTarget(partition, owner))
          .min(Comparator.comparingDouble(owner -> computeCost(owner, partition, 1)))
          .ifPresent(
              target -> {
                addLoad(target, partition, 1);
                targetShardIds.put(partition.partitionId(), target.shardId());
              });
    }
    return targetShardIds;
  }

  /** Returns the target shard by partition id, in the order of execution. */
  public Map<Long, Integer> planMoves() {
    boolean hasMoved = true;
    while (hasMoved) {
      hasMoved =
          owners.stream()
              .sorted(Comparator.comparingDouble(Owner::getUtilization).reversed())
              .anyMatch(this::moveBestPartition);
    }
    targetShardIds.entrySet().removeAll(initialShardIds.entrySet());
    return targetShardIds;
  }

  /** Returns false if no move from {@code source} has a gain. */
  private boolean moveBestPartition(Owner source) {
    Candidate best = null;
    for (PartitionLoad partition : source.movable()) {
      double saving = -computeCost(source, partition, -1);
      for (Owner target : owners) {
        double gain = saving - MIN_COST_RATIO * computeTargetCost(source, target, partition);
        if (target.shardId() != source.shardId()
            && gain > (best == null ? 0 : best.gain())
            && permitsTarget(partition, target)) {
          best = new Candidate(partition, target, gain);
        }
      }
    }
    if (best == null) {
      return false;
    }
    source.movable().remove(best.partition());
    addLoad(source, best.partition(), -1);
    best.target().movable().add(best.partition());
    addLoad(best.target(), best.partition(), 1);
    targetShardIds.put(best.partition().partitionId(), best.target().shardId());
    return true;
  }

  /** The load of a host that both shards use already includes the partition. */
  private double computeTargetCost(Owner source, Owner target, PartitionLoad partition) {
    double cost = computeCost(target, partition, 1);
    double share = getHostShare(target, partition);
    for (Resource host : target.hostWrites()) {
      if (source.hostWrites().contains(host)) {
        cost -= share * share / host.capacity;
      }
    }
    return cost;
  }

  /** {@code sign} is 1 to add the partition, and -1 to remove it. */
  private double computeCost(Owner owner, PartitionLoad partition, double sign) {
    double cost =
        owner.bytes().computeCost(sign * partition.bytes() / totalBytes)
            + owner.writes().computeCost(sign * partition.writesPerSecond() / totalWrites);
    for (Resource host : owner.hostWrites()) {
      cost += host.computeCost(sign * getHostShare(owner, partition));
    }
    return cost;
  }

  private void addLoad(Owner owner, PartitionLoad partition, double sign) {
    owner.bytes().load += sign * partition.bytes() / totalBytes;
    owner.writes().load += sign * partition.writesPerSecond() / totalWrites;
    owner.hostWrites().forEach(host -> host.load += sign * getHostShare(owner, partition));
  }

  private double getHostShare(Owner owner, PartitionLoad partition) {
    return partition.writesPerSecond() / totalWrites / owner.hostWrites().size();
  }
}
