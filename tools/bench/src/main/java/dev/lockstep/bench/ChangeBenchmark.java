package dev.lockstep.bench;

import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LatencyChart;
import dev.lockstep.bench.load.LatencyChart.Marker;
import dev.lockstep.bench.load.LatencyLog;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.bench.load.LoadHosts;
import dev.lockstep.bench.load.LongQueries;
import dev.lockstep.bench.load.Traffic;
import dev.lockstep.bench.load.TrafficRecord;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.TableVerifier;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * One schema change of a new table under traffic, with every answer and every write checked.
 *
 * @param warmup the traffic before the change; its last third gives the reference latency
 * @param cooldown the traffic after the change
 * @param loadHostCount the other hosts that send the traffic, or 0 if this process does
 * @param profiled whether the report has a {@link ChangeProfile}
 */
public record ChangeBenchmark(
    EventTable table,
    LoadGenerator.Settings load,
    int loadHostCount,
    Duration warmup,
    Duration cooldown,
    StandardChange change,
    ChangeOptions options,
    Relocation relocation,
    Disturbances disturbances,
    boolean profiled) {

  /**
   * What happens beside the traffic.
   *
   * @param coordinatorKillCount kills during the copy
   * @param killDuringVote whether one more kill falls between the vote and the decision
   * @param longQueryCount clients that run long queries, none of which may fail
   */
  public record Disturbances(int coordinatorKillCount, boolean killDuringVote, int longQueryCount) {
    int countKills() {
      return coordinatorKillCount + (killDuringVote ? 1 : 0);
    }
  }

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
   * What the change cost, the concurrent client writes included. Disk bytes are per row and shard
   * host, and extend to the end of the cooldown.
   */
  public record Cost(
      double gibibytesPerHourPerShard, double walBytesPerRow, double diskBytesPerRow) {}

  /** A transition of the change or a kill, at {@code seconds} after the submission. */
  public record Event(double seconds, String label) {}

  /**
   * Where and when the writes were slow.
   *
   * @param phases the whole seconds before, during and after the change
   * @param minutes the minutes after the change
   * @param slowPeriods the seconds whose p99 is over twice its value before the change
   */
  public record Breakdown(
      List<Event> events,
      List<LatencyPeriod> phases,
      List<LatencyPeriod> minutes,
      List<LatencyPeriod> slowPeriods) {}

  /**
   * The measurements of a run.
   *
   * @param changeSeconds from the start of validation to the final status
   * @param overall the periods {@code before}, {@code during} and {@code after} together
   * @param sendDelay the part of the latency {@code overall} that passed in the clients
   * @param slowestShardId the last shard that was seen not to be ready
   * @param moves the partitions that were built on other shards, newest first
   * @param brokenLimits why the run is not valid; empty if it is
   * @param errors operations that failed
   * @param violations wrong answers, lost writes and inconsistent shards
   */
  public record Report(
      ChangeStatus status,
      double changeSeconds,
      int coordinatorKillCount,
      WriteLatency before,
      WriteLatency during,
      WriteLatency after,
      WriteLatency overall,
      WriteLatency sendDelay,
      Breakdown breakdown,
      Cost cost,
      @Nullable Integer slowestShardId,
      List<Move> moves,
      List<String> brokenLimits,
      TableVerifier.Verification verification,
      List<String> errors,
      List<String> violations,
      @Nullable ChangeProfile profile) {
    public boolean isSuccess() {
      return status.state() == ChangeState.COMMITTED && violations.isEmpty();
    }
  }

  /** A report, with the latency of each second since the submission, and as a chart. */
  public record Result(Report report, List<LatencyPeriod> timeline, LatencyChart chart) {}

  public Result run(
      ClusterConnection cluster, Consumer<String> log, Consumer<ChangeStatus> observer)
      throws SQLException, IOException, InterruptedException {
    log.accept(
        "loading %d partitions of %d rows"
            .formatted(table.partitionCount(), table.rowsPerPartition()));
    table.createAndGenerate(cluster);
    CatalogCache cache = new CatalogCache(cluster.metadata());
    try (ChangeProfiler profiler = profiled ? new ChangeProfiler(cluster) : null) {
      if (profiler != null) {
        log.accept("measuring the limit: PostgreSQL's own work, without clients");
        profiler.measureLimit(cache.refreshCatalog().findTable(table.name()).orElseThrow(), change);
        profiler.startSampling();
      }
      return runUnderTraffic(cluster, cache, profiler, log, observer);
    }
  }

  private Result runUnderTraffic(
      ClusterConnection cluster,
      CatalogCache cache,
      @Nullable ChangeProfiler profiler,
      Consumer<String> log,
      Consumer<ChangeStatus> observer)
      throws SQLException, IOException, InterruptedException {
    ChangeClient client = new ChangeClient(cluster.metadata(), cluster.rpcClient(), cache);
    CoordinatorKiller killer =
        new CoordinatorKiller(cluster, disturbances.coordinatorKillCount(), log);
    log.accept("starting %d writes/s".formatted(load.writesPerSecond()));
    try (Traffic traffic =
            loadHostCount > 0
                ? new LoadHosts(cluster, table, loadHostCount)
                : new LoadGenerator(table, load, cluster);
        LongQueries longQueries =
            new LongQueries(
                table, disturbances.longQueryCount(), cluster.getApplicationEndpoints())) {
      // The first reading is slow, and must not disturb the reference latency.
      Table initialTable = cache.refreshCatalog().findTable(table.name()).orElseThrow();
      var _ = ResourceUsage.readUsage(cluster, initialTable);
      Thread.sleep(warmup);
      ResourceUsage initial = ResourceUsage.readUsage(cluster, initialTable);
      List<String> statements = change.buildStatements(table.name());
      statements.forEach(log);
      var request =
          new ChangeRequest(ChangeRequest.generateId(), statements, Map.of(), options, relocation);
      long startNanos = LatencyLog.getNextSecondNanos();
      Thread.sleep(Duration.ofNanos(startNanos - System.nanoTime()));
      client.submitChange(request, () -> log.accept("submitting change " + request.changeId()));
      if (profiler != null) {
        profiler.followChange(client, request.changeId());
      }
      FutureTask<Boolean> voteKill =
          new FutureTask<>(
              () -> !disturbances.killDuringVote() || killer.killDuringVote(request.changeId()));
      Thread voteKiller = Thread.startVirtualThread(voteKill);
      AtomicReference<@Nullable Integer> slowestShardId = new AtomicReference<>();
      ChangeStatus status =
          client.awaitOutcome(
              request.changeId(),
              Duration.ofMinutes(5),
              observer
                  .andThen(killer::observeStatus)
                  .andThen(current -> findSlowestShard(current).ifPresent(slowestShardId::set)));
      long endNanos = System.nanoTime();
      log.accept(status.state() + "; checking the clients' record against every shard");
      long walBytes =
          ResourceUsage.readUsage(cluster, initialTable).walBytes() - initial.walBytes();
      long stopNanos = endNanos + cooldown.toNanos();
      Thread.sleep(Duration.ofNanos(stopNanos - System.nanoTime()));
      TrafficRecord record = traffic.stopTraffic();
      ChangeProfile profile =
          profiler == null ? null : profiler.buildProfile(request.changeId(), startNanos, endNanos);
      long diskBytes = ResourceUsage.readUsage(cluster, initialTable).sumDiskBytesSince(initial);
      List<String> violations = new ArrayList<>(record.findViolations(cluster));
      violations.addAll(longQueries.findFailures());
      voteKiller.join();
      Table changedTable = cache.refreshCatalog().findTable(table.name()).orElseThrow();
      var verification = new TableVerifier(cluster, changedTable).verifyTable();
      violations.addAll(verification.problems());
      LatencyLog latencies = record.getWriteLatencies();
      long interval = LatencyLog.INTERVAL_NANOS;
      long referenceNanos = startNanos - warmup.toNanos() / 3;
      long middleNanos = startNanos - warmup.toNanos() / 6;
      WriteLatency before =
          WriteLatency.of(latencies.getHistogram(referenceNanos, startNanos - interval));
      WriteLatency during = WriteLatency.of(latencies.getHistogram(startNanos, endNanos));
      WriteLatency after = WriteLatency.of(latencies.getHistogram(endNanos + interval, stopNanos));
      WriteLatency overall = WriteLatency.of(latencies.getHistogram(referenceNanos, stopNanos));
      List<String> brokenLimits =
          new ArrayList<>(
              RunValidity.findBrokenLimits(
                  before,
                  List.of(
                      WriteLatency.of(latencies.getHistogram(referenceNanos, middleNanos)),
                      WriteLatency.of(latencies.getHistogram(middleNanos, startNanos - interval))),
                  // The control change consists of little more than its pause.
                  change == StandardChange.CONTROL ? overall : during,
                  after));
      if (status.state() == ChangeState.COMMITTED
          && (voteKill.state() != Future.State.SUCCESS
              || !voteKill.resultNow()
              || killer.getKills().size() < disturbances.countKills())) {
        brokenLimits.add("a coordinator kill did not occur before the decision");
      }
      brokenLimits.addAll(verification.unreadStandbys());
      if (!record.describeErrors().isEmpty()) {
        brokenLimits.add("an operation was refused or failed");
      }
      if (status.state() != ChangeState.COMMITTED || !violations.isEmpty()) {
        brokenLimits.add("the change did not commit without a violation");
      }
      double changeSeconds = (endNanos - startNanos) / 1e9;
      double rowCount = (double) Math.max(1, verification.rowCount());
      List<Marker> markers = new ArrayList<>(killer.getKills());
      for (TimelineEvent event : client.getStatus(request.changeId()).events()) {
        markers.add(
            new Marker(LatencyLog.convertToNanoTime(event.timestampMillis()), event.kind().name()));
      }
      markers.add(new Marker(endNanos, status.state().name()));
      markers.sort(Comparator.comparingLong(Marker::nanos));
      LatencyTimeline timeline =
          new LatencyTimeline(
              latencies,
              record.getShardLatencies(),
              startNanos,
              RunValidity.MAX_P99_RATIO * before.p99Millis());
      long endSecond = (endNanos - startNanos) / LatencyLog.SECOND_NANOS;
      long stopSecond = (stopNanos - startNanos) / LatencyLog.SECOND_NANOS;
      return new Result(
          new Report(
              status,
              changeSeconds,
              killer.getKills().size(),
              before,
              during,
              after,
              overall,
              WriteLatency.of(record.getSendDelays().getHistogram(referenceNanos, stopNanos)),
              buildBreakdown(timeline, markers, endSecond, stopSecond),
              new Cost(
                  initial.tableBytes()
                      / changeSeconds
                      * 3600
                      / (1 << 30)
                      / cluster.config().shardCount(),
                  walBytes / rowCount,
                  diskBytes / rowCount),
              slowestShardId.get(),
              readMoves(cluster, request.changeId()),
              brokenLimits,
              verification,
              record.describeErrors(),
              violations,
              profile),
          timeline.listPeriods(-warmup.toSeconds(), stopSecond, 1),
          new LatencyChart(latencies, startNanos - warmup.toNanos(), stopNanos, markers));
    }
  }

  private static List<Move> readMoves(ClusterConnection cluster, String changeId) {
    return cluster.metadata().query(new Query.GetChange(changeId)).findFirst().stream()
        .flatMap(change -> change.plan().moves().stream())
        .sorted(Comparator.comparingLong((Move move) -> move.partition().lowerBound()).reversed())
        .toList();
  }

  private static Optional<Integer> findSlowestShard(ChangeStatus status) {
    return Optional.ofNullable(status.progress())
        .flatMap(progress -> progress.slowestShards().stream().findFirst())
        .map(ChangeProgress.SlowShard::shardId);
  }

  private Breakdown buildBreakdown(
      LatencyTimeline timeline, List<Marker> markers, long endSecond, long stopSecond) {
    long firstSecond = -warmup.toSeconds() / 3;
    return new Breakdown(
        markers.stream()
            .map(
                marker -> new Event((marker.nanos() - timeline.startNanos()) / 1e9, marker.label()))
            .toList(),
        List.of(
            timeline.measurePeriod(firstSecond, -1),
            timeline.measurePeriod(0, endSecond),
            timeline.measurePeriod(endSecond + 1, stopSecond)),
        timeline.listPeriods(endSecond + 1, stopSecond, 60),
        timeline.findSlowPeriods(firstSecond, stopSecond));
  }
}
