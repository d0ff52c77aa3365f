package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lockstep.bench.StandardChange;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disk faults of a shard that has no other copy. */
class UnreplicatedShardTest {
  private static final EventTable TABLE = new EventTable("events", 4, 5_000);

  @TempDir Path backupDirectory;
  private TestCluster cluster;
  private LocalNode node;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.startMinimal(1);
    node = cluster.getNode("shard-0");
    node.stop();
    LoadedCluster.runCommand("cp", "-a", node.getDataDirectory(), backupDirectory.resolve("old"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesToServeFromAnEmptyOrOldDisk() throws Exception {
    cluster.getCluster().start();
    WalPosition backupBound = readWitness();
    TABLE.createAndLoad(cluster.getConnection().getOperatorEndpoints());
    await().atMost(LoadedCluster.TIMEOUT).until(() -> !backupBound.isAtLeast(readWitness()));
    node.kill();
    LoadedCluster.runCommand("mv", node.getDataDirectory(), backupDirectory.resolve("current"));

    node.start();
    awaitStatusText("is missing, but writes were acknowledged");
    restoreDisk("old");
    awaitStatusText("ends at");
    assertThatThrownBy(this::countRows).hasMessageContaining("shard 0 lost data");

    restoreDisk("current");
    cluster.getCluster().waitUntilServing();
    assertThat(countRows()).isEqualTo(20_000);
  }

  @Test
  void failsStatementsWhileTheOnlyCopyIsSilent() throws Exception {
    cluster.getCluster().start();
    try (Connection client = cluster.connectToGateway();
        Connection reader = cluster.connectToGateway()) {
      Jdbc.execute(client, "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id)");
      Jdbc.execute(client, "CREATE TABLE first PARTITION OF events FOR VALUES FROM (0) TO (10)");
      Jdbc.execute(client, "INSERT INTO events VALUES (1)");
      client.setNetworkTimeout(Runnable::run, 90_000);
      Jdbc.execute(reader, "SELECT id FROM events");
      node.pause();
      var read =
          new FutureTask<>(
              () -> Jdbc.queryList(reader, "SELECT id FROM events", row -> row.getInt(1)));
      Thread.startVirtualThread(read);
      assertThatThrownBy(() -> Jdbc.execute(client, "INSERT INTO events VALUES (2)"))
          .hasFieldOrPropertyWithValue("SQLState", "40003");
      // The 20 s in which the silence was detected are part of the read's 30 s hold.
      assertThatThrownBy(() -> read.get(25, TimeUnit.SECONDS))
          .cause()
          .hasFieldOrPropertyWithValue("SQLState", "40001");
      assertThatThrownBy(() -> Jdbc.execute(client, "INSERT INTO events VALUES (3)"))
          .hasFieldOrPropertyWithValue("SQLState", "40001")
          .hasMessageContainingAll("not executed within 30 s", "no heartbeat reply");
      node.resume();
      cluster.getCluster().waitUntilServing();
      assertThat(Jdbc.update(client, "INSERT INTO events VALUES (3)")).isOne();
    }
  }

  @Test
  void suspendsAChangeWhileTheDiskIsFull() throws Exception {
    Path disk = node.getDataDirectory();
    var mount =
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", disk.toString());
    assumeTrue(CommandOutput.runProcess(mount).exitCode() == 0, "requires the privilege to mount");
    try {
      LoadedCluster.runCommand("cp", "-aT", backupDirectory.resolve("old"), disk);
      cluster.getCluster().start();
      ClusterConnection connection = cluster.getConnection();
      TABLE.createAndLoad(connection.getOperatorEndpoints());
      try (var traffic =
          new LoadGenerator(
              TABLE, new LoadGenerator.Settings(200, 4, 1), connection.getApplicationEndpoints())) {
        String sql = StandardChange.B.buildStatements(TABLE.name()).getFirst();
        assertThat(
                cluster
                    .runCli(
                        "alter", "--detach", "--id=full", "--max-rows-per-second=200", "-c", sql)
                    .exitCode())
            .isZero();
        LoadedCluster.runCommand(
            "fallocate",
            "-l",
            disk.toFile().getUsableSpace() - (128 << 20),
            disk.resolve("filler"));

        await()
            .atMost(LoadedCluster.TIMEOUT)
            .untilAsserted(
                () ->
                    assertThat(cluster.runCli("status", "full").stdout())
                        .containsPattern("disk space on shard-0: \\d+ MiB are free"));
        assertThat(cluster.runCli("throttle", "full", "0").exitCode()).isZero();
        assertThat(cluster.runCli("status", "full").stdout()).contains("disk space on shard-0");

        Files.delete(disk.resolve("filler"));
        CommandOutput outcome = cluster.runCli("wait", "full");
        assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
        assertThat(traffic.findViolations(connection)).isEmpty();
        assertThat(traffic.describeErrors()).isEmpty();
        assertThat(cluster.runCli("verify").exitCode()).isZero();
      }
    } finally {
      node.kill();
      LoadedCluster.runCommand("umount", "--lazy", disk);
    }
  }

  @Test
  void metadataRecoveryKeepsAPartitionOfAPartlyAppliedCatalog() throws Exception {
    cluster.getCluster().start();
    MetadataClient metadata = cluster.getConnection().metadata();
    try (Connection client = cluster.connectToGateway();
        Connection reader = cluster.connectToShard(0)) {
      Jdbc.execute(client, "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id)");
      Jdbc.execute(client, "CREATE TABLE dropped PARTITION OF events FOR VALUES FROM (0) TO (10)");
      Table table = metadata.query(new Query.GetCatalog()).findTable("events").orElseThrow();
      reader.setAutoCommit(false);
      Jdbc.execute(reader, "TABLE " + Namespaces.getLive(table.tableId()) + ".dropped");
      metadata.execute(
          new CatalogCommand.DropPartition(
              "drop", table.tableId(), table.partitions().getFirst().partitionId()));
      var partition = new CatalogCommand.NewPartition("created", 10, 20, null);
      metadata.execute(
          new CatalogCommand.CreatePartitions("create", table.tableId(), List.of(partition)));
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> Jdbc.execute(client, "INSERT INTO events VALUES (10)"));
      cluster.getCluster().kill();
    }
    LoadedCluster.runCommand("rm", "-r", cluster.getNode("metadata-0").getDataDirectory());
    cluster.getCluster().startNodes(cluster.getCluster().getNodes());

    CommandOutput recovery = cluster.runCli("metadata", "recover");

    assertThat(recovery.exitCode()).as(recovery.stderr()).isZero();
    cluster.getCluster().waitUntilServing();
    assertThat(countRows()).isOne();
  }

  @Test
  void keepsTheRowsOfAPartitionThatLeavesTheCatalogWithoutADropRecord() throws Exception {
    cluster.getCluster().start();
    MetadataClient metadata = cluster.getConnection().metadata();
    try (Connection client = cluster.connectToGateway();
        Connection shard = cluster.connectToShard(0)) {
      Jdbc.execute(client, "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id)");
      Jdbc.execute(client, "CREATE TABLE absent PARTITION OF events FOR VALUES FROM (0) TO (10)");
      Jdbc.execute(client, "CREATE TABLE present PARTITION OF events FOR VALUES FROM (10) TO (20)");
      Jdbc.execute(client, "INSERT INTO events VALUES (0), (10)");
      Table table = metadata.query(new Query.GetCatalog()).findTable("events").orElseThrow();
      String relation = Sql.qualifyName(table.getNamespace(), "absent");

      metadata.execute(
          new CatalogCommand.DropPartition(
              "remove", table.tableId(), table.partitions().getFirst().partitionId(), true));

      awaitStatusText("relation " + relation + " has rows");
      assertThat(Jdbc.queryList(shard, "TABLE " + relation, row -> row.getInt(1)))
          .containsExactly(0);
      Jdbc.execute(shard, "TRUNCATE " + relation);
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .until(() -> !cluster.runCli("cluster", "status").stdout().contains("BLOCKED"));
      assertThat(countRows()).isOne();
    }
  }

  private void restoreDisk(String backupName) throws Exception {
    node.kill();
    LoadedCluster.runCommand("rm", "-r", node.getDataDirectory());
    LoadedCluster.runCommand("mv", backupDirectory.resolve(backupName), node.getDataDirectory());
    node.start();
  }

  private void awaitStatusText(String expected) {
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.runCli("cluster", "status").stdout()).contains(expected));
  }

  private WalPosition readWitness() {
    return cluster
        .getConnection()
        .metadata()
        .query(new Query.GetTopology())
        .getShard(0)
        .replicatedPosition();
  }

  private long countRows() throws SQLException {
    try (Connection connection = cluster.connectToGateway()) {
      return Jdbc.queryOne(connection, "SELECT count(*) FROM events", row -> row.getLong(1));
    }
  }
}
