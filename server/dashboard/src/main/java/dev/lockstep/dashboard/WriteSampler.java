package dev.lockstep.dashboard;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.OptionalField;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.RpcMethod;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps the recent per-second samples of this gateway's write and error metrics. Thread-safe. */
final class WriteSampler implements AutoCloseable {
  /** The request is the name of the gateway. */
  static final RpcMethod<String, Samples> GET_SAMPLES =
      new RpcMethod<>("GetWriteSamples", String.class, Samples.class, Set.of(NodeRole.GATEWAY));

  private static final String METRIC_PREFIX = "lockstep_gateway_";
  private static final int MAX_SAMPLE_COUNT = 600;
  private static final long INTERVAL_MILLIS = 1_000;

  private final PrometheusRegistry registry;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Thread thread;

  /**
   * The writes that ended in the second before {@code epochSecond}.
   *
   * @param bucketCounts indexed like {@link Metrics#LATENCY_BOUNDS_SECONDS}, plus an overflow
   *     bucket
   * @param failedCount how many of these writes failed
   * @param blockedCount the writes that had been running for over 1 s at {@code epochSecond}
   * @param errorCounts the errors of all statements, by SQLSTATE
   */
  record Sample(
      long epochSecond,
      List<Long> bucketCounts,
      @OptionalField long failedCount,
      @OptionalField long blockedCount,
      @OptionalField Map<String, Long> errorCounts) {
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
          newErrorCounts);
    }
  }

  /** The samples of one gateway, oldest first. */
  record Samples(List<Sample> samples) {}

  WriteSampler(PrometheusRegistry registry) {
    this.registry = registry;
    thread = Thread.ofVirtual().name("write-sampler").start(this::recordSamples);
  }

  synchronized Samples getSamples() {
    return new Samples(List.copyOf(samples));
  }

  private void recordSamples() {
    try {
      Sample previous = readTotals();
      while (true) {
        Thread.sleep(INTERVAL_MILLIS - System.currentTimeMillis() % INTERVAL_MILLIS);
        Sample current = readTotals();
        addSample(current.subtractCounters(previous));
        previous = current;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void addSample(Sample sample) {
    samples.add(sample);
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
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
                    point -> point.getLabels().getValue(0), point -> (long) point.getValue())));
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
