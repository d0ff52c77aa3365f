package dev.lockstep.postgres.change.build.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogTrendTest {
  private long nowNanos;
  private final BacklogTrend trend = new BacklogTrend(() -> nowNanos);

  @Test
  void backlogThatKeepsGrowingFailsTheChange() throws Exception {
    for (int second = 1; second < 54; second++) {
      sampleAfter(1, second * 1_000L);
      trend.recordDrain(Duration.ofSeconds(10));
    }
    assertThatThrownBy(() -> sampleAfter(1, 54_000))
        .hasFieldOrPropertyWithValue("SQLState", "54000");
  }

  @Test
  void burstsThatAreFollowedByAQuickRoundAreTolerated() throws Exception {
    for (int burst = 1; burst <= 100; burst++) {
      sampleAfter(10, burst * 1_000_000L);
      trend.recordDrain(Duration.ofMillis(10));
    }
  }

  @Test
  void stallAndBurstsOfAShrinkingBacklogAreTolerated() throws Exception {
    sampleAfter(6, 1_000);
    assertThat(sampleAfter(600, 1_000_000)).isTrue();
    for (int period = 1; period < 100; period++) {
      assertThat(sampleAfter(6, 1_000_000 - period * 1_000L - period % 2 * 5_000L)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 900_000})
  void stationaryBacklogWithOccasionalMaximumsIsTolerated(long troughWriteCount) throws Exception {
    for (int period = 0; period < 1_000; period++) {
      sampleAfter(6, period % 10 == 9 ? 1_000_000 + period : troughWriteCount);
    }
  }

  @Test
  void backlogThatDoublesWithInterruptionsFailsTheChange() throws Exception {
    for (int period = 1; period < 9; period++) {
      sampleAfter(6, 10_000 + period * 2_000L - (period + 1) % 2 * 3_000L);
    }
    assertThatThrownBy(() -> sampleAfter(6, 28_000))
        .hasFieldOrPropertyWithValue("SQLState", "54000");
  }

  private boolean sampleAfter(int seconds, long writeCount)
      throws SQLException, InterruptedException {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
    return trend.sampleBacklog(() -> writeCount);
  }
}
