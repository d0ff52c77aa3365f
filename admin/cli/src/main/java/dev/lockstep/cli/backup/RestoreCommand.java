package dev.lockstep.cli.backup;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.client.repository.PartitionArchive;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RestorePoints;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.backup.ArchiveLoader;
import dev.lockstep.cluster.backup.BackupRestorer;
import dev.lockstep.cluster.backup.PartitionRestorer;
import dev.lockstep.cluster.backup.RepositoryControl;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.metadata.ClusterRestore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code restore} command. */
@Command(
    name = "restore",
    description =
        "Restores an empty, running cluster from a repository or a logical backup, or one partition"
            + " into a new table.")
public final class RestoreCommand implements Callable<Integer> {
  private record PointReport(String time, int shardCount) {}

  private record PartitionReport(String time, String partition, String table, long rowCount) {}

  static final class PartitionOptions {
    @Option(
        names = "--partition",
        paramLabel = "NAME",
        required = true,
        description = "Restores only the rows of this partition, beside a cluster's other data.")
    String partitionName = "";

    @Option(
        names = "--into",
        paramLabel = "TABLE",
        required = true,
        description = "The new, unpartitioned table for these rows.")
    String tableName = "";
  }

  @ArgGroup(exclusive = false)
  @Nullable PartitionOptions partition;

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(
      paramLabel = "LOCATION",
      description =
          "A repository, the output of the backup command, or the archive of a partition policy.")
  String location = "";

  @Option(
      names = "--to-time",
      paramLabel = "INSTANT",
      description =
          "Restores the repository's last point at or before this time, such as"
              + " 2027-01-10T09:30:00Z; the newest one by default.")
  @Nullable OffsetDateTime requestedTime;

  @Option(
      names = "--dry-run",
      description =
          "Only verifies the checksums of the files that the restore reads; needs no cluster.")
  boolean dryRun;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    String repositoryLocation = Repository.normalizeLocation(location);
    if (partition != null) {
      restorePartition(repositoryLocation, partition);
      return 0;
    } else if (requestedTime != null || Repository.isRepository(repositoryLocation)) {
      restorePoint(repositoryLocation);
      return 0;
    }
    BackupRestorer restorer =
        dryRun ? BackupRestorer.verifyBackup(Path.of(location)) : restoreBackup();
    output.printReport(
        BackupReport.fromManifest(restorer.manifest()),
        report -> report.printText(dryRun ? "Verified" : "Restored"));
    return 0;
  }

  private BackupRestorer restoreBackup() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      BackupRestorer restorer = BackupRestorer.verifyBackup(Path.of(location));
      restorer.restoreInto(connection, System.err::println);
      return restorer;
    }
  }

  private void restorePoint(String repositoryLocation) throws IOException, InterruptedException {
    Repository repository = Repository.open(repositoryLocation);
    RestorePoint point = selectPoint(repository);
    Instant time = Instant.ofEpochMilli(point.timeMillis());
    if (dryRun) {
      repository.verifyChecksums(point);
    } else {
      try (ClusterConnection connection = cluster.openConnection()) {
        RepositoryControl control = new RepositoryControl(connection);
        System.err.println("staging the state of " + time + " on every replica");
        new ClusterRestore(connection.rpcClient(), connection.metadata(), repositoryLocation, point)
            .restoreCluster(
                () -> {
                  control.checkNoUnshardedObjects();
                  return true;
                });
        System.err.println("replaying the WAL; the restore now completes without this command");
        control.waitUntilRestored(System.err::println);
      }
    }
    output.printReport(
        new PointReport(time.toString(), point.positions().size()),
        report ->
            System.out.printf(
                "%s the state of %s on %d shards.%n",
                dryRun ? "Verified" : "Restored", report.time(), report.shardCount()));
  }

  private RestorePoint selectPoint(Repository repository) throws IOException {
    return new RestorePoints(repository)
        .selectPoint(requestedTime == null ? null : requestedTime.toInstant());
  }

  private void restorePartition(String repositoryLocation, PartitionOptions options)
      throws IOException, SQLException, InterruptedException {
    if (dryRun) {
      throw new IllegalArgumentException("--dry-run verifies a whole point; omit --partition");
    }
    Instant time;
    long rowCount;
    if (PartitionArchive.isArchive(repositoryLocation)) {
      ArchiveLoader loader =
          new ArchiveLoader(
              repositoryLocation,
              options.partitionName,
              requestedTime == null ? null : requestedTime.toInstant(),
              System.err::println);
      time = loader.getExportTime();
      try (ClusterConnection connection = cluster.openConnection()) {
        rowCount = loader.restoreInto(connection, options.tableName);
      }
    } else {
      RestorePoint point = selectPoint(Repository.open(repositoryLocation));
      time = Instant.ofEpochMilli(point.timeMillis());
      try (ClusterConnection connection = cluster.openConnection()) {
        rowCount =
            new PartitionRestorer(connection, repositoryLocation, point, options.partitionName)
                .restoreInto(options.tableName, System.err::println);
      }
    }
    output.printReport(
        new PartitionReport(time.toString(), options.partitionName, options.tableName, rowCount),
        report ->
            System.out.printf(
                "Restored the %,d rows that %s had at %s into %s.%n",
                report.rowCount(), report.partition(), report.time(), report.table()));
  }
}
