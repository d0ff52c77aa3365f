package dev.lockstep.cluster;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.failover.Election;
import dev.lockstep.core.failover.HostReport;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.failover.Slowness;
import dev.lockstep.core.metadata.PlacementCommand.ElectionResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.participant.BlockedOperation;
import dev.lockstep.rpc.NodeHealth;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The observed state of a cluster.
 *
 * @param gateways the URLs of the operator's login
 */
public record ClusterStatus(
    List<String> gateways,
    List<String> applicationGateways,
    List<String> readerGateways,
    List<String> dashboards,
    List<Node> nodes,
    List<Shard> shards,
    List<String> zoneViolations) {
  /** A node; one that is paused has a {@code pid} but is not {@code up}. */
  public record Node(
      String name,
      String role,
      @Nullable String zone,
      boolean up,
      boolean leader,
      @Nullable Long pid,
      String dataDirectory,
      String metricsUrl,
      @Nullable String problem,
      List<BlockedOperation> blocked,
      @Nullable String version,
      boolean drained,
      @Nullable Slowness slowness) {}

  /**
   * A shard; its primary is null during a failover and without a metadata quorum.
   *
   * @param unprovenCopy the copy that waits for {@code cluster accept-data-loss}
   */
  public record Shard(
      int id,
      ShardState state,
      @Nullable String primary,
      @Nullable String postgresUrl,
      List<Replica> replicas,
      @Nullable ElectionResult unprovenCopy) {}

  /** One copy of a shard; its status is null if its node does not answer. */
  public record Replica(String node, @Nullable ReplicaStatus status) {}

  /** Probes every node and reads the topology. */
  public static ClusterStatus readStatus(ClusterConnection connection, boolean includePasswords)
      throws IOException, InterruptedException {
    return readStatus(connection, includePasswords, MetadataClient.DEFAULT_TIMEOUT);
  }

  /** Probes every node, and reads the topology if a quorum answers within {@code quorumTimeout}. */
  public static ClusterStatus readStatus(
      ClusterConnection connection, boolean includePasswords, Duration quorumTimeout)
      throws IOException, InterruptedException {
    // The topology also updates the list of nodes.
    List<ShardPlacement> placements = readPlacements(connection, quorumTimeout);
    List<Node> nodes =
        Parallel.map(connection.config().nodes(), node -> readNode(connection, node));
    return new ClusterStatus(
        formatUrls(connection.getOperatorEndpoints(), includePasswords),
        formatUrls(connection.getApplicationEndpoints(), includePasswords),
        formatUrls(connection.getGatewayEndpoints(ClientLogin.READER), includePasswords),
        connection.getDashboardUrls(),
        nodes,
        readShards(connection, nodes, placements, includePasswords),
        ZoneRules.listViolations(connection.config()));
  }

  /** Returns the shards that wait for {@code cluster accept-data-loss}. */
  public List<Integer> listUnacceptedShardIds() {
    return shards.stream().filter(shard -> shard.unprovenCopy() != null).map(Shard::id).toList();
  }

  private static List<String> formatUrls(List<SqlEndpoint> endpoints, boolean includePasswords) {
    return endpoints.stream().map(endpoint -> endpoint.formatUrl(includePasswords)).toList();
  }

  private static Node readNode(ClusterConnection connection, NodeConfig node) {
    Optional<NodeHealth> health = connection.probeNode(node.name());
    LocalNode local = connection.getLocalNode(node.name());
    List<ReplicaProbe.Response> replies =
        health.isEmpty() || node.role() != NodeRole.SHARD
            ? List.of()
            : connection
                .rpcClient()
                .collectReplies(
                    List.of(node),
                    ReplicaMethods.PROBE,
                    ReplicaProbe.STATUS_ONLY,
                    MetadataClient.DEFAULT_TIMEOUT);
    return new Node(
        node.name(),
        node.role().name().toLowerCase(Locale.ROOT),
        node.zone(),
        health.isPresent(),
        health.filter(NodeHealth::leader).isPresent(),
        health
            .map(NodeHealth::pid)
            .or(() -> local.findProcess().map(ProcessHandle::pid))
            .orElse(null),
        health.map(NodeHealth::dataDirectory).orElse(local.getDataDirectory().toString()),
        "http://" + node.host() + ":" + node.getHttpPort() + "/metrics",
        health.map(NodeHealth::problem).orElse(null),
        health.map(NodeHealth::blocked).orElse(List.of()),
        health.map(NodeHealth::version).orElse(null),
        replies.stream().anyMatch(ReplicaProbe.Response::drained),
        replies.stream()
            .findFirst()
            .map(ReplicaProbe.Response::host)
            .map(HostReport::slowness)
            .orElse(null));
  }

  private static List<Shard> readShards(
      ClusterConnection connection,
      List<Node> nodes,
      List<ShardPlacement> placements,
      boolean includePasswords)
      throws IOException, InterruptedException {
    Membership membership = connection.config().membership();
    Set<String> upNames =
        nodes.stream().filter(Node::up).map(Node::name).collect(Collectors.toSet());
    return Parallel.map(
        membership.listShardIds(state -> state != ShardState.REMOVED),
        shardId -> {
          String primary = placements.isEmpty() ? null : placements.get(shardId).primary();
          List<Replica> replicas = readReplicas(connection, shardId, upNames);
          return new Shard(
              shardId,
              membership.getState(shardId),
              primary,
              primary == null
                  ? null
                  : connection.formatShardUrl(primary, shardId, includePasswords),
              replicas,
              placements.isEmpty() ? null : findUnprovenCopy(placements.get(shardId), replicas));
        });
  }

  private static @Nullable ElectionResult findUnprovenCopy(
      ShardPlacement placement, List<Replica> replicas) {
    Map<String, ReplicaStatus> statuses = new HashMap<>();
    for (Replica replica : replicas) {
      if (replica.status() != null) {
        statuses.put(replica.node(), replica.status());
      }
    }
    return Election.findUnprovenCopy(placement, statuses).orElse(null);
  }

  private static List<ShardPlacement> readPlacements(
      ClusterConnection connection, Duration timeout) {
    try {
      return connection.metadata().query(new Query.GetTopology(), timeout).shards();
    } catch (MetadataUnavailableException _) {
      return List.of();
    }
  }

  private static List<Replica> readReplicas(
      ClusterConnection connection, int shardId, Set<String> upNames) {
    return connection.config().getReplicas(shardId).stream()
        .map(NodeConfig::name)
        .map(
            name ->
                new Replica(
                    name,
                    upNames.contains(name)
                        ? connection.probeReplica(name, shardId).orElse(null)
                        : null))
        .toList();
  }
}
