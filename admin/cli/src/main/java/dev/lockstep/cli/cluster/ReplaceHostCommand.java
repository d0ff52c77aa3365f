package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.HostReplacement;
import dev.lockstep.cluster.ZonedHost;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace-host",
    description = {
      "Moves the nodes of a dead host to a new one and informs the running nodes.",
      "Exits with 1 if a node was not informed; repeat the command once it is up."
    })
final class ReplaceHostCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(index = "0", paramLabel = "OLD_HOST")
  String oldHost = "";

  @Parameters(index = "1", paramLabel = "NEW_HOST[@ZONE]")
  String newHost = "";

  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "NAME",
      description = "Moves only these nodes of OLD_HOST.")
  List<String> nodeNames = List.of();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port on NEW_HOST; the nodes keep their ports by default.")
  @Nullable Integer basePort;

  @Option(
      names = "--ignore-zones",
      description = "Permits a move after which the loss of one zone causes an outage.")
  boolean ignoresZones;

  @Override
  public Integer call() throws Exception {
    try (ClusterConnection connection = cluster.openConnection()) {
      HostReplacement.Report report =
          new HostReplacement(connection)
              .replaceHost(oldHost, ZonedHost.parse(newHost), nodeNames, basePort, ignoresZones);
      output.printReport(report, this::printText);
      return report.unnotifiedNodes().isEmpty() ? 0 : 1;
    }
  }

  private void printText(HostReplacement.Report report) {
    System.out.println(
        "Copy the output of cluster export-host to "
            + ZonedHost.parse(newHost).host()
            + ", and run there:");
    report.movedNodes().forEach(node -> System.out.println("  lockstep node run " + node.name()));
    report
        .unnotifiedNodes()
        .forEach((name, reason) -> System.out.println(name + " was not informed: " + reason));
  }
}
