package dev.lockstep.cluster.membership;

import dev.lockstep.cluster.CertificateAuthority;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterInitializer;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.NodeReadiness;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.cluster.ZonedHost;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.MembershipCommand;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.rpc.Credentials;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds shards on new nodes. Each step is idempotent, so a later run finishes an interrupted one.
 */
public final class ShardAddition {
  private final ClusterConnection cluster;
  private final MembershipEditor editor;

  public ShardAddition(ClusterConnection cluster) {
    this.cluster = cluster;
    this.editor = new MembershipEditor(cluster);
  }

  /** Returns the shards that an earlier run has registered and not activated. */
  public List<Integer> listPendingShardIds() {
    return editor.readMembership().listShardIds(state -> !state.followsCatalog());
  }

  /**
   * Issues certificates for new nodes, and records them and their shards in the metadata.
   *
   * @param hosts receive the nodes in rotation; if empty, the present shard hosts do
   * @param basePort the lowest port to assign on each host, or null to follow the host's nodes
   */
  public void registerShards(int count, List<String> hosts, @Nullable Integer basePort)
      throws IOException, InterruptedException, GeneralSecurityException {
    editor.checkModifiable();
    ClusterConfig config = cluster.config();
    if (count < 1 || config.shardCount() + (long) count > ClusterLayout.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "the count must be from 1 to %d, not %d"
              .formatted(ClusterLayout.MAX_SHARD_COUNT - config.shardCount(), count));
    }
    List<ZonedHost> presentHosts =
        config.getNodes(NodeRole.SHARD).stream().map(ZonedHost::ofNode).distinct().toList();
    List<String> shardHosts =
        hosts.isEmpty()
            ? presentHosts.stream().map(ZonedHost::toString).toList()
            : ClusterLayout.resolveZones(
                hosts, config.nodes().stream().map(ZonedHost::ofNode).toList());
    ZonedHost.checkZonesComplete(
        Stream.concat(
                presentHosts.stream().filter(host -> host.zone() != null),
                shardHosts.stream().map(ZonedHost::parse))
            .toList());
    int replicaCount = config.getReplicas(0).size();
    if (presentHosts.size() > 1) {
      ClusterLayout.checkHostCount(shardHosts, replicaCount);
    }
    ClusterLayout layout =
        ClusterLayout.ofLocalNodes(count, replicaCount, 1, 1, 1).withShardHosts(shardHosts);
    List<ZonedHost> nodeHosts = layout.listShardNodeHosts();
    Path credentials = cluster.directory().resolve(Credentials.DIRECTORY_NAME);
    List<NodeConfig> nodes = new ArrayList<>();
    int nameIndex = 0;
    for (List<Integer> shardIds : layout.listHostedShardIds(config.shardCount())) {
      // The certificate of a removed node reserves its name, under which its data may remain.
      while (isNameUsed("shard-" + nameIndex, credentials)) {
        nameIndex++;
      }
      ZonedHost host = nodeHosts.get(nodes.size());
      nodes.add(
          ClusterLayout.createNode(
              "shard-" + nameIndex++,
              NodeRole.SHARD,
              host,
              selectPort(host.host(), basePort, nodes),
              shardIds));
    }
    for (NodeConfig node : nodes) {
      new CertificateAuthority(credentials).issueCertificate(node.name(), node.host());
    }
    ClusterInitializer.syncDirectory(credentials);
    ClusterConfig added =
        new ClusterConfig(
            config.formatVersion(), config.clusterId(), count, nodes, false, Membership.INITIAL);
    editor.executeCommand(
        new MembershipCommand.AddShards(
            config.shardCount(),
            IntStream.range(config.shardCount(), config.shardCount() + count)
                .mapToObj(
                    shardId -> added.getReplicas(shardId).stream().map(NodeConfig::name).toList())
                .toList(),
            nodes.stream()
                .map(
                    node ->
                        new Membership.AddedNode(
                            node.name(),
                            node.host(),
                            node.listenAddress(),
                            node.basePort(),
                            node.shardIds(),
                            node.zone()))
                .toList()));
  }

  private boolean isNameUsed(String name, Path credentials) {
    return Files.exists(credentials.resolve(name + ".crt"))
        || cluster.config().nodes().stream().anyMatch(node -> node.name().equals(name))
        || cluster.config().membership().addedNodes().stream()
            .anyMatch(node -> node.name().equals(name));
  }

  private int selectPort(String host, @Nullable Integer basePort, List<NodeConfig> added)
      throws IOException {
    List<Integer> usedPorts =
        Stream.concat(cluster.config().nodes().stream(), added.stream())
            .filter(node -> node.host().equals(host))
            .map(NodeConfig::basePort)
            .toList();
    int firstPort =
        basePort != null
            ? basePort
            : usedPorts.stream().max(Integer::compare).orElse(ClusterLayout.DEFAULT_BASE_PORT);
    int port =
        IntStream.iterate(firstPort, candidate -> candidate + NodeConfig.PORT_COUNT)
            .filter(
                candidate ->
                    usedPorts.stream()
                        .allMatch(used -> Math.abs(used - candidate) >= NodeConfig.PORT_COUNT))
            .findFirst()
            .orElseThrow();
    if (host.equals(ClusterLayout.LOOPBACK)) {
      try {
        PortReservation.checkPortsFree(port, NodeConfig.PORT_COUNT);
      } catch (BindException failure) {
        throw new IllegalArgumentException(
            failure.getMessage() + "; choose another --base-port", failure);
      }
    }
    return port;
  }

  /** Returns the nodes that hold a replica of one of {@code shardIds}. */
  public List<NodeConfig> listNodes(List<Integer> shardIds) {
    return cluster.config().nodes().stream()
        .filter(node -> !Collections.disjoint(node.shardIds(), shardIds))
        .toList();
  }

  /**
   * Starts the local nodes, waits up to {@code startTimeout} for the others, and activates the
   * shards.
   */
  public void activateShards(List<Integer> shardIds, Duration startTimeout)
      throws IOException, InterruptedException, SQLException {
    editor.publishMembership(ShardState::isMember);
    List<NodeConfig> nodes = listNodes(shardIds);
    new LocalCluster(cluster)
        .startNodes(
            nodes.stream()
                .filter(node -> node.host().equals(ClusterLayout.LOOPBACK))
                .map(node -> cluster.getLocalNode(node.name()))
                .toList());
    List<String> unready = new NodeReadiness(cluster).waitUntilReady(nodes, startTimeout);
    if (!unready.isEmpty()) {
      throw new IOException(
          String.join(", ", unready) + " did not become ready: repeat the command once they run");
    }
    SchemaCopier.checkOverloads(cluster, shardIds.getFirst());
    editor.setStates(shardIds, ShardState.JOINING);
    editor.publishMembership(state -> state.isMember() || state == ShardState.JOINING);
    List<Integer> memberIds = cluster.config().listMemberIds();
    Catalog catalog = editor.synchronizeCatalog(memberIds);
    SequenceAllocator sequences = new SequenceAllocator(cluster, editor);
    sequences.widenStrides();
    new SchemaCopier(cluster, sequences, catalog).copySchema(shardIds);
    editor.setStates(shardIds, ShardState.ACTIVE);
    editor.publishMembership(_ -> false);
    var _ = editor.synchronizeCatalog(shardIds);
  }
}
