package dev.lockstep.core.move;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.BuildLoad;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.move.MoveScheduler.Proposal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One decision of the {@link MoveScheduler}. A group that has lost a build never receives one, so
 * no partition alternates between two groups. See journal/move-scheduler.md for the thresholds.
 */
final class SchedulingRound {
  /** Moves for speed must shorten the change by this share of its duration, and by 5 s. */
  private static final double MIN_GAIN_SHARE = 0.15;

  private static final double MIN_GAIN_SECONDS = 5;

  /** The last moves are omitted while together they gain less than this share of the duration. */
  private static final double SLACK_SHARE = 0.05;

  /** Moves start once the predicted finish is at most this multiple of their own duration away. */
  private static final double LEAD_RATIO = 2;

  /** Each source takes part in the handoff, which fails if one of them is too slow. */
  private static final int MAX_ADDED_SOURCE_COUNT = 24;

  /** A condition that more than one of this many groups have is the cluster's normal state. */
  private static final int GROUPS_PER_RELIEVED_GROUP = 2;

  /** The owner of a partition with more writes is selected for its clients, not for its build. */
  private static final double BUSY_PARTITION_WRITES = MovePlanner.BUSY_WRITES_PER_PROCESSOR / 4;

  /** A busy partition starts again only on a shard that is this many times as fast. */
  private static final double MIN_RESTART_SPEEDUP = 2;

  /** Each restart copies a growing partition again, while its clients pay for the capture. */
  private static final int MAX_MOVES_PER_BUSY_PARTITION = 3;

  /** Allows for a wider new schema, and for sort files. */
  private static final double SPACE_RATIO = 1.5;

  /** The reference rate of a processor until some build has reported progress. */
  private static final double DEFAULT_ROWS_PER_PROCESSOR_SECOND = 25_000;

  private final ChangePlan plan;
  private final Set<Long> excludedPartitionIds;
  private final Set<Map.Entry<Long, Integer>> refusedTargets;
  private final List<GroupForecast> forecasts = new ArrayList<>();
  private final Map<Integer, GroupForecast> forecastsByShard = new HashMap<>();
  private final Map<Long, Double> partitionWrites = new HashMap<>();
  private final Map<Long, Integer> ownerIds = new HashMap<>();
  private final Map<Integer, Integer> outgoingCounts = new HashMap<>();
  private final Map<Integer, Integer> incomingCounts = new HashMap<>();
  private final Set<GroupForecast> sourceGroups = new HashSet<>();
  private final Set<GroupForecast> relievedGroups = new HashSet<>();
  private final Set<Integer> relievedShardIds = new HashSet<>();
  private final List<Proposal> proposals = new ArrayList<>();
  private final double bytesPerRow;
  private final double evenSeconds;

  SchedulingRound(
      ChangePlan plan,
      List<HostGroup> groups,
      Set<Long> pinnedPartitionIds,
      Set<Map.Entry<Long, Integer>> refusedTargets) {
    this.plan = plan;
    this.excludedPartitionIds = new HashSet<>(pinnedPartitionIds);
    this.refusedTargets = refusedTargets;
    List<BuildLoad> loads =
        groups.stream().flatMap(group -> group.getLoads().values().stream()).toList();
    loads.forEach(load -> partitionWrites.putAll(load.partitionWrites()));
    bytesPerRow = computeMedian(loads.stream().map(BuildLoad::bytesPerRow).toList(), 0);
    double processorRate =
        computeMedian(
            groups.stream()
                .map(group -> group.getMeanRate() / group.getTotalProcessorCount())
                .toList(),
            DEFAULT_ROWS_PER_PROCESSOR_SECOND);
    double totalWork = 0;
    double totalRate = 0;
    for (HostGroup group : groups) {
      double referenceRate = processorRate * group.getTotalProcessorCount();
      GroupForecast forecast = new GroupForecast(group, referenceRate, bytesPerRow);
      forecasts.add(forecast);
      group.getLoads().keySet().forEach(shardId -> forecastsByShard.put(shardId, forecast));
      totalWork += group.getBuilds().stream().mapToDouble(Build::work).sum();
      totalRate += referenceRate;
    }
    evenSeconds = totalWork / totalRate;
    recordEarlierMoves();
  }

  /** Returns the upper median of the positive {@code values}. */
  private static double computeMedian(List<Double> values, double defaultValue) {
    List<Double> sorted = values.stream().filter(value -> value > 0).sorted().toList();
    return sorted.isEmpty() ? defaultValue : sorted.get(sorted.size() / 2);
  }

  private void recordEarlierMoves() {
    Map<Long, Integer> builderIds = new HashMap<>();
    for (Move move : plan.moves()) {
      long partitionId = move.partition().partitionId();
      GroupForecast builder =
          requireNonNull(
              forecastsByShard.get(builderIds.getOrDefault(partitionId, move.getSourceShardId())));
      sourceGroups.add(builder);
      if (move.reason() != null) {
        relievedGroups.add(builder);
        relievedShardIds.add(move.getSourceShardId());
      }
      builderIds.put(partitionId, move.targetShardId());
    }
    for (Move move : plan.listActiveMoves()) {
      ownerIds.put(move.partition().partitionId(), move.getSourceShardId());
      outgoingCounts.merge(move.getSourceShardId(), 1, Integer::sum);
      incomingCounts.merge(move.targetShardId(), 1, Integer::sum);
    }
  }

  /** Takes every movable build from the shards on which none should run, whatever that costs. */
  List<Proposal> planEvacuations(Set<Integer> busyShardIds) {
    for (GroupForecast source : forecasts) {
      for (Build build : listCandidates(source)) {
        String reason = findEvacuationReason(source, build.shardId(), busyShardIds);
        if (reason != null) {
          findTarget(source, build).ifPresent(target -> addMove(source, build, target, reason));
        }
      }
    }
    forecasts.forEach(
        source -> source.getGroup().getBuilds().forEach(build -> replaceSlowTarget(source, build)));
    return List.copyOf(proposals);
  }

  /**
   * A slow target may never catch up with a busy partition, and could not serve its clients. So
   * that build starts again in any phase, also on another shard of the same hosts.
   */
  private void replaceSlowTarget(GroupForecast source, Build build) {
    long partitionId = build.partitionId();
    double speed = source.getGroup().computeSpeed(build.shardId());
    if (speed >= HostSpeed.MIN_HEALTHY_SPEED
        || !isBusy(build)
        || !build.isRunning()
        || !ownerIds.containsKey(partitionId)
        || excludedPartitionIds.contains(partitionId)
        || plan.moves().stream()
                .filter(move -> move.partition().partitionId() == partitionId)
                .count()
            >= MAX_MOVES_PER_BUSY_PARTITION) {
      return;
    }
    double minCapacity = MIN_RESTART_SPEEDUP * speed * source.getGroup().getProcessorCount();
    forecasts.stream()
        .filter(target -> target.equals(source) || canReceive(target, source, build))
        .flatMap(target -> findTargetShard(target, build).stream())
        .filter(shardId -> computeCapacity(shardId) >= minCapacity)
        .max(Comparator.comparingDouble(this::computeCapacity))
        .ifPresent(
            shardId -> {
              String reason =
                  "the hosts of shard %d lose their processors to other machines"
                      .formatted(build.shardId());
              proposals.add(new Proposal(partitionId, build.shardId(), shardId, reason));
            });
  }

  private double computeCapacity(int shardId) {
    HostGroup group = requireNonNull(forecastsByShard.get(shardId)).getGroup();
    return group.getProcessorCount() * group.computeSpeed(shardId);
  }

  private @Nullable String findEvacuationReason(
      GroupForecast source, int shardId, Set<Integer> busyShardIds) {
    Map<Integer, BuildLoad> loads = source.getGroup().getLoads();
    BuildLoad.Obstacle obstacle = requireNonNull(loads.get(shardId)).obstacle();
    if (obstacle != null) {
      return switch (obstacle) {
        case HOT_ROWS -> "builds slow the hot rows of shard " + shardId;
        case DISK_SPACE -> "shard " + shardId + " lacks disk space";
      };
    }
    // A copy writes much WAL, which the neighbours would send to the busy hosts.
    return loads.keySet().stream()
        .filter(busyShardIds::contains)
        .filter(busyId -> busyId == shardId || plan.strategy() == Strategy.COPY)
        .filter(_ -> source.getFinishSeconds() > HostGroup.MIN_WINDOW_SECONDS)
        .findFirst()
        .map(busyId -> "the clients of shard " + busyId + " need its hosts")
        .orElse(null);
  }

  /**
   * Moves builds from the groups that would finish last. It waits until the targets are about to
   * become idle: an earlier move would gain nothing, and a slow host can recover meanwhile.
   */
  List<Proposal> planBalancing(double elapsedSeconds) {
    // The other groups cannot finish sooner, and their estimates are the least reliable.
    List<GroupForecast> sources =
        forecasts.stream().filter(source -> !listCandidates(source).isEmpty()).toList();
    List<Double> finishSeconds = new ArrayList<>(List.of(computeFinish(sources)));
    while (tryRelieveLastGroup(sources)) {
      finishSeconds.add(computeFinish(sources));
    }
    double bestSeconds = finishSeconds.getLast();
    double totalSeconds = Math.max(evenSeconds, elapsedSeconds + bestSeconds);
    double moveSeconds =
        computeMoveSeconds(sourceGroups.stream().toList()) + computeMoveSeconds(listTargets());
    if (finishSeconds.getFirst() - bestSeconds
            < Math.max(MIN_GAIN_SECONDS, MIN_GAIN_SHARE * totalSeconds)
        || bestSeconds > LEAD_RATIO * moveSeconds) {
      return List.of();
    }
    int moveCount = 0;
    while (finishSeconds.get(moveCount) > bestSeconds + SLACK_SHARE * totalSeconds) {
      moveCount++;
    }
    return List.copyOf(proposals.subList(0, moveCount));
  }

  private boolean tryRelieveLastGroup(List<GroupForecast> sources) {
    GroupForecast source =
        sources.stream()
            .max(Comparator.comparingDouble(GroupForecast::getFinishSeconds))
            .orElse(null);
    if (source == null || !source.getIncoming().isEmpty()) {
      return false;
    }
    double finishSeconds = source.getFinishSeconds();
    for (Build build : listCandidates(source)) {
      GroupForecast target =
          isBusy(build) || source.computeFinishWithout(build) > finishSeconds
              ? null
              : findTarget(source, build).orElse(null);
      if (target != null && target.computeFinishWith(build) < finishSeconds) {
        addMove(source, build, target, "shard " + build.shardId() + " would finish last");
        return true;
      }
    }
    return false;
  }

  private double computeFinish(List<GroupForecast> sources) {
    return Math.max(
        sources.stream().mapToDouble(GroupForecast::getFinishSeconds).max().orElse(0),
        listTargets().stream().mapToDouble(GroupForecast::getFinishSeconds).max().orElse(0));
  }

  private static double computeMoveSeconds(List<GroupForecast> groups) {
    return groups.stream().mapToDouble(GroupForecast::getMoveSeconds).max().orElse(0);
  }

  private List<GroupForecast> listTargets() {
    return forecasts.stream().filter(forecast -> !forecast.getIncoming().isEmpty()).toList();
  }

  /**
   * Returns the builds that {@code source} may lose: those of its slowest shard first, then the
   * least advanced, then the largest.
   */
  private List<Build> listCandidates(GroupForecast source) {
    int maxGroupCount = Math.max(1, forecasts.size() / GROUPS_PER_RELIEVED_GROUP);
    if (!source.getIncoming().isEmpty()
        || (relievedGroups.size() >= maxGroupCount && !relievedGroups.contains(source))) {
      return List.of();
    }
    Map<Integer, Double> shardSeconds = source.sumShardSeconds(null);
    return source.getGroup().getBuilds().stream()
        .filter(build -> build.isMovable() && !excludedPartitionIds.contains(build.partitionId()))
        .filter(
            build ->
                relievedShardIds.size() < MAX_ADDED_SOURCE_COUNT
                    || ownerIds.containsKey(build.partitionId())
                    || relievedShardIds.contains(build.shardId()))
        .sorted(
            Comparator.comparingDouble(
                    (Build build) -> -shardSeconds.getOrDefault(build.shardId(), 0.0))
                .thenComparingDouble(build -> build.maxCompletedWork() / build.work())
                .thenComparing(Build::rowCount, Comparator.reverseOrder())
                .thenComparing(build -> !ownerIds.containsKey(build.partitionId())))
        .toList();
  }

  private Optional<GroupForecast> findTarget(GroupForecast source, Build build) {
    if (plan.moves().size() + proposals.size() >= MovePlanner.MAX_MOVE_COUNT
        || (!ownerIds.containsKey(build.partitionId())
            && outgoingCounts.getOrDefault(build.shardId(), 0)
                >= MovePlanner.MAX_MOVES_PER_SOURCE)) {
      return Optional.empty();
    }
    return forecasts.stream()
        .filter(target -> canReceive(target, source, build))
        .min(Comparator.comparingDouble(target -> target.computeFinishWith(build)));
  }

  private boolean canReceive(GroupForecast target, GroupForecast source, Build build) {
    return !target.equals(source)
        && !sourceGroups.contains(target)
        && target.hasSpace(computeBytes(build))
        && findTargetShard(target, build)
            .filter(shardId -> canServe(target.getGroup(), shardId, build))
            .isPresent();
  }

  /** The target inherits the clients of a busy partition. */
  private boolean canServe(HostGroup target, int shardId, Build build) {
    double writes = target.getWritesPerSecond();
    for (Build other : target.getBuilds()) {
      if (ownerIds.containsKey(other.partitionId())) {
        writes += getWrites(other);
      }
    }
    return target.getLoads().values().stream().allMatch(load -> load.obstacle() == null)
        && !MovePlanner.isBusy(writes, target.getProcessorCount())
        && (!MovePlanner.isBusy(writes + getWrites(build), computeCapacity(shardId))
            || (HostSpeed.canReplace(
                    computeCapacity(shardId),
                    computeCapacity(ownerIds.getOrDefault(build.partitionId(), build.shardId())))
                && writes <= MovePlanner.MAX_TARGET_WRITE_SHARE * getWrites(build)));
  }

  private Optional<Integer> findTargetShard(GroupForecast target, Build build) {
    return target.getGroup().getLoads().keySet().stream()
        .filter(shardId -> !refusedTargets.contains(Map.entry(build.partitionId(), shardId)))
        .min(
            Comparator.comparingDouble(
                    (Integer shardId) ->
                        (isBusy(build) ? 1 : countBuilds(target, shardId) + 1)
                            / computeCapacity(shardId))
                .thenComparing(shardId -> incomingCounts.getOrDefault(shardId, 0)));
  }

  /** Returns the unfinished builds of a shard, including those that this round has proposed. */
  private long countBuilds(GroupForecast forecast, int shardId) {
    return forecast.getGroup().getBuilds().stream()
            .filter(build -> build.shardId() == shardId && build.phase() != PartitionPhase.READY)
            .count()
        + proposals.stream().filter(proposal -> proposal.targetShardId() == shardId).count();
  }

  private void addMove(GroupForecast source, Build build, GroupForecast target, String reason) {
    int targetShardId = findTargetShard(target, build).orElseThrow();
    proposals.add(new Proposal(build.partitionId(), build.shardId(), targetShardId, reason));
    source.removeBuild(build);
    target.addBuild(build, computeBytes(build));
    sourceGroups.add(source);
    relievedGroups.add(source);
    relievedShardIds.add(ownerIds.getOrDefault(build.partitionId(), build.shardId()));
    excludedPartitionIds.add(build.partitionId());
    incomingCounts.merge(targetShardId, 1, Integer::sum);
    if (!ownerIds.containsKey(build.partitionId())) {
      outgoingCounts.merge(build.shardId(), 1, Integer::sum);
    }
  }

  private double computeBytes(Build build) {
    return SPACE_RATIO * bytesPerRow * build.rowCount();
  }

  private boolean isBusy(Build build) {
    return getWrites(build) >= BUSY_PARTITION_WRITES;
  }

  private double getWrites(Build build) {
    return partitionWrites.getOrDefault(build.partitionId(), 0.0);
  }
}
