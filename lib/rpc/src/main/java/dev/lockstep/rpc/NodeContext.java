package dev.lockstep.rpc;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The configuration and shared services of one running node. */
public record NodeContext(
    NodeConfig node,
    Path clusterFile,
    Path dataDirectory,
    Credentials credentials,
    RpcServer rpcServer,
    RpcClient rpcClient,
    PrometheusRegistry metrics)
    implements AutoCloseable {
  /** Reads the cluster file at or in {@code clusterPath} and opens the node's RPC port. */
  public static NodeContext open(Path clusterPath, String nodeName, Path dataDirectory)
      throws IOException {
    ClusterConfig cluster = ClusterConfig.readFile(clusterPath);
    NodeConfig node = cluster.getNode(nodeName);
    Credentials credentials = new Credentials(ClusterConfig.resolveFile(clusterPath), nodeName);
    credentials.getPasswords().checkRole(node.role());
    RpcClient rpcClient = new RpcClient(cluster, credentials);
    return new NodeContext(
        node,
        ClusterConfig.resolveFile(clusterPath),
        Files.createDirectories(dataDirectory.toAbsolutePath()),
        credentials,
        new RpcServer(
            node.getBindAddress(node.getRpcPort()),
            credentials,
            new CallerPolicy(rpcClient::getCluster, credentials.getRevocations())),
        rpcClient,
        new PrometheusRegistry());
  }

  /** Returns the cluster configuration with the current address of every node. */
  public ClusterConfig cluster() {
    return rpcClient.getCluster();
  }

  /** Lets the operator revoke certificates and, on a gateway, rotate passwords. */
  public void registerCredentialHandlers() {
    rpcServer.register(RevocationList.REVOKE, credentials.getRevocations()::applyRequest);
    if (node.role() == NodeRole.GATEWAY) {
      rpcServer.register(
          PasswordUpdate.METHOD,
          update -> credentials.updatePasswords(stored -> stored.applyUpdate(update)));
    }
  }

  @Override
  public void close() {
    rpcServer.close();
    rpcClient.close();
  }
}
