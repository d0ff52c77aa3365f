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
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of a new cluster. Each entry of a metadata, coordinator or gateway host list is one
 * node; shard nodes are assigned to {@code shardHosts} in rotation. The replicas of a shard are on
 * different hosts, unless {@code shardHosts} names a single host. An entry is a {@link ZonedHost};
 * with zones, the replicas are in different ones.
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
    List<ZonedHost> known =
        ZonedHost.parseAll(
            Stream.of(shardHosts, metadataHosts, coordinatorHosts, gatewayHosts)
                .flatMap(List::stream)
                .toList());
    shardHosts = resolveZones(shardHosts, known);
    metadataHosts = resolveZones(metadataHosts, known);
    coordinatorHosts = resolveZones(coordinatorHosts, known);
    gatewayHosts = resolveZones(gatewayHosts, known);
    ZonedHost.checkZonesComplete(ZonedHost.parseAll(shardHosts));
    if (countDomains(shardHosts) > 1 || hasZones(shardHosts)) {
      checkHostCount(shardHosts, replicaCount);
    }
  }

  /**
   * Throws unless each of the {@code replicaCount} replicas of a shard can have its own host and
   * zone.
   */
  public static void checkHostCount(List<String> hosts, int replicaCount) {
    if (countDomains(hosts) < replicaCount) {
      throw new IllegalArgumentException(
          "the %d replicas of a shard require %d different %s, but --hosts is %s"
              .formatted(
                  replicaCount,
                  replicaCount,
                  hasZones(hosts) ? "zones" : "hosts",
                  String.join(",", hosts)));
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

  /** Divides the nodes of a local layout among {@code zoneCount} zones. */
  public ClusterLayout withLocalZones(int zoneCount) {
    if (zoneCount < MAX_REPLICA_COUNT || zoneCount > MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "the zone count must be from %d to %d, not %d"
              .formatted(MAX_REPLICA_COUNT, MAX_SHARD_COUNT, zoneCount));
    }
    IntFunction<List<String>> rotate =
        count ->
            IntStream.range(0, count)
                .mapToObj(index -> LOOPBACK + "@zone-" + index % zoneCount)
                .toList();
    return new ClusterLayout(
        shardCount,
        replicaCount,
        rotate.apply(zoneCount),
        rotate.apply(metadataHosts.size()),
        rotate.apply(coordinatorHosts.size()),
        rotate.apply(gatewayHosts.size()),
        basePort);
  }

  public ClusterLayout withShardHosts(List<String> hosts) {
    return new ClusterLayout(
        shardCount, replicaCount, hosts, metadataHosts, coordinatorHosts, gatewayHosts, basePort);
  }

  /** Returns the host of each shard node. A repeated host receives more nodes, if it can. */
  public List<ZonedHost> listShardNodeHosts() {
    List<ZonedHost> rotation =
        new ArrayList<>(ZonedHost.interleaveZones(ZonedHost.parseAll(shardHosts)));
    List<ZonedHost> hosts = new ArrayList<>();
    while (hosts.size() < getShardNodeCount()) {
      List<String> ringDomains =
          hosts.stream()
              .skip(getFirstIndexOfRing(hosts.size()))
              .map(ZonedHost::getFailureDomain)
              .toList();
      ZonedHost host =
          rotation.stream()
              .filter(candidate -> !ringDomains.contains(candidate.getFailureDomain()))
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
    ZonedHost.parseAll(gatewayHosts)
        .forEach(host -> addNode(nodes, NodeRole.GATEWAY, host, List.of()));
    ZonedHost.parseAll(metadataHosts)
        .forEach(host -> addNode(nodes, NodeRole.METADATA, host, List.of()));
    ZonedHost.parseAll(coordinatorHosts)
        .forEach(host -> addNode(nodes, NodeRole.COORDINATOR, host, List.of()));
    List<ZonedHost> hosts = listShardNodeHosts();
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
   * Any two nodes of a ring share a shard. If the hosts or zones are too few for a last ring that
   * absorbs the remainder, additional nodes complete another ring.
   */
  private int getShardNodeCount() {
    long domainCount = countDomains(shardHosts);
    return domainCount == 1 || domainCount >= replicaCount + shardCount % replicaCount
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

  private void addNode(
      List<NodeConfig> nodes, NodeRole role, ZonedHost host, List<Integer> shardIds) {
    long roleIndex = nodes.stream().filter(node -> node.role() == role).count();
    int hostIndex =
        (int) nodes.stream().filter(node -> sharesPorts(node.host(), host.host())).count();
    int port = basePort + hostIndex * NodeConfig.PORT_COUNT;

    String name = role.name().toLowerCase(Locale.ROOT) + "-" + roleIndex;
    nodes.add(createNode(name, role, host, port, shardIds));
  }

  /** Every loopback address belongs to this machine. */
  private static boolean sharesPorts(String host, String otherHost) {
    return host.equals(otherHost) || (host.startsWith("127.") && otherHost.startsWith("127."));
  }

  public static NodeConfig createNode(
      String name, NodeRole role, ZonedHost location, int port, List<Integer> shardIds) {
    String host = location.host();
    checkRange("the first port on " + host, port, MAX_PORT);
    checkRange("the last port on " + host, port + NodeConfig.PORT_COUNT - 1, MAX_PORT);
    String listenAddress = host.equals(LOOPBACK) ? LOOPBACK : "0.0.0.0";
    return new NodeConfig(name, role, host, listenAddress, port, shardIds, location.zone());
  }

  /** Completes each of {@code hosts} with the zone that {@code known} has for it. */
  public static List<String> resolveZones(List<String> hosts, List<ZonedHost> known) {
    return hosts.stream().map(host -> ZonedHost.parse(host).resolveZone(known).toString()).toList();
  }

  private static boolean hasZones(List<String> hosts) {
    return ZonedHost.parse(hosts.getFirst()).zone() != null;
  }

  private static long countDomains(List<String> hosts) {
    return hosts.stream().map(ZonedHost::parse).map(ZonedHost::getFailureDomain).distinct().count();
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
