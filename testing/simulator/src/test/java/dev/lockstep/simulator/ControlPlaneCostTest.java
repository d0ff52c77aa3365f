package dev.lockstep.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.simulator.change.ControlPlaneCost;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** All durations here are virtual time, so they do not depend on the machine. */
class ControlPlaneCostTest {
  @Test
  void recordsAreConstantAndMessagesAreLinearInTheShardCount() {
    ControlPlaneCost small = ControlPlaneCost.measureChange(1, 120, OptionalLong.empty());
    ControlPlaneCost large = ControlPlaneCost.measureChange(1, 1_000, OptionalLong.empty());
    System.out.printf("120 shards: %s%n1,000 shards: %s%n", small, large);
    assertThat(large.recordCount()).isEqualTo(small.recordCount()).isEqualTo(8);
    assertThat(large.messageCount() / 1_000.0).isLessThan(1.5 * small.messageCount() / 120);
    assertThat(large.elapsedMillis()).isLessThan(2 * small.elapsedMillis());
  }

  @Test
  void coordinatorCrashAtAnyPointAddsLessThanThreeSeconds() {
    for (int crashMillis = 0; crashMillis < 400; crashMillis += 4) {
      long seed = crashMillis;
      long normalMillis =
          ControlPlaneCost.measureChange(seed, 12, OptionalLong.empty()).elapsedMillis();
      long crashedMillis =
          ControlPlaneCost.measureChange(seed, 12, OptionalLong.of(crashMillis)).elapsedMillis();
      assertThat(crashedMillis - normalMillis)
          .as("crash after %d ms", crashMillis)
          .isLessThan(3_000);
    }
  }
}
