package dev.lockstep.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WalBudgetTest {
  private final WalBudget budget = new WalBudget(3000);
  private final Map<Integer, Long> walBytes = new HashMap<>(Map.of(0, 500L, 1, 500L, 2, 500L));
  private long freeDiskBytes = 20_000;

  @Test
  void givesEqualSharesAtEqualOrLowRates() {
    budget.recordRate(0, 1500, 0);
    assertThat(computeLimits(0)).containsExactly(3000L, 3000L, 3000L);
    walBytes.keySet().forEach(shardId -> budget.recordRate(shardId, 20_000, 0));
    assertThat(computeLimits(0)).containsExactly(3000L, 3000L, 3000L);
  }

  @Test
  void busyShardKeepsMostOfTheBudgetThroughAPause() {
    budget.recordRate(1, 56_000, 0);
    assertThat(computeLimits(0)).containsExactly(975L, 7050L, 975L);
    budget.recordRate(1, 3000, Duration.ofSeconds(10).toNanos());
    assertThat(computeLimits(10).get(1)).isGreaterThan(6900);
    assertThat(computeLimits(300)).containsExactly(3000L, 3000L, 3000L);
  }

  @Test
  void doesNotGrantSpaceThatAnotherServerStillOccupies() {
    walBytes.put(0, 7000L);
    budget.recordRate(1, 56_000, 0);
    assertThat(computeLimits(0)).containsExactly(975L, 3000L, 975L);
    walBytes.put(0, 3500L);
    assertThat(computeLimits(0)).containsExactly(975L, 5000L, 975L);
  }

  @Test
  void doesNotGrantTheLastFreeSpace() {
    freeDiskBytes = 6500;
    budget.recordRate(1, 56_000, 0);
    assertThat(computeLimits(0).get(1)).isEqualTo(4200);
  }

  private List<Long> computeLimits(int second) {
    long nowNanos = Duration.ofSeconds(second).toNanos();
    return Stream.of(0, 1, 2)
        .map(shardId -> budget.computeLimitBytes(shardId, walBytes, freeDiskBytes, nowNanos))
        .toList();
  }
}
