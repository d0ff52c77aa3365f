package dev.lockstep.cluster;

import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.rpc.NodeConfig;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The observed state of a cluster.
 *
 * @param gateways the URLs of the operator's login
 */
public record ClusterStatus(
    List<String> gateways, List<String> applicationGateways, List<Node> nodes, List<Shard> shards) {
  /** A node; one that is paused has a {@code pid} but is not {@code up}. */
  public record Node(
      String name,
      String role,
      boolean up,
      boolean leader,
      @Nullable Long pid,
      String dataDirectory) {}

  /** A shard; its primary is null during a failover and without a metadata quorum. */
  public record Shard(int id, @Nullable String primary, @Nullable String postgresUrl) {}

  /** Probes every node and reads the topology. */
  public static ClusterStatus readStatus(ClusterConnection connection, boolean includePasswords)
      throws IOException, InterruptedException {
    return new ClusterStatus(
        formatUrls(connection.getOperatorEndpoints(), includePasswords),
        formatUrls(connection.getApplicationEndpoints(), includePasswords),
        Parallel.map(connection.config().nodes(), node -> readNode(connection, node)),
        readShards(connection, includePasswords));
  }

  private static List<String> formatUrls(List<SqlEndpoint> endpoints, boolean includePasswords) {
    return endpoints.stream().map(endpoint -> endpoint.formatUrl(includePasswords)).toList();
  }

  private static Node readNode(ClusterConnection connection, NodeConfig node) {
    Optional<NodeHealth> health = connection.probeNode(node.name());
    LocalNode local = connection.getLocalNode(node.name());
    return new Node(
        node.name(),
        node.role().name().toLowerCase(Locale.ROOT),
        health.isPresent(),
        health.filter(NodeHealth::leader).isPresent(),
        health
            .map(NodeHealth::pid)
            .or(() -> local.findProcess().map(ProcessHandle::pid))
            .orElse(null),
        health.map(NodeHealth::dataDirectory).orElse(local.getDataDirectory().toString()));
  }

  private static List<Shard> readShards(ClusterConnection connection, boolean includePasswords) {
    try {
      return connection.metadata().query(new Query.GetTopology()).shards().stream()
          .map(placement -> describeShard(connection, placement, includePasswords))
          .toList();
    } catch (MetadataUnavailableException _) {
      return IntStream.range(0, connection.config().shardCount())
          .mapToObj(shardId -> new Shard(shardId, null, null))
          .toList();
    }
  }

  private static Shard describeShard(
      ClusterConnection connection, ShardPlacement placement, boolean includePasswords) {
    String primary = placement.primary();
    int shardId = placement.shardId();
    return new Shard(
        shardId,
        primary,
        primary == null
            ? null
            : connection.getReplicaEndpoint(primary, shardId).formatUrl(includePasswords));
  }
}
