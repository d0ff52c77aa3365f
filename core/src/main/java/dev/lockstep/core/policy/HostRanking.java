package dev.lockstep.core.policy;

import dev.lockstep.core.model.ShardPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Ranks shards by their ability to take nearly all writes of a table, as a new range will. */
public final class HostRanking {
  private static final double MIN_FREE_DISK_FRACTION = 0.2;

  /**
   * The report of a shard node.
   *
   * @param clockMillis its wall clock
   */
  public record Host(int processorCount, double freeDiskFraction, long clockMillis) {}

  /** Processor counts are rounded down to a power of two, so that similar hosts take turns. */
  private record Rank(
      boolean answers, boolean hasSpace, int minProcessorCount, int primaryProcessorCount) {
    static final Comparator<Rank> BEST_FIRST =
        Comparator.comparing(Rank::answers)
            .thenComparing(Rank::hasSpace)
            .thenComparingInt(Rank::minProcessorCount)
            .thenComparingInt(Rank::primaryProcessorCount)
            .reversed();
  }

  private HostRanking() {}

  /**
   * Returns groups of equally suitable shards, best first.
   *
   * @param hosts by node name, those that have answered
   */
  public static List<List<Integer>> rankShards(
      List<ShardPlacement> shards, Map<String, Host> hosts) {
    Map<Rank, List<Integer>> groups = new TreeMap<>(Rank.BEST_FIRST);
    for (ShardPlacement shard : shards) {
      List<Host> replicas =
          shard.replicas().stream().map(hosts::get).filter(Objects::nonNull).toList();
      Host preferred = hosts.get(shard.replicas().getFirst());
      Rank rank =
          new Rank(
              replicas.size() >= shard.getMajoritySize(),
              replicas.stream().allMatch(host -> host.freeDiskFraction() >= MIN_FREE_DISK_FRACTION),
              Integer.highestOneBit(
                  replicas.stream().mapToInt(Host::processorCount).min().orElse(0)),
              preferred == null ? 0 : Integer.highestOneBit(preferred.processorCount()));
      groups.computeIfAbsent(rank, _ -> new ArrayList<>()).add(shard.shardId());
    }
    return List.copyOf(groups.values());
  }
}
