package dev.lockstep.dashboard;

import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.RpcMethod;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps the recent per-second increments of this gateway's write latency histogram. Thread-safe.
 */
final class WriteSampler implements AutoCloseable {
  /** The request is the name of the gateway. */
  static final RpcMethod<String, Samples> GET_SAMPLES =
      new RpcMethod<>("GetWriteSamples", String.class, Samples.class, Set.of(NodeRole.GATEWAY));

  private static final String METRIC_NAME = "lockstep_gateway_request_duration_seconds";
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
   */
  record Sample(long epochSecond, List<Long> bucketCounts) {}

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
      List<Long> previous = readBucketCounts();
      while (true) {
        Thread.sleep(INTERVAL_MILLIS - System.currentTimeMillis() % INTERVAL_MILLIS);
        List<Long> current = readBucketCounts();
        addSample(previous, current);
        previous = current;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void addSample(List<Long> previous, List<Long> current) {
    samples.add(
        new Sample(
            (System.currentTimeMillis() + INTERVAL_MILLIS / 2) / INTERVAL_MILLIS,
            IntStream.range(0, previous.size())
                .mapToObj(index -> current.get(index) - previous.get(index))
                .toList()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  private List<Long> readBucketCounts() {
    return registry.scrape(METRIC_NAME::equals).stream()
        .flatMap(metric -> metric.getDataPoints().stream())
        .filter(point -> "write".equals(point.getLabels().get("kind")))
        .flatMap(point -> ((HistogramDataPointSnapshot) point).getClassicBuckets().stream())
        .map(ClassicHistogramBucket::getCount)
        .toList();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
