package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealMonitorTest {
  private final StealMonitor monitor = new StealMonitor();
  private long busyTicks;
  private long stolenTicks;

  @Test
  void shareIgnoresIdleTimeAndFollowsTheLastSamples() {
    addSamples(5, 400, 1_400);
    assertThat(monitor.getStolenShare()).isBetween(0.74, 0.78);

    addSamples(4, 400, 0);
    assertThat(monitor.getStolenShare()).isZero();
  }

  @Test
  void fewTicksOfAnIdleMachineAreNoEvidence() {
    addSamples(5, 2, 4);

    assertThat(monitor.getStolenShare()).isLessThan(0.1);
  }

  @Test
  void countersOfThisMachineAreReadable() {
    assertThat(ProcessorTimes.readTimes().getBusySeconds()).isPositive();
  }

  private void addSamples(int count, long addedBusyTicks, long addedStolenTicks) {
    for (int index = 0; index < count; index++) {
      busyTicks += addedBusyTicks;
      stolenTicks += addedStolenTicks;
      monitor.addSample(
          ProcessorTimes.parseLine(
              "cpu  %d 0 0 %d 0 0 0 %d 0 0".formatted(busyTicks, 9 * busyTicks, stolenTicks)));
    }
  }
}
