package dev.lockstep.cluster;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The shape of a new cluster. Each entry of a metadata, coordinator or gateway host list is one
 * node; shard nodes are assigned to {@code shardHosts} in rotation. The replicas of a shard are on
 * different hosts, unless {@code shardHosts} names a single host.
 *
 * @param basePort the first port on each host
 */
public record ClusterLayout(
    int shardCount,
    int replicaCount,
    List<String> shardHosts,
    List<String> metadataHosts,
    List<String> coordinatorHosts,
    List<String> gatewayHosts,
    int basePort) {
  public static final String LOOPBACK = "127.0.0.1";
  public static final int DEFAULT_BASE_PORT = 7400;
  public static final int MAX_SHARD_COUNT = 1024;
  private static final int MAX_REPLICA_COUNT = 3;
  private static final int MAX_PORT = 65_535;

  public ClusterLayout {
    checkRange("the shard count", shardCount, MAX_SHARD_COUNT);
    checkRange("the shard host count", shardHosts.size(), MAX_SHARD_COUNT);
    checkRange("the metadata replica count", metadataHosts.size(), 7);
    checkRange("the coordinator count", coordinatorHosts.size(), 7);
    checkRange("the gateway count", gatewayHosts.size(), 256);
    checkRange("the base port", basePort, MAX_PORT);
    if (replicaCount != 1 && replicaCount != MAX_REPLICA_COUNT) {
      throw new IllegalArgumentException("the replica count must be 1 or 3, not " + replicaCount);
    }
    if (countDistinct(shardHosts) > 1) {
      checkHostCount(shardHosts, replicaCount);
    }
  }

  /** Throws unless each of the {@code replicaCount} replicas of a shard can have its own host. */
  public static void checkHostCount(List<String> hosts, int replicaCount) {
    if (countDistinct(hosts) < replicaCount) {
      throw new IllegalArgumentException(
          "the %d replicas of a shard require %d different hosts, but --hosts is %s"
              .formatted(replicaCount, replicaCount, String.join(",", hosts)));
    }
  }

  /** Returns a layout with every node on the loopback interface. */
  public static ClusterLayout ofLocalNodes(
      int shardCount, int replicaCount, int metadataCount, int coordinatorCount, int gatewayCount) {
    return new ClusterLayout(
        shardCount,
        replicaCount,
        List.of(LOOPBACK),
        repeatLoopback(metadataCount),
        repeatLoopback(coordinatorCount),
        repeatLoopback(gatewayCount),
        DEFAULT_BASE_PORT);
  }

  public ClusterLayout withBasePort(int port) {
    return new ClusterLayout(
        shardCount, replicaCount, shardHosts, metadataHosts, coordinatorHosts, gatewayHosts, port);
  }

  public ClusterLayout withShardHosts(List<String> hosts) {
    return new ClusterLayout(
        shardCount, replicaCount, hosts, metadataHosts, coordinatorHosts, gatewayHosts, basePort);
  }

  /** Returns the host of each shard node. A repeated host receives more nodes, if it can. */
  public List<String> listShardNodeHosts() {
    List<String> rotation = new ArrayList<>(shardHosts);
    List<String> hosts = new ArrayList<>();
    while (hosts.size() < getShardNodeCount()) {
      List<String> ringHosts = hosts.subList(getFirstIndexOfRing(hosts.size()), hosts.size());
      String host =
          rotation.stream()
              .filter(candidate -> !ringHosts.contains(candidate))
              .findFirst()
              .orElse(rotation.getFirst());
      rotation.remove(host);
      rotation.add(host);
      hosts.add(host);
    }
    return hosts;
  }

  /** Returns the number of ports that all nodes use together. */
  public int getPortCount() {
    return NodeConfig.PORT_COUNT
        * (getShardNodeCount()
            + metadataHosts.size()
            + coordinatorHosts.size()
            + gatewayHosts.size());
  }

  /** Returns the shards of each of the nodes that hold the shards from {@code firstShardId} on. */
  public List<List<Integer>> listHostedShardIds(int firstShardId) {
    return IntStream.range(0, getShardNodeCount())
        .mapToObj(index -> getHostedShardIds(index).stream().map(id -> firstShardId + id).toList())
        .toList();
  }

  /** Assigns names, ports and replicas, under a new cluster id. */
  public ClusterConfig createConfig() {
    return createConfig(false);
  }

  ClusterConfig createConfig(boolean externalShards) {
    List<NodeConfig> nodes = new ArrayList<>();
    gatewayHosts.forEach(host -> addNode(nodes, NodeRole.GATEWAY, host, List.of()));
    metadataHosts.forEach(host -> addNode(nodes, NodeRole.METADATA, host, List.of()));
    coordinatorHosts.forEach(host -> addNode(nodes, NodeRole.COORDINATOR, host, List.of()));
    List<String> hosts = listShardNodeHosts();
    for (int index = 0; index < hosts.size(); index++) {
      addNode(nodes, NodeRole.SHARD, hosts.get(index), getHostedShardIds(index));
    }
    return new ClusterConfig(
        ClusterConfig.FORMAT_VERSION,
        UUID.randomUUID().toString(),
        shardCount,
        nodes,
        externalShards,
        Membership.INITIAL);
  }

  /**
   * Any two nodes of a ring share a shard. If the hosts are too few for a last ring that absorbs
   * the remainder, additional nodes complete another ring.
   */
  private int getShardNodeCount() {
    long hostCount = countDistinct(shardHosts);
    return hostCount == 1 || hostCount >= replicaCount + shardCount % replicaCount
        ? Math.max(shardCount, replicaCount)
        : Math.ceilDiv(shardCount, replicaCount) * replicaCount;
  }

  /** Nodes form disjoint rings of {@code replicaCount}; the last ring absorbs the remainder. */
  private int getFirstIndexOfRing(int nodeIndex) {
    return Math.min(nodeIndex / replicaCount, getShardNodeCount() / replicaCount - 1)
        * replicaCount;
  }

  private List<Integer> getHostedShardIds(int nodeIndex) {
    int firstIndex = getFirstIndexOfRing(nodeIndex);
    int remainingCount = getShardNodeCount() - firstIndex;
    int ringSize = remainingCount < 2 * replicaCount ? remainingCount : replicaCount;
    return IntStream.range(0, replicaCount)
        .map(offset -> firstIndex + (nodeIndex - firstIndex + offset) % ringSize)
        .filter(shardId -> shardId < shardCount)
        .boxed()
        .toList();
  }

  private void addNode(List<NodeConfig> nodes, NodeRole role, String host, List<Integer> shardIds) {
    long roleIndex = nodes.stream().filter(node -> node.role() == role).count();
    int hostIndex = (int) nodes.stream().filter(node -> node.host().equals(host)).count();
    int port = basePort + hostIndex * NodeConfig.PORT_COUNT;

    String name = role.name().toLowerCase(Locale.ROOT) + "-" + roleIndex;
    nodes.add(createNode(name, role, host, port, shardIds));
  }

  public static NodeConfig createNode(
      String name, NodeRole role, String host, int port, List<Integer> shardIds) {
    checkRange("the first port on " + host, port, MAX_PORT);
    checkRange("the last port on " + host, port + NodeConfig.PORT_COUNT - 1, MAX_PORT);
    String listenAddress = host.equals(LOOPBACK) ? LOOPBACK : "0.0.0.0";
    return new NodeConfig(name, role, host, listenAddress, port, shardIds);
  }

  private static long countDistinct(List<String> hosts) {
    return hosts.stream().distinct().count();
  }

  private static List<String> repeatLoopback(int count) {
    return Collections.nCopies(Math.max(0, count), LOOPBACK);
  }

  private static void checkRange(String description, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(
          description + " must be from 1 to " + maximum + ", not " + value);
    }
  }
}
