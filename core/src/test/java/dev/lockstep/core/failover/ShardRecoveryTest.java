package dev.lockstep.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ShardPlacement;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ShardRecoveryTest {
  private static final ShardPlacement ELECTED =
      ShardPlacement.createUninitialized(0, List.of("a", "b", "c"));
  private static final ShardPlacement ELECTING = ELECTED.withElection(2);

  @Test
  void majorityThatScansOrReplaysItsWalIsRecovering() {
    assertThat(isRecovering(ELECTING, createStatus(ReplicaState.STARTING, null))).isTrue();
    assertThat(isRecovering(ELECTED, createStatus(ReplicaState.PROMOTING, null))).isTrue();
  }

  @Test
  void stalledElectionFailingReplicaAndMinorityAreNotRecovering() {
    assertThat(isRecovering(ELECTING, createStatus(ReplicaState.DETACHED, null))).isFalse();
    assertThat(isRecovering(ELECTED, createStatus(ReplicaState.PROMOTING, "disk full"))).isFalse();
    assertThat(
            ShardRecovery.isRecovering(
                ELECTED, Map.of("a", createStatus(ReplicaState.PROMOTING, null))))
        .isFalse();
  }

  private static boolean isRecovering(ShardPlacement placement, ReplicaStatus status) {
    return ShardRecovery.isRecovering(
        placement, Map.of("a", status, "b", createStatus(ReplicaState.DETACHED, null)));
  }

  private static ReplicaStatus createStatus(ReplicaState state, @Nullable String problem) {
    return new ReplicaStatus(
        0, 2, state, true, null, false, 0, 0, problem, new ReplicaStatus.Disk(0, true));
  }
}
