package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.metadata.MetadataRecovery;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code metadata} commands. */
@Command(name = "metadata", description = "Maintains the metadata group.")
public final class MetadataCommand {
  @Command(
      name = "recover",
      description =
          "Rebuilds the metadata from the shards after a majority of its disks is lost. Every"
              + " metadata replica must be running, and of each shard the primary or all nodes.")
  void recoverMetadata(@Mixin ClusterOption cluster, @Mixin JsonOption json)
      throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      json.printReport(
          new MetadataRecovery(connection.config(), connection.rpcClient()).recoverGroup(),
          result -> {
            System.out.printf(
                "Recovered %d tables and %d changes; the epoch is %d. The previous logs are in:%n",
                result.tableCount(), result.changeCount(), result.epoch());
            result.backupDirectories().forEach(System.out::println);
          });
    }
  }
}
