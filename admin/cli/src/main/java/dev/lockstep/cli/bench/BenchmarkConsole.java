package dev.lockstep.cli.bench;

import dev.lockstep.bench.ChangeBenchmark;
import dev.lockstep.cli.change.ProgressDisplay;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.TemporaryCluster;
import dev.lockstep.core.model.Move;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Runs a {@link ChangeBenchmark} with progress on standard error, and prints its report. */
final class BenchmarkConsole {
  private static final int MAX_PRINTED_VIOLATIONS = 20;

  private final long startNanos = System.nanoTime();
  private final ProgressDisplay display = new ProgressDisplay();
  private final BiConsumer<ClusterConnection, ChangeStatus> statusObserver;

  BenchmarkConsole() {
    this((_, _) -> {});
  }

  /** {@code statusObserver} receives each status of the running change. */
  BenchmarkConsole(BiConsumer<ClusterConnection, ChangeStatus> statusObserver) {
    this.statusObserver = statusObserver;
  }

  ChangeBenchmark.Result runOnTemporaryCluster(ChangeBenchmark benchmark, ClusterLayout layout)
      throws IOException, InterruptedException, SQLException {
    printLine("creating the cluster file and the certificates");
    try (TemporaryCluster temporary = new TemporaryCluster(layout)) {
      ClusterConnection cluster = temporary.getCluster().connection();
      printLine(
          "starting %d shards with %d copies each and %d metadata replicas in %s"
              .formatted(
                  layout.shardCount(),
                  layout.replicaCount(),
                  layout.metadataHosts().size(),
                  cluster.directory()));
      temporary.getCluster().start(this::printLine);
      printLine(
          "dashboard: %s (for the operator's password: lockstep cluster status --show-credentials --cluster %s)"
              .formatted(cluster.getDashboardUrls().getFirst(), cluster.directory()));
      ChangeBenchmark.Result result = runOnCluster(benchmark, cluster);
      printLine("deleting the cluster");
      return result;
    }
  }

  ChangeBenchmark.Result runOnCluster(ChangeBenchmark benchmark, ClusterConnection cluster)
      throws IOException, InterruptedException, SQLException {
    return benchmark.run(
        cluster,
        this::printLine,
        status -> {
          display.showStatus(status);
          statusObserver.accept(cluster, status);
        });
  }

  void printLine(String text) {
    display.close();
    System.err.printf(Locale.ROOT, "[%5.1f s] %s%n", (System.nanoTime() - startNanos) / 1e9, text);
  }

  static void printProblems(List<String> errors, List<String> violations) {
    errors.forEach(error -> System.out.println("client error: " + error));
    violations.stream()
        .limit(MAX_PRINTED_VIOLATIONS)
        .forEach(violation -> System.out.println("VIOLATION: " + violation));
  }

  static void printReport(ChangeBenchmark.Report report) {
    if (report.profile() != null) {
      ProfileText.formatProfile(report, report.profile()).lines().forEach(System.out::println);
      System.out.println();
    }
    printProblems(report.errors(), report.violations());
    printMoves(report.moves());
    LatencyText.printBreakdown(report.breakdown());
    printLatency("before the change", report.before());
    printLatency("during the change", report.during());
    printLatency("after the change", report.after());
    printLatency("overall", report.overall());
    printLatency("client send delay", report.sendDelay());
    System.out.printf(
        Locale.ROOT,
        "%.0f GiB/hour per shard, %.0f WAL and %.0f disk bytes per row, slowest shard %s%n%s%n",
        report.cost().gibibytesPerHourPerShard(),
        report.cost().walBytesPerRow(),
        report.cost().diskBytesPerRow(),
        Objects.toString(report.slowestShardId(), "unknown"),
        report.brokenLimits().isEmpty()
            ? "VALID"
            : "NOT VALID as a benchmark: " + String.join("; ", report.brokenLimits()));
    System.out.printf(
        Locale.ROOT,
        """
        %s by %s in epoch %d, after %d coordinator kills %s
        %d violations in %d partitions with %d rows
        change time %.2f s, write p99 %.2f ms
        """,
        report.status().state(),
        report.status().strategy(),
        report.status().epoch(),
        report.coordinatorKillCount(),
        Objects.toString(report.status().reason(), ""),
        report.violations().size(),
        report.verification().partitionCount(),
        report.verification().rowCount(),
        report.changeSeconds(),
        report.during().p99Millis());
  }

  private static void printMoves(List<Move> moves) {
    if (!moves.isEmpty()) {
      System.out.printf(
          "%d moves from shards %s to %s; the newest, %s, from %d to %d%n",
          moves.size(),
          moves.stream().map(Move::getSourceShardId).distinct().sorted().toList(),
          moves.stream().map(Move::targetShardId).distinct().sorted().toList(),
          moves.getFirst().partition().name(),
          moves.getFirst().getSourceShardId(),
          moves.getFirst().targetShardId());
    }
  }

  static void printLatency(String period, ChangeBenchmark.WriteLatency latency) {
    System.out.printf(
        Locale.ROOT,
        "%-17s: %9d writes, p50 %.2f ms, p99 %.2f ms, max %.1f ms%n",
        period,
        latency.writeCount(),
        latency.p50Millis(),
        latency.p99Millis(),
        latency.maxMillis());
  }
}
