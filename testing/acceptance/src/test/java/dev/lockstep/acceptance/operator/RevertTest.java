package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retained changes that DDL alone reverts, through the command line and a gateway. */
class RevertTest {
  private static final String READY = "the revert command or the expiry";

  private static final String QUERY_DEFINITION =
      """
      SELECT concat_ws(' ', column_name, data_type, is_nullable, column_default)
      FROM information_schema.columns WHERE table_name = '@' ORDER BY ordinal_position
      """;

  private static OperatorFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(3);
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void revertKeepsEveryWriteAcrossMovesAFailoverAndATakeover() throws Exception {
    createTable("events");
    List<String> expectedDefinition = readDefinition("events");
    ModelWriter writer = new ModelWriter(fixture.cluster(), "events", 1);
    writer.waitForWrites();
    retainChange(
        "moved",
        "ALTER TABLE events ADD priority int NOT NULL DEFAULT 3, ALTER note SET DEFAULT 'new';"
            + " CREATE INDEX ON events (priority, amount); ALTER TABLE events RENAME note TO"
            + " remark",
        "--relocate=always");
    assertThat(fixture.readStatus("moved").moves()).isNotEmpty();
    assertThatThrownBy(() -> executeSql("ALTER TABLE events ADD other int"))
        .hasFieldOrPropertyWithValue("SQLState", "55006")
        .hasMessageContaining("moved.revert");
    fixture.forceTakeover();
    writer.waitForWrites();
    List<String> expectedRows = new ArrayList<>(writer.stopWriting());

    replacePrimary();
    writer = new ModelWriter(fixture.cluster(), "events", 1_000_000);
    writer.waitForWrites();
    assertThat(fixture.runCli(0, "revert", "moved").stdout())
        .containsSubsequence("moved.revert", "discards column events.priority", "COMMITTED");
    writer.waitForWrites();
    expectedRows.addAll(writer.stopWriting());

    assertThat(queryGateway("SELECT id || '=' || amount FROM events WHERE id > 0 ORDER BY id"))
        .isEqualTo(expectedRows);
    assertThat(readDefinition("events")).isEqualTo(expectedDefinition);
    fixture.runCli(0, "revert", "moved");
    waitUntilVerified("events");
    fixture.waitForPreferredPrimaries();
  }

  @Test
  void droppedColumnAndIndexesAreInvisibleAndReturnWithTheirData(@TempDir Path directory)
      throws Exception {
    createTable("parcels");
    executeSql(
        "CREATE INDEX by_note ON parcels (note); CREATE INDEX by_amount ON parcels (amount)");
    List<String> expectedDefinition = readDefinition("parcels");
    retainChange("hidden", "ALTER TABLE parcels DROP note; DROP INDEX by_amount");
    assertThat(fixture.readStatus("hidden").strategy()).isEqualTo(Strategy.IN_PLACE);
    replacePrimary();

    executeSql(
        "DROP TABLE parcels_5; CREATE TABLE parcels_6 PARTITION OF parcels FOR VALUES FROM (6) TO"
            + " (7)");
    executeSql("INSERT INTO parcels VALUES (6, 1, 10, 20)");
    executeSql("INSERT INTO parcels VALUES (0, 2, 30)");
    executeSql("UPDATE parcels SET amount = 7 WHERE id = -1 AND day = 1");
    assertThat(
            queryGateway("SELECT p::text FROM parcels p WHERE day IN (0, 1, 6) ORDER BY day, id"))
        .containsExactly("(0,-1,0,)", "(0,2,30,)", "(1,-1,7,)", "(6,1,10,20)");
    assertThatThrownBy(() -> executeSql("UPDATE parcels SET amount = NULL WHERE day = 1"))
        .hasFieldOrPropertyWithValue("SQLState", "23502")
        .hasMessageNotContaining("old 1");
    assertThat(queryGateway("SELECT indexname FROM pg_indexes WHERE tablename ~ '^parcels'"))
        .isNotEmpty()
        .allMatch(name -> name.endsWith("_pkey"));
    assertThat(readDefinition("parcels")).noneMatch(line -> line.matches(".*(note|lockstep).*"));
    waitUntilVerified("parcels");
    assertBackupHasDefinition(directory, "parcels");

    fixture.runCli(0, "revert", "hidden.revert");

    assertThat(readDefinition("parcels")).isEqualTo(expectedDefinition);
    assertThat(
            queryGateway("SELECT p::text FROM parcels p WHERE day IN (0, 1, 6) ORDER BY day, id"))
        .containsExactly(
            "(0,-1,\"old 0\",0,)", "(0,2,none,30,)", "(1,-1,\"old 1\",7,)", "(6,1,none,10,20)");
    assertThat(queryGateway("SELECT indexname FROM pg_indexes WHERE tablename = 'parcels_6'"))
        .containsExactlyInAnyOrder("parcels_6_pkey", "parcels_6_note_idx", "parcels_6_amount_idx");
    waitUntilVerified("parcels");
    fixture.waitForPreferredPrimaries();
  }

  @Test
  void sessionSettingRetainsAGroupThatRevertsAsOneChange() throws Exception {
    createTable("orders");
    createTable("items");
    List<String> expectedDefinition = readDefinition("items");
    executeSql(
        "BEGIN; SET LOCAL lockstep.retain = '1 day'; ALTER TABLE orders ADD doubled int GENERATED"
            + " ALWAYS AS (2 * amount) STORED; ALTER TABLE items DROP note, ADD note int; COMMIT");
    String reverseId =
        queryGateway(
                "SELECT id FROM lockstep.changes WHERE \"table\" = 'orders, items' AND state ="
                    + " 'RUNNING'")
            .getFirst();
    ChangeStatus status = fixture.waitUntilBlockedOn(reverseId, READY);
    assertThat(status.retention().remainingSeconds())
        .isBetween(Duration.ofHours(23).toSeconds(), Duration.ofDays(1).toSeconds());
    assertThat(fixture.runCli(0, "revert", "--dry-run", reverseId).stdout())
        .contains("orders.doubled", "items.note");
    assertThat(fixture.runCli(0, "status", reverseId).stdout()).contains("expires", "postponed");

    fixture.runCli(0, "revert", status.retention().retainedId());

    assertThat(fixture.listColumns("orders")).doesNotContain("doubled");
    assertThat(readDefinition("items")).isEqualTo(expectedDefinition);
    assertThat(queryGateway("SELECT note FROM items WHERE day = 2")).containsExactly("old 2");
    waitUntilVerified("orders");
    waitUntilVerified("items");
  }

  @Test
  void expiryAndCancelFreeTheHiddenObjects() throws Exception {
    createTable("scans");
    executeSql("CREATE INDEX scans_amount ON scans (amount)");
    fixture.runCli(0, "alter", "--id=short", "--retain=1s", "-c", "ALTER TABLE scans DROP note");
    assertThat(fixture.waitForStatus("short.revert", ChangeStatus::isFinal).reason())
        .isEqualTo("the retention expired");
    assertThat(fixture.runCli(2, "revert", "short").stderr()).contains("expired");

    retainChange("cancelled", "ALTER TABLE scans DROP weight; DROP INDEX scans_amount");
    fixture.runCli(0, "cancel", "cancelled.revert");

    assertThat(fixture.readStatus("cancelled").state()).isEqualTo(ChangeState.COMMITTED);
    waitUntilVerified("scans");
    try (Connection shard = fixture.cluster().connectToShard(0)) {
      assertThat(
              Jdbc.queryList(
                  shard,
                  "SELECT attname FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE relname ="
                      + " 'scans' AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
                  row -> row.getString(1)))
          .containsExactly("day", "id", "amount");
    }
    fixture.runCli(0, "alter", "--id=plain", "-c", "ALTER TABLE scans ADD note int");
    assertThat(fixture.runCli(2, "revert", "plain").stderr()).contains("without --retain");
  }

  @Test
  void objectsThatCouldRejectAWriteAreNotKeptInPlace() throws Exception {
    createTable("rules");
    executeSql(
        "ALTER TABLE rules ADD CONSTRAINT light CHECK (weight < 100); CREATE INDEX rules_note ON"
            + " rules (note); CREATE INDEX rules_ratio ON rules ((100 / weight))");
    for (String sql :
        List.of(
            "ALTER TABLE rules DROP CONSTRAINT light",
            "ALTER TABLE rules DROP weight",
            "ALTER TABLE rules DROP amount",
            "ALTER TABLE rules ALTER amount DROP NOT NULL",
            "DROP INDEX rules_note",
            "DROP INDEX rules_ratio")) {
      assertThat(
              fixture.runCli(2, "alter", "--retain=1h", "--strategy=in-place", "-c", sql).stderr())
          .as(sql)
          .contains("cannot be retained in place");
    }
    assertThatThrownBy(() -> executeSql("SET lockstep.retain = '-1h'; ALTER TABLE rules ADD a int"))
        .hasFieldOrPropertyWithValue("SQLState", "22023");
  }

  private static void assertBackupHasDefinition(Path directory, String table) throws Exception {
    String backup = directory.resolve("backup").toString();
    fixture.runCli(0, "backup", backup);
    try (TestCluster target = TestCluster.startMinimal(1)) {
      var output = target.runCli("restore", backup);
      assertThat(output.exitCode()).as("%s", output).isZero();
      try (Connection restored = target.connectToGateway()) {
        for (String query :
            List.of(
                QUERY_DEFINITION.replace("@", table),
                "SELECT t::text FROM " + table + " t ORDER BY day, id")) {
          assertThat(Jdbc.queryList(restored, query, row -> row.getString(1)))
              .isEqualTo(queryGateway(query));
        }
      }
    }
  }

  /** Kills the primary of shard 0, and restarts it once a standby has replaced it. */
  private static void replacePrimary() throws Exception {
    TestCluster cluster = fixture.cluster();
    cluster.awaitReplicasCaughtUp(Duration.ofMinutes(2));
    String primary = OperatorFixture.POLLING.until(RevertTest::findPrimary, Objects::nonNull);
    cluster.getNode(primary).kill();
    OperatorFixture.POLLING.until(
        RevertTest::findPrimary, next -> next != null && !next.equals(primary));
    cluster.startNodes(primary);
    cluster.awaitReplicasCaughtUp(Duration.ofMinutes(2));
  }

  private static String findPrimary() {
    var metadata = fixture.cluster().getConnection().metadata();
    return metadata.query(new Query.GetTopology()).getShard(0).primary();
  }

  private static void retainChange(String changeId, String sql, String... options)
      throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("alter", "--retain=1h", "--id", changeId, "-c", sql));
    arguments.addAll(List.of(options));
    fixture.runCli(0, arguments.toArray(String[]::new));
    fixture.waitUntilBlockedOn(changeId + ".revert", READY);
  }

  private static void createTable(String table) throws SQLException {
    executeSql(
        "CREATE TABLE %s (day int, id int, note text DEFAULT 'none', amount int NOT NULL, weight int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)"
            .formatted(table));
    for (int day = 0; day < ModelWriter.DAY_COUNT; day++) {
      executeSql(
          "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES FROM (%2$d) TO (%2$d + 1)"
              .formatted(table, day));
      executeSql("INSERT INTO %1$s VALUES (%2$d, -1, 'old %2$d', 0)".formatted(table, day));
    }
  }

  private static List<String> readDefinition(String table) throws SQLException {
    List<String> lines = new ArrayList<>(queryGateway(QUERY_DEFINITION.replace("@", table)));
    lines.addAll(
        queryGateway(
            "SELECT indexdef FROM pg_indexes WHERE tablename = '" + table + "' ORDER BY 1"));
    return lines;
  }

  private static void executeSql(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(connection, sql);
    }
  }

  private static List<String> queryGateway(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      return Jdbc.queryList(connection, sql, row -> row.getString(1));
    }
  }

  private static void waitUntilVerified(String table) {
    OperatorFixture.POLLING.untilAsserted(() -> fixture.runCli(0, "verify", table));
  }
}
