package dev.lockstep.dashboard;

import static dev.lockstep.rpc.Metrics.LATENCY_BOUNDS_SECONDS;

import dev.lockstep.dashboard.WriteSampler.Sample;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The write rate and latency of each recent second, over the gateways that answered. */
record WriteSeries(int answeredGatewayCount, int gatewayCount, List<Point> points) {
  /** One second. The quantiles are null if {@code writeCount} is 0. See {@link Sample}. */
  record Point(
      long timeMillis,
      long writeCount,
      @Nullable Double p50Millis,
      @Nullable Double p99Millis,
      long failedCount,
      long blockedCount,
      Map<String, Long> errorCounts) {}

  /** Sums the gateways' histograms, because their quantiles cannot be combined. */
  static WriteSeries mergeSamples(List<WriteSampler.Samples> responses, int gatewayCount) {
    NavigableMap<Long, List<Sample>> samplesBySecond =
        responses.stream()
            .flatMap(response -> response.samples().stream())
            .collect(Collectors.groupingBy(Sample::epochSecond, TreeMap::new, Collectors.toList()));
    // Some gateways may not have sampled the newest second yet.
    samplesBySecond.pollLastEntry();
    return new WriteSeries(
        responses.size(),
        gatewayCount,
        samplesBySecond.entrySet().stream()
            .map(entry -> createPoint(entry.getKey(), entry.getValue()))
            .toList());
  }

  private static Point createPoint(long epochSecond, List<Sample> samples) {
    long[] counts = new long[LATENCY_BOUNDS_SECONDS.size() + 1];
    Map<String, Long> errorCounts = new TreeMap<>();
    for (Sample sample : samples) {
      for (int index = 0; index < sample.bucketCounts().size(); index++) {
        counts[index] += sample.bucketCounts().get(index);
      }
      sample.errorCounts().forEach((state, count) -> errorCounts.merge(state, count, Long::sum));
    }
    long writeCount = Arrays.stream(counts).sum();
    return new Point(
        epochSecond * 1_000,
        writeCount,
        writeCount == 0 ? null : interpolateMillis(counts, 0.50 * writeCount),
        writeCount == 0 ? null : interpolateMillis(counts, 0.99 * writeCount),
        samples.stream().mapToLong(Sample::failedCount).sum(),
        samples.stream().mapToLong(Sample::blockedCount).sum(),
        errorCounts);
  }

  /** Returns the latency at {@code rank}, assuming a uniform distribution within its bucket. */
  private static double interpolateMillis(long[] counts, double rank) {
    double lowerBound = 0;
    double remainingRank = rank;
    for (int index = 0; index < LATENCY_BOUNDS_SECONDS.size(); index++) {
      double upperBound = LATENCY_BOUNDS_SECONDS.get(index);
      if (remainingRank <= counts[index]) {
        return 1_000 * (lowerBound + (upperBound - lowerBound) * remainingRank / counts[index]);
      }
      remainingRank -= (double) counts[index];
      lowerBound = upperBound;
    }
    return 1_000 * lowerBound;
  }
}
