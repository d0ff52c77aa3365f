package dev.lockstep.cli.cluster;

import dev.lockstep.cli.ClusterOption;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.coordinator.CoordinatorNode;
import dev.lockstep.coordinator.RpcTransport;
import dev.lockstep.dashboard.Dashboard;
import dev.lockstep.gateway.GatewayNode;
import dev.lockstep.metadata.MetadataNode;
import dev.lockstep.rpc.ClusterConfig;
import dev.lockstep.rpc.MonitoringServer;
import dev.lockstep.rpc.NodeConfig;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeRelocation;
import dev.lockstep.rpc.NodeRole;
import dev.lockstep.shard.ShardNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node} commands. */
@Command(name = "node", description = "Runs one node.")
public final class NodeCommand {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

  @Command(name = "run", description = "Runs one node in the foreground until SIGTERM.")
  void runNode(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--data-directory",
              paramLabel = "PATH",
              description = "The node's storage; data/NAME beside the cluster file by default.")
          @Nullable Path dataDirectory)
      throws Exception {
    NodeConfig node = ClusterConfig.readFile(cluster.getPath()).getNode(name);
    Path defaultDirectory = new LocalNode(cluster.getDirectory(), node).getDataDirectory();
    NodeContext context =
        NodeContext.open(
            cluster.getPath(), name, dataDirectory == null ? defaultDirectory : dataDirectory);
    AutoCloseable role = startRole(context);
    NodeRelocation.registerHandler(context, cluster.getPath(), role);
    List<AutoCloseable> services = new ArrayList<>(List.of(role, context));
    MonitoringServer.setHttpLimits();
    if (node.role() == NodeRole.GATEWAY) {
      services.addFirst(new Dashboard(context, cluster.getDirectory()));
    }
    services.addFirst(new MonitoringServer(context, role));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeServices(services)));
    LOG.info("node={} started", name);
    Thread.currentThread().join();
  }

  private static AutoCloseable startRole(NodeContext context) throws Exception {
    return switch (context.node().role()) {
      case METADATA -> MetadataNode.start(context);

      case COORDINATOR -> CoordinatorNode.start(context, new RpcTransport(context));

      case SHARD -> ShardNode.start(context);

      case GATEWAY -> GatewayNode.start(context);
    };
  }

  private static void closeServices(List<AutoCloseable> services) {
    for (AutoCloseable service : services) {
      try {
        service.close();
      } catch (Exception failure) {
        LOG.warn("shutdown failed", failure);
      }
    }
  }
}
