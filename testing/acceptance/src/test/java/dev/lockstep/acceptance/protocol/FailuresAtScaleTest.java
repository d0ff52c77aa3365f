package dev.lockstep.acceptance.protocol;

import static dev.lockstep.acceptance.protocol.Breakpoint.ANY_SHARD;
import static dev.lockstep.acceptance.protocol.ProtocolCluster.awaitCondition;
import static dev.lockstep.cluster.MachineCapacity.FULL_SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.MachineCapacity;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Strategy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The failures that appear only at scale. The property {@code lockstep.shards}, a multiple of 3
 * from 6, overrides the shard count.
 */
@Tag("scale")
class FailuresAtScaleTest {

  private static final int SHARD_COUNT =
      Integer.getInteger(
          "lockstep.shards", Math.max(6, MachineCapacity.selectShardCount(System.out::println)));

  @AutoClose private static ProtocolCluster protocol;

  @BeforeAll
  static void startCluster() throws Exception {
    System.out.printf("Using %d of %d shards.%n", SHARD_COUNT, FULL_SHARD_COUNT);
    protocol = new ProtocolCluster(SHARD_COUNT, 2_000 * SHARD_COUNT / FULL_SHARD_COUNT);
  }

  @AfterEach
  void releaseBreakpoints() {
    protocol.releaseBreakpoints();
  }

  @Test
  void shardWhoseIntentWriteExhaustsItsRetriesIsNeverMarked() throws Exception {
    int lastShardId = SHARD_COUNT - 1;
    var _ =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint("lost_intent", "RecordIntents", Breakpoint.Mode.FAIL, lastShardId));
    protocol.submitChange("lost_intent", "int", RecoveryPolicy.RESUME);
    Change change = protocol.waitForOutcome("lost_intent", ChangeState.ABORTED);

    assertThat(change.reason()).contains("intent write");
    protocol.assertPromises(change);
    List<Integer> markedShardIds =
        IntStream.range(0, SHARD_COUNT)
            .filter(shardId -> listSteps(shardId, "lost_intent", "applied").contains("Begin"))
            .boxed()
            .toList();
    int batchSize = Math.ceilDiv(SHARD_COUNT, 4);
    assertThat(markedShardIds)
        .isNotEmpty()
        .allMatch(shardId -> shardId / batchSize < lastShardId / batchSize);
  }

  /**
   * One leader stops before it requests the votes, and its successor with every yes vote received.
   */
  @Test
  void leaderThatResumesAfterItsSuccessorAbortedIsFenced() throws Exception {
    List<NodeConfig> candidates = new ArrayList<>(protocol.getCoordinators());
    LocalNode beforeVote = pauseLeader(candidates, "paused_before_vote", "Prepare");
    LocalNode beforeDecision = pauseLeader(candidates, "paused_before_decision", "DecideCommit");
    Thread.sleep(Duration.ofSeconds(30));
    beforeVote.resume();
    beforeDecision.resume();
    awaitCondition()
        .untilAsserted(
            () -> {
              protocol.releaseBreakpoints();
              assertThat(beforeVote.getLogFile()).content().contains("rejected: StaleEpoch");
              assertThat(beforeDecision.getLogFile())
                  .content()
                  .contains("command=DecideCommit rejected: STALE_EPOCH");
            });

    IntStream.range(0, SHARD_COUNT)
        .forEach(
            shardId -> {
              awaitCondition()
                  .untilAsserted(
                      () ->
                          assertThat(
                                  listSteps(
                                      shardId,
                                      "paused_before_vote",
                                      "rejection LIKE 'StaleEpoch%'"))
                              .as("shard %d", shardId)
                              .contains("Prepare"));
              assertThat(listSteps(shardId, "paused_before_vote", "applied"))
                  .containsExactly("Begin", "Abort");
            });
    protocol.assertPromises(protocol.waitForOutcome("paused_before_vote", ChangeState.ABORTED));
    protocol.assertPromises(protocol.waitForOutcome("paused_before_decision", ChangeState.ABORTED));
  }

  /**
   * The nodes that fail to restart form whole replica sets, so that their shards cannot fail over.
   */
  @Test
  void shardsAbortCleanlyWhenSomeFailToRestart() throws Exception {
    int restartedCount = SHARD_COUNT - (SHARD_COUNT < FULL_SHARD_COUNT ? 3 : 6);
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint("interrupted", "OpenVote", Breakpoint.Mode.BEFORE, ANY_SHARD));
    protocol.submitChange("interrupted", "int", RecoveryPolicy.RESUME);
    String leaseHolder = hit.get();
    protocol.waitForFullReplication();
    List<LocalNode> nodes =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(index -> protocol.getCluster().getNode("shard-" + index))
            .toList();
    Parallel.forEach(nodes, LocalNode::kill);
    protocol.restartNode(leaseHolder);
    protocol.releaseBreakpoints();
    protocol.getCluster().getCluster().startNodes(nodes.subList(0, restartedCount));

    Change interrupted = protocol.waitForOutcome("interrupted", ChangeState.ABORTED);
    assertThat(interrupted.reason()).contains("had no reachable primary");
    protocol.assertSettled(interrupted, IntStream.range(0, restartedCount));

    // The preflight refuses a change while a shard is down, so this submits the same plan directly.
    protocol
        .getMetadata()
        .execute(
            new ChangeCommand.Submit(
                "retried",
                interrupted.tableId(),
                interrupted.sourceVersion(),
                interrupted.plan(),
                new ChangeOptions(
                    Strategy.COPY,
                    RecoveryPolicy.RESUME,
                    ProtocolCluster.TIMEOUT.toMillis(),
                    ChangeControls.DEFAULT),
                System.currentTimeMillis()));
    protocol.getCluster().getCluster().startNodes(nodes.subList(restartedCount, SHARD_COUNT));
    Change retried = protocol.waitForOutcome("retried", ChangeState.COMMITTED);

    assertThat(retried.targetVersion()).isGreaterThan(interrupted.targetVersion());
    protocol.assertPromises(retried);
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      assertThat(
              protocol.queryShard(
                  shardId,
                  "SELECT change_id || ' ' || step FROM lockstep.step_audit WHERE applied AND"
                      + " change_id IN ('interrupted', 'retried') ORDER BY sequence_number"))
          .as("shard %d", shardId)
          .containsExactly(
              "interrupted Begin",
              "interrupted Abort",
              "retried Begin",
              "retried Prepare",
              "retried Commit");
    }
  }

  /** Sends SIGSTOP to the lease holder at a breakpoint, and waits until a successor has aborted. */
  private static LocalNode pauseLeader(
      List<NodeConfig> candidates, String changeId, String messageType) throws Exception {
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            candidates, new Breakpoint(changeId, messageType, Breakpoint.Mode.BEFORE, ANY_SHARD));
    protocol.submitChange(changeId, "int", RecoveryPolicy.ABORT);
    LocalNode leader = protocol.getCluster().getNode(hit.get());
    leader.pause();
    candidates.remove(leader.config());
    protocol.assertSettled(
        protocol.waitForOutcome(changeId, ChangeState.ABORTED), IntStream.range(0, SHARD_COUNT));
    return leader;
  }

  private static List<String> listSteps(int shardId, String changeId, String condition) {
    return protocol.queryShard(
        shardId,
        "SELECT step FROM lockstep.step_audit WHERE change_id = '%s' AND %s ORDER BY sequence_number"
            .formatted(changeId, condition));
  }
}
