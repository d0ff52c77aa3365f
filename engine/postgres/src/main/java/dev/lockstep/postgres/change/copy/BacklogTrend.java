package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import java.sql.SQLException;
import java.time.Duration;

/** Detects a replay that does not converge. Not thread-safe. */
final class BacklogTrend {
  private static final Duration SLOW_ROUND_TIME = Duration.ofSeconds(5);
  private static final int MAX_GROWING_ROUND_COUNT = 8;

  private long previousEntryCount;
  private int growingRoundCount;

  /**
   * Records one replay of the whole backlog.
   *
   * @throws SQLException with state 54000 if the backlog grew too often since the last quick round
   */
  void recordRound(long entryCount, Duration duration) throws SQLException {
    if (duration.compareTo(SLOW_ROUND_TIME) <= 0) {
      growingRoundCount = 0;
    } else if (entryCount >= previousEntryCount) {
      growingRoundCount++;
    }
    previousEntryCount = entryCount;
    if (growingRoundCount > MAX_GROWING_ROUND_COUNT) {
      throw new SQLException(
          "client writes arrive faster than they can be replayed: the backlog grew to %d entries"
              .formatted(entryCount),
          SqlState.PROGRAM_LIMIT_EXCEEDED);
    }
  }
}
