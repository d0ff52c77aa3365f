package dev.lockstep.cli.backup;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.backup.RepositoryControl;
import dev.lockstep.cluster.backup.RepositoryStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code repository} commands. */
@Command(
    name = "repository",
    description = "Archives the cluster for a restore to a point in time.")
public final class RepositoryCommands {
  @Command(
      name = "init",
      description =
          "Starts continuous archiving. Every metadata and shard node must be running, and reach"
              + " the location.")
  void initializeRepository(
      @Mixin ClusterOption cluster,
      @Parameters(
              paramLabel = "LOCATION",
              description =
                  "A new or empty shared directory, or"
                      + " s3://BUCKET/PREFIX?region=REGION&endpoint=URL.")
          String location,
      @Option(
              names = "--retention",
              paramLabel = "DURATION",
              defaultValue = "168h",
              converter = DurationConverter.class,
              description = "How far back times stay restorable; ${DEFAULT-VALUE} by default.")
          Duration retention,
      @Option(
              names = "--backup-interval",
              paramLabel = "DURATION",
              defaultValue = "24h",
              converter = DurationConverter.class,
              description = "The time between a shard's base backups; ${DEFAULT-VALUE} by default.")
          Duration backupInterval)
      throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      String normalized = Repository.normalizeLocation(location);
      new RepositoryControl(connection)
          .initializeRepository(normalized, new Repository.Policy(retention, backupInterval));
      System.out.printf(
          "Archiving to %s. Times are restorable once every shard has its first base backup.%n",
          normalized);
    }
  }

  @Command(
      name = "backup",
      description = "Takes a base backup of every shard now, and waits until it is restorable.")
  void takeBackup(@Mixin ClusterOption cluster, @Mixin JsonOption output)
      throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      output.printReport(
          new RepositoryControl(connection).takeBackup(System.err::println),
          RepositoryCommands::printStatus);
    }
  }

  @Command(
      name = "status",
      description = "Lists the restorable times, the gaps and the base backups.")
  void showStatus(
      @Mixin ClusterOption cluster,
      @Mixin JsonOption output,
      @Parameters(
              paramLabel = "LOCATION",
              arity = "0..1",
              description = "Reads this repository, and needs no cluster.")
          @Nullable String location)
      throws IOException {
    if (location != null) {
      output.printReport(
          RepositoryStatus.readStatus(Repository.normalizeLocation(location), List.of()),
          RepositoryCommands::printStatus);
      return;
    }
    try (ClusterConnection connection = cluster.openConnection()) {
      output.printReport(
          new RepositoryControl(connection).readStatus(), RepositoryCommands::printStatus);
    }
  }

  private static void printStatus(RepositoryStatus status) {
    System.out.printf(
        "Repository %s, with a retention of %s and a base backup every %s%n",
        status.location(),
        formatSeconds(status.retentionSeconds()),
        formatSeconds(status.backupIntervalSeconds()));
    for (RepositoryStatus.Window window : status.restorable()) {
      System.out.printf(
          "restorable  %s to %s, %d points%n", window.from(), window.to(), window.pointCount());
    }
    if (status.restorable().isEmpty()) {
      System.out.println(
          "No time is restorable until every shard has a base backup and the WAL after it.");
    }
    for (RepositoryStatus.Gap gap : status.gaps()) {
      System.out.printf("gap         %s to %s: %s%n", gap.from(), gap.to(), gap.reason());
    }
    for (RepositoryStatus.Shard shard : status.shards()) {
      System.out.printf(
          "shard %-5d %d base backups, %,d bytes; the last ended at %s%n",
          shard.shardId(), shard.backupCount(), shard.backupBytes(), shard.lastBackupTime());
    }
    status.problems().forEach(problem -> System.out.println("problem     " + problem));
  }

  private static String formatSeconds(long seconds) {
    return Duration.ofSeconds(seconds).toString().substring(2).toLowerCase(Locale.ROOT);
  }
}
