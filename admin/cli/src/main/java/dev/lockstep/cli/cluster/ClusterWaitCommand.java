package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.NodeReadiness;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = "Waits until every node is up and has caught up. Exits with 1 after the timeout.")
final class ClusterWaitCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--timeout",
      paramLabel = "D",
      defaultValue = "10m",
      converter = DurationConverter.class,
      description = "The longest time to wait.")
  Duration timeout = Duration.ZERO;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      List<String> names =
          new NodeReadiness(connection).waitUntilReady(connection.config().nodes(), timeout);
      names.forEach(
          name -> System.err.println("lockstep: " + name + " is down or has not caught up"));
      return names.isEmpty() ? 0 : 1;
    }
  }
}
