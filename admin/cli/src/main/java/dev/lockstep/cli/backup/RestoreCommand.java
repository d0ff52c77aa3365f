package dev.lockstep.cli.backup;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.backup.BackupRestorer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code restore} command. */
@Command(name = "restore", description = "Loads a backup into an empty, running cluster.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(paramLabel = "DIRECTORY", description = "The output of the backup command.")
  Path directory = Path.of("");

  @Option(
      names = "--dry-run",
      description = "Only verifies the files' checksums; needs no cluster.")
  boolean dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupRestorer restorer = dryRun ? BackupRestorer.verifyBackup(directory) : restoreBackup();
    output.printReport(
        BackupReport.fromManifest(restorer.manifest()),
        report -> report.printText(dryRun ? "Verified" : "Restored"));
    return 0;
  }

  private BackupRestorer restoreBackup() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      BackupRestorer restorer = BackupRestorer.verifyBackup(directory);
      restorer.restoreInto(connection, System.err::println);
      return restorer;
    }
  }
}
