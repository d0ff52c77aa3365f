package dev.lockstep.cluster;

import dev.lockstep.client.MembershipFollower;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.postgres.external.ExternalServer;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.NodeRelocation;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** An operator's access to a local or remote cluster. Thread-safe. */
public record ClusterConnection(
    Path directory, Credentials credentials, RpcClient rpcClient, MetadataClient metadata)
    implements AutoCloseable {
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(15);
  private static final long RETRY_MILLIS = 200;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** Reads the cluster file at or in {@code clusterPath}. No node is contacted. */
  public static ClusterConnection open(Path clusterPath) throws IOException {
    Path clusterFile = ClusterConfig.resolveFile(clusterPath).toRealPath();
    ClusterConfig config = ClusterConfig.readFile(clusterFile);
    Credentials credentials = new Credentials(clusterFile, Credentials.CLIENT_IDENTITY);
    RpcClient rpcClient = RpcClient.createForCommand(config, credentials);
    return new ClusterConnection(
        Objects.requireNonNull(clusterFile.getParent()),
        credentials,
        rpcClient,
        new MetadataClient(config, rpcClient));
  }

  /** Returns a view of this connection whose metadata calls wait for {@code timeout}. */
  public ClusterConnection withMetadataTimeout(Duration timeout) {
    return new ClusterConnection(
        directory, credentials, rpcClient, new MetadataClient(config(), rpcClient, timeout));
  }

  /** Returns the cluster configuration with the current address of every node. */
  public ClusterConfig config() {
    return rpcClient.getCluster();
  }

  public LocalNode getLocalNode(String name) {
    return new LocalNode(directory, config().getNode(name));
  }

  /** Returns the node's health, or nothing if it does not answer. */
  public Optional<NodeHealth> probeNode(String name) {
    try {
      return Optional.of(rpcClient.call(name, NodeHealth.METHOD, name, PROBE_TIMEOUT));
    } catch (RpcException _) {
      return Optional.empty();
    }
  }

  /**
   * Returns the status of a node's replica of {@code shardId}, or nothing if it does not answer.
   */
  public Optional<ReplicaStatus> probeReplica(String nodeName, int shardId) {
    try {
      return rpcClient
          .call(nodeName, ReplicaMethods.PROBE, ReplicaProbe.STATUS_ONLY, PROBE_TIMEOUT)
          .findReplica(shardId);
    } catch (RpcException _) {
      return Optional.empty();
    }
  }

  /** Returns whether a replica of {@code shardId} serves as its primary. */
  public boolean isShardServing(int shardId) {
    var request = new ShardMethods.SyncRequest(shardId, 0);
    return config().getReplicas(shardId).stream()
        .anyMatch(
            node ->
                rpcClient
                    .callAsync(node.name(), ShardMethods.SYNC_CATALOG, request, PROBE_TIMEOUT)
                    .handle((_, failure) -> failure == null)
                    .join());
  }

  /** Returns the dashboard URL of each gateway. */
  public List<String> getDashboardUrls() {
    return config().getNodes(NodeRole.GATEWAY).stream().map(NodeConfig::getDashboardUrl).toList();
  }

  /** Returns the operator's login at each gateway. */
  public List<SqlEndpoint> getOperatorEndpoints() {
    return getGatewayEndpoints(ClientLogin.OPERATOR);
  }

  /** Returns the application's login at each gateway. */
  public List<SqlEndpoint> getApplicationEndpoints() {
    return getGatewayEndpoints(ClientLogin.APPLICATION);
  }

  /** Connects to the primary of a shard, supervised or external, as the agent's role. */
  public Connection connectToPrimary(int shardId) throws SQLException {
    return config().externalShards()
        ? getExternalServer(shardId).findPrimary().openConnection()
        : getPrimaryEndpoint(shardId).openConnection();
  }

  /** Returns the libpq URL of the shard whose primary or agent is {@code nodeName}. */
  public String formatShardUrl(String nodeName, int shardId, boolean includePassword) {
    return config().externalShards()
        ? getExternalServer(shardId).formatUrl(includePassword)
        : getReplicaEndpoint(nodeName, shardId).formatUrl(includePassword);
  }

  private ExternalServer getExternalServer(int shardId) {
    try {
      return Fleet.readStored(credentials.getDirectory()).servers().get(shardId);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Runs a read on the primary of {@code shardId}, and repeats it if a failover interrupts it. */
  public <T> T readFromPrimary(int shardId, PrimaryRead<T> read)
      throws SQLException, InterruptedException {
    Long deadline = null;
    while (true) {
      try (Connection connection = connectToPrimary(shardId)) {
        return read.readFrom(connection);
      } catch (SQLException | IllegalStateException failure) {
        deadline =
            Objects.requireNonNullElse(deadline, System.nanoTime() + FAILOVER_TIMEOUT.toNanos());
        // 55000 comes from a WAL function on a server that is not yet, or no longer, the primary.
        boolean isQueryError =
            failure instanceof SQLException error
                && !String.valueOf(error.getSQLState()).matches("08...|57P0.|55000");
        if (isQueryError || System.nanoTime() - deadline > 0) {
          throw failure;
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  /** A read without side effects. */
  @FunctionalInterface
  public interface PrimaryRead<T> {
    T readFrom(Connection primary) throws SQLException, InterruptedException;
  }

  /** Adds the shards that other operators have added, and their nodes, to the cluster file. */
  public void updateMembership() throws IOException {
    MembershipFollower.adoptNewestMembership(rpcClient, PROBE_TIMEOUT);
    ClusterConfig.updateFile(directory, stored -> stored.withMembership(config().membership()));
  }

  /** Rereads the nodes of the cluster file, which change with its hosts and shards. */
  public void reloadAddresses() throws IOException {
    ClusterConfig stored = ClusterConfig.readFile(directory);
    rpcClient.applyMembership(stored.membership());
    rpcClient.relocateNodes(new NodeRelocation(stored.nodes()));
  }

  /** Returns the agent's login at the PostgreSQL that the metadata names as the primary. */
  public SqlEndpoint getPrimaryEndpoint(int shardId) {
    String primary = metadata.query(new Query.GetTopology()).getShard(shardId).primary();
    if (primary == null) {
      throw new IllegalStateException("shard " + shardId + " has no primary");
    }
    return getReplicaEndpoint(primary, shardId);
  }

  /** Returns the agent's login at the replica of {@code shardId} on {@code nodeName}. */
  public SqlEndpoint getReplicaEndpoint(String nodeName, int shardId) {
    NodeConfig node = config().getNode(nodeName);
    return new SqlEndpoint(
        node.host(),
        node.getPostgresPort(shardId),
        PostgresRole.AGENT.getRoleName(),
        credentials.getPasswords().postgresAgent(),
        PostgresLogin.buildMutualTlsProperties(
            credentials.getCaCertificateFile(),
            credentials.getCertificateFile(),
            credentials.getPrivateKeyFile()));
  }

  /** Returns {@code login} at each gateway. */
  public List<SqlEndpoint> getGatewayEndpoints(ClientLogin login) {
    String user = login.getName();
    String password = credentials.getPasswords().getLoginPassword(login);

    return config().getNodes(NodeRole.GATEWAY).stream()
        .map(
            node ->
                new SqlEndpoint(node.host(), node.getSqlPort(), user, password, getTlsParameters()))
        .toList();
  }

  private Map<String, String> getTlsParameters() {
    return Map.of(
        "sslmode", "verify-full", "sslrootcert", credentials.getCaCertificateFile().toString());
  }

  @Override
  public void close() {
    rpcClient.close();
  }
}
