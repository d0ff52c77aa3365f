package dev.lockstep.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.simulator.policy.PolicySimulation;
import org.junit.jupiter.api.Test;

class PolicySimulationTest {
  @Test
  void everyAcknowledgedRowIsInTheTableOrTheArchive() {
    SeedRunner.Summary summary = SeedRunner.runSeeds(1, 200, PolicySimulation::run);

    assertThat(summary.failures())
        .as("replay with bin/simulate --policies --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters().keySet())
        .contains(
            "crash",
            "FinishExpiry",
            "CancelExpiry",
            "limited drop",
            "refused write",
            "reopening",
            "swap of a closed leaf");
  }
}
