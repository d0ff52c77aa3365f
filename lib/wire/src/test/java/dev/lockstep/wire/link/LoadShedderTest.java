package dev.lockstep.wire.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Simulates a queue in steps of one millisecond. */
class LoadShedderTest {
  private final LoadShedder shedder = new LoadShedder("the queue");
  private long nowNanos;
  private int queueLength;

  @Test
  void limitsAnOverloadedQueueWithoutIdlingItsServer() {
    assertThat(simulateQueue(1_000, 20, 10)).isZero();
    assertThat(simulateQueue(10_000, 20, 10)).isPositive();

    assertThat(simulateQueue(10_000, 20, 10)).isEqualTo(100_000);
    assertThat(queueLength).isBetween(2_400, 2_500);
  }

  @Test
  void refusesNothingDuringOrAfterAStall() {
    simulateQueue(2_999, 1, 10);
    assertThat(simulateQueue(5_000, 1, 0)).isZero();
    assertThat(simulateQueue(5_000, 1, 10)).isZero();
  }

  @Test
  void stopsRefusingWhenAnOverloadedQueueStalls() {
    simulateQueue(10_000, 20, 10);
    simulateQueue(1_000, 20, 0);
    assertThat(simulateQueue(5_000, 20, 0)).isZero();
  }

  @Test
  void acceptsABurstAfterTheOverloadHasEnded() {
    simulateQueue(10_000, 20, 10);
    simulateQueue(2_000, 1, 10);
    assertThat(simulateQueue(1, 8_000, 10)).isZero();
  }

  @Test
  void refusesNothingWhileFewRequestsWaitForASlowServer() {
    simulateQueue(1, 255, 0);
    for (int round = 0; round < 200; round++) {
      assertThat(simulateQueue(1, 1, 1)).isZero();
      simulateQueue(50, 0, 0);
    }
  }

  /** Returns the number of refused requests. Both rates are per millisecond. */
  private int simulateQueue(int durationMillis, int arrivalRate, int serviceRate) {
    int refusalCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += 1_000_000;
      for (int index = 0; index < arrivalRate; index++) {
        if (shedder.tryAcceptRequest(nowNanos)) {
          queueLength++;
        } else {
          refusalCount++;
        }
      }
      int departureCount = Math.min(queueLength, serviceRate);
      if (departureCount > 0) {
        queueLength -= departureCount;
        shedder.recordDepartures(departureCount, nowNanos);
      }
    }
    return refusalCount;
  }
}
