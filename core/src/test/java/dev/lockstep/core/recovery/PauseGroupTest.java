package dev.lockstep.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PauseGroupTest {
  @Test
  void pausesTheBusyShardLast() {
    assertThat(
            PauseGroup.computeGroups(Map.of(0, 0.0, 1, 54_000.0, 2, 4000.0, 3, 1700.0, 4, 300.0)))
        .containsExactly(
            new PauseGroup(List.of(0, 4), 4),
            new PauseGroup(List.of(3, 2), 2),
            new PauseGroup(List.of(1), 1));
  }

  @Test
  void pausesEqualShardsTogether() {
    for (double rate : List.of(0.0, 500.0)) {
      assertThat(PauseGroup.computeGroups(Map.of(0, rate, 1, rate, 2, rate)))
          .containsExactly(new PauseGroup(List.of(0, 1, 2), 1));
    }
  }
}
