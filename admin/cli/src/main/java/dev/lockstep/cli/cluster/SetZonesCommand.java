package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ZoneRules;
import dev.lockstep.cluster.ZonedHost;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.rpc.ZoneAssignment;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "set-zones",
    description = {
      "Records the zones of hosts, and lists the outages that the loss of a zone would cause.",
      "Exits with 1 if a node was not informed; repeat the command once it is up."
    })
final class SetZonesCommand implements Callable<Integer> {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  @Mixin ClusterOption cluster = new ClusterOption();

  @Parameters(
      paramLabel = "HOST@ZONE",
      arity = "1..*",
      split = ",",
      description = "On a local cluster, NODE@ZONE.")
  List<String> hosts = List.of();

  @Override
  public Integer call() throws IOException {
    try (ClusterConnection connection = cluster.openConnection()) {
      connection.updateMembership();
      List<NodeConfig> nodes = connection.config().nodes();
      ZoneAssignment assignment = createAssignment(nodes);
      assignment.updateClusterFile(connection.directory());
      Set<String> informedNames =
          connection
              .rpcClient()
              .collectRepliesByNode(nodes, ZoneAssignment.METHOD, assignment, CALL_TIMEOUT)
              .keySet();
      ZoneRules.listViolations(ClusterConfig.readFile(connection.directory()))
          .forEach(System.out::println);
      nodes.stream()
          .filter(node -> !informedNames.contains(node.name()))
          .forEach(node -> System.out.println(node.name() + " was not informed"));
      return informedNames.size() == nodes.size() ? 0 : 1;
    }
  }

  private ZoneAssignment createAssignment(List<NodeConfig> nodes) {
    Map<String, String> zonesByNodeName = new HashMap<>();
    for (ZonedHost entry : ZonedHost.parseAll(hosts)) {
      List<NodeConfig> selected =
          nodes.stream()
              .filter(
                  node ->
                      node.host().equals(entry.host())
                          || (node.isLoopbackOnly() && node.name().equals(entry.host())))
              .toList();
      if (entry.zone() == null) {
        throw new IllegalArgumentException(entry + " has no zone: write " + entry + "@ZONE");
      } else if (selected.isEmpty()) {
        throw new IllegalArgumentException("the cluster has no node on host " + entry.host());
      }
      for (NodeConfig node : selected) {
        String previous = zonesByNodeName.put(node.name(), entry.zone());
        if (previous != null && !previous.equals(entry.zone())) {
          throw new IllegalArgumentException(
              "%s cannot be in both %s and %s".formatted(node.name(), previous, entry.zone()));
        }
      }
    }
    return new ZoneAssignment(zonesByNodeName);
  }
}
