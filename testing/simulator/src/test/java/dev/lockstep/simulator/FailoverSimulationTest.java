package dev.lockstep.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.simulator.failover.FailoverSimulation;
import org.junit.jupiter.api.Test;

class FailoverSimulationTest {
  @Test
  void losesNoWriteAndServesNoStaleRead() {
    SeedRunner.Summary summary = SeedRunner.runSeeds(1, 4_000, FailoverSimulation::run);
    assertThat(summary.failures())
        .as("replay with bin/simulate --failover --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters())
        .containsKeys(
            "promoted",
            "rebalanced",
            "disk emptied",
            "disk rolled back",
            "crash",
            "pause",
            "network partition");
  }
}
