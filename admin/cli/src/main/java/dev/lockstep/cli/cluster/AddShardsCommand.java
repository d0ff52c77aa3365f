package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.membership.ShardAddition;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.model.AbortReasons;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "add-shards",
    description = {
      "Adds shards on new nodes to a running cluster; `rebalance` then moves partitions to them.",
      "If an earlier run was interrupted, it finishes that one instead."
    })
final class AddShardsCommand implements Callable<Integer> {
  record Report(List<Integer> shardIds, List<NodeConfig> nodes) {}

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Option(names = "--count", paramLabel = "N", description = "One for each of --hosts by default.")
  @Nullable Integer count;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST[@ZONE]",
      description = "The hosts of the new nodes; the present shard hosts by default.")
  List<String> hosts = List.of();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port on each host; the next after its nodes by default.")
  @Nullable Integer basePort;

  @Option(
      names = "--start-timeout",
      paramLabel = "D",
      defaultValue = "600s",
      converter = DurationConverter.class,
      description = "How long to wait for the new nodes.")
  Duration startTimeout = Duration.ZERO;

  @Override
  public Integer call() throws Exception {
    PrintStream log = output.isEnabled() ? System.err : System.out;
    try (ClusterConnection connection = cluster.openConnection()) {
      ShardAddition addition = new ShardAddition(connection);
      if (!addition.listPendingShardIds().isEmpty()) {
        log.println("finishing an earlier add-shards");
      } else if (count == null && hosts.isEmpty()) {
        throw new IllegalArgumentException("pass --count or --hosts");
      } else {
        addition.registerShards(count == null ? hosts.size() : count, hosts, basePort);
      }
      List<Integer> shardIds = addition.listPendingShardIds();
      List<NodeConfig> nodes = addition.listNodes(shardIds);
      for (NodeConfig node : nodes) {
        if (!node.host().equals(ClusterLayout.LOOPBACK)) {
          log.printf(
              "copy the output of `cluster export-host %s DIRECTORY` to that host, and run there:"
                  + " lockstep node run %s%n",
              node.host(), node.name());
        }
      }
      addition.activateShards(shardIds, startTimeout);
      output.printReport(
          new Report(shardIds, nodes),
          _ ->
              System.out.println(
                  "added "
                      + AbortReasons.formatShardIds(shardIds)
                      + "; `lockstep rebalance` moves partitions there"));
      return 0;
    }
  }
}
