package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterInitializer;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Creates or restarts a local cluster; returns when it serves.")
final class UpCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin ShapeOptions shape = new ShapeOptions();

  @Option(names = "--metadata", paramLabel = "N", description = "Metadata replicas.")
  int metadataCount = 5;

  @Option(names = "--coordinators", paramLabel = "N", description = "Coordinator candidates.")
  int coordinatorCount = 3;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways.")
  int gatewayCount = 2;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Divides the nodes among N zones, at least 3.")
  @Nullable Integer zoneCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of six ports per node; a free range by default.")
  @Nullable Integer basePort;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Files.exists(ClusterConfig.resolveFile(cluster.getPath()))) {
      ClusterInitializer.initializeCluster(cluster.getDirectory(), createLayout());
    }
    try (ClusterConnection connection = cluster.openConnection()) {
      int shardCount = connection.config().listMemberIds().size();
      if (shape.shardCount != null && shape.shardCount != shardCount) {
        throw new IllegalArgumentException(
            "--shards is " + shape.shardCount + ", but the existing cluster has " + shardCount);
      }
      if (zoneCount != null
          && connection.config().nodes().stream().allMatch(node -> node.zone() == null)) {
        throw new IllegalArgumentException(
            "the existing cluster has no zones; see cluster set-zones");
      }
      new LocalCluster(connection).start(System.err::println);
      connection.getOperatorEndpoints().forEach(System.out::println);
    }
    return 0;
  }

  private ClusterLayout createLayout() throws IOException {
    if (shape.shardCount == null) {
      throw new IllegalArgumentException("a new cluster requires --shards N");
    }
    ClusterLayout layout =
        ClusterLayout.ofLocalNodes(
            shape.shardCount, shape.replicaCount, metadataCount, coordinatorCount, gatewayCount);
    if (zoneCount != null) {
      layout = layout.withLocalZones(zoneCount);
    }
    if (basePort != null) {
      ClusterLayout requested = layout.withBasePort(basePort);
      // The cluster file fixes the ports, so a conflict must be found before it is written.
      PortReservation.checkPortsFree(basePort, layout.getPortCount());
      return requested;
    }
    return layout.withBasePort(PortReservation.findPersistentBasePort(layout.getPortCount()));
  }
}
