package dev.lockstep.cli;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ConcurrentVerifier;
import dev.lockstep.cluster.RoutineVerifier;
import dev.lockstep.cluster.TableVerifier.Verification;
import dev.lockstep.cluster.UnpartitionedVerifier;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description =
        "Reads every shard's PostgreSQL: one schema, row counts, checksums, no leftovers.")
final class VerifyCommand implements Callable<Integer> {
  record Report(
      boolean ok,
      List<Verification> tables,
      List<String> routineProblems,
      UnpartitionedVerifier.Result unpartitionedTables) {}

  /** On a loaded machine, the first call of a new JVM alone can exceed the default. */
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(30);

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(paramLabel = "TABLE", arity = "0..1", description = "All tables by default.")
  @Nullable String tableName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Verification> results = new ArrayList<>();
    List<String> routineProblems = new ArrayList<>();
    UnpartitionedVerifier.Result unpartitioned = UnpartitionedVerifier.Result.NONE;
    try (ClusterConnection connection =
        cluster.openConnection().withMetadataTimeout(METADATA_TIMEOUT)) {
      var _ = connection.metadata().refreshMembership();
      for (Table table : connection.metadata().query(new Query.GetCatalog()).tables()) {
        if (tableName == null || tableName.equals(table.name())) {
          new ConcurrentVerifier(connection).verifyTable(table.tableId()).ifPresent(results::add);
        }
      }
      if (tableName == null && !connection.config().externalShards()) {
        routineProblems.addAll(new RoutineVerifier(connection).findProblems());
        unpartitioned = new UnpartitionedVerifier(connection).verifyTables();
      }
    }
    if (tableName != null && results.isEmpty()) {
      throw new IllegalArgumentException("no managed table is named \"" + tableName + "\"");
    }
    boolean ok =
        unpartitioned.hasPassed()
            && routineProblems.isEmpty()
            && results.stream().allMatch(Verification::hasPassed);
    output.printReport(
        new Report(ok, results, routineProblems, unpartitioned),
        report -> {
          results.forEach(VerifyCommand::printText);
          routineProblems.forEach(problem -> System.out.println("routines: FAILED: " + problem));
          report
              .unpartitionedTables()
              .problems()
              .forEach(problem -> System.out.println("unpartitioned tables: FAILED: " + problem));
          report
              .unpartitionedTables()
              .omissions()
              .forEach(reason -> System.out.println("unpartitioned tables: INCOMPLETE: " + reason));
        });
    return ok ? 0 : 1;
  }

  private static void printText(Verification result) {
    System.out.printf(
        "%s: %s (version %d, %d partitions, %d rows, checksum %s, %d standbys match)%n",
        result.table(),
        formatOutcome(result),
        result.schemaVersion(),
        result.partitionCount(),
        result.rowCount(),
        result.checksum(),
        result.matchingStandbyCount());
    result.problems().forEach(problem -> System.out.println("  " + problem));
    result.unreadStandbys().forEach(reason -> System.out.println("  " + reason));
    if (result.runningChangeId() != null) {
      System.out.printf(
          "  change %s is running: repeat the command after it%n", result.runningChangeId());
    }
    if (result.busyPartitionCount() > 0) {
      System.out.printf(
          "  %d partitions were being written: their standbys were read but not compared%n",
          result.busyPartitionCount());
    }
  }

  private static String formatOutcome(Verification result) {
    if (!result.problems().isEmpty()) {
      return "FAILED";
    }
    return result.hasPassed() ? "OK" : "INCOMPLETE";
  }
}
