package dev.lockstep.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.simulator.failover.FailoverSimulation;
import dev.lockstep.simulator.failover.SlowHostSimulation;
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

  @Test
  void replacesOnlySlowAndUnreachablePrimaries() {
    SeedRunner.Summary summary = SeedRunner.runSeeds(1, 600, SlowHostSimulation::run);
    assertThat(summary.failures())
        .as("replay with bin/simulate --slow-hosts --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counters())
        .containsKeys(
            "slow primary",
            "slow disk under bulk work",
            "disk saturated by bulk work",
            "disk stalled in bursts",
            "slightly delayed writes",
            "delayed writes on every host",
            "overloaded shard",
            "stolen processors",
            "saturated machine",
            "overloaded small disks",
            "unreachable primary",
            "cut-off gateway");
  }
}
