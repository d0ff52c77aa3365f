package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetadataRecoveryTest {
  @Test
  void decisionsOutlastEveryMetadataDisk() throws Exception {
    try (ProtocolCluster protocol = new ProtocolCluster(3, 6)) {
      TestCluster cluster = protocol.getCluster();
      protocol.submitChange("committed", "int", RecoveryPolicy.RESUME);
      Change committed = protocol.waitForOutcome("committed", ChangeState.COMMITTED);
      protocol.submitChange("aborted", "int CHECK (day <> 1)", RecoveryPolicy.RESUME);
      Change aborted = protocol.waitForOutcome("aborted", ChangeState.ABORTED);
      assertThat(cluster.runCli("metadata", "recover").stderr()).contains("has a quorum");
      Table expectedTable = protocol.getTable();
      CompletableFuture<String> hit =
          protocol.setBreakpoint(
              protocol.getCoordinators(),
              new Breakpoint(
                  "undecided", "DecideCommit", Breakpoint.Mode.BEFORE, Breakpoint.ANY_SHARD));
      Change undecided = protocol.submitChange("undecided", "int", RecoveryPolicy.RESUME);
      hit.get();

      replaceMetadataDisks(cluster, 5);
      assertThat(cluster.runCli("status", "committed", "--json").parseJson().get("state").asText())
          .isEqualTo("UNKNOWN");
      CommandOutput question = cluster.runCli("metadata", "recover");
      assertThat(question.exitCode()).isEqualTo(2);
      assertThat(question.stderr()).contains("undecided", "--commit", "--abort");
      assertThat(
              cluster
                  .runCli("metadata", "recover", "--abort", "undecided", "--commit", "aborted")
                  .stderr())
          .contains("aborted is not in doubt");
      CommandOutput recovery =
          cluster.runCli("metadata", "recover", "--abort", "undecided", "--json");
      assertThat(recovery.exitCode()).as(recovery.stderr()).isZero();
      protocol.releaseBreakpoints();

      assertThat(recovery.parseJson().get("epoch").asLong()).isGreaterThan(undecided.epoch());
      assertThat(protocol.getTable()).isEqualTo(expectedTable);
      assertThat(protocol.waitForOutcome("committed", ChangeState.COMMITTED).decision())
          .isEqualTo(committed.decision());
      assertThat(protocol.waitForOutcome("aborted", ChangeState.ABORTED).decision())
          .isEqualTo(aborted.decision());
      protocol.assertPromises(protocol.waitForOutcome("undecided", ChangeState.ABORTED));
      assertThat(protocol.submitChange("later", "int", RecoveryPolicy.RESUME).targetVersion())
          .isGreaterThan(undecided.targetVersion());
      protocol.assertPromises(protocol.waitForOutcome("later", ChangeState.COMMITTED));

      assertUnappliedCommitIsRecovered(protocol, "unapplied", 3);
      assertUnappliedCommitIsRecovered(protocol, "unwitnessed", 5, "--commit", "unwitnessed");
      assertTombstoneIsRecoveredFromTheWitnesses(protocol);
      assertGroupIsRecoveredAsOneChange(protocol);
    }
  }

  private static void assertGroupIsRecoveredAsOneChange(ProtocolCluster protocol) throws Exception {
    TestCluster cluster = protocol.getCluster();
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(
          connection,
          """
          CREATE TABLE shipments (day int PRIMARY KEY) PARTITION BY RANGE (day);
          CREATE TABLE shipments_0 PARTITION OF shipments FOR VALUES FROM (0) TO (1)
          """);
    }
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint("group", "DecideCommit", Breakpoint.Mode.BEFORE, Breakpoint.ANY_SHARD));
    String sql = "ALTER TABLE shipments ADD grouped int; ALTER TABLE events ADD grouped int";
    assertThat(cluster.runCli("alter", "--detach", "--id=group", "-c", sql).exitCode()).isZero();
    hit.get();

    replaceMetadataDisks(cluster, 5);
    assertThat(cluster.runCli("metadata", "recover").stderr()).contains("in doubt: group. ");
    recoverMetadata(cluster, "--commit", "group");
    protocol.releaseBreakpoints();

    assertThat(cluster.runCli("wait", "group", "--json").parseJson().get("table").asText())
        .isEqualTo("shipments, events");
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(connection, "SELECT grouped FROM shipments; SELECT grouped FROM events");
    }
  }

  /** All shard nodes are down from before the decision until the metadata disks are lost. */
  private static void assertUnappliedCommitIsRecovered(
      ProtocolCluster protocol, String changeId, int lostDiskCount, String... options)
      throws Exception {
    TestCluster cluster = protocol.getCluster();
    List<String> shardNodes = List.of("shard-0", "shard-1", "shard-2");
    CompletableFuture<String> hit =
        protocol.setBreakpoint(
            protocol.getCoordinators(),
            new Breakpoint(changeId, "DecideCommit", Breakpoint.Mode.BEFORE, Breakpoint.ANY_SHARD));
    protocol.submitChange(changeId, "int", RecoveryPolicy.RESUME);
    hit.get();
    Parallel.forEach(shardNodes, protocol::killNode);
    protocol.releaseBreakpoints();
    protocol.waitForOutcome(changeId, ChangeState.COMMITTED);

    replaceMetadataDisks(cluster, lostDiskCount);
    cluster.startNodes(shardNodes.toArray(String[]::new));
    recoverMetadata(cluster, options);

    protocol.assertPromises(protocol.waitForOutcome(changeId, ChangeState.COMMITTED));
  }

  /** A bare majority writes the tombstone, so the witnesses store the term of a recovered group. */
  private static void assertTombstoneIsRecoveredFromTheWitnesses(ProtocolCluster protocol)
      throws Exception {
    TestCluster cluster = protocol.getCluster();
    Parallel.forEach(List.of("metadata-3", "metadata-4"), protocol::killNode);
    protocol
        .getMetadata()
        .execute(new ChangeCommand.ResolveStatus("tombstone", 0), ProtocolCluster.TIMEOUT);

    replaceMetadataDisks(cluster, 5);
    recoverMetadata(cluster);

    assertThat(protocol.submitChange("tombstone", "int", RecoveryPolicy.RESUME).reason())
        .isEqualTo("never submitted");
  }

  static void recoverMetadata(TestCluster cluster, String... options) throws Exception {
    CommandOutput recovery =
        cluster.runCli(
            Stream.concat(Stream.of("metadata", "recover"), Stream.of(options))
                .toArray(String[]::new));
    assertThat(recovery.exitCode()).as(recovery.stderr()).isZero();
  }

  static void replaceMetadataDisks(TestCluster cluster, int diskCount) throws Exception {
    List<LocalNode> replicas =
        cluster.getCluster().getNodes().stream()
            .filter(node -> node.config().role() == NodeRole.METADATA)
            .limit(diskCount)
            .toList();
    for (LocalNode replica : replicas) {
      replica.kill();
      Files.move(
          replica.getDataDirectory(),
          replica.getDataDirectory().resolveSibling("lost-" + UUID.randomUUID()));
    }
    cluster.getCluster().startNodes(replicas);
  }
}
