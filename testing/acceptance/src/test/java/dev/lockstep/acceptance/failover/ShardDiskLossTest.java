package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.Election;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.testkit.CommandOutput;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardDiskLossTest extends LoadedClusterTestBase {
  @Test
  void rebuildsAPrimaryThatReturnsWithAnEmptyDisk() throws Exception {
    primary.kill();
    LoadedCluster.runCommand("rm", "-r", primary.getDataDirectory());
    primary.start();
    loaded.awaitFailover(shardId, term);
    loaded.assertRecoveredWithoutLoss();
  }

  @Test
  void servesFromTheLastCopyOnlyAfterTheOperatorAcceptsIt() throws Exception {
    List<LocalNode> nodes =
        loaded.readPlacement(shardId).replicas().stream().map(cluster::getNode).toList();
    // With one node down first, the surviving node receives every acknowledged write.
    nodes.get(1).kill();
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .until(
            () ->
                IntStream.range(0, 3)
                    .allMatch(
                        id ->
                            loaded
                                .readPlacement(id)
                                .hasReceivedEveryWrite(nodes.get(2).config().name())));
    loaded.awaitNewRows();
    primary.kill();
    LoadedCluster.runCommand(
        "rm", "-r", primary.getDataDirectory(), nodes.get(1).getDataDirectory());
    cluster.getCluster().startNodes(List.of(primary, nodes.get(1)));
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .until(
            () ->
                cluster
                    .runCli("cluster", "status")
                    .stdout()
                    .contains("accept-data-loss " + shardId));

    CommandOutput report = cluster.runCli("cluster", "accept-data-loss", Integer.toString(shardId));

    assertThat(report.exitCode()).isEqualTo(2);
    assertThat(report.stdout()).contains(nodes.get(2).config().name(), "may be lost");
    assertThat(loaded.readPlacement(shardId).primary()).isNull();
    for (int id : List.of(0, 1, 2)) {
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .until(
              () ->
                  cluster.getConnection().isShardServing(id)
                      || cluster
                              .runCli(
                                  "cluster", "accept-data-loss", Integer.toString(id), "--confirm")
                              .exitCode()
                          == 0);
    }
    loaded.assertRecoveredWithoutLoss();
  }

  @Test
  void recoversLostMetadataAfterEveryNodeRestarted() throws Exception {
    primary.kill();
    loaded.awaitFailover(shardId, term);
    Table expectedTable = loaded.readTable();

    cluster.getCluster().kill();
    List<LocalNode> otherNodes =
        cluster.getCluster().getNodes().stream().filter(node -> !node.equals(primary)).toList();
    for (LocalNode node : otherNodes) {
      if (node.config().role() == NodeRole.METADATA) {
        LoadedCluster.runCommand("rm", "-r", node.getDataDirectory());
      }
    }
    cluster.getCluster().startNodes(otherNodes);
    CommandOutput refusal = cluster.runCli("metadata", "recover");
    cluster.getCluster().startNodes(List.of(primary));
    CommandOutput recovery = cluster.runCli("metadata", "recover");

    assertThat(recovery.exitCode()).as(recovery.stderr()).isZero();
    assertThat(refusal.stderr()).contains("start " + primary.config().name());
    assertThat(loaded.readTable()).isEqualTo(expectedTable);
    loaded.assertRecoveredWithoutLoss();
  }

  @Test
  void electsNobodyWhileOnlyOldCopiesAreUp(@TempDir Path backupDirectory) throws Exception {
    List<String> replicas = loaded.readPlacement(shardId).replicas();
    LocalNode restored = cluster.getNode(replicas.get(1));
    LocalNode lagging = cluster.getNode(replicas.get(2));
    Path backup = backupDirectory.resolve("data");
    lagging.kill();
    restored.kill();
    LoadedCluster.runCommand("cp", "-a", restored.getDataDirectory(), backup);
    restored.start();
    loaded.awaitNewRows();
    WalPosition backupBound = loaded.readPlacement(shardId).replicatedPosition();
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .until(() -> !backupBound.isAtLeast(loaded.readPlacement(shardId).replicatedPosition()));

    primary.kill();
    restored.kill();
    LoadedCluster.runCommand("rm", "-r", restored.getDataDirectory());
    LoadedCluster.runCommand("mv", backup, restored.getDataDirectory());
    cluster.getCluster().startNodes(List.of(restored, lagging));
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .during(Duration.ofMillis(2 * Election.RESTARTED_VOTER_DELAY_MILLIS))
        .until(() -> loaded.readPlacement(shardId).primary() == null);

    primary.start();
    loaded.assertRecoveredWithoutLoss();
  }
}
