package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.bench.StandardChange;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.testkit.CommandOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Kills the busiest shard's primary in each phase of a change, which must still commit. */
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
