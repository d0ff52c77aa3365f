package dev.lockstep.core.move;

import dev.lockstep.core.model.BuildLoad;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Strategy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Follows the builds of one change, and proposes to run some of them on other shards. Its state is
 * volatile: a new coordinator measures again. Not thread-safe.
 */
public final class MoveScheduler {
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  /** A burst of writes that is shorter does not make a shard busy. */
  private static final long MIN_BUSY_MILLIS = 10_000;

  /** A proposal to build the partition {@code partitionId} on {@code targetShardId}. */
  public record Proposal(long partitionId, int builderShardId, int targetShardId, String reason) {}

  private final Map<Long, Build> builds = new HashMap<>();
  private final Map<Integer, Long> busySinceMillis = new HashMap<>();
  private final Set<Long> pinnedPartitionIds = new HashSet<>();
  private final Set<Map.Entry<Long, Integer>> refusedTargets = new HashSet<>();
  private List<HostGroup> groups = List.of();
  private ChangeControls controls = ChangeControls.DEFAULT;
  private long startMillis;
  private long nextSampleMillis = Long.MIN_VALUE;

  /** Excludes a partition that its owner cannot offer to another shard. */
  public void pinPartition(long partitionId) {
    pinnedPartitionIds.add(partitionId);
  }

  /** Excludes the target of a proposal that the metadata has refused. */
  public void recordRefusal(Proposal proposal) {
    refusedTargets.add(Map.entry(proposal.partitionId(), proposal.targetShardId()));
  }

  /**
   * Records {@code reports} if a sample is due, and returns the moves that should start now.
   *
   * @param reports one of each shard, none of which is unreachable
   */
  public List<Proposal> proposeMoves(
      long nowMillis, ChangePlan plan, ChangeControls currentControls, List<ShardReport> reports) {
    if (currentControls.suspendsWork() || !currentControls.equals(controls)) {
      // The rates under other controls say nothing about the hosts.
      groups = List.of();
      controls = currentControls;
      return List.of();
    }
    Map<Integer, BuildLoad> loads = new TreeMap<>();
    for (ShardReport report : reports) {
      BuildLoad load = report.load();
      if (nowMillis < nextSampleMillis || load == null) {
        return List.of();
      }
      loads.put(report.shardId(), load);
    }
    nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
    recordSample(nowMillis, plan, loads, reports);
    if (reports.stream().anyMatch(report -> report.moveRevision() != plan.moveRevision())) {
      return List.of();
    }
    Set<Integer> busyShardIds =
        busySinceMillis.entrySet().stream()
            .filter(entry -> nowMillis - entry.getValue() >= MIN_BUSY_MILLIS)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    SchedulingRound round = new SchedulingRound(plan, groups, pinnedPartitionIds, refusedTargets);
    List<Proposal> proposals = round.planEvacuations(busyShardIds);
    // A rate limit, not the hosts, then determines the speed of each shard.
    if (proposals.isEmpty() && controls.maxRowsPerSecond() == 0) {
      proposals = round.planBalancing((nowMillis - startMillis) / 1e3);
    }
    return proposals;
  }

  private void recordSample(
      long nowMillis, ChangePlan plan, Map<Integer, BuildLoad> loads, List<ShardReport> reports) {
    if (groups.isEmpty()) {
      groups = HostGroup.groupShards(loads);
      startMillis = nowMillis;
    }
    Map<Long, Integer> targetIds = new HashMap<>();
    for (Move move : plan.listActiveMoves()) {
      targetIds.put(move.partition().partitionId(), move.targetShardId());
    }
    Map<Integer, List<Build>> buildsByShard = new HashMap<>();
    for (ShardReport report : reports) {
      List<Build> shardBuilds = new ArrayList<>();
      for (PartitionProgress progress : report.partitions()) {
        Integer targetId = targetIds.get(progress.partitionId());
        // A report can precede the latest revision.
        if (targetId == null || targetId == report.shardId()) {
          boolean inPlace = targetId == null && plan.strategy() == Strategy.IN_PLACE;
          shardBuilds.add(
              recordBuild(nowMillis, report.shardId(), progress, targetId != null, inPlace));
        }
      }
      buildsByShard.put(report.shardId(), shardBuilds);
    }
    for (HostGroup group : groups) {
      group.recordSample(
          nowMillis,
          loads,
          group.getLoads().keySet().stream()
              .flatMap(shardId -> buildsByShard.getOrDefault(shardId, List.of()).stream())
              .toList());
    }
    loads.forEach(
        (shardId, load) -> {
          if (MovePlanner.isBusy(load.writesPerSecond(), load.processorCount())) {
            busySinceMillis.putIfAbsent(shardId, nowMillis);
          } else {
            busySinceMillis.remove(shardId);
          }
        });
  }

  /** A target knows the size of a partition only once its build has started. */
  private Build recordBuild(
      long nowMillis, int shardId, PartitionProgress progress, boolean moved, boolean inPlace) {
    Build earlier = builds.get(progress.partitionId());
    long rowCount = Math.max(progress.totalRows(), progress.copiedRows());
    Build build =
        Build.ofProgress(
            progress,
            shardId,
            moved,
            rowCount == 0 && earlier != null ? earlier.rowCount() : rowCount,
            inPlace,
            earlier != null && earlier.shardId() == shardId && earlier.phase() == progress.phase()
                ? earlier.phaseStartMillis()
                : nowMillis);
    builds.put(progress.partitionId(), build);
    return build;
  }
}
