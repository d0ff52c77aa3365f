package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.metadata.MetadataRecovery;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code metadata} commands. */
@Command(name = "metadata", description = "Maintains the metadata group.")
public final class MetadataCommand {
  @Command(
      name = "recover",
      description =
          "Rebuilds the metadata from the shards after a majority of its disks is lost. Every"
              + " metadata replica must be running, and of each shard the primary with a"
              + " standby, or all nodes.")
  void recoverMetadata(
      @Mixin ClusterOption cluster,
      @Mixin JsonOption json,
      @Option(
              names = "--commit",
              paramLabel = "ID",
              description = "Commits a change that is in doubt.")
          @Nullable List<String> commitIds,
      @Option(
              names = "--abort",
              paramLabel = "ID",
              description = "Aborts a change that is in doubt.")
          @Nullable List<String> abortIds)
      throws IOException, InterruptedException {
    Map<String, Outcome> outcomes = new HashMap<>();
    addOutcomes(outcomes, commitIds, Outcome.COMMIT);
    addOutcomes(outcomes, abortIds, Outcome.ABORT);
    try (ClusterConnection connection = cluster.openConnection()) {
      json.printReport(
          new MetadataRecovery(connection.rpcClient()).recoverGroup(outcomes),
          result -> {
            System.out.printf(
                "Recovered %d tables and %d changes; the epoch is %d. The previous logs are in:%n",
                result.tableCount(), result.changeCount(), result.epoch());
            result.backupDirectories().forEach(System.out::println);
          });
    }
  }

  private static void addOutcomes(
      Map<String, Outcome> outcomes, @Nullable List<String> changeIds, Outcome outcome) {
    for (String changeId : changeIds == null ? List.<String>of() : changeIds) {
      if (outcomes.put(changeId, outcome) != null) {
        throw new IllegalArgumentException(
            "--commit and --abort name change " + changeId + " twice");
      }
    }
  }
}
