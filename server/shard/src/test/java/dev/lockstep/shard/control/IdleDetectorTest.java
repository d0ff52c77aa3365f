package dev.lockstep.shard.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleDetectorTest {
  private long nowNanos;

  @Test
  void reportsIdleOnlyAfterTheDelaySinceTheLastActivity() {
    IdleDetector detector = new IdleDetector(() -> nowNanos);
    assertThat(detector.pollIdle()).isFalse();
    nowNanos += IdleDetector.IDLE_DELAY.toNanos();
    assertThat(detector.pollIdle()).isTrue();

    detector.recordActivity();
    assertThat(detector.pollIdle()).isFalse();
    nowNanos += IdleDetector.IDLE_DELAY.toNanos() - 1;
    assertThat(detector.pollIdle()).isFalse();
    nowNanos++;
    assertThat(detector.pollIdle()).isTrue();
  }
}
