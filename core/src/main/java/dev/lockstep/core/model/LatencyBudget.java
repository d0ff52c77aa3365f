package dev.lockstep.core.model;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The write latency that a change may cause, over the writes of all shards.
 *
 * @param limitMicros the limit of the 99th percentile, measured on the shards
 * @param explicit whether the operator set the limit, which then does not follow the traffic
 * @param meanWritesPerSecond the write rate of an average shard at the submission
 */
public record LatencyBudget(long limitMicros, boolean explicit, double meanWritesPerSecond) {
  /** The default limit, as a multiple of the 99th percentile without the change. */
  public static final int TOLERATED_RATIO = 2;

  /** Any bulk work raises p99 towards this value, so a lower default only prolongs a change. */
  public static final long MIN_DEFAULT_LIMIT_MICROS = 32_000;

  /**
   * Derives the budget from the recent writes. Returns {@code requested} if there were none.
   *
   * @param shardRates for each shard, its writes per second by their latency in microseconds
   */
  public static @Nullable LatencyBudget deriveBudget(
      @Nullable LatencyBudget requested, List<Map<Long, Double>> shardRates) {
    NavigableMap<Long, Double> rates = new TreeMap<>();
    shardRates.forEach(
        shard -> shard.forEach((micros, rate) -> rates.merge(micros, rate, Double::sum)));
    if (rates.isEmpty()) {
      return requested;
    }
    return new LatencyBudget(
        requested == null ? TOLERATED_RATIO * computeP99Micros(rates) : requested.limitMicros,
        requested != null,
        sumRates(rates) / shardRates.size());
  }

  /** Returns the 99th percentile of writes per second by latency, or 0 if there are none. */
  public static long computeP99Micros(NavigableMap<Long, Double> rates) {
    double remainingRate = sumRates(rates) / 100;
    for (Map.Entry<Long, Double> bucket : rates.descendingMap().entrySet()) {
      remainingRate -= bucket.getValue();
      if (remainingRate < -1e-9) {
        return bucket.getKey();
      }
    }
    return 0;
  }

  private static double sumRates(Map<Long, Double> rates) {
    return rates.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
