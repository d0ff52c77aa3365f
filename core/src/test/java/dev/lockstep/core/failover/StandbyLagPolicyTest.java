package dev.lockstep.core.failover;

import static dev.lockstep.core.failover.StandbyLagPolicy.CONVERGENCE_WINDOW_MILLIS;
import static dev.lockstep.core.failover.StandbyLagPolicy.MAX_REPLAY_MILLIS;
import static dev.lockstep.core.failover.StandbyLagPolicy.STALL_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.failover.StandbyLagPolicy.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One standby has no lag, and the other follows the rates of the test on a virtual clock. */
class StandbyLagPolicyTest {
  private static final long TICK_MILLIS = 250;
  private static final long MEGABYTE = 1_000_000;

  private final StandbyLagPolicy policy = new StandbyLagPolicy();
  private long nowMillis;
  private long primaryLsn;
  private long replayedLsn;

  @Test
  void delaysUntilTheSlowestStandbyIsWithinTheReplayTime() {
    primaryLsn = 10_000 * MEGABYTE;
    assertThat(measureDelayMillis(200_000, 0, 100)).isEqualTo(100_000 - MAX_REPLAY_MILLIS);
  }

  @Test
  void ignoresAStalledStandbyUntilItAdvances() {
    primaryLsn = 1_000 * MEGABYTE;
    assertThat(measureDelayMillis(120_000, 0, 0)).isEqualTo(STALL_TIMEOUT_MILLIS);
    assertThat(measureDelayMillis(60_000, 0, 100)).isBetween(8_000L, 9_000L);
  }

  @Test
  void permitsBulkWorkHalfOfTheTimeIfClientsOutrunTheStandby() {
    primaryLsn = 1_000 * MEGABYTE;
    assertThat(measureDelayMillis(10 * CONVERGENCE_WINDOW_MILLIS, 30, 20))
        .isEqualTo(5 * CONVERGENCE_WINDOW_MILLIS);
  }

  @Test
  void delaysForALagThatAroseBetweenTwoChanges() {
    assertThat(measureDelayMillis(1_000, 0, 0)).isZero();
    nowMillis += 2 * CONVERGENCE_WINDOW_MILLIS;
    replayedLsn = MEGABYTE;
    primaryLsn = 1_000 * MEGABYTE;
    assertThat(measureDelayMillis(120_000, 0, 0)).isEqualTo(STALL_TIMEOUT_MILLIS);
  }

  private long measureDelayMillis(
      long durationMillis, long writtenMegabytesPerSecond, long replayedMegabytesPerSecond) {
    long delayMillis = 0;
    for (long endMillis = nowMillis + durationMillis;
        nowMillis < endMillis;
        nowMillis += TICK_MILLIS) {
      List<Sample> samples =
          List.of(
              new Sample("fast", primaryLsn, 0),
              new Sample("slow", replayedLsn, primaryLsn - replayedLsn));
      delayMillis += policy.findExcessiveLag(samples, nowMillis).isPresent() ? TICK_MILLIS : 0;
      primaryLsn += writtenMegabytesPerSecond * MEGABYTE * TICK_MILLIS / 1_000;
      replayedLsn =
          Math.min(
              primaryLsn,
              replayedLsn + replayedMegabytesPerSecond * MEGABYTE * TICK_MILLIS / 1_000);
    }
    return delayMillis;
  }
}
