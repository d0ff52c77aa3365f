package dev.lockstep.bench;

import static java.util.Objects.requireNonNull;

import dev.lockstep.bench.ChangeProfile.LastShard;
import dev.lockstep.bench.ChangeProfile.Phase;
import dev.lockstep.bench.ChangeProfile.Quantiles;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Table;
import java.io.IOException;
import java.net.http.HttpClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Samples every host and shard of a cluster once a second, and builds a {@link ChangeProfile}. */
final class ChangeProfiler implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final int LAST_SHARD_COUNT = 5;

  /** The steps of {@link ShardSampler#readStepTimes}, and the names of their phases. */
  private static final List<Map.Entry<String, String>> PHASES =
      List.of(
          Map.entry("Begin", "Begin"),
          Map.entry("Ready", "Built and verified"),
          Map.entry("Prepare", "Vote"),
          Map.entry("HandOff", "Handoff"),
          Map.entry("Commit", "Swap"),
          Map.entry("Abort", "Rollback"));

  private final ClusterConnection cluster;
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final Map<NodeConfig, Queue<NodeMetrics>> hostSamples = new LinkedHashMap<>();
  private final Map<Integer, ShardSampler> shards = new TreeMap<>();
  private final List<PeriodicTask> tasks = new ArrayList<>();
  private @Nullable Quantiles limit;

  ChangeProfiler(ClusterConnection cluster) {
    this.cluster = cluster;
    cluster.config().listMemberIds().forEach(id -> shards.put(id, new ShardSampler(cluster, id)));
    // Only shard nodes report their disk. The load hosts are those of the gateways.
    List<NodeConfig> nodes = new ArrayList<>(cluster.config().getNodes(NodeRole.SHARD));
    nodes.addAll(cluster.config().getNodes(NodeRole.GATEWAY));
    NodeMetrics.selectOnePerHost(nodes)
        .forEach(node -> hostSamples.put(node, new ConcurrentLinkedQueue<>()));
  }

  /** Must precede the traffic. */
  void measureLimit(Table table, StandardChange change) throws IOException, InterruptedException {
    Parallel.forEach(hostSamples.keySet(), this::sampleHost);
    limit =
        Quantiles.compute(
            new HardwareLimit(cluster, table, change)
                .measureShards(
                    host ->
                        listHostHistories().stream()
                            .filter(history -> history.host().equals(host))
                            .mapToInt(HostHistory::getProcessorCount)
                            .findFirst()
                            .orElse(1)));
  }

  /** Must precede the warm-up, so that the reference latency includes the cost of sampling. */
  void startSampling() {
    hostSamples.keySet().forEach(node -> startTask(node.name(), () -> sampleHost(node)));
    shards.forEach((shardId, shard) -> startTask("shard " + shardId, shard::sampleActivity));
  }

  void followChange(ChangeClient client, String changeId) {
    startTask(
        "change " + changeId,
        () -> {
          ChangeProgress progress = client.readProgress(changeId, true);
          for (ShardReport report : progress == null ? List.<ShardReport>of() : progress.shards()) {
            requireNonNull(shards.get(report.shardId())).addReport(report);
          }
        });
  }

  private void startTask(String subject, PeriodicTask.Body body) {
    tasks.add(new PeriodicTask("sampling " + subject, SAMPLE_INTERVAL, body));
    tasks.getLast().start();
  }

  private void sampleHost(NodeConfig node) throws InterruptedException {
    try {
      requireNonNull(hostSamples.get(node)).add(NodeMetrics.scrapeNode(httpClient, node));
    } catch (IOException unavailable) {
      // The counters are cumulative, so the next sample covers the gap.
    }
  }

  private List<HostHistory> listHostHistories() {
    return hostSamples.entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty())
        .map(
            entry ->
                new HostHistory(
                    entry.getKey().host(), entry.getKey().name(), List.copyOf(entry.getValue())))
        .toList();
  }

  /** Ends the sampling, and describes the change that ran from {@code startNanos}. */
  ChangeProfile buildProfile(String changeId, long startNanos, long endNanos)
      throws IOException, InterruptedException {
    stopTasks();
    Parallel.forEach(hostSamples.keySet(), this::sampleHost);
    List<ShardSampler> samplers = List.copyOf(shards.values());
    List<Map<String, Long>> stepTimes =
        Parallel.map(samplers, shard -> shard.readStepTimes(changeId));
    List<Phase> phases = new ArrayList<>();
    for (Map.Entry<String, String> phase : PHASES) {
      Quantiles seconds =
          Quantiles.compute(
              stepTimes.stream()
                  .filter(times -> times.containsKey(phase.getKey()))
                  .map(times -> (requireNonNull(times.get(phase.getKey())) - startNanos) / 1e9)
                  .toList());
      if (seconds != null) {
        phases.add(new Phase(phase.getValue(), seconds));
      }
    }
    List<Double> readySeconds =
        stepTimes.stream()
            .map(times -> (times.getOrDefault("Ready", endNanos) - startNanos) / 1e9)
            .toList();
    double mainSeconds = requireNonNull(Quantiles.compute(readySeconds)).ninetyPercent();
    long mainEndNanos = startNanos + (long) (mainSeconds * 1e9);
    Map<String, Double> weights = new TreeMap<>();
    for (int index = 0; index < samplers.size(); index++) {
      samplers
          .get(index)
          .addActivityWeights(weights, stepTimes.get(index), startNanos, mainEndNanos);
    }
    double totalWeight = weights.values().stream().mapToDouble(weight -> weight).sum();
    weights.replaceAll((_, weight) -> 100 * weight / totalWeight);
    List<LastShard> lastShards =
        IntStream.range(0, samplers.size())
            .boxed()
            .sorted(Comparator.<Integer, Double>comparing(readySeconds::get).reversed())
            .limit(LAST_SHARD_COUNT)
            .map(
                index ->
                    samplers
                        .get(index)
                        .describeShard(
                            stepTimes.get(index).containsKey("Ready")
                                ? readySeconds.get(index)
                                : null))
            .toList();
    return new ChangeProfile(
        limit,
        phases,
        mainSeconds,
        weights,
        lastShards,
        listHostHistories().stream()
            .map(history -> history.computeUsage(startNanos, mainEndNanos, endNanos))
            .toList());
  }

  private void stopTasks() {
    tasks.forEach(PeriodicTask::close);
    tasks.clear();
  }

  @Override
  public void close() throws SQLException {
    stopTasks();
    httpClient.shutdownNow();
    for (ShardSampler shard : shards.values()) {
      shard.close();
    }
  }
}
