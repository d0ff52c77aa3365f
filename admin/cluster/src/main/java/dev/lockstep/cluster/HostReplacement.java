package dev.lockstep.cluster;

import dev.lockstep.client.MetadataMethods;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeRelocation;
import dev.lockstep.rpc.RpcException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves the nodes of a dead host to another one. They keep their names and start with empty disks,
 * so they catch up like any node that lost its data.
 */
public record HostReplacement(ClusterConnection connection) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_MILLIS = 200;

  /**
   * The outcome of a replacement.
   *
   * @param unnotifiedNodes the reason for each node that still has the old addresses
   */
  public record Report(List<NodeConfig> movedNodes, Map<String, String> unnotifiedNodes) {}

  /**
   * Updates the cluster file and the running nodes. A repeated call notifies them again.
   *
   * @param nodeNames the nodes to move, or empty for all nodes of {@code oldHost}
   * @param basePort the first port on {@code newHost}, or null to keep the ports
   * @param ignoresZones permits a move after which the loss of a zone causes an outage
   */
  public Report replaceHost(
      String oldHost,
      ZonedHost target,
      List<String> nodeNames,
      @Nullable Integer basePort,
      boolean ignoresZones)
      throws IOException, InterruptedException, GeneralSecurityException {
    String newHost = target.host();
    connection.updateMembership();
    ClusterConfig config = connection.config();
    nodeNames.forEach(config::getNode);
    List<NodeConfig> moved = selectNodes(oldHost, nodeNames);
    if (moved.isEmpty()) {
      moved = selectNodes(newHost, nodeNames);
    } else {
      moved = assignAddresses(moved, target, basePort);
      if (!ignoresZones) {
        checkZones(new NodeRelocation(moved).applyToCluster(config));
      }
      var authority =
          new CertificateAuthority(connection.directory().resolve(Credentials.DIRECTORY_NAME));
      for (NodeConfig node : moved) {
        authority.reissueCertificate(
            node.name(), newHost, connection.credentials().getRevocations());
      }
    }
    if (moved.isEmpty()) {
      throw new IllegalArgumentException("no selected node is on host " + oldHost);
    }
    NodeRelocation relocation = new NodeRelocation(moved);
    relocation.updateClusterFile(connection.directory());
    return new Report(moved, notifyNodes(relocation));
  }

  private List<NodeConfig> selectNodes(String host, List<String> nodeNames) {
    return connection.config().nodes().stream()
        .filter(
            node ->
                node.host().equals(host)
                    && (nodeNames.isEmpty() || nodeNames.contains(node.name())))
        .toList();
  }

  private List<NodeConfig> assignAddresses(
      List<NodeConfig> nodes, ZonedHost target, @Nullable Integer basePort)
      throws IOException, InterruptedException {
    String host = target.host();
    List<NodeConfig> running = selectRunning(nodes);
    if (!running.isEmpty()) {
      throw new IllegalArgumentException(
          running.getFirst().name() + " is running; stop it before replacing its host");
    }
    List<NodeConfig> moved = new ArrayList<>();
    for (NodeConfig node : nodes) {
      int port =
          basePort == null ? node.basePort() : basePort + moved.size() * NodeConfig.PORT_COUNT;
      for (NodeConfig other : selectNodes(host, List.of())) {
        if (!nodes.contains(other) && Math.abs(other.basePort() - port) < NodeConfig.PORT_COUNT) {
          throw new IllegalArgumentException(
              "port %d on %s overlaps the ports of %s; choose another --base-port"
                  .formatted(port, host, other.name()));
        }
      }
      moved.add(
          ClusterLayout.createNode(
              node.name(), node.role(), locateNode(node, target), port, node.shardIds()));
    }
    return moved;
  }

  /** A node that stays on its host keeps its zone, unless {@code target} names one. */
  private ZonedHost locateNode(NodeConfig node, ZonedHost target) {
    if (target.zone() == null && node.host().equals(target.host())) {
      return ZonedHost.ofNode(node);
    }
    ZonedHost location =
        target.resolveZone(connection.config().nodes().stream().map(ZonedHost::ofNode).toList());
    if (node.zone() != null) {
      ZonedHost.checkZonesComplete(List.of(ZonedHost.ofNode(node), location));
    }
    return location;
  }

  private void checkZones(ClusterConfig updated) {
    List<String> existing = ZoneRules.listOutages(connection.config());
    List<String> outages = new ArrayList<>(ZoneRules.listOutages(updated));
    // A move that only reduces an existing violation changes its text.
    if (outages.size() > existing.size()) {
      outages.removeAll(existing);
      throw new IllegalArgumentException(
          outages.getFirst() + "; choose another zone, or pass --ignore-zones");
    }
  }

  private List<NodeConfig> selectRunning(List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    return Parallel.map(nodes, node -> connection.probeNode(node.name()).map(_ -> node)).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** One node at a time: nodes of one host share a file, and a metadata replica restarts Raft. */
  private Map<String, String> notifyNodes(NodeRelocation relocation)
      throws IOException, InterruptedException {
    List<String> movedNames = relocation.nodes().stream().map(NodeConfig::name).toList();
    List<NodeConfig> others =
        connection.config().nodes().stream()
            .filter(node -> !movedNames.contains(node.name()))
            .toList();
    Map<String, String> failures = new TreeMap<>();
    others.forEach(node -> failures.put(node.name(), "it does not respond"));
    List<NodeConfig> running = selectRunning(others);
    // The revocation comes first, so that a restarted Raft server never accepts the old host.
    Map<String, String> revocationFailures =
        new CredentialRotation(connection).sendRevocations(running);
    for (NodeConfig node : running) {
      try {
        boolean changed =
            connection
                .rpcClient()
                .call(node.name(), NodeRelocation.METHOD, relocation, CALL_TIMEOUT);
        failures.remove(node.name());
        if (changed && node.role() == NodeRole.METADATA) {
          awaitMetadataReplica(node.name());
        }
      } catch (RpcException failure) {
        failures.put(node.name(), String.valueOf(failure.getMessage()));
      }
    }
    revocationFailures.forEach(failures::putIfAbsent);
    return failures;
  }

  /** Gives up after the timeout, because the group may need the moved replicas for a quorum. */
  private void awaitMetadataReplica(String nodeName) throws InterruptedException {
    long deadline = System.nanoTime() + CALL_TIMEOUT.toNanos();
    while (System.nanoTime() - deadline < 0) {
      try {
        connection
            .rpcClient()
            .call(
                nodeName,
                MetadataMethods.QUERY,
                new MetadataMethods.QueryRequest(new Query.GetSummary()),
                CALL_TIMEOUT);
        return;
      } catch (RpcException _) {
        Thread.sleep(POLL_MILLIS);
      }
    }
  }
}
