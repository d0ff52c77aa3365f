package dev.lockstep.common;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardState;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster file. It uses {@link #PORT_COUNT} consecutive ports.
 *
 * @param host the name or address at which other nodes reach this one
 * @param listenAddress the local address to which its ports bind
 * @param shardIds the shards of which a shard node hosts a replica, the preferred primary first
 * @param zone the hosts of one zone can fail together
 */
public record NodeConfig(
    String name,
    NodeRole role,
    String host,
    String listenAddress,
    int basePort,
    List<Integer> shardIds,
    @OptionalField @Nullable String zone) {
  public static final int PORT_COUNT = 6;

  public NodeConfig withZone(@Nullable String newZone) {
    return new NodeConfig(name, role, host, listenAddress, basePort, shardIds, newZone);
  }

  /** A removed shard stays in {@link #shardIds}, because its index determines the ports. */
  public List<Integer> listRunningShardIds(Membership membership) {
    return shardIds.stream().filter(id -> membership.getState(id) != ShardState.REMOVED).toList();
  }

  public int getRpcPort() {
    return basePort;
  }

  /** Returns the port of the health and metrics endpoints. */
  public int getHttpPort() {
    return basePort + 1;
  }

  /** Returns the Raft port of a metadata replica. */
  public int getRaftPort() {
    return basePort + 2;
  }

  /** Returns the PostgreSQL protocol port of a gateway. */
  public int getSqlPort() {
    return basePort + 2;
  }

  /** Returns the dashboard port of a gateway. */
  public int getDashboardPort() {
    return basePort + 3;
  }

  /** Returns the port on which a shard node serves gateways. */
  public int getDataPort() {
    return basePort + 2;
  }

  /** Returns the port of this node's PostgreSQL replica of {@code shardId}. */
  public int getPostgresPort(int shardId) {
    int index = shardIds.indexOf(shardId);
    if (index < 0) {
      throw new IllegalArgumentException("node " + name + " hosts no replica of shard " + shardId);
    }
    return basePort + 3 + index;
  }

  /** Returns whether the node's ports are unreachable from other hosts. */
  public boolean isLoopbackOnly() {
    InetSocketAddress address = getBindAddress(basePort);
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  /** Returns the dashboard URL of a gateway. Only a loopback listener omits TLS. */
  public String getDashboardUrl() {
    return (isLoopbackOnly() ? "http://" : "https://") + host + ":" + getDashboardPort() + "/";
  }

  public InetSocketAddress getBindAddress(int port) {
    return new InetSocketAddress(listenAddress, port);
  }
}
