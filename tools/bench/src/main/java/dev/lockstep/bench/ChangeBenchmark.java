package dev.lockstep.bench;

import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LatencyChart;
import dev.lockstep.bench.load.LatencyChart.Marker;
import dev.lockstep.bench.load.LatencyLog;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.bench.load.LongQueries;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.TableVerifier;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Table;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * One schema change of a new table under traffic, with every answer and every write checked.
 *
 * @param warmup the traffic before the change; its last third gives the reference latency
 */
public record ChangeBenchmark(
    EventTable table,
    LoadGenerator.Settings load,
    Duration warmup,
    StandardChange change,
    ChangeOptions options,
    Disturbances disturbances) {
  /** Traffic continues for this long after the change, which covers the start of the cleanup. */
  private static final Duration COOLDOWN = Duration.ofSeconds(2);

  /**
   * What happens beside the traffic.
   *
   * @param coordinatorKillCount kills during the copy
   * @param killDuringVote whether one more kill falls between the vote and the decision
   * @param longQueryCount clients that run long queries, none of which may fail
   */
  public record Disturbances(
      int coordinatorKillCount, boolean killDuringVote, int longQueryCount) {}

  /** The writes that were scheduled in one period. */
  public record WriteLatency(
      long writeCount, double p50Millis, double p99Millis, double maxMillis) {
    public static WriteLatency of(Histogram micros) {
      return new WriteLatency(
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }

  /**
   * The measurements of a run.
   *
   * @param changeSeconds from the start of validation to the final status
   * @param errors operations that failed, which is permitted
   * @param violations wrong answers, lost writes and inconsistent shards
   */
  public record Report(
      ChangeStatus status,
      double changeSeconds,
      int coordinatorKillCount,
      WriteLatency before,
      WriteLatency during,
      WriteLatency after,
      TableVerifier.Verification verification,
      List<String> errors,
      List<String> violations) {
    public boolean isSuccess() {
      return status.state() == ChangeState.COMMITTED && violations.isEmpty();
    }
  }

  /** A report with its chart. */
  public record Result(Report report, LatencyChart chart) {}

  public Result run(
      ClusterConnection cluster, Consumer<String> log, Consumer<ChangeStatus> observer)
      throws SQLException, IOException, InterruptedException {
    log.accept(
        "loading %d partitions of %d rows"
            .formatted(table.partitionCount(), table.rowsPerPartition()));
    table.createAndLoad(cluster.getOperatorEndpoints());
    CatalogCache cache = new CatalogCache(cluster.metadata());
    ChangeClient client = new ChangeClient(cluster.metadata(), cluster.rpcClient(), cache);
    CoordinatorKiller killer =
        new CoordinatorKiller(cluster, disturbances.coordinatorKillCount(), log);
    log.accept("starting %d writes/s".formatted(load.writesPerSecond()));
    try (LoadGenerator traffic = new LoadGenerator(table, load, cluster.getApplicationEndpoints());
        LongQueries longQueries =
            new LongQueries(
                table, disturbances.longQueryCount(), cluster.getApplicationEndpoints())) {
      Thread.sleep(warmup);
      List<String> statements = change.buildStatements(table.name());
      statements.forEach(log);
      var request = new ChangeRequest(ChangeRequest.generateId(), statements, Map.of(), options);
      long startNanos = System.nanoTime();
      client.submitChange(request, () -> log.accept("submitting change " + request.changeId()));
      FutureTask<Boolean> voteKill =
          new FutureTask<>(
              () -> !disturbances.killDuringVote() || killer.killDuringVote(request.changeId()));
      Thread voteKiller = Thread.startVirtualThread(voteKill);
      ChangeStatus status =
          client.awaitOutcome(
              request.changeId(), Duration.ofMinutes(5), observer.andThen(killer::observeStatus));
      long endNanos = System.nanoTime();
      log.accept(status.state() + "; checking the clients' record against every shard");
      Thread.sleep(COOLDOWN);
      List<String> violations = new ArrayList<>(traffic.findViolations(cluster));
      violations.addAll(longQueries.findFailures());
      voteKiller.join();
      if (voteKill.state() != Future.State.SUCCESS || !voteKill.resultNow()) {
        violations.add("the coordinator was not killed before its decision");
      }
      Table changedTable = cache.refreshCatalog().findTable(table.name()).orElseThrow();
      var verification = new TableVerifier(cluster, changedTable).verifyTable();
      violations.addAll(verification.problems());
      LatencyLog latencies = traffic.getWriteLatencies();
      long interval = LatencyLog.INTERVAL_NANOS;
      long stopNanos = endNanos + COOLDOWN.toNanos();
      List<Marker> markers = new ArrayList<>(killer.getKills());
      markers.add(new Marker(startNanos, "submit"));
      markers.add(new Marker(endNanos, status.state().name()));
      return new Result(
          new Report(
              status,
              (endNanos - startNanos) / 1e9,
              killer.getKills().size(),
              WriteLatency.of(
                  latencies.getHistogram(startNanos - warmup.toNanos() / 3, startNanos - interval)),
              WriteLatency.of(latencies.getHistogram(startNanos, endNanos)),
              WriteLatency.of(latencies.getHistogram(endNanos + interval, stopNanos)),
              verification,
              traffic.describeErrors(),
              violations),
          new LatencyChart(latencies, startNanos - warmup.toNanos(), stopNanos, markers));
    }
  }
}
