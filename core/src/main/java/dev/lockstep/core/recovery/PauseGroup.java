package dev.lockstep.core.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Shards that pause their commits together for a restore point. The groups pause one after another
 * and all resume after the last, so the busiest shards never wait for a slow, quiet one.
 *
 * @param timeoutFactor the multiple of the busiest group's timeout for which this one may pause
 */
public record PauseGroup(List<Integer> shardIds, int timeoutFactor) {
  /** The fraction of all writes that a group and its predecessors can have. */
  private static final double[] MAX_WRITE_FRACTIONS = {0.01, 0.2, Double.POSITIVE_INFINITY};

  private static final int[] TIMEOUT_FACTORS = {4, 2, 1};

  /** Returns the nonempty groups in the order in which they pause. */
  public static List<PauseGroup> computeGroups(Map<Integer, Double> writeRatesByShardId) {
    double totalRate = writeRatesByShardId.values().stream().mapToDouble(rate -> rate).sum();
    List<Map.Entry<Integer, Double>> remaining = new ArrayList<>(writeRatesByShardId.entrySet());
    remaining.sort(
        Map.Entry.<Integer, Double>comparingByValue().thenComparing(Map.Entry.comparingByKey()));
    List<PauseGroup> groups = new ArrayList<>();
    double pausedFraction = 0;
    for (int index = 0; index < TIMEOUT_FACTORS.length; index++) {
      List<Integer> shardIds = new ArrayList<>();
      while (!remaining.isEmpty()) {
        double fraction = totalRate == 0 ? 1 : remaining.getFirst().getValue() / totalRate;
        if (pausedFraction + fraction > MAX_WRITE_FRACTIONS[index]) {
          break;
        }
        pausedFraction += fraction;
        shardIds.add(remaining.removeFirst().getKey());
      }
      if (!shardIds.isEmpty()) {
        groups.add(new PauseGroup(List.copyOf(shardIds), TIMEOUT_FACTORS[index]));
      }
    }
    return groups;
  }
}
