package dev.lockstep.dashboard;

import static dev.lockstep.rpc.Metrics.LATENCY_BOUNDS_SECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The write rate and latency of each recent second, over the gateways that answered. */
record WriteSeries(int answeredGatewayCount, int gatewayCount, List<Point> points) {
  /** One second. The quantiles are null if {@code writeCount} is 0. */
  record Point(
      long timeMillis, long writeCount, @Nullable Double p50Millis, @Nullable Double p99Millis) {}

  /** Sums the gateways' histograms, because their quantiles cannot be combined. */
  static WriteSeries mergeSamples(List<WriteSampler.Samples> responses, int gatewayCount) {
    NavigableMap<Long, long[]> countsBySecond = new TreeMap<>();
    for (WriteSampler.Samples response : responses) {
      for (WriteSampler.Sample sample : response.samples()) {
        long[] counts =
            countsBySecond.computeIfAbsent(
                sample.epochSecond(), _ -> new long[LATENCY_BOUNDS_SECONDS.size() + 1]);
        for (int index = 0; index < sample.bucketCounts().size(); index++) {
          counts[index] += sample.bucketCounts().get(index);
        }
      }
    }
    // Some gateways may not have sampled the newest second yet.
    countsBySecond.pollLastEntry();
    return new WriteSeries(
        responses.size(),
        gatewayCount,
        countsBySecond.entrySet().stream()
            .map(entry -> createPoint(entry.getKey(), entry.getValue()))
            .toList());
  }

  private static Point createPoint(long epochSecond, long[] counts) {
    long writeCount = Arrays.stream(counts).sum();
    return new Point(
        epochSecond * 1_000,
        writeCount,
        writeCount == 0 ? null : interpolateMillis(counts, 0.50 * writeCount),
        writeCount == 0 ? null : interpolateMillis(counts, 0.99 * writeCount));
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
