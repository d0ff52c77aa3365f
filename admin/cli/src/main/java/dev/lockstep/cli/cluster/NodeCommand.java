package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.client.MembershipFollower;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.coordinator.CoordinatorNode;
import dev.lockstep.coordinator.RpcTransport;
import dev.lockstep.dashboard.Dashboard;
import dev.lockstep.gateway.GatewayNode;
import dev.lockstep.metadata.MetadataNode;
import dev.lockstep.rpc.MonitoringServer;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeRelocation;
import dev.lockstep.rpc.ZoneAssignment;
import dev.lockstep.shard.ShardNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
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
    List<AutoCloseable> services = new CopyOnWriteArrayList<>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(name, services)));
    NodeConfig node = ClusterConfig.readFile(cluster.getPath()).getNode(name);
    Path defaultDirectory = new LocalNode(cluster.getDirectory(), node).getDataDirectory();
    NodeContext context =
        NodeContext.open(
            cluster.getPath(), name, dataDirectory == null ? defaultDirectory : dataDirectory);
    context.registerCredentialHandlers();
    AutoCloseable role = startRole(context);
    NodeRelocation.registerHandler(context, cluster.getPath(), role);
    ZoneAssignment.registerHandler(context, cluster.getPath());
    List<AutoCloseable> started = new ArrayList<>(List.of(role, context));
    started.addFirst(new MembershipFollower(context, cluster.getPath(), role));
    MonitoringServer.setHttpLimits();
    if (node.role() == NodeRole.GATEWAY) {
      started.addFirst(new Dashboard(context, cluster.getDirectory()));
    }
    started.addFirst(new MonitoringServer(context, role));
    services.addAll(started);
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

  /** The JVM runs a signal's shutdown on a thread with a name such as "SIGTERM handler". */
  private static void logShutdownSignals(String name) {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().matches("SIG[A-Z]+ handler")) {
        LOG.info("node={} stopping on {}", name, thread.getName().replace(" handler", ""));
      }
    }
  }

  /** Runs after a signal, or after a failed start, whose exception the command line has printed. */
  private static void stopNode(String name, List<AutoCloseable> services) {
    logShutdownSignals(name);
    for (AutoCloseable service : services) {
      try {
        service.close();
      } catch (Exception failure) {
        LOG.warn("shutdown failed", failure);
      }
    }
  }
}
