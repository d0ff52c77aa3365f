package dev.lockstep.dashboard;

import static dev.lockstep.rpc.Metrics.LATENCY_BOUNDS_SECONDS;

import dev.lockstep.dashboard.WriteHistory.Interval;
import dev.lockstep.dashboard.WriteSampler.Sample;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The write rate and latency of each recent second, over the gateways that answered. */
public record WriteSeries(int answeredGatewayCount, int gatewayCount, List<Point> points) {
  /**
   * The {@code secondCount} seconds before {@code timeMillis}. The quantiles are null if {@code
   * writeCount} is 0. See {@link Sample}.
   *
   * @param coverage the fraction of all gateways' time in this period for which there are samples
   */
  public record Point(
      long timeMillis,
      long secondCount,
      double coverage,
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
            .map(
                entry ->
                    createPoint(
                        new Interval(entry.getKey() - 1, entry.getKey()),
                        entry.getValue(),
                        gatewayCount))
            .toList());
  }

  /** {@code samples} are those of the gateways that have one for {@code interval}. */
  static Point createPoint(Interval interval, List<Sample> samples, int gatewayCount) {
    Sample sum = Sample.sumConcurrent(interval.endSecond(), samples);
    long[] counts = sum.bucketCounts().stream().mapToLong(Long::longValue).toArray();
    long writeCount = Arrays.stream(counts).sum();
    long secondCount = interval.endSecond() - interval.startSecond();
    return new Point(
        interval.endSecond() * 1_000,
        secondCount,
        secondCount == 0
            ? 1
            : Math.min(1, (double) sum.secondCount() / secondCount / Math.max(1, gatewayCount)),
        writeCount,
        writeCount == 0 ? null : interpolateMillis(counts, 0.50 * writeCount),
        writeCount == 0 ? null : interpolateMillis(counts, 0.99 * writeCount),
        sum.failedCount(),
        sum.blockedCount(),
        sum.errorCounts());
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
