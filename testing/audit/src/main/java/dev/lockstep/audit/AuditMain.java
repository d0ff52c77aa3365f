package dev.lockstep.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/audit}. */
@Command(
    name = "audit",
    showDefaultValues = true,
    description = {
      "Records clients under faults and checks the record against each promise.",
      "Exit code: 0 no violation, 1 a violation, 2 the audit could not finish."
    })
public final class AuditMain implements Callable<Integer> {
  @Option(names = "--help", usageHelp = true, description = "Shows this help.")
  boolean helpRequested;

  @Option(names = "--lockstep", hidden = true)
  Path executable = Path.of("lockstep");

  @Option(
      names = "--cluster",
      paramLabel = "PATH",
      description =
          "Uses this running cluster, without faults or membership changes. Its two new tables"
              + " remain.")
  @Nullable Path existingCluster;

  @Option(names = "--check", paramLabel = "FILE", description = "Only checks this history.json.gz.")
  @Nullable Path historyFile;

  @Option(
      names = "--adopted",
      description = "The temporary cluster adopts plain PostgreSQL servers.")
  boolean adopted;

  @Option(
      names = "--fixed-membership",
      description = "Omits the administration commands, which leaves more time for changes.")
  boolean fixedMembership;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long new changes and faults start.")
  int durationSeconds = 240;

  @Option(names = "--shards", paramLabel = "N", description = "The size of the temporary cluster.")
  int shardCount = 6;

  @Option(names = "--partitions", paramLabel = "N", description = "The initial range partitions.")
  int partitionCount = 12;

  @Option(names = "--clients", paramLabel = "N", description = "The JDBC connections.")
  int clientCount = 48;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "Receives a subdirectory with the history and the nodes' logs.")
  Path outputDirectory = Path.of("target/audit");

  public static void main(String[] arguments) {
    CommandLine commandLine = new CommandLine(new AuditMain());
    commandLine.setExecutionExceptionHandler(
        (failure, _, _) -> {
          System.err.println("audit: " + failure);
          return 2;
        });
    System.exit(commandLine.execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (shardCount < 3 || partitionCount < 3 || clientCount < 1 || durationSeconds < 1) {
      throw new IllegalArgumentException(
          "--shards and --partitions must be at least 3, and --clients and --seconds at least 1");
    }
    if (adopted && existingCluster != null) {
      throw new IllegalArgumentException("--adopted cannot be combined with --cluster");
    }
    History history = historyFile != null ? History.readFile(historyFile) : recordHistory();
    Verdict verdict = Verdict.checkHistory(history);
    System.out.print(Coverage.formatSummary(history) + verdict.formatReport());
    return verdict.getViolatedChecks().isEmpty() ? 0 : 1;
  }

  private History recordHistory() throws IOException, InterruptedException, SQLException {
    Tables tables =
        new Tables(
            "audit" + Instant.now().getEpochSecond(),
            partitionCount,
            new AtomicInteger(partitionCount - 1));
    Path runDirectory = Files.createDirectories(outputDirectory.resolve(tables.prefix()));
    System.err.println("audit: the history and the logs go to " + runDirectory);
    History history = History.createEmpty();
    Recorder recorder =
        existingCluster == null
            ? createTemporaryCluster(history, tables, runDirectory)
            : new Recorder(
                new Cluster(executable, existingCluster, history), tables, Optional.empty());
    try {
      recorder.recordHistory(
          Duration.ofSeconds(durationSeconds),
          clientCount,
          existingCluster == null,
          existingCluster == null && !fixedMembership);
    } finally {
      history.writeFile(runDirectory.resolve("history.json.gz"));
    }
    return history;
  }

  /** Starts a cluster that is deleted when the JVM exits, and returns its recorder. */
  private Recorder createTemporaryCluster(History history, Tables tables, Path logDirectory)
      throws IOException, InterruptedException, SQLException {
    Path directory = Files.createTempDirectory("lockstep-audit");
    // Under root, PostgreSQL runs as another user.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    Cluster cluster = new Cluster(executable, directory.resolve("cluster"), history);
    ExternalFleet fleet = new ExternalFleet(directory.resolve("fleet"));
    Recorder recorder =
        new Recorder(cluster, tables, adopted ? Optional.of(fleet) : Optional.empty());
    Runnable cleanup =
        () -> {
          try {
            recorder.interruptTasks();
            fleet.stopServers();
            if (Files.exists(cluster.path())) {
              cluster.requireSuccess("cluster down");
            }
            deleteDirectory(directory, logDirectory);
          } catch (IOException | InterruptedException failure) {
            System.err.println("audit: " + directory + " was not deleted: " + failure);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(cleanup));
    if (adopted) {
      Path shardFile = fleet.createServers(shardCount, tables);
      for (String table : tables.listNames()) {
        cluster.requireSuccess("adopt", shardFile.toString(), table);
      }
    } else {
      cluster.requireSuccess("cluster up --shards " + shardCount);
    }
    return recorder;
  }

  /** Keeps the log files of {@code directory} in {@code logDirectory}. */
  private static void deleteDirectory(Path directory, Path logDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        if (file.toString().endsWith(".log")) {
          Files.copy(
              file, logDirectory.resolve(directory.relativize(file).toString().replace('/', '_')));
        }
        Files.delete(file);
      }
    }
  }
}
