package dev.lockstep.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.build.BuildOperation;
import dev.lockstep.simulator.build.BuildSimulation;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BuildSimulationTest {
  @Test
  void readyCopyEqualsItsSourceAfterAnyFault() {
    SeedRunner.Summary summary = SeedRunner.runSeeds(1, 4_000, BuildSimulation::run);
    assertThat(summary.failures())
        .as("replay with bin/simulate --builds --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters().keySet())
        .contains("crash", "source restart", "correction", "corruption")
        .containsAll(Arrays.stream(BuildOperation.values()).map(BuildOperation::name).toList());
  }
}
