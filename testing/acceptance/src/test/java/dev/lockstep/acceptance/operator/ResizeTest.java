package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Grows, rebalances and shrinks a cluster under writes. */
class ResizeTest {
  private OperatorFixture fixture;

  @BeforeEach
  void startCluster() throws Exception {
    fixture =
        new OperatorFixture(
            new TestCluster(
                ClusterLayout.ofLocalNodes(2, Integer.getInteger("replicaCount", 1), 1, 2, 1)));
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void writesAndGeneratedIdsSurviveAddedAndRemovedShards() throws Exception {
    executeSql(
        "CREATE TABLE numbered (day int, unused int, id int, amount int, number serial, countdown"
            + " bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -3 CACHE 5), PRIMARY KEY (day, id))"
            + " PARTITION BY RANGE (day)");
    executeSql(
        "BEGIN; ALTER TABLE numbered DROP unused; CREATE INDEX ON numbered (amount); COMMIT");
    executeSql("CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1");
    executeSql("CREATE TYPE mood AS ENUM ('calm'); CREATE ROLE auditor");
    executeSql("CREATE TABLE typed (day int PRIMARY KEY, value mood) PARTITION BY RANGE (day)");
    createPartition(0, 1);
    createPartition(1, 2);
    createPartition(2, 100);
    ModelWriter writer = new ModelWriter(fixture.cluster(), "numbered", 10_000_000);
    writer.waitForWrites();

    try (PortReservation ports = new PortReservation(6 * NodeConfig.PORT_COUNT)) {
      runWithTakeover("cluster", "add-shards", "--count=1", "--base-port=" + ports.getBasePort());
      assertThat(fixture.runCli(0, "rebalance", "--dry-run").stdout()).contains("to shard 2");
      assertThat(listOwnerIds()).containsExactly("0", "1");
      fixture.runCli(0, "cluster", "rebalance");
      assertThat(listOwnerIds()).containsExactly("0", "1", "2");
      writer.waitForWrites();

      assertThat(fixture.runCli(2, "cluster", "remove-shards", "0").stderr())
          .contains("unpartitioned tables");
      runWithTakeover("cluster", "remove-shards", "1");
      assertThat(listOwnerIds()).containsExactly("0", "2");
      executeSql("ALTER TABLE numbered ADD later bigserial");

      // Shard 3 inherits half of the values that shard 1 generated at first.
      fixture.runCli(
          0,
          "cluster",
          "add-shards",
          "--count=1",
          "--base-port=" + (ports.getBasePort() + 3 * NodeConfig.PORT_COUNT));
      createPartition(100, 101);
      assertThat(listOwnerIds()).containsExactly("0", "2", "3");
      executeSql(
          IntStream.range(0, 201)
              .mapToObj(index -> "(%d, %d)".formatted(index % 2 == 0 ? 100 : index % 3, -index))
              .collect(Collectors.joining(", ", "INSERT INTO numbered (day, id) VALUES ", "")));

      writer.waitForWrites();
      List<String> expectedRows = writer.stopWriting();
      assertThat(queryGateway("SELECT id || '=' || amount FROM numbered WHERE id > 0 ORDER BY id"))
          .isEqualTo(expectedRows);
      for (String column : List.of("number", "countdown", "later")) {
        assertThat(queryGateway("SELECT " + column + " FROM numbered"))
            .as(column)
            .hasSize(expectedRows.size() + 201)
            .doesNotHaveDuplicates();
      }
      assertThat(queryGateway("SELECT increment_by FROM pg_sequences ORDER BY 1"))
          .containsExactly("-3", "1", "1");
      assertThat(queryGateway("SELECT DISTINCT twice(day) FROM numbered WHERE day = 100"))
          .containsExactly("200");
      fixture.runCli(0, "verify");
      fixture.runCli(
          0, "backup", fixture.cluster().getConnection().directory().resolve("backup").toString());
      fixture.close();
    }
  }

  @Test
  void aJoiningShardMissesNoDdlOnSharedObjects() throws Exception {
    executeSql("CREATE TYPE mood AS ENUM ('calm')");
    try (PortReservation ports = new PortReservation(3 * NodeConfig.PORT_COUNT);
        Connection client = fixture.cluster().connectToGateway()) {
      Jdbc.execute(client, "BEGIN; ALTER TYPE mood ADD VALUE 'tense'; SAVEPOINT altered");
      FutureTask<?> command =
          new FutureTask<>(
              () ->
                  fixture.runCli(
                      0,
                      "cluster",
                      "add-shards",
                      "--count=1",
                      "--base-port=" + ports.getBasePort()));
      Thread.startVirtualThread(command);
      String waiterQuery =
          "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = 1937007984 AND NOT"
              + " granted";
      try (Connection source = fixture.cluster().connectToShard(1)) {
        OperatorFixture.POLLING.until(
            () ->
                command.isDone()
                    || !Jdbc.queryList(source, waiterQuery, row -> row.getInt(1)).isEmpty());
      }

      assertThatThrownBy(() -> Jdbc.execute(client, "CREATE ROLE auditor"))
          .hasMessageContaining("add-shards has not finished");
      Jdbc.execute(client, "ROLLBACK TO altered; COMMIT");
      command.get();

      try (Connection shard = fixture.cluster().connectToShard(2)) {
        assertThat(
                Jdbc.<String>queryOne(
                    shard, "SELECT enum_range(NULL::mood)::text", row -> row.getString(1)))
            .isEqualTo("{calm,tense}");
      }
      fixture.close();
    }
  }

  private void runWithTakeover(String... arguments) throws Exception {
    FutureTask<?> command = new FutureTask<>(() -> fixture.runCli(0, arguments));
    long version = readMembershipVersion();
    Thread.startVirtualThread(command);
    OperatorFixture.POLLING.until(() -> command.isDone() || readMembershipVersion() > version);
    var _ = fixture.forceTakeover();
    command.get();
  }

  private long readMembershipVersion() {
    return fixture.cluster().getConnection().metadata().refreshMembership().version();
  }

  private void createPartition(int lowerBound, int upperBound) throws SQLException {
    executeSql(
        "CREATE TABLE numbered_%1$d PARTITION OF numbered FOR VALUES FROM (%1$d) TO (%2$d)"
            .formatted(lowerBound, upperBound));
  }

  private List<String> listOwnerIds() throws SQLException {
    return queryGateway("SELECT DISTINCT shard_id FROM lockstep.partitions ORDER BY 1");
  }

  private void executeSql(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(connection, sql);
    }
  }

  private List<String> queryGateway(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      return Jdbc.queryList(connection, sql, row -> row.getString(1));
    }
  }
}
