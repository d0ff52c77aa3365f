package dev.lockstep.shard.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.metadata.ClusterTimeline;
import dev.lockstep.core.model.TimelineEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LossRepairGateTest {
  private final List<TimelineEvent> events = new ArrayList<>();
  private boolean hasQuorum = true;

  @Test
  void requiresTheTimelineUnlessTheServerIsExternal() {
    hasQuorum = false;

    assertThatThrownBy(() -> new LossRepairGate(this::readTimeline, 0, false))
        .hasMessage("no quorum");
    assertThat(new LossRepairGate(this::readTimeline, 0, true).isClosed()).isFalse();
  }

  @Test
  void staysClosedUntilItHasReadTheRepair() {
    addEvent(
        "shard 0, term 2: " + TimelineEvent.DATA_LOSS_TEXT + TimelineEvent.PENDING_REPAIR_TEXT);
    LossRepairGate gate = new LossRepairGate(this::readTimeline, 0, false);
    gate.refreshState();
    addEvent(TimelineEvent.formatRepair(0));
    hasQuorum = false;
    assertThatThrownBy(gate::refreshState).hasMessage("no quorum");
    assertThat(gate.isClosed()).isTrue();

    hasQuorum = true;
    gate.refreshState();
    hasQuorum = false;
    gate.refreshState();
    assertThat(gate.isClosed()).isFalse();
  }

  private void addEvent(String detail) {
    events.add(new TimelineEvent(0, TimelineEvent.Kind.FAILOVER, 1, detail));
  }

  private ClusterTimeline readTimeline() {
    if (!hasQuorum) {
      throw new IllegalStateException("no quorum");
    }
    return new ClusterTimeline(List.copyOf(events));
  }
}
