package dev.lockstep.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.CoordinatorLease;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeoutTrackerTest {
  private final TimeoutTracker tracker = new TimeoutTracker();

  @Test
  void countsTakeoversAndElections() {
    assertThat(observeAgeMillis(0, 1_000, 500)).isEqualTo(500);
    assertThat(observeAgeMillis(2_000, 1_000, 500)).isEqualTo(2_500);
    assertThat(observeAgeMillis(6_000, 1_300, 500)).isEqualTo(6_500);
    assertThat(tracker.getOmittedMillis()).isEqualTo(5_700);
  }

  @Test
  void omitsTheLossOfTheQuorumExceptForTheTimeOfAnElection() {
    observeAgeMillis(0, 1_000, 1_000);
    assertThat(observeAgeMillis(50_000, 2_000, 1_000)).isEqualTo(5_000);
  }

  @Test
  void followsTheQuorumClockAfterItsOwnPause() {
    observeAgeMillis(0, 1_000, 1_000);
    observeAgeMillis(2_000, 1_000, 1_000);
    assertThat(observeAgeMillis(22_000, 21_000, 1_000)).isEqualTo(22_000);
  }

  @Test
  void restartsWhenTheShardWasReachableInBetween() {
    observeAgeMillis(0, 1_000, 1_000);
    assertThat(observeAgeMillis(5_000, 1_600, 1_600)).isZero();
    assertThat(tracker.getOmittedMillis()).isZero();
  }

  private long observeAgeMillis(long nowMillis, long quorumClockMillis, long sinceMillis) {
    var view =
        new CoordinatorView(
            0, CoordinatorLease.NONE, 1, quorumClockMillis, Map.of(0, sinceMillis), List.of());
    return quorumClockMillis
        - tracker.adjustTimers(view, nowMillis).unreachableSinceMillis().get(0);
  }
}
