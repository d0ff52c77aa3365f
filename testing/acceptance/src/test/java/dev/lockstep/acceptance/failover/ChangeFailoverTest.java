package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.bench.StandardChange;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.Sql;
import dev.lockstep.core.failover.StandbyLagPolicy;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.testkit.CommandOutput;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults of the busiest shard's primary in each phase of a change, and of one of its standbys. */
@Tag("slow")
class ChangeFailoverTest extends LoadedClusterTestBase {
  private String changeId;

  @Test
  void commitsAfterAFailoverBeforeBegin() throws Exception {
    try (Connection _ = blockTransitions(shardId)) {
      submitChange();
      awaitPhase(getOtherShardId(), "COPYING");
      primary.kill();
    }
    assertCommitted();
  }

  @Test
  void resumesTheCopyFromItsCheckpoint() throws Exception {
    submitChange("--max-rows-per-second", "200");
    await().atMost(LoadedCluster.TIMEOUT).until(() -> countReadyPartitions() > 0);
    runCli("pause", changeId);
    loaded.awaitNewRows();
    long readyCount = countReadyPartitions();
    loaded.awaitNewRows();
    assertThat(readReport().phase()).isEqualTo(ShardPhase.COPYING);
    primary.kill();
    loaded.awaitFailover(shardId, term);
    await().atMost(LoadedCluster.TIMEOUT).until(() -> countReadyPartitions() >= readyCount);
    runCli("throttle", changeId, "100000");
    runCli("resume", changeId);
    assertCommitted();
  }

  @Test
  void commitsAfterAFailoverOfAReadyShard() throws Exception {
    submitAndAwaitReady();
    primary.kill();
    runCli("cutover", changeId);
    assertCommitted();
  }

  @Test
  void promotedStandbyReplaysTheWritesThatTheOldPrimaryHadOnlyLogged() throws Exception {
    submitAndAwaitReady();
    Change change =
        cluster
            .getConnection()
            .metadata()
            .query(new Query.GetChange(changeId))
            .findFirst()
            .orElseThrow();
    TableLayout layout =
        TableLayout.ofManagedTable(change.tableId(), change.tableName(), change.targetVersion());
    String countMissingRows =
        "SELECT (SELECT count(*) FROM %s) - (SELECT count(*) FROM %s)"
            .formatted(layout.getLiveTable(), layout.getShadowTable());
    try (Connection replayBlocker = cluster.connectToShard(shardId)) {
      replayBlocker.setAutoCommit(false);
      Jdbc.execute(replayBlocker, "LOCK TABLE " + layout.getShadowTable() + " IN SHARE MODE");
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .until(
              () -> Jdbc.queryOne(replayBlocker, countMissingRows, row -> row.getLong(1)),
              missingCount -> missingCount >= 1_000);
      primary.kill();
    }
    loaded.awaitFailover(shardId, term);
    runCli("cutover", changeId);
    assertCommitted();
  }

  @Test
  void commitsAfterAFailoverOfAPreparedShard() throws Exception {
    submitAndAwaitReady();
    try (Connection _ = blockTransitions(getOtherShardId())) {
      runCli("cutover", changeId);
      awaitPhase(shardId, "PREPARED");
      primary.kill();
      loaded.awaitFailover(shardId, term);
      assertThat(readStatus().get("phase").asText()).isEqualTo("VOTING");
    }
    assertCommitted();
  }

  @Test
  void swapsAfterAFailoverThatFollowsTheDecision() throws Exception {
    submitAndAwaitReady();
    try (Connection voteBlocker = blockTransitions(getOtherShardId())) {
      runCli("cutover", changeId);
      awaitPhase(shardId, "PREPARED");
      try (Connection _ = blockTransitions(shardId)) {
        voteBlocker.rollback();
        await().atMost(LoadedCluster.TIMEOUT).until(() -> readStatus().hasNonNull("decided_at"));
        awaitPhase(shardId, "PREPARED");
        primary.kill();
      }
    }
    assertCommitted();
  }

  @Test
  void cleansUpAfterAFailoverThatFollowsTheSwap() throws Exception {
    submitAndAwaitReady();
    Table table = loaded.readTable();
    try (Connection reader = cluster.connectToShard(shardId)) {
      reader.setAutoCommit(false);
      Jdbc.execute(
          reader,
          "SELECT count(*) FROM "
              + Sql.qualifyName(Namespaces.getLive(table.tableId()), table.name()));
      runCli("cutover", changeId);
      awaitPhase(shardId, "COMMITTED");
      primary.kill();
    }
    assertCommitted();
  }

  @Test
  void holdsTheCopyWhileOneStandbyLags() throws Exception {
    String standby = loaded.readPlacement(shardId).listStandbys().getLast();
    try (Connection lagging = connectAsAdmin(cluster.getNode(standby).config());
        Connection writer = cluster.connectToShard(shardId)) {
      Jdbc.execute(lagging, "SELECT pg_wal_replay_pause()");
      try {
        Jdbc.execute(
            writer,
            "SELECT pg_logical_emit_message(true, '', repeat('x', %d))"
                .formatted(2 * StandbyLagPolicy.MIN_LAG_LIMIT_BYTES));
        submitChange();

        ShardReport held =
            await()
                .atMost(LoadedCluster.TIMEOUT)
                .until(
                    this::readReport,
                    report -> Objects.toString(report.waitingFor()).contains("standby"));
        assertThat(held.partitions()).allMatch(partition -> partition.copiedRows() == 0);
        // The standby makes no progress, so it delays the change only until the stall timeout.
        runCli("wait", changeId);
      } finally {
        // Replay may cancel this statement or terminate its session as soon as it resumes.
        await()
            .atMost(LoadedCluster.TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(
                () -> {
                  try (Connection admin = connectAsAdmin(cluster.getNode(standby).config())) {
                    Jdbc.execute(admin, "SELECT pg_wal_replay_resume()");
                  }
                });
      }
    }
    loaded.assertNoViolations();
  }

  @Test
  void waitsWhileTheDiskOfAStandbyIsFull() throws Exception {
    String standbyName = loaded.readPlacement(shardId).listStandbys().getLast();
    LocalNode standby = cluster.getNode(standbyName);
    Path disk = standby.getDataDirectory().resolve("shard-" + shardId);
    standby.kill();
    var mount =
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", disk.toString());
    assumeTrue(CommandOutput.runProcess(mount).exitCode() == 0, "requires the privilege to mount");
    try {
      cluster.getCluster().start();
      cluster.awaitReplicasCaughtUp(LoadedCluster.TIMEOUT);
      submitChange("--postpone", "--max-rows-per-second", "200");
      awaitPhase(shardId, "COPYING");
      long freeBytes = 256 << 20;
      LoadedCluster.runCommand(
          "fallocate", "-l", disk.toFile().getUsableSpace() - freeBytes, disk.resolve("filler"));

      await()
          .atMost(LoadedCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.runCli("status", changeId).stdout())
                      .contains("disk space on " + standbyName));
      assertThat(cluster.runCli("cancel", changeId).exitCode()).isZero();
      assertThat(cluster.runCli("wait", changeId).toString()).contains("ABORTED");
      String sql = StandardChange.B.buildStatements(loaded.readTable().name()).getFirst();
      CommandOutput dryRun = cluster.runCli("alter", "--dry-run", "--json", "-c", sql);
      assertThat(dryRun.exitCode()).as("the free space is below the reserve").isEqualTo(2);
      assertThat(dryRun.parseJson().get("nodes"))
          .filteredOn(node -> node.get("free_bytes").asLong() < 2 * freeBytes)
          .extracting(node -> node.get("node").asText())
          .containsExactly(standbyName);
      loaded.assertNoViolations();
    } finally {
      standby.kill();
      LoadedCluster.runCommand("umount", "--lazy", disk);
    }
  }

  private Connection connectAsAdmin(NodeConfig node) throws SQLException {
    return new PostgresLogin(
            node.host(),
            node.getPostgresPort(shardId),
            PostgresServer.DATABASE,
            PostgresRole.ADMIN.getRoleName(),
            cluster.getConnection().credentials().getPasswords().postgresSuperuser())
        .openConnection();
  }

  private int getOtherShardId() {
    return (shardId + 1) % cluster.getConnection().config().shardCount();
  }

  /** Returns an open transaction that keeps the shard from recording another phase. */
  private Connection blockTransitions(int blockedShardId) throws SQLException {
    Connection connection = cluster.connectToShard(blockedShardId);
    connection.setAutoCommit(false);
    Jdbc.execute(connection, "LOCK TABLE lockstep.change_state IN SHARE MODE");
    return connection;
  }

  private void submitChange(String... options) throws Exception {
    changeId = UUID.randomUUID().toString();
    String sql = String.join(";", StandardChange.B.buildStatements(loaded.readTable().name()));
    runCli(
        Stream.concat(
                Stream.of("alter", "--detach", "--strategy", "copy", "--id", changeId, "-c", sql),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private void submitAndAwaitReady() throws Exception {
    submitChange("--postpone");
    await().atMost(LoadedCluster.TIMEOUT).until(() -> readReport().phase() == ShardPhase.READY);
    awaitPhase(getOtherShardId(), "COPYING");
  }

  /** Waits for the durable phase, in which a READY shard is still COPYING. */
  private void awaitPhase(int observedShardId, String phase) throws SQLException {
    try (Connection connection = cluster.connectToShard(observedShardId)) {
      String sql = "SELECT phase FROM lockstep.change_state WHERE change_id = ?";
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .until(
              () -> Jdbc.queryList(connection, sql, row -> row.getString(1), changeId),
              List.of(phase)::equals);
    }
  }

  private ShardReport readReport() {
    return cluster
        .getConnection()
        .rpcClient()
        .call(
            loaded.awaitPrimary(shardId).config().name(),
            ShardMethods.GET_REPORT,
            new ShardMethods.ReportRequest(shardId, changeId),
            LoadedCluster.TIMEOUT);
  }

  private long countReadyPartitions() {
    return readReport().partitions().stream()
        .filter(partition -> partition.phase() == PartitionPhase.READY)
        .count();
  }

  private JsonNode readStatus() throws Exception {
    return runCli("status", changeId, "--json").parseJson();
  }

  private void assertCommitted() throws Exception {
    runCli("wait", changeId);
    loaded.awaitFailover(shardId, term);
    loaded.assertNoViolations();
  }

  private CommandOutput runCli(String... arguments) throws Exception {
    CommandOutput output = cluster.runCli(arguments);
    assertThat(output.exitCode()).as(output.toString()).isZero();
    return output;
  }
}
