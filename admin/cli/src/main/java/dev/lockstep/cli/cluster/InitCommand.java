package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cluster.ClusterInitializer;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.ZoneRules;
import dev.lockstep.cluster.ZonedHost;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.postgres.external.Fleet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Writes the cluster file and credentials for given hosts.")
final class InitCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin ShapeOptions shape = new ShapeOptions();

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST[@ZONE]",
      description =
          "The shard hosts; one shard each unless --shards is given. With zones, the cluster"
              + " survives the loss of any one.")
  List<String> hosts = List.of();

  @Option(
      names = "--metadata-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "One per metadata replica; five of --hosts by default.")
  @Nullable List<String> metadataHosts;

  @Option(
      names = "--coordinator-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "One per coordinator; three of --hosts by default.")
  @Nullable List<String> coordinatorHosts;

  @Option(
      names = "--gateway-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "One per gateway; two of --hosts by default.")
  @Nullable List<String> gatewayHosts;

  @Option(names = "--base-port", paramLabel = "P", description = "The first port on each host.")
  int basePort = ClusterLayout.DEFAULT_BASE_PORT;

  @Option(
      names = "--external",
      paramLabel = "FILE",
      description =
          "Attaches to the existing servers in FILE, as for adopt, instead of running PostgreSQL.")
  @Nullable Path externalShardFile;

  @Override
  public Integer call() throws IOException {
    Fleet fleet = externalShardFile == null ? null : Fleet.parseFile(externalShardFile);
    int shardCount = shape.shardCount == null ? hosts.size() : shape.shardCount;
    ClusterInitializer.initializeCluster(
        cluster.getDirectory(),
        new ClusterLayout(
            fleet == null ? shardCount : fleet.servers().size(),
            fleet == null ? shape.replicaCount : 1,
            hosts,
            selectHosts(metadataHosts, 5),
            selectHosts(coordinatorHosts, 3),
            selectHosts(gatewayHosts, 2),
            basePort),
        fleet);
    ClusterConfig config = ClusterConfig.readFile(cluster.getPath());
    ZoneRules.listViolations(config).forEach(System.err::println);
    for (NodeConfig node : config.nodes()) {
      System.out.println(node.host() + "\t" + node.name());
    }
    return 0;
  }

  private List<String> selectHosts(@Nullable List<String> explicitHosts, int defaultCount) {
    return explicitHosts != null
        ? explicitHosts
        : ZonedHost.selectSpread(ZonedHost.parseAll(hosts), defaultCount).stream()
            .map(ZonedHost::toString)
            .toList();
  }
}
