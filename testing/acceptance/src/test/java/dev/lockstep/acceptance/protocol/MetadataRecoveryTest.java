package dev.lockstep.acceptance.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Table;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

      replaceMetadataDisks(cluster);
      assertThat(cluster.runCli("status", "committed", "--json").parseJson().get("state").asText())
          .isEqualTo("UNKNOWN");
      CommandOutput recovery = cluster.runCli("metadata", "recover", "--json");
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
    }
  }

  private static void replaceMetadataDisks(TestCluster cluster) throws Exception {
    List<LocalNode> replicas =
        cluster.getCluster().getNodes().stream()
            .filter(node -> node.config().role() == NodeRole.METADATA)
            .toList();
    for (LocalNode replica : replicas) {
      replica.kill();
      Files.move(
          replica.getDataDirectory(),
          replica.getDataDirectory().resolveSibling("lost-" + replica.config().name()));
    }
    cluster.getCluster().startNodes(replicas);
  }
}
