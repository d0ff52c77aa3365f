package dev.lockstep.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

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

  @Test
  void prolongsABusyCheckpointAtTheSameDistanceWhileSpaceIsSpare() {
    WalBudget single = new WalBudget(1000);
    assertThat(single.computeSchedule(0, Map.of(0, 0L), 20_000, 0))
        .isEqualTo(new WalBudget.Schedule(1000, 0.25));

    single.recordRate(0, 50_000, 0);
    WalBudget.Schedule spacious = single.computeSchedule(0, Map.of(0, 0L), 20_000, 0);
    assertThat(spacious.completionTarget()).isCloseTo(0.9, within(0.001));
    assertThat(spacious.maxWalBytes()).isEqualTo(1520);
    assertThat(single.computeSchedule(0, Map.of(0, 800L), 200, 0))
        .isEqualTo(new WalBudget.Schedule(1000, 0.25));
  }

  @Test
  void limitsTheWalToTwoMinutesOfReplay() {
    WalBudget single = new WalBudget(16L << 30);
    single.recordRate(0, 50_000, 0);
    for (int index = 0; index < 100; index++) {
      single.recordReplayRate(0, 50 << 20);
    }
    assertThat(single.computeSchedule(0, Map.of(0, 0L), 1L << 40, 0).maxWalBytes())
        .isEqualTo(6000L << 20);
  }

  private List<Long> computeLimits(int second) {
    long nowNanos = Duration.ofSeconds(second).toNanos();
    return Stream.of(0, 1, 2)
        .map(shardId -> budget.computeLimitBytes(shardId, walBytes, freeDiskBytes, nowNanos))
        .toList();
  }
}
