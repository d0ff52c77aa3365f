package dev.lockstep.metadata;

import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.client.ReplicaMethods.OfflineExport;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.client.ShardMethods.ExportedState;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the state and the placement of one shard from its nodes, for a {@link MetadataRecovery}.
 *
 * @param logged the placement in the newest surviving log, if it has one
 */
record ShardSurvey(RpcClient rpc, int shardId, @Nullable ShardPlacement logged) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REPLAY_TIMEOUT = Duration.ofHours(1);

  /** The result of a survey; {@code state} is null unless the shard is a member. */
  record Result(ShardPlacement placement, @Nullable ExportedState state) {}

  /** Only a primary that replicates a commit answers the export, so it is not a deposed one. */
  Result surveyShard() throws IOException, InterruptedException {
    Map<String, ReplicaStatus> statuses = probeReplicas();
    long highestTerm = statuses.values().stream().mapToLong(ReplicaStatus::term).max().orElse(0);
    if (!rpc.getCluster().membership().getState(shardId).isMember()) {
      return new Result(createPlacement(highestTerm), null);
    }
    Map<String, ExportedState> replies =
        rpc.collectRepliesByNode(
            listNodes(),
            ShardMethods.EXPORT_STATE,
            new ShardMethods.ExportRequest(shardId),
            TIMEOUT);
    if (replies.size() > 1) {
      throw new IllegalStateException(
          "%d nodes answered as the primary of shard %d; restart the nodes of that shard"
              .formatted(replies.size(), shardId));
    }
    if (replies.isEmpty()) {
      OfflineExport newest = exportNewestReplica(statuses);
      return new Result(
          createPlacement(Math.max(highestTerm, newest.position().term())), newest.state());
    }
    Map.Entry<String, ExportedState> primary = replies.entrySet().iterator().next();
    ReplicaStatus status = statuses.get(primary.getKey());
    WalPosition position = status == null ? null : status.position();
    ShardPlacement placement = createPlacement(highestTerm);
    return new Result(
        position == null ? placement : placement.withOnlyCopy(primary.getKey(), position),
        primary.getValue());
  }

  private List<NodeConfig> listNodes() {
    return rpc.getCluster().getReplicas(shardId);
  }

  private ShardPlacement createPlacement(long highestTerm) {
    List<String> replicas = listNodes().stream().map(NodeConfig::name).toList();
    // The nodes of a removed shard may have left the cluster file.
    return ShardPlacement.createRecovered(
        shardId, replicas.isEmpty() ? List.of("removed") : replicas, highestTerm, logged);
  }

  private Map<String, ReplicaStatus> probeReplicas() {
    Map<String, ReplicaStatus> statuses = new HashMap<>();
    rpc.collectRepliesByNode(listNodes(), ReplicaMethods.PROBE, ReplicaProbe.STATUS_ONLY, TIMEOUT)
        .forEach(
            (nodeName, response) ->
                response.findReplica(shardId).ifPresent(status -> statuses.put(nodeName, status)));
    return statuses;
  }

  /** Any replica may win the next election, so the state is that of the most advanced of all. */
  private OfflineExport exportNewestReplica(Map<String, ReplicaStatus> statuses)
      throws IOException, InterruptedException {
    for (NodeConfig node : listNodes()) {
      if (!statuses.containsKey(node.name())) {
        throw new IllegalStateException(describeMissingNode(node));
      }
    }
    OfflineExport newest =
        Collections.max(
            Parallel.map(listNodes(), this::exportReplica),
            Comparator.comparing(OfflineExport::position)
                .thenComparing(export -> export.state() != null));
    if (newest.state() == null) {
      throw new IllegalStateException("cannot read shard " + shardId + ": " + newest.problem());
    }
    return newest;
  }

  private OfflineExport exportReplica(NodeConfig node) {
    try {
      return rpc.call(
          node.name(),
          ReplicaMethods.EXPORT_OFFLINE,
          new ShardMethods.ExportRequest(shardId),
          REPLAY_TIMEOUT);
    } catch (RpcException failure) {
      throw new IllegalStateException(
          describeMissingNode(node) + ": " + failure.getMessage(), failure);
    }
  }

  private String describeMissingNode(NodeConfig node) {
    return "shard %d has no primary with a standby; start %s first, with an empty data directory if necessary"
        .formatted(shardId, node.name());
  }
}
