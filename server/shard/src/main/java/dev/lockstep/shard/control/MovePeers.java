package dev.lockstep.shard.control;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ShardClient;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Topology;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.replica.PeerLogins;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A primary's access to the other shards of a move, and to the metadata. Thread-safe. */
final class MovePeers implements PeerServers, AutoCloseable {
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration TOPOLOGY_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Map<String, String> DRIVER_TIMEOUTS =
      Map.of("connectTimeout", "3", "socketTimeout", "20");

  /** Another server repeats a standby's read, so that times out early. */
  private static final Map<String, String> STANDBY_DRIVER_TIMEOUTS =
      Map.of("connectTimeout", "1", "socketTimeout", "2");

  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(5);

  @FunctionalInterface
  private interface ShardCall<T> {
    T callShard() throws SQLException;
  }

  private record Replica(int shardId, String nodeName) {}

  private final NodeContext node;
  private final PrimaryContext primary;
  private final MetadataClient metadata;
  private final CatalogCache cache;
  private final ShardClient shards;
  private final Map<Connection, Replica> openConnections = new ConcurrentHashMap<>();
  private final PeriodicTask topologyPolling;

  MovePeers(NodeContext node, PrimaryContext primary, MetadataClient metadata) {
    this.node = node;
    this.primary = primary;
    this.metadata = metadata;
    this.cache = new CatalogCache(metadata);
    this.shards = new ShardClient(node.rpcClient(), cache);
    this.topologyPolling =
        new PeriodicTask(
            "shard=" + primary.shardId() + " topology polling",
            TOPOLOGY_POLL_INTERVAL,
            this::abortObsoleteConnections);
    topologyPolling.start();
  }

  /** A replaced primary can keep answering, and a target would then never see a newer write. */
  private void abortObsoleteConnections() throws SQLException {
    Map<Connection, Replica> connections = Map.copyOf(openConnections);
    if (connections.isEmpty()) {
      return;
    }
    Topology topology = cache.refreshTopology();
    for (Map.Entry<Connection, Replica> entry : connections.entrySet()) {
      Replica replica = entry.getValue();
      if (!replica.nodeName().equals(topology.getShard(replica.shardId()).primary())) {
        entry.getKey().abort(Runnable::run);
      }
      if (entry.getKey().isClosed()) {
        openConnections.remove(entry.getKey());
      }
    }
  }

  MetadataClient getMetadata() {
    return metadata;
  }

  /** A call that times out on a replaced primary does not refresh the topology itself. */
  void refreshTopology() {
    cache.refreshTopology();
  }

  /** Answers from the topology that {@link #openConnection} has read last. */
  boolean isRemoved(int shardId) {
    Topology topology = cache.getTopology();
    return shardId < topology.shards().size()
        && topology.membership().getState(shardId) == ShardState.REMOVED;
  }

  void requestFailover(String reason) {
    primary.replication().requestFailover(reason);
  }

  /** Returns the machines of this shard's replicas. */
  Set<String> listOwnHosts() {
    return node.cluster().getReplicas(primary.shardId()).stream()
        .map(NodeConfig::host)
        .collect(Collectors.toSet());
  }

  ShardClient getShards() {
    return shards;
  }

  @Override
  public Connection openConnection(int shardId) throws SQLException {
    return callShard(
        shardId,
        () -> {
          String nodeName = getPrimaryName(cache.refreshTopology().getShard(shardId));
          Connection connection = connectToNode(shardId, nodeName, DRIVER_TIMEOUTS);
          openConnections.put(connection, new Replica(shardId, nodeName));
          return connection;
        });
  }

  /** Answers from the topology that is polled while a connection is open. */
  @Override
  public ShardServers describeServers(int shardId) throws SQLException {
    return callShard(
        shardId,
        () -> {
          ShardPlacement placement = cache.getTopology().getShard(shardId);
          String nodeName = getPrimaryName(placement);
          return new ShardServers(
              node.rpcClient()
                  .call(nodeName, NodeHealth.METHOD, nodeName, HEALTH_TIMEOUT)
                  .processorCount(),
              placement.listStandbys());
        });
  }

  @Override
  public Connection openStandbyConnection(int shardId, String standbyName) throws SQLException {
    return connectToNode(shardId, standbyName, STANDBY_DRIVER_TIMEOUTS);
  }

  private static String getPrimaryName(ShardPlacement placement) throws SQLException {
    String nodeName = placement.primary();
    if (nodeName == null) {
      throw new SQLException("it has no primary");
    }
    return nodeName;
  }

  private Connection connectToNode(int shardId, String nodeName, Map<String, String> timeouts)
      throws SQLException {
    NodeConfig peer = node.cluster().getNode(nodeName);
    return new PeerLogins(node.credentials())
        .getAgentLogin(peer.host(), peer.getPostgresPort(shardId))
        .openConnection(timeouts);
  }

  private static <T> T callShard(int shardId, ShardCall<T> call) throws SQLException {
    try {
      return call.callShard();
    } catch (SQLException | MetadataUnavailableException | RpcException failure) {
      throw new SQLException(
          "cannot connect to shard " + shardId + ": " + failure.getMessage(),
          SqlState.UNABLE_TO_ESTABLISH_CONNECTION,
          failure);
    }
  }

  @Override
  public boolean confirmReplication() {
    return primary.replication().confirmReplication(REPLICATION_TIMEOUT);
  }

  @Override
  public void close() {
    topologyPolling.close();
  }
}
