package dev.lockstep.cli.bench;

import dev.lockstep.bench.RewriteComparison;
import dev.lockstep.bench.RewriteComparison.Measurement;
import dev.lockstep.bench.RewriteComparison.Method;
import dev.lockstep.bench.RewriteComparison.Report;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.TemporaryCluster;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench rewrite} command. */
@Command(
    name = "rewrite",
    description = {
      "Compares copy-and-swap with a bare parallel copy and with pg_repack, on one shard.",
      "Run it on the host of the shard's primary. Without a cluster it runs on a temporary one."
    })
final class BenchRewriteCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Option(names = "--partitions", paramLabel = "N", description = "Daily partitions.")
  int partitionCount = 17;

  @Option(names = "--rows", paramLabel = "N", description = "Initial rows per partition.")
  int rowsPerPartition = 300_000;

  @Mixin LoadOptions load = new LoadOptions();

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Traffic before each method.")
  int warmupSeconds = 15;

  @Option(
      names = "--methods",
      split = ",",
      paramLabel = "METHOD",
      description = "The methods to measure: ${COMPLETION-CANDIDATES}.")
  Set<Method> methods = EnumSet.range(Method.ROOFLINE, Method.PG_REPACK);

  @Option(names = "--max-rows-per-second", paramLabel = "N", description = "As for alter.")
  long maxRowsPerSecond;

  @Override
  public Integer call() throws Exception {
    var comparison =
        new RewriteComparison(
            new EventTable("bench_events", partitionCount, rowsPerPartition),
            load.toSettings(),
            Duration.ofSeconds(warmupSeconds),
            methods,
            maxRowsPerSecond);
    Report report = runComparison(comparison);
    output.printReport(report, BenchRewriteCommand::printReport);
    return report.violations().isEmpty() ? 0 : 1;
  }

  private Report runComparison(RewriteComparison comparison) throws Exception {
    BenchmarkConsole console = new BenchmarkConsole();
    if (cluster.isPresent()) {
      try (ClusterConnection connection = cluster.openConnection()) {
        return comparison.run(connection, console::printLine);
      }
    }
    try (TemporaryCluster temporary =
        new TemporaryCluster(ClusterLayout.ofLocalNodes(1, 3, 5, 3, 2))) {
      temporary.getCluster().start();
      return comparison.run(temporary.getCluster().connection(), console::printLine);
    }
  }

  private static void printReport(Report report) {
    report.errors().forEach(error -> System.out.println("client error: " + error));
    report.violations().forEach(violation -> System.out.println("VIOLATION: " + violation));
    for (Measurement result : report.measurements()) {
      System.out.printf(
          Locale.ROOT,
          "%-9s %6.2f s, %7.0f rows/s, WAL %5d MiB, write p99 %.2f -> %.2f ms, max %.1f ms%n",
          result.method(),
          result.seconds(),
          result.getRowsPerSecond(),
          result.walBytes() >> 20,
          result.before().p99Millis(),
          result.during().p99Millis(),
          result.during().maxMillis());
    }
  }
}
