package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Operations that fail, block or run long on a real agent, and what an operator sees of them. */
class BlockedChangeTest {
  private static final int ROW_COUNT = 150_000;

  @AutoClose private static OperatorFixture fixture;
  @AutoClose private static Connection gateway;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(1);
    gateway = fixture.cluster().connectToGateway();
    createTable("unrelated");
  }

  @Test
  void failingSwapIsReportedAndDelaysNoOtherTable() throws Exception {
    createTable("failing");
    Jdbc.execute(gateway, "CREATE TABLE unsharded (id int)");
    fixture.submitCopy("failing", "ALTER TABLE failing ADD note text", "--postpone");
    fixture.waitUntilBlockedOn("failing", "the cutover command");
    String retiredNamespace = readLayout("failing").retiredNamespace();
    try (Connection shard = fixture.cluster().connectToShard(0)) {
      Jdbc.execute(shard, "CREATE SCHEMA " + retiredNamespace);
      fixture.runCli(0, "cutover", "failing");
      fixture.runCli(0, "wait", "failing");

      changeUnrelatedTable("during_swap");
      String indexQuery = "SELECT indexname FROM pg_indexes WHERE tablename = ?";
      assertThat(Jdbc.queryList(gateway, indexQuery, row -> row.getString(1), "unrelated"))
          .containsExactly("unrelated_pkey");
      String columnQuery =
          "SELECT count(*) FROM information_schema.columns WHERE table_schema = current_schema()"
              + " AND table_name = '%s' AND column_name = '%s'";
      assertThat(queryNumber(gateway, columnQuery.formatted("unrelated_0", "during_swap"))).isOne();
      try (Statement statement = gateway.createStatement()) {
        // The blocked table's old schema must not be visible.
        statement.setQueryTimeout(1);
        assertThatThrownBy(() -> statement.execute(columnQuery.formatted("failing", "note")))
            .hasMessageContaining("canceling statement");
      }
      assertThat(Jdbc.update(gateway, "INSERT INTO unsharded VALUES (1)")).isEqualTo(1);
      for (String command : List.of("status failing", "cluster status")) {
        assertThat(fixture.runCli(0, command.split(" ", -1)).stdout())
            .contains("shard 0 BLOCKED", "SWAP of failing", retiredNamespace, "already exists");
      }
      assertThat(readEndpoint("health"))
          .contains("failing", "SWAP", "SQLSTATE 42P06")
          .doesNotContain("already exists");
      assertThat(readEndpoint("metrics"))
          .containsPattern("lockstep_shard_blocked_seconds.change_id=.failing.*SWAP.*42P06");

      Jdbc.execute(shard, "DROP SCHEMA " + retiredNamespace);
    }
    assertThat(queryNumber(gateway, "SELECT count(*) FROM failing WHERE note IS NULL"))
        .isEqualTo(ROW_COUNT);
    POLLING.untilAsserted(() -> assertThat(readEndpoint("health")).doesNotContain("failing"));
  }

  @Test
  void beginOutlastsTheShardTimeoutAndATakeover() throws Exception {
    createTable("slow");
    try (Connection shard = fixture.cluster().connectToShard(0)) {
      // Begin waits for this uncommitted row when it writes its own.
      Jdbc.execute(
          shard, "BEGIN; INSERT INTO lockstep.change_state VALUES ('slow', '', false, '{}')");
      fixture.submitCopy("slow", "ALTER TABLE slow ADD note text", "--shard-timeout=5s");

      changeUnrelatedTable("during_begin");
      long epoch = fixture.forceTakeover();
      POLLING
          .during(Duration.ofSeconds(10))
          .until(() -> fixture.readStatus("slow").state() == ChangeState.RUNNING);
      assertThat(fixture.readStatus("slow").waitingFor()).contains("shard 0", "BEGIN");
      Jdbc.execute(shard, "ROLLBACK");

      fixture.runCli(0, "wait", "slow");
      assertThat(
              Jdbc.queryList(
                  shard,
                  "SELECT step_epoch FROM lockstep.step_audit WHERE applied AND change_id = 'slow'"
                      + " AND step = 'Begin'",
                  row -> row.getLong(1)))
          .containsExactly(epoch);
    }
  }

  @Test
  void closedVoteIsWithdrawnAndRepeatedUnderBothStrategies() throws Exception {
    List<String> names = List.of("copy", "in_place");
    for (String name : names) {
      createTable(name);
      fixture.runCli(
          0,
          "alter",
          "--detach",
          "--postpone",
          "--id=" + name,
          "--strategy=" + name.replace('_', '-'),
          "-c",
          "ALTER TABLE %1$s ADD note text; CREATE INDEX ON %1$s (id)".formatted(name));
      fixture.waitUntilBlockedOn(name, "the cutover command");
    }
    try (Connection blocked = fixture.cluster().connectToShard(0);
        Connection other = fixture.cluster().connectToShard(1)) {
      Jdbc.execute(blocked, "BEGIN; LOCK TABLE lockstep.change_state IN SHARE MODE");
      for (String name : names) {
        fixture.runCli(0, "cutover", name);
      }
      POLLING.until(
          () ->
              queryNumber(
                      other,
                      "SELECT count(DISTINCT change_id) FROM lockstep.step_audit WHERE step ="
                          + " 'Withdraw'")
                  == names.size());
      for (String name : names) {
        Jdbc.execute(gateway, "DELETE FROM " + name + " WHERE id <= 3");
      }
    }

    for (String name : names) {
      fixture.runCli(0, "wait", name);
      assertThat(queryNumber(gateway, "SELECT count(*) FROM " + name + " WHERE note IS NULL"))
          .isEqualTo(ROW_COUNT - 3);
    }
  }

  @Test
  void wraparoundVacuumDoesNotBlockTheSwap() throws Exception {
    createTable("vacuumed");
    startWraparoundVacuum("vacuumed");

    fixture.runCli(0, "alter", "-c", "ALTER TABLE vacuumed ADD note text");

    assertThat(queryNumber(gateway, "SELECT count(*) FROM vacuumed WHERE note IS NULL"))
        .isEqualTo(ROW_COUNT);
  }

  @Test
  void wraparoundVacuumDoesNotBlockTruncate() throws Exception {
    createTable("truncated");
    startWraparoundVacuum("truncated");

    try (Connection client = fixture.cluster().connectToGateway()) {
      Jdbc.execute(client, "SET lock_timeout = '15s'; TRUNCATE truncated");
    }

    assertThat(queryNumber(gateway, "SELECT count(*) FROM truncated")).isZero();
  }

  @Test
  void slowCreationOfPartitionsIsAwaitedAndDelaysNoExistingPartition() throws Exception {
    createTable("extended");
    int firstDay = OperatorFixture.SHARD_COUNT;
    int lastDay = 30 * OperatorFixture.SHARD_COUNT;
    String ddl =
        IntStream.rangeClosed(firstDay, lastDay)
            .mapToObj(
                day ->
                    "CREATE TABLE extended_%1$d PARTITION OF extended FOR VALUES FROM (%1$d) TO (%2$d)"
                        .formatted(day, day + 1))
            .collect(Collectors.joining(";"));
    String countQuery = "SELECT count(*) FROM pg_tables WHERE tablename ~ '^extended_'";
    try (Connection shard = fixture.cluster().connectToShard(0);
        Connection creator = fixture.cluster().connectToGateway();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      // Shard 0 takes as long as it would for thousands of partitions.
      Jdbc.execute(
          shard,
          "ALTER TABLE lockstep.managed_partition ADD CONSTRAINT delay"
              + " CHECK (pg_sleep(0.5) IS NOT NULL) NOT VALID");
      Future<Long> countAfterCreation =
          executor.submit(
              () -> {
                Jdbc.execute(creator, ddl);
                return queryNumber(shard, countQuery);
              });
      POLLING.until(() -> queryNumber(shard, countQuery) > 1);

      for (int day = 0; day < firstDay; day++) {
        Jdbc.update(gateway, "INSERT INTO extended VALUES (?, 0)", day);
      }
      long countAfterInserts = queryNumber(shard, countQuery);
      Jdbc.update(gateway, "INSERT INTO extended VALUES (?, 0)", lastDay);
      Jdbc.update(
          gateway, "INSERT INTO extended SELECT generate_series(?, ?), 0", firstDay, lastDay - 1);
      Jdbc.execute(shard, "ALTER TABLE lockstep.managed_partition DROP CONSTRAINT delay");

      long finalCount = queryNumber(shard, countQuery);
      assertAll(
          () -> assertThat(countAfterCreation.get()).isEqualTo(finalCount),
          () -> assertThat(countAfterInserts).isLessThan(finalCount));
      assertThat(queryNumber(gateway, "SELECT count(*) FROM extended WHERE id = 0"))
          .isEqualTo(lastDay + 1);
    }
  }

  @Test
  void validationIsPlannedAndReportedInPlace() throws Exception {
    createTable("validated");
    Jdbc.execute(gateway, "ALTER TABLE validated ADD CONSTRAINT positive CHECK (id > 0) NOT VALID");
    String sql = "ALTER TABLE validated VALIDATE CONSTRAINT positive";

    assertThat(fixture.runCli(0, "alter", "--dry-run", "-c", sql).stdout())
        .containsPattern("strategy +in-place: no row is rewritten");
    assertThat(
            fixture
                .runCli(
                    2,
                    "alter",
                    "--dry-run",
                    "--strategy=in-place",
                    "-c",
                    "ALTER TABLE validated ADD required int NOT NULL")
                .stderr())
        .contains("reads every row");
    fixture.runCli(0, "alter", "--id=validation", "-c", sql);

    assertThat(fixture.readStatus("validation").strategy()).isEqualTo(Strategy.IN_PLACE);
  }

  private static void startWraparoundVacuum(String tableName) throws SQLException {
    try (Connection shard = fixture.cluster().connectToShard(0)) {
      String partition =
          Jdbc.queryOne(
              shard,
              "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relname ~ ?",
              row -> row.getString(1),
              "^" + tableName + "_");
      Jdbc.execute(
          shard,
          """
          ALTER TABLE %s SET (autovacuum_enabled = false, autovacuum_freeze_max_age = 100000,
            autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)
          """
              .formatted(partition));
      Jdbc.execute(
          shard,
          """
          CREATE TEMPORARY TABLE consumed_ids () ON COMMIT DROP;
          DO 'BEGIN FOR i IN 1..110000 LOOP
            BEGIN INSERT INTO consumed_ids DEFAULT VALUES; EXCEPTION WHEN division_by_zero THEN END;
          END LOOP; END'
          """);
      POLLING.until(
          () ->
              queryNumber(
                      shard,
                      "SELECT count(*) FROM pg_stat_activity WHERE query LIKE"
                          + " 'autovacuum%"
                          + tableName
                          + "%wraparound)'")
                  == 1);
    }
  }

  private static void createTable(String name) throws SQLException {
    Jdbc.execute(
        gateway,
        "CREATE TABLE %s (day int, id int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
            .formatted(name));
    for (int day = 0; day < OperatorFixture.SHARD_COUNT; day++) {
      Jdbc.execute(
          gateway,
          "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES FROM (%2$d) TO (%3$d)"
              .formatted(name, day, day + 1));
    }
    Jdbc.execute(
        gateway,
        "INSERT INTO %s SELECT i %% %d, i FROM generate_series(1, %d) i"
            .formatted(name, OperatorFixture.SHARD_COUNT, ROW_COUNT));
  }

  private static void changeUnrelatedTable(String columnName) throws SQLException {
    Jdbc.execute(gateway, "ALTER TABLE unrelated ADD " + columnName + " int");
    assertThat(Jdbc.update(gateway, "UPDATE unrelated SET " + columnName + " = 1 WHERE id <= 3"))
        .isEqualTo(3);
  }

  private static TableLayout readLayout(String changeId) {
    Change change =
        fixture
            .cluster()
            .getConnection()
            .metadata()
            .query(new Query.GetChange(changeId))
            .findFirst()
            .orElseThrow();
    return TableLayout.ofManagedTable(change.tableId(), change.tableName(), change.targetVersion());
  }

  private static String readEndpoint(String path) throws IOException {
    NodeConfig node = fixture.cluster().getNode("shard-0").config();
    try (InputStream body =
        URI.create("http://" + node.host() + ":" + node.getHttpPort() + "/" + path)
            .toURL()
            .openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static long queryNumber(Connection connection, String sql) throws SQLException {
    return Jdbc.queryOne(connection, sql, row -> row.getLong(1));
  }
}
