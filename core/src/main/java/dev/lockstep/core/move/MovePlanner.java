package dev.lockstep.core.move;

import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Selects the partitions that a change builds on other shards, and their targets. An instance plans
 * once.
 */
public final class MovePlanner {
  /** Above this rate, clients leave a host too little capacity for bulk work. */
  public static final double BUSY_WRITES_PER_PROCESSOR = 2_000;

  /** Each moving partition has its own connections, and the handoff drains all at once. */
  public static final int MAX_MOVES_PER_SOURCE = 48;

  /** Every shard reads all moves of a running change twice a second, so no further one is added. */
  public static final int MAX_MOVE_COUNT = 300;

  /** The hosts of a target have at most this share of a busy shard's writes. */
  static final double MAX_TARGET_WRITE_SHARE = 0.25;

  /**
   * A partition with a larger share of the moving writes is placed by its writes, not by its size.
   */
  private static final double MIN_BUSY_PARTITION_SHARE = 0.02;

  /** An index build costs about this share of a copy. */
  static final double IN_PLACE_WORK_RATIO = 0.2;

  /** Following and verifying a busy partition costs about this multiple of a plain copy. */
  private static final double BUSY_PARTITION_WORK_RATIO = 4;

  /**
   * The change may take this many times as long, so that busy partitions have their hosts alone.
   */
  private static final double MAX_SPREAD_WORK_RATIO = 1.05;

  /** An incoming partition occupies its size again as WAL and sort files. */
  private static final double SPACE_RATIO = 2;

  private final List<ShardLoad> sources;
  private final List<ShardLoad> targets;
  private final Map<String, Double> hostWrites = new HashMap<>();
  private final Map<String, Double> hostBytes = new HashMap<>();
  private final Map<String, Double> hostIncomingBytes = new HashMap<>();
  private final Map<Integer, Integer> moveCounts = new HashMap<>();

  private final List<ShardLoad> busyTargets = new ArrayList<>();

  /** The most work per processor of any target, before quiet partitions are placed. */
  private double criticalWork;

  /** {@code shards} are those that can take part in a move. */
  public MovePlanner(List<ShardLoad> shards, Relocation relocation, Strategy strategy) {
    for (ShardLoad shard : shards) {
      addLoad(
          shard,
          shard.writesPerSecond(),
          shard.bytes() * (strategy == Strategy.COPY ? 1 : IN_PLACE_WORK_RATIO));
    }
    List<ShardLoad> busy =
        switch (relocation) {
          case NEVER -> List.of();
          case AUTO ->
              shards.stream()
                  .filter(shard -> isBusy(shard.writesPerSecond(), shard.processorCount()))
                  .toList();
          case ALWAYS ->
              shards.stream()
                  .max(
                      Comparator.comparing((ShardLoad shard) -> shard.bytes() > 0)
                          .thenComparingDouble(ShardLoad::writesPerSecond)
                          .thenComparingLong(ShardLoad::bytes))
                  .stream()
                  .toList();
        };
    List<ShardLoad> neighbours =
        shards.stream().filter(shard -> busy.stream().anyMatch(shard::sharesHost)).toList();
    List<ShardLoad> remote =
        shards.stream()
            .filter(shard -> !neighbours.contains(shard))
            .filter(
                shard ->
                    relocation == Relocation.ALWAYS
                        || busy.stream()
                            .allMatch(
                                source ->
                                    getMaximum(hostWrites, shard)
                                        <= MAX_TARGET_WRITE_SHARE * source.writesPerSecond()))
            .toList();
    if (relocation == Relocation.ALWAYS && remote.isEmpty()) {
      targets = shards.stream().filter(shard -> !busy.contains(shard)).toList();
      sources = targets.isEmpty() ? List.of() : busy;
    } else {
      targets = remote;
      // A copy writes much WAL, which the neighbours would send to the busy hosts.
      List<ShardLoad> candidates = strategy == Strategy.COPY ? neighbours : busy;
      sources =
          relocation == Relocation.ALWAYS || busy.stream().allMatch(this::hasCapableTarget)
              ? candidates
              : List.of();
    }
  }

  /** Returns the shards all of whose partitions move. */
  public List<Integer> listSourceShardIds() {
    return sources.stream().map(ShardLoad::shardId).toList();
  }

  /** Assigns a target to each partition of the sources, unless every target has a sibling of it. */
  public List<Move> planMoves(Table table, List<PartitionLoad> loads) {
    Map<Long, Partition> partitions =
        table.partitions().stream()
            .collect(Collectors.toMap(Partition::partitionId, Function.identity()));
    double totalWrites = loads.stream().mapToDouble(PartitionLoad::writesPerSecond).sum();
    List<Move> moves = new ArrayList<>();
    for (PartitionLoad load :
        loads.stream()
            .sorted(
                Comparator.comparingDouble(PartitionLoad::writesPerSecond)
                    .thenComparingLong(PartitionLoad::bytes)
                    .reversed())
            .toList()) {
      Partition partition = partitions.get(load.partitionId());
      List<ShardLoad> candidates =
          targets.stream()
              .filter(
                  shard ->
                      partition != null
                          && Move.permitsTarget(table, moves, partition, shard.shardId()))
              .toList();
      if (partition != null && !candidates.isEmpty()) {
        boolean isBusy = load.writesPerSecond() > MIN_BUSY_PARTITION_SHARE * totalWrites;
        List<ShardLoad> spacious = avoidFullTargets(candidates, load);
        ShardLoad target =
            isBusy
                ? selectTarget(
                    spacious,
                    shard ->
                        (getMaximum(hostWrites, shard) + load.writesPerSecond())
                            / shard.getCapacity())
                : selectTarget(
                    avoidBusyTargets(avoidSlowTargets(spacious), load),
                    shard -> computeWork(shard, load.bytes()));
        target
            .hosts()
            .forEach(
                host -> hostIncomingBytes.merge(host, SPACE_RATIO * load.bytes(), Double::sum));
        addLoad(
            target,
            load.writesPerSecond(),
            load.bytes() * (isBusy ? BUSY_PARTITION_WORK_RATIO : 1));
        if (isBusy) {
          busyTargets.add(target);
          criticalWork =
              targets.stream().mapToDouble(shard -> computeWork(shard, 0)).max().orElse(0);
        }
        moveCounts.merge(target.shardId(), isBusy ? MAX_MOVES_PER_SOURCE : 1, Integer::sum);
        moves.add(load.createMove(partition, table.keyType(), target.shardId()));
      }
    }
    return moves;
  }

  /**
   * Returns the candidates that have space for {@code load}, or else the one with the most space.
   */
  private List<ShardLoad> avoidFullTargets(List<ShardLoad> candidates, PartitionLoad load) {
    ToDoubleFunction<ShardLoad> space =
        shard -> (double) shard.availableBytes() - getMaximum(hostIncomingBytes, shard);
    List<ShardLoad> spacious =
        candidates.stream()
            .filter(shard -> space.applyAsDouble(shard) >= SPACE_RATIO * load.bytes())
            .toList();
    return spacious.isEmpty()
        ? List.of(Collections.max(candidates, Comparator.comparingDouble(space)))
        : spacious;
  }

  private static List<ShardLoad> avoidSlowTargets(List<ShardLoad> candidates) {
    List<ShardLoad> healthy =
        candidates.stream().filter(shard -> shard.speed() >= HostSpeed.MIN_HEALTHY_SPEED).toList();
    return healthy.isEmpty() ? candidates : healthy;
  }

  /**
   * The hosts of a busy partition have the longest build, and then inherit its clients. Other
   * builds would slow the first, and leave their WAL and dirty pages to the second.
   */
  private List<ShardLoad> avoidBusyTargets(List<ShardLoad> candidates, PartitionLoad load) {
    List<ShardLoad> others =
        candidates.stream()
            .filter(shard -> busyTargets.stream().noneMatch(shard::sharesHost))
            .filter(
                shard -> computeWork(shard, load.bytes()) <= MAX_SPREAD_WORK_RATIO * criticalWork)
            .toList();
    return others.isEmpty() ? candidates : others;
  }

  private double computeWork(ShardLoad shard, long addedBytes) {
    return (getMaximum(hostBytes, shard) + (double) addedBytes) / shard.processorCount();
  }

  /**
   * Among the shards of equal hosts, a busy partition's target receives the fewest others: they
   * lengthen its swap.
   */
  private ShardLoad selectTarget(List<ShardLoad> candidates, ToDoubleFunction<ShardLoad> cost) {
    return Collections.min(
        candidates,
        Comparator.comparingDouble(cost)
            .thenComparingInt(shard -> moveCounts.getOrDefault(shard.shardId(), 0))
            .thenComparingDouble(ShardLoad::writesPerSecond));
  }

  /** The target inherits the clients of {@code source}. */
  private boolean hasCapableTarget(ShardLoad source) {
    return targets.stream()
        .anyMatch(
            target ->
                HostSpeed.canReplace(target.getCapacity(), source.getCapacity())
                    || !isBusy(source.writesPerSecond(), target.getCapacity()));
  }

  static boolean isBusy(double writesPerSecond, double processorCount) {
    return writesPerSecond >= BUSY_WRITES_PER_PROCESSOR * processorCount;
  }

  private void addLoad(ShardLoad shard, double writesPerSecond, double bytes) {
    for (String host : shard.hosts()) {
      hostWrites.merge(host, writesPerSecond, Double::sum);
      hostBytes.merge(host, bytes, Double::sum);
    }
  }

  private static double getMaximum(Map<String, Double> hostLoads, ShardLoad shard) {
    return shard.hosts().stream()
        .mapToDouble(host -> hostLoads.getOrDefault(host, 0.0))
        .max()
        .orElse(0);
  }
}
