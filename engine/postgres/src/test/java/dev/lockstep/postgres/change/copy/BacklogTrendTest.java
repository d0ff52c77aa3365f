package dev.lockstep.postgres.change.copy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BacklogTrendTest {
  private final BacklogTrend trend = new BacklogTrend();

  @Test
  void backlogThatKeepsGrowingFailsTheChange() throws SQLException {
    for (int round = 1; round <= 8; round++) {
      trend.recordRound(round * 1_000_000L, Duration.ofSeconds(10));
    }
    assertThatThrownBy(() -> trend.recordRound(9_000_000, Duration.ofSeconds(10)))
        .hasFieldOrPropertyWithValue("SQLState", "54000");
  }

  @Test
  void burstsThatAreFollowedByAQuickRoundAreTolerated() throws SQLException {
    for (int burst = 0; burst < 100; burst++) {
      trend.recordRound(1_000_000, Duration.ofSeconds(10));
      trend.recordRound(1000, Duration.ofMillis(10));
    }
  }
}
