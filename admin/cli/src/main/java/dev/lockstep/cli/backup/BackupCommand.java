package dev.lockstep.cli.backup;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.backup.BackupWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code backup} command. */
@Command(name = "backup", description = "Writes the data of a running cluster as of one instant.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
  Path directory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection();
        BackupWriter writer = BackupWriter.takeSnapshot(connection, directory.toAbsolutePath())) {
      System.err.printf(
          "snapshot taken; commits paused for at most %d ms%n",
          writer.getPauseDuration().toMillis());
      output.printReport(
          BackupReport.fromManifest(writer.writeFiles()), report -> report.printText("Wrote"));
    }
    return 0;
  }
}
