package dev.lockstep.client;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.core.move.RebalancePlanner;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Measures all shards and plans moves that their sources accept. An instance plans once. */
final class RebalancePreflight {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private record Location(Table table, Partition partition) {}

  private final RpcClient rpc;
  private final MovePreflight preflight;
  private final long catalogVersion;
  private final List<Table> tables;
  private final Map<Long, Location> locations = new HashMap<>();
  private final Set<Long> checkedIds = new HashSet<>();
  private final Map<Long, String> obstacles = new TreeMap<>();

  RebalancePreflight(MovePreflight preflight, Catalog catalog) {
    this.rpc = preflight.rpc();
    this.preflight = preflight;
    this.catalogVersion = catalog.version();
    this.tables = catalog.tables();
    for (Table table : catalog.tables()) {
      for (Partition partition : table.partitions()) {
        locations.put(partition.partitionId(), new Location(table, partition));
      }
    }
  }

  RebalancePlan planRebalance(Membership membership, List<Integer> evacuatedShardIds)
      throws IOException, InterruptedException {
    if (rpc.getCluster().externalShards()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "adopted servers keep their partitions", null);
    }
    Map<String, NodeHealth> health =
        rpc.collectRepliesByNode(
            rpc.getCluster().getNodes(NodeRole.SHARD), NodeHealth.METHOD, "", CALL_TIMEOUT);
    Map<Long, PartitionLoad> loads = new HashMap<>();
    List<RebalancePlanner.Shard> shards = new ArrayList<>();
    List<PartitionLoad> evacuated = new ArrayList<>();
    for (RebalancePlanner.Shard shard :
        Parallel.map(
            membership.listShardIds(ShardState::isMember),
            shardId -> measureShard(shardId, health))) {
      shard.partitions().forEach(load -> loads.put(load.partitionId(), load));
      if (evacuatedShardIds.contains(shard.shardId())) {
        evacuated.addAll(shard.partitions());
      } else if (membership.getState(shard.shardId()) == ShardState.ACTIVE) {
        shards.add(shard);
      }
    }
    while (true) {
      int obstacleCount = obstacles.size();
      RebalancePlanner planner = new RebalancePlanner(shards, evacuated, obstacles.keySet());
      tables.forEach(planner::separateSiblings);
      List<RebalancePlan.PlannedMove> moves = new ArrayList<>();
      for (var move :
          (evacuatedShardIds.isEmpty() ? planner.planMoves() : planner.planEvacuation())
              .entrySet()) {
        moves.add(checkMove(requireNonNull(loads.get(move.getKey())), move.getValue()));
      }
      for (PartitionLoad load : evacuated) {
        if (moves.stream().noneMatch(move -> move.partitionId() == load.partitionId())) {
          obstacles.put(
              load.partitionId(),
              "partition \"%s\" cannot move, because each remaining shard has a partition of its parent"
                  .formatted(requireNonNull(locations.get(load.partitionId())).partition().name()));
        }
      }
      if (obstacles.size() == obstacleCount) {
        return new RebalancePlan(moves, List.copyOf(obstacles.values()));
      } else if (!evacuatedShardIds.isEmpty()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, String.join("; ", obstacles.values()), null);
      }
    }
  }

  private RebalancePlanner.Shard measureShard(int shardId, Map<String, NodeHealth> health) {
    Map<String, Integer> processorCounts = new TreeMap<>();
    for (NodeConfig node : rpc.getCluster().getReplicas(shardId)) {
      NodeHealth reply = health.get(node.name());
      if (reply == null) {
        throw new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "node " + node.name() + " does not answer, so its capacity is unknown",
            "Start the node, and repeat the command.");
      }
      processorCounts.merge(node.host(), Math.max(1, reply.processorCount()), Math::min);
    }
    var request = new ShardMethods.SyncRequest(shardId, catalogVersion, true, null);
    preflight.shards().call(shardId, ShardMethods.SYNC_CATALOG, request, CALL_TIMEOUT);
    return new RebalancePlanner.Shard(
        shardId,
        processorCounts,
        preflight.measurePartitions(shardId).stream()
            .filter(load -> locations.containsKey(load.partitionId()))
            .toList());
  }

  /** Records an obstacle if the source refuses the move. */
  private RebalancePlan.PlannedMove checkMove(PartitionLoad load, int targetShardId)
      throws InterruptedException {
    Location location = requireNonNull(locations.get(load.partitionId()));
    Partition partition = location.partition();
    if (checkedIds.add(load.partitionId())) {
      try {
        var _ = preflight.planPlainMove(location.table(), partition, targetShardId, List.of(load));
      } catch (SqlException refusal) {
        if (!refusal.getSqlState().equals(SqlState.FEATURE_NOT_SUPPORTED)) {
          throw refusal;
        }
        obstacles.put(load.partitionId(), String.valueOf(refusal.getMessage()));
      }
    }
    return new RebalancePlan.PlannedMove(
        partition.name(),
        partition.partitionId(),
        partition.shardId(),
        targetShardId,
        load.bytes(),
        load.writesPerSecond());
  }
}
