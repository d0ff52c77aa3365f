package dev.lockstep.cli.bench;

import dev.lockstep.bench.ChangeBenchmark;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench writes} command. */
@Command(
    name = "writes",
    description = "Measures write latency at several rates on a running cluster, without a change.")
public final class BenchWritesCommand implements Callable<Integer> {
  private static final int ROWS_PER_PARTITION = 10_000;

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Option(
      names = "--rates",
      split = ",",
      required = true,
      paramLabel = "N",
      description = "Write statements per second.")
  List<Integer> rates = new ArrayList<>();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Traffic at each rate; the second half is reported.")
  int durationSeconds = 20;

  @Option(names = "--partitions", paramLabel = "N", description = "Daily partitions.")
  int partitionCount = 51;

  @Option(
      names = "--leaves",
      paramLabel = "N",
      description = "Spreads each of the two newest days over N hash partitions.")
  int leafCount = 1;

  @Option(names = "--connections", paramLabel = "N", description = "Client connections.")
  int connectionCount = 1000;

  @Option(names = "--rows-per-insert", paramLabel = "N", description = "Rows of each INSERT.")
  int rowsPerInsert = 1;

  record Report(
      int writesPerSecond,
      ChangeBenchmark.WriteLatency latency,
      List<String> errors,
      List<String> violations) {}

  @Override
  public Integer call() throws Exception {
    try (ClusterConnection connection = cluster.openConnection()) {
      for (int rate : rates) {
        Report report = measureRate(connection, rate);
        output.printReport(report, BenchWritesCommand::printReport);
        if (!report.violations().isEmpty()) {
          return 1;
        }
      }
    }
    return 0;
  }

  /** Runs traffic on a new table, and drops the table afterwards. */
  private Report measureRate(ClusterConnection connection, int rate) throws Exception {
    var settings = new LoadGenerator.Settings(rate, connectionCount, rowsPerInsert);
    var table =
        new EventTable(
            "bench_" + System.currentTimeMillis(), partitionCount, ROWS_PER_PARTITION, leafCount);
    table.createAndLoad(connection.getOperatorEndpoints());
    Duration half = Duration.ofSeconds(durationSeconds).dividedBy(2);
    try (var traffic = new LoadGenerator(table, settings, connection.getApplicationEndpoints());
        Connection gateway = connection.getOperatorEndpoints().getFirst().openConnection()) {
      Thread.sleep(half);
      System.err.println("measuring " + rate + " writes/s");
      long startNanos = System.nanoTime();
      Thread.sleep(half);
      List<String> violations = traffic.findViolations(connection);
      Jdbc.execute(gateway, "DROP TABLE " + table.name());
      var latency =
          ChangeBenchmark.WriteLatency.of(
              traffic.getWriteLatencies().getHistogram(startNanos, startNanos + half.toNanos()));
      return new Report(rate, latency, traffic.describeErrors(), violations);
    }
  }

  private static void printReport(Report report) {
    BenchmarkConsole.printProblems(report.errors(), report.violations());
    BenchmarkConsole.printLatency(report.writesPerSecond() + " writes/s", report.latency());
  }
}
