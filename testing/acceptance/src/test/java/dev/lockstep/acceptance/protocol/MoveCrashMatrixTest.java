package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Kills a process around each transition of a change that moves partitions, under writes. */
@Tag("slow")
class MoveCrashMatrixTest {
  static final List<Class<?>> TRANSITIONS =
      List.of(Step.Begin.class, CoordinatorCommand.OpenVote.class, Step.HandOff.class);

  private static final int SHARD_COUNT = 3;

  enum Victim {
    COORDINATOR,
    METADATA,
    SOURCE,
    TARGET
  }

  @AutoClose static ProtocolCluster protocol;

  @BeforeAll
  static void startCluster() throws Exception {
    protocol = new ProtocolCluster(SHARD_COUNT, 6);
  }

  static Stream<Arguments> listCrashPoints() {
    return Stream.of(Victim.values())
        .flatMap(
            victim ->
                Stream.concat(
                    TRANSITIONS.stream()
                        .map(transition -> Arguments.of(victim, Breakpoint.Mode.AFTER, transition)),
                    Stream.of(Arguments.of(victim, Breakpoint.Mode.BEFORE, Step.HandOff.class))));
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void moveCommitsWhileAProcessIsDead(Victim victim, Breakpoint.Mode mode, Class<?> transition)
      throws Exception {
    String changeId =
        String.join("_", victim.name(), mode.name(), transition.getSimpleName())
            .toLowerCase(Locale.ROOT);
    CompletableFuture<String> hit = setBreakpoint(changeId, mode, transition);
    Move move = submitChange(changeId);
    String leaseHolder = hit.get();
    String nodeName =
        switch (victim) {
          case COORDINATOR -> leaseHolder;
          case METADATA -> protocol.waitForMetadataLeader();
          case SOURCE -> protocol.waitForPrimary(move.getSourceShardId());
          case TARGET -> protocol.waitForPrimary(move.targetShardId());
        };
    try {
      protocol.killNode(nodeName);
      protocol.releaseBreakpoints();
      protocol.waitForOutcome(changeId, ChangeState.COMMITTED);
    } finally {
      protocol.restartNode(nodeName);
    }
    assertMoved(changeId, move);
  }

  @Test
  void recoveryOfTheMetadataKeepsTheOwnersOfCommittedAndUndecidedMoves() throws Exception {
    assertMoved("recovered", submitChange("recovered"));
    Table expectedTable = protocol.getTable();
    CompletableFuture<String> hit =
        setBreakpoint("undecided", Breakpoint.Mode.BEFORE, Step.HandOff.class);
    submitChange("undecided");
    hit.get();

    MetadataRecoveryTest.replaceMetadataDisks(protocol.getCluster(), 5);
    CommandOutput refusal =
        protocol.getCluster().runCli("metadata", "recover", "--commit", "undecided");
    assertThat(refusal.exitCode()).as("%s", refusal).isNotZero();
    assertThat(refusal.stderr()).contains("never handed off");
    MetadataRecoveryTest.recoverMetadata(protocol.getCluster(), "--abort", "undecided");
    protocol.releaseBreakpoints();

    assertThat(protocol.getTable()).isEqualTo(expectedTable);
    protocol.assertPromises(protocol.waitForOutcome("undecided", ChangeState.ABORTED));
  }

  /** The former primary's PostgreSQL keeps answering the target's connections. */
  @Test
  void moveCommitsWhileTheAgentOfTheSourceIsPaused() throws Exception {
    Move move = submitPostponedMove("paused_source");
    LocalNode node =
        protocol.getCluster().getNode(protocol.waitForPrimary(move.getSourceShardId()));
    String pid = Long.toString(node.findProcess().orElseThrow().pid());
    try {
      assertThat(new ProcessBuilder("sh", "-c", "kill -s STOP $0", pid).start().waitFor()).isZero();
      commitAfterFailover("paused_source", move.getSourceShardId(), node);
    } finally {
      node.resume();
    }
    assertMoved("paused_source", move);
  }

  /** The paused round has locked log entries on the source, which has also cached that primary. */
  @Test
  void moveCommitsWhileTheTargetIsPausedInARound() throws Exception {
    Move move = submitPostponedMove("paused_target");
    TestCluster cluster = protocol.getCluster();
    LocalNode node = cluster.getNode(protocol.waitForPrimary(move.targetShardId()));
    String incomingTable =
        protocol
            .queryShard(
                move.targetShardId(),
                "SELECT oid::regclass FROM pg_class WHERE relname = '%s'"
                    .formatted(move.partition().name()))
            .getFirst();
    CompletableFuture<String> hit =
        setBreakpoint("paused_target", Breakpoint.Mode.BEFORE, Step.HandOff.class);
    runCli("cutover", "paused_target");
    hit.get();
    try (Connection target = cluster.connectToShard(move.targetShardId());
        Connection gateway = cluster.connectToGateway()) {
      // A round that waits for a row lock has read that row's log entry.
      Jdbc.execute(target, "BEGIN; SELECT FROM " + incomingTable + " FOR UPDATE");
      Jdbc.update(
          gateway, "UPDATE events SET id = id WHERE day = ?", move.partition().lowerBound());
      waitForRow(
          move.targetShardId(),
          "SELECT pid FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted");
      protocol.releaseBreakpoints();
      waitForRow(
          move.getSourceShardId(),
          "SELECT step FROM lockstep.step_audit WHERE change_id = 'paused_target' AND step ="
              + " 'Withdraw'");
      node.pause();
      commitAfterFailover("paused_target", move.targetShardId(), node);
    } finally {
      node.resume();
    }
    assertMoved("paused_target", move);
  }

  @Test
  void moveThatIsCancelledWhileItsTargetIsDeadLeavesNoPartition() throws Exception {
    Table expectedTable = protocol.getTable();
    String nodeName = protocol.waitForPrimary(submitPostponedMove("orphaned").targetShardId());
    try {
      protocol.killNode(nodeName);
      protocol.getCluster().runCli("cancel", "orphaned");
    } finally {
      protocol.restartNode(nodeName);
    }
    protocol.waitForOutcome("orphaned", ChangeState.ABORTED);
    assertThat(protocol.getTable()).isEqualTo(expectedTable);
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      waitForRow(
          shardId,
          "SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_namespace WHERE nspname ~"
              + " '^lockstep_t[0-9]+_')");
    }
    ProtocolCluster.awaitCondition().untilAsserted(() -> runCli("verify", "events"));
  }

  private static Move submitPostponedMove(String changeId) throws Exception {
    protocol.waitForFullReplication();
    Partition partition = protocol.getTable().partitions().getFirst();
    int targetShardId = (partition.shardId() + 1) % SHARD_COUNT;
    runCli(
        "move",
        partition.name(),
        "--to=" + targetShardId,
        "--id=" + changeId,
        "--postpone",
        "--detach");
    ProtocolCluster.awaitCondition()
        .until(
            () ->
                protocol
                    .getCluster()
                    .runCli("status", changeId)
                    .stdout()
                    .contains("the cutover command"));
    return protocol
        .getMetadata()
        .query(new Query.GetChange(changeId))
        .findFirst()
        .orElseThrow()
        .plan()
        .moves()
        .getFirst();
  }

  private static void commitAfterFailover(String changeId, int shardId, LocalNode formerPrimary)
      throws Exception {
    ProtocolCluster.awaitCondition()
        .until(() -> !protocol.waitForPrimary(shardId).equals(formerPrimary.config().name()));
    runCli("cutover", changeId);
    protocol.waitForOutcome(changeId, ChangeState.COMMITTED);
  }

  private static void waitForRow(int shardId, String sql) {
    ProtocolCluster.awaitCondition().until(() -> !protocol.queryShard(shardId, sql).isEmpty());
  }

  private static void runCli(String... arguments) throws Exception {
    CommandOutput output = protocol.getCluster().runCli(arguments);
    assertThat(output.exitCode()).as("%s", output).isZero();
  }

  private static CompletableFuture<String> setBreakpoint(
      String changeId, Breakpoint.Mode mode, Class<?> transition) {
    protocol.waitForFullReplication();
    return protocol.setBreakpoint(
        protocol.getCoordinators(),
        new Breakpoint(changeId, transition.getSimpleName(), mode, Breakpoint.ANY_SHARD));
  }

  private static Move submitChange(String changeId) throws InterruptedException {
    return protocol
        .submitDdl(
            changeId,
            "ALTER TABLE events ADD " + changeId + " int DEFAULT 1",
            ChangeOptions.ofStrategy(Strategy.COPY, 0),
            Relocation.ALWAYS)
        .plan()
        .moves()
        .getFirst();
  }

  private static void assertMoved(String changeId, Move move) {
    protocol.assertPromises(protocol.waitForOutcome(changeId, ChangeState.COMMITTED));
    assertThat(protocol.getTable().partitions()).contains(move.getMovedPartition());
  }
}
