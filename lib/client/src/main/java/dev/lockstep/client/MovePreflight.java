package dev.lockstep.client;

import dev.lockstep.client.ChangePreview.NodeDisk;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.Topology;
import dev.lockstep.core.move.HostSpeed;
import dev.lockstep.core.move.MovePlanner;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.core.move.ShardLoad;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds moves to the plan of a change, and has their sources check them. Nothing is modified. */
record MovePreflight(RpcClient rpc, ShardClient shards) {
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** A plan with its moves, and the estimates in which the targets need the space for them. */
  record Result(ChangePlan plan, List<ShardEstimate> estimates) {}

  /**
   * Lets the primaries measure their write rates while the change is planned, and opens the
   * connections to them. It awaits no reply: a primary that misses the request measures on demand.
   */
  void startMeasurements(Table table, Topology topology, Relocation relocation) {
    if (relocation == Relocation.NEVER || table.isAdopted()) {
      return;
    }
    for (int shardId : topology.listMemberIds()) {
      String primary = topology.getShard(shardId).primary();
      if (primary != null) {
        var _ = rpc.callAsync(primary, MoveMethods.START_MEASUREMENT, shardId, CALL_TIMEOUT);
      }
    }
  }

  /**
   * Under AUTO, partitions that cannot move are built where they are, and the plan states why.
   *
   * @param writeRates the writes per second, by shard id
   * @param disks the demand of {@code local}
   */
  Result planMoves(
      Table table,
      Result local,
      Map<Integer, Double> writeRates,
      List<NodeDisk> disks,
      Relocation relocation)
      throws InterruptedException {
    boolean hasBusyShard =
        writeRates.values().stream()
            .anyMatch(rate -> rate >= MovePlanner.BUSY_WRITES_PER_PROCESSOR);
    boolean schedulable = isSchedulable(table, local);
    if (relocation == Relocation.NEVER
        || (relocation == Relocation.AUTO
            && !(canMove(table, local) && (hasBusyShard || schedulable)))) {
      return local;
    }
    try {
      checkOwned(table);
      Map<String, NodeHealth> health = checkReleases();
      Result moved =
          relocation == Relocation.ALWAYS || hasBusyShard
              ? addMoves(
                  table,
                  local,
                  readShardLoads(local.estimates(), writeRates, disks, health, relocation),
                  relocation)
              : local;
      return schedulable && health.values().stream().allMatch(NodeHealth::supportsGroups)
          ? new Result(moved.plan().withMoves(moved.plan().moves(), 1), moved.estimates())
          : moved;
    } catch (IOException obstacle) {
      String reason = "no partition can move, because " + obstacle.getMessage();
      if (relocation == Relocation.ALWAYS) {
        checkReachable(obstacle);
        throw SqlException.createUnsupported(reason, "Use --relocate auto or never.");
      }
      ChangePlan plan = local.plan();
      return new Result(
          plan.withStrategy(plan.strategy(), plan.strategyReason() + "; " + reason),
          local.estimates());
    }
  }

  private static boolean canMove(Table table, Result local) {
    return !table.isAdopted()
        && local.estimates().stream().anyMatch(estimate -> estimate.extraBytes() > 0);
  }

  /**
   * Returns whether the coordinator may add moves later. That requires a shard on other hosts, and
   * a target cannot wait for the correction of a row.
   */
  private boolean isSchedulable(Table table, Result local) {
    List<Set<String>> hostSets =
        local.estimates().stream()
            .map(estimate -> listHosts(estimate.shardId(), NodeConfig::host))
            .toList();
    return canMove(table, local)
        && !requiresScan(table, local.plan())
        && !local.plan().waitsOnInvalidRow()
        && hostSets.stream().anyMatch(hosts -> Collections.disjoint(hosts, hostSets.getFirst()));
  }

  private Set<String> listHosts(int shardId, Function<NodeConfig, String> hostName) {
    return rpc.getCluster().getReplicas(shardId).stream().map(hostName).collect(Collectors.toSet());
  }

  private static boolean requiresScan(Table table, ChangePlan plan) {
    return table.definition().method() == PartitionMethod.HASH
        && (plan.strategy() == Strategy.COPY || table.keyType() == KeyType.TEXT);
  }

  /** Returns the partitions of the shard that owns {@code partition}; none if it is adopted. */
  List<PartitionLoad> measureSource(Table table, Partition partition) {
    try {
      return table.isAdopted() ? List.of() : measurePartitions(partition.shardId());
    } catch (RpcException failure) {
      checkReachable(failure);
      throw failure;
    }
  }

  /** Plans a change that only moves {@code partition}, which {@code loads} describes. */
  ChangePlan planPlainMove(
      Table table, Partition partition, int targetShardId, List<PartitionLoad> loads)
      throws InterruptedException {
    try {
      checkOwned(table);
      checkReleases();
      Move move =
          loads.stream()
              .filter(load -> load.partitionId() == partition.partitionId())
              .map(load -> load.createMove(partition, table.keyType(), targetShardId))
              .findFirst()
              .orElse(new Move(partition, table.keyType(), Map.of(), targetShardId));
      ChangePlan plan =
          new ChangePlan(
              List.of(),
              Map.of("timezone", "UTC"),
              Strategy.COPY,
              "only the partition is copied",
              Map.of(),
              table.schema(),
              List.of(move));
      checkSources(table, plan);
      return plan;
    } catch (IOException | RpcException obstacle) {
      checkReachable(obstacle);
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "partition \"%s\" cannot move, because %s"
              .formatted(partition.name(), obstacle.getMessage()),
          null);
    }
  }

  /** Throws 57P03 if {@code obstacle} is a source that did not answer, which a retry can remove. */
  private static void checkReachable(Exception obstacle) {
    if (obstacle instanceof RpcException || obstacle.getCause() instanceof RpcException) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the source could not validate the move: " + obstacle.getMessage(),
          null);
    }
  }

  /** Returns the health of each node that answers. */
  private Map<String, NodeHealth> checkReleases() throws IOException {
    Map<String, NodeHealth> health =
        rpc.collectRepliesByNode(rpc.getCluster().nodes(), NodeHealth.METHOD, "", HEALTH_TIMEOUT);
    if (!health.values().stream().allMatch(NodeHealth::supportsMoves)) {
      throw new IOException("a node runs an earlier release");
    }
    return health;
  }

  private static void checkOwned(Table table) throws IOException {
    if (table.isAdopted()) {
      throw new IOException("adopted servers keep their partitions");
    }
  }

  List<PartitionLoad> measurePartitions(int shardId) {
    return shards.call(shardId, MoveMethods.MEASURE_PARTITIONS, shardId, CALL_TIMEOUT).partitions();
  }

  private Result addMoves(
      Table table, Result local, List<ShardLoad> shardLoads, Relocation relocation)
      throws IOException, InterruptedException {
    if (relocation == Relocation.AUTO && requiresScan(table, local.plan())) {
      throw new IOException("its target would scan a hash partition while writers wait");
    }
    MovePlanner planner = new MovePlanner(shardLoads, relocation, local.plan().strategy());
    List<Integer> sourceIds = planner.listSourceShardIds();
    if (sourceIds.isEmpty() && relocation == Relocation.ALWAYS) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "no partition can move, because no other shard answers",
          null);
    }
    for (int shardId : sourceIds) {
      if (table.getPartitionsOnShard(shardId).size() > MovePlanner.MAX_MOVES_PER_SOURCE) {
        throw new IOException(
            "shard %d has more than %d partitions"
                .formatted(shardId, MovePlanner.MAX_MOVES_PER_SOURCE));
      }
    }
    List<PartitionLoad> loads =
        Parallel.map(sourceIds, this::measurePartitions).stream().flatMap(List::stream).toList();
    ChangePlan plan = local.plan().withMoves(planner.planMoves(table, loads));
    checkSources(table, plan);
    return new Result(
        plan,
        local.estimates().stream()
            .map(estimate -> adjustEstimate(table, estimate, plan, loads))
            .toList());
  }

  private void checkSources(Table table, ChangePlan plan) throws IOException, InterruptedException {
    Parallel.forEach(
        plan.moves().stream().map(Move::getSourceShardId).distinct().toList(),
        shardId -> {
          ShardMethods.Refusal refusal =
              shards
                  .call(
                      shardId,
                      MoveMethods.CHECK_MOVES,
                      new ShardMethods.EstimateRequest(shardId, table.tableId(), plan),
                      CALL_TIMEOUT)
                  .refusal();
          if (refusal != null) {
            throw new IOException(refusal.message());
          }
        });
  }

  private List<ShardLoad> readShardLoads(
      List<ShardEstimate> estimates,
      Map<Integer, Double> writeRates,
      List<NodeDisk> disks,
      Map<String, NodeHealth> health,
      Relocation relocation) {
    Map<String, Long> availableBytes =
        disks.stream()
            .collect(
                Collectors.toMap(
                    NodeDisk::node,
                    disk -> disk.freeBytes() - disk.reserveBytes() - disk.extraBytes()));
    List<ShardLoad> loads = new ArrayList<>();
    for (ShardEstimate estimate : estimates) {
      if (rpc.getCluster().membership().getState(estimate.shardId()) != ShardState.ACTIVE) {
        continue;
      }
      List<NodeConfig> replicas = rpc.getCluster().getReplicas(estimate.shardId());
      loads.add(
          new ShardLoad(
              estimate.shardId(),
              // ALWAYS also applies to nodes that share one machine.
              listHosts(
                  estimate.shardId(),
                  relocation == Relocation.ALWAYS ? NodeConfig::name : NodeConfig::host),
              replicas.stream()
                  .flatMap(node -> Stream.ofNullable(health.get(node.name())))
                  .mapToInt(NodeHealth::processorCount)
                  .min()
                  .orElse(1),
              HostSpeed.computeSpeed(
                  getStolenShare(
                      health, shards.getTopology().getShard(estimate.shardId()).primary()),
                  replicas.stream()
                      .mapToDouble(node -> getStolenShare(health, node.name()))
                      .max()
                      .orElse(0)),
              writeRates.getOrDefault(estimate.shardId(), 0.0),
              estimate.tableBytes(),
              replicas.stream()
                  .mapToLong(node -> availableBytes.getOrDefault(node.name(), Long.MAX_VALUE))
                  .min()
                  .orElseThrow()));
    }
    return loads;
  }

  private static double getStolenShare(Map<String, NodeHealth> health, @Nullable String nodeName) {
    return Optional.ofNullable(nodeName).map(health::get).map(NodeHealth::stolenShare).orElse(0.0);
  }

  static long sumMovedBytes(ChangePlan plan, int shardId, List<PartitionLoad> loads) {
    Set<Long> movedIds =
        plan.listMoves(shardId).stream()
            .map(move -> move.partition().partitionId())
            .collect(Collectors.toSet());
    return loads.stream()
        .filter(load -> movedIds.contains(load.partitionId()))
        .mapToLong(PartitionLoad::bytes)
        .sum();
  }

  /** An incoming partition needs its present size, and grows like the target's own partitions. */
  private static ShardEstimate adjustEstimate(
      Table table, ShardEstimate estimate, ChangePlan plan, List<PartitionLoad> loads) {
    long movedBytes = sumMovedBytes(plan, estimate.shardId(), loads);
    // A leaf stays if every target has a sibling of it.
    boolean movesAll =
        plan.listMoves(estimate.shardId()).size()
            == table.getPartitionsOnShard(estimate.shardId()).size();
    double extraRatio = (double) estimate.extraBytes() / Math.max(1, estimate.tableBytes());
    double sizeRatio = plan.strategy() == Strategy.COPY ? Math.max(1, extraRatio) : 1 + extraRatio;
    return estimate.withExtraBytes(
        plan.isSource(estimate.shardId())
            ? (movesAll ? 0 : estimate.extraBytes())
            : estimate.extraBytes() + Math.round(movedBytes * sizeRatio));
  }
}
