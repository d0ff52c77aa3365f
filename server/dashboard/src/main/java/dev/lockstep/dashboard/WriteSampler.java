package dev.lockstep.dashboard;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.OptionalField;
import dev.lockstep.dashboard.WriteHistory.Interval;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.RpcMethod;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Samples this gateway's write and error metrics each second. Thread-safe. */
final class WriteSampler implements AutoCloseable {
  /** The request is the name of the gateway. */
  static final RpcMethod<String, Samples> GET_SAMPLES =
      new RpcMethod<>("GetWriteSamples", String.class, Samples.class, Set.of(NodeRole.GATEWAY));

  /** Responds with one sample for each interval. */
  static final RpcMethod<SumRequest, Samples> SUM_SAMPLES =
      new RpcMethod<>("SumWriteSamples", SumRequest.class, Samples.class, Set.of(NodeRole.GATEWAY));

  private static final String METRIC_PREFIX = "lockstep_gateway_";
  private static final long RECENT_SECONDS = 600;
  private static final long INTERVAL_MILLIS = 1_000;

  private final PrometheusRegistry registry;
  private final WriteHistory history;
  private final Thread thread;

  /**
   * The writes that ended in the {@code secondCount} seconds before {@code epochSecond}.
   *
   * @param bucketCounts indexed like {@link Metrics#LATENCY_BOUNDS_SECONDS}, plus an overflow
   *     bucket
   * @param failedCount how many of these writes failed
   * @param blockedCount the most writes that had been running for over 1 s at once
   * @param errorCounts the errors of all statements, by SQLSTATE
   * @param secondCount 0 from an earlier release, whose samples therefore count as incomplete
   */
  record Sample(
      long epochSecond,
      List<Long> bucketCounts,
      @OptionalField long failedCount,
      @OptionalField long blockedCount,
      @OptionalField Map<String, Long> errorCounts,
      @OptionalField long secondCount) {
    /** Combines samples of one gateway. */
    static Sample sumConsecutive(long epochSecond, List<Sample> samples) {
      return sumSamples(
          epochSecond, samples, samples.stream().mapToLong(Sample::blockedCount).max().orElse(0));
    }

    /** Combines samples of several gateways for the same time. */
    static Sample sumConcurrent(long epochSecond, List<Sample> samples) {
      return sumSamples(
          epochSecond, samples, samples.stream().mapToLong(Sample::blockedCount).sum());
    }

    private static Sample sumSamples(long epochSecond, List<Sample> samples, long blockedCount) {
      long[] counts = new long[Metrics.LATENCY_BOUNDS_SECONDS.size() + 1];
      Map<String, Long> errorCounts = new TreeMap<>();
      for (Sample sample : samples) {
        for (int index = 0; index < sample.bucketCounts.size(); index++) {
          counts[index] += sample.bucketCounts.get(index);
        }
        sample.errorCounts.forEach((state, count) -> errorCounts.merge(state, count, Long::sum));
      }
      return new Sample(
          epochSecond,
          Arrays.stream(counts).boxed().toList(),
          samples.stream().mapToLong(Sample::failedCount).sum(),
          blockedCount,
          errorCounts,
          samples.stream().mapToLong(Sample::secondCount).sum());
    }

    /** Returns the increments of the counters since {@code previous}. */
    Sample subtractCounters(Sample previous) {
      Map<String, Long> newErrorCounts = new HashMap<>(errorCounts);
      newErrorCounts.replaceAll(
          (state, count) -> count - previous.errorCounts.getOrDefault(state, 0L));
      newErrorCounts.values().removeIf(count -> count == 0);
      return new Sample(
          epochSecond,
          IntStream.range(0, previous.bucketCounts.size())
              .mapToObj(index -> bucketCounts.get(index) - previous.bucketCounts.get(index))
              .toList(),
          failedCount - previous.failedCount,
          blockedCount,
          newErrorCounts,
          Math.max(0, epochSecond - previous.epochSecond));
    }
  }

  /** The samples of one gateway, oldest first. */
  record Samples(List<Sample> samples) {}

  record SumRequest(List<Interval> intervals) {}

  WriteSampler(PrometheusRegistry registry, Path dataDirectory) {
    this.registry = registry;
    history = new WriteHistory(dataDirectory);
    // A slow disk would pin a virtual thread's carrier, which serves clients.
    thread = Thread.ofPlatform().daemon().name("write-sampler").start(this::recordSamples);
  }

  Samples getRecentSamples() {
    long nowSecond = System.currentTimeMillis() / 1_000;
    return new Samples(history.listSamples(new Interval(nowSecond - RECENT_SECONDS, nowSecond)));
  }

  Samples sumSamples(SumRequest request) {
    return new Samples(request.intervals().stream().map(history::sumSamples).toList());
  }

  private void recordSamples() {
    try {
      Sample previous = readTotals();
      history.loadSamples();
      while (true) {
        Thread.sleep(INTERVAL_MILLIS - System.currentTimeMillis() % INTERVAL_MILLIS);
        Sample current = readTotals();
        history.addSample(current.subtractCounters(previous));
        previous = current;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Sample readTotals() {
    return new Sample(
        (System.currentTimeMillis() + INTERVAL_MILLIS / 2) / INTERVAL_MILLIS,
        readBucketCounts(),
        readMetric("failed_writes", CounterDataPointSnapshot.class)
            .mapToLong(point -> (long) point.getValue())
            .sum(),
        readMetric("blocked_writes", GaugeDataPointSnapshot.class)
            .mapToLong(point -> (long) point.getValue())
            .sum(),
        readMetric("errors", CounterDataPointSnapshot.class)
            .collect(
                Collectors.toMap(
                    point -> point.getLabels().getValue(0), point -> (long) point.getValue())),
        0);
  }

  private <T> Stream<T> readMetric(String name, Class<T> pointType) {
    return registry.scrape(candidate -> candidate.startsWith(METRIC_PREFIX + name)).stream()
        .flatMap(metric -> metric.getDataPoints().stream())
        .map(pointType::cast);
  }

  private List<Long> readBucketCounts() {
    return readMetric("request_duration_seconds", HistogramDataPointSnapshot.class)
        .filter(point -> "write".equals(point.getLabels().get("kind")))
        .flatMap(point -> point.getClassicBuckets().stream())
        .map(ClassicHistogramBucket::getCount)
        .toList();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
