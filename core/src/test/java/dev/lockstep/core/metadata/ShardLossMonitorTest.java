package dev.lockstep.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.coordinator.ShardLossMonitor;
import dev.lockstep.core.model.ChangeState;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs one monitor against the state machine, on a virtual clock. */
class ShardLossMonitorTest {
  private final MetadataFixture metadata = new MetadataFixture();
  private final ShardLossMonitor monitor = new ShardLossMonitor(() -> 0);
  private long nowMillis;
  private boolean clientReachable = true;

  @BeforeEach
  void submitChange() {
    metadata.apply(metadata.createSubmit("change", "DDL"));
  }

  @Test
  void restartsTheTimeoutWhenTheShardAnswers() {
    runMonitor(40, List.of(1));
    runMonitor(1, List.of());
    assertThat(runMonitor(45, List.of(1))).isEqualTo(ChangeState.RUNNING);
    assertThat(runMonitor(2, List.of(1))).isEqualTo(ChangeState.ABORTED);
    assertThat(metadata.getChange("change").reason())
        .isEqualTo("shard 1 had no reachable primary for 45000 ms");
  }

  @Test
  void runsNoTimeoutWhileTheQuorumReachesNoOtherNode() {
    clientReachable = false;
    assertThat(runMonitor(100, MetadataFixture.SHARD_IDS)).isEqualTo(ChangeState.RUNNING);
    clientReachable = true;
    assertThat(runMonitor(45, MetadataFixture.SHARD_IDS)).isEqualTo(ChangeState.RUNNING);
    assertThat(runMonitor(2, MetadataFixture.SHARD_IDS)).isEqualTo(ChangeState.ABORTED);
  }

  @Test
  void delayedRenewalsDoNotCountTimeTwice() {
    metadata.apply(new LeaseCommand.RenewLease(1, 1, 0, List.of(1)));
    runMonitor(20, List.of(1));
    for (int renewalCount = 2; renewalCount <= 4; renewalCount++) {
      metadata.apply(new LeaseCommand.RenewLease(1, renewalCount, 2_000, List.of(1)));
    }
    assertThat(metadata.getView().quorumClockMillis()).isBetween(18_000L, 20_000L);
  }

  @Test
  void sendsNoProbeWhileTheLeaseIsRenewed() {
    for (int renewalCount = 1; renewalCount <= 60; renewalCount++) {
      metadata.apply(new LeaseCommand.RenewLease(1, renewalCount, 1_000, List.of()));
      assertThat(runMonitor(1, List.of(1))).isEqualTo(ChangeState.RUNNING);
      assertThat(monitor.findProbedChangeId()).isEmpty();
    }
  }

  @Test
  void ignoresProbesFromBeforeItsOwnPause() {
    runMonitor(10, List.of());
    metadata.apply(new LeaseCommand.AdvanceClock(0, 0, List.of(1)));
    assertThat(monitor.observeView(metadata.getView(), nowMillis + 30_000)).isEmpty();
  }

  @Test
  void clockStepAppliesOnce() {
    Command step = new LeaseCommand.AdvanceClock(0, 0, List.of(1));
    assertThat(metadata.apply(step)).isInstanceOf(CommandResult.Accepted.class);
    metadata.assertRejected(step, RejectionCode.INVALID_STATE);
  }

  private ChangeState runMonitor(int seconds, List<Integer> unreachableShardIds) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      if (monitor.findProbedChangeId().isPresent()) {
        monitor.recordRound(
            new ShardLossMonitor.ProbeRound(
                nowMillis, new TreeSet<>(unreachableShardIds), clientReachable));
      }
      monitor.observeView(metadata.getView(), nowMillis).forEach(metadata::apply);
    }
    return metadata.getChange("change").state();
  }
}
