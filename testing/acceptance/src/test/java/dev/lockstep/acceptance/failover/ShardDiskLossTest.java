package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.Election;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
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
    acceptDataLoss();
    loaded.assertRecoveredWithoutLoss();
  }

  @Test
  void repeatsTheCommittedChangesThatAnAcceptedCopyLacks() throws Exception {
    executeStatements(
        """
        CREATE TABLE prices (day int PRIMARY KEY, amount int) PARTITION BY RANGE (day);
        CREATE TABLE prices_0 PARTITION OF prices FOR VALUES FROM (0) TO (1);
        CREATE TABLE prices_1 PARTITION OF prices FOR VALUES FROM (1) TO (2);
        CREATE TABLE prices_2 PARTITION OF prices FOR VALUES FROM (2) TO (4)
        """,
        "CREATE TABLE migration (version int)",
        "INSERT INTO prices VALUES (0, 1), (1, 1), (2, 1), (3, -1)");
    cluster.awaitReplicasCaughtUp(LoadedCluster.TIMEOUT);
    assertThat(cluster.runCli("verify", "prices").exitCode()).isZero();
    cluster.getNode("shard-2").kill();
    loaded.awaitNewRows();
    executeStatements(
        "ALTER TABLE prices ALTER amount TYPE int USING amount * 100",
        "BEGIN; INSERT INTO migration VALUES (1); ALTER TABLE prices ADD fee int DEFAULT 7; COMMIT",
        "DELETE FROM prices WHERE day = 3",
        "ALTER TABLE prices ALTER fee TYPE bigint, ADD CONSTRAINT positive CHECK (amount > 0)");

    for (String name : List.of("shard-0", "shard-1")) {
      cluster.getNode(name).kill();
      LoadedCluster.runCommand("rm", "-r", cluster.getNode(name).getDataDirectory());
    }
    cluster.startNodes("shard-0", "shard-1", "shard-2");
    acceptDataLoss();

    loaded.awaitBalanced();
    // The DELETE is lost, so one shard cannot repeat the last change.
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.runCli("cluster", "status").stdout())
                    .containsPattern("BLOCKED.*positive"));
    Table table =
        cluster
            .getConnection()
            .metadata()
            .query(new Query.GetCatalog())
            .findTable("prices")
            .orElseThrow();
    int blockedShardId = table.partitions().getLast().shardId();
    try (Connection shard = cluster.connectToShard(blockedShardId)) {
      Jdbc.execute(shard, "DELETE FROM " + table.getNamespace() + ".prices WHERE day = 3");
    }
    LocalNode blockedNode = loaded.awaitPrimary(blockedShardId);
    blockedNode.kill();
    blockedNode.start();
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.runCli("verify", "prices").stdout()).contains("OK"));
    try (Connection gateway = cluster.connectToGateway()) {
      assertThat(Jdbc.queryList(gateway, "SELECT amount + fee FROM prices", row -> row.getInt(1)))
          .containsExactly(107, 107, 107);
    }
  }

  private void executeStatements(String... statements) throws SQLException {
    try (Connection gateway = cluster.connectToGateway()) {
      for (String statement : statements) {
        Jdbc.execute(gateway, statement);
      }
    }
  }

  private void acceptDataLoss() {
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
