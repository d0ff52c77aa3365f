package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MoveSummary;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Changes of several tables, through the command line and a gateway. */
class MultiTableChangeTest {
  private static final String REWRITE =
      "ALTER TABLE %s DROP marker, ADD marker int GENERATED ALWAYS AS (%d + 0 * id) STORED;";
  private static final String IN_PLACE = "ALTER TABLE %s DROP marker, ADD marker int DEFAULT %d;";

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
  void clientsNeverSeeOneTableNewAndTheOtherOld() throws Exception {
    createTables("shipments", "events");
    try (var clients = new TwoTableClients(fixture.cluster(), "shipments", "events")) {
      clients.waitForMarker(0);
      executeSql(
          "BEGIN;"
              + REWRITE.formatted("shipments", 1)
              + IN_PLACE.formatted("events", 1)
              + "COMMIT");
      clients.waitForMarker(1);
      executeSql(IN_PLACE.formatted("shipments", 2) + IN_PLACE.formatted("events", 2));
      clients.waitForMarker(2);

      fixture.submitCopy(
          "takeover",
          REWRITE.formatted("events", 3) + REWRITE.formatted("shipments", 3),
          "--postpone");
      fixture.waitUntilBlockedOn("takeover", "the cutover command");
      fixture.runCli(0, "cutover", "takeover");
      fixture.forceTakeover();
      fixture.runCli(0, "wait", "takeover");
      clients.waitForMarker(3);

      fixture.runCli(
          0,
          "alter",
          "--id=moves",
          "--relocate=always",
          "-c",
          REWRITE.formatted("shipments", 4) + IN_PLACE.formatted("events", 4));
      clients.waitForMarker(4);

      Set<Integer> expectedIds = clients.stopClients();
      for (String table : List.of("shipments", "events")) {
        assertThat(
                queryGateway("SELECT id FROM " + table + " WHERE id > 0").stream()
                    .map(Integer::valueOf))
            .containsExactlyInAnyOrderElementsOf(expectedIds);
        assertThat(fixture.readStatus("moves").moves())
            .extracting(MoveSummary::partition)
            .anyMatch(name -> name.startsWith(table));
        waitUntilVerified(table);
      }
    }
  }

  @Test
  void rejectedRowOfOneTableAbortsBoth() throws Exception {
    createTables("valid", "invalid");
    assertRefused(
        "ALTER TABLE valid ADD extra int; ALTER TABLE invalid ADD CHECK (id > 0)",
        "23514",
        "table \"invalid\"");
    assertThat(fixture.listColumns("valid")).doesNotContain("extra");
    waitUntilVerified("valid");
    waitUntilVerified("invalid");
  }

  @Test
  void partitionStatementsShareTheOutcomeOfTheirTransaction() throws Exception {
    createTables("left_side", "right_side");
    executeSql("CREATE TABLE version (number int)");
    String sql =
        """
        ALTER TABLE left_side ADD extra int;
        DROP TABLE left_side_0;
        CREATE TABLE left_side_9 PARTITION OF left_side FOR VALUES FROM (9) TO (10);
        ALTER TABLE right_side ADD CHECK (id %s 0);
        CREATE TABLE right_side_9 PARTITION OF right_side FOR VALUES FROM (%d) TO (10);
        INSERT INTO version VALUES (1)
        """;
    String query =
        "SELECT partition_name FROM lockstep.partitions WHERE partition_name ~ 'side_[09]'";

    assertRefused(sql.formatted(">", 9), "23514", "right_side");
    assertRefused(sql.formatted("<", 5), "42P17", "overlap");
    assertRefused(sql.replaceAll("ALTER.*", "").formatted(5), "42P17", "overlap");

    assertThat(queryGateway(query)).containsExactlyInAnyOrder("left_side_0", "right_side_0");
    assertThat(fixture.listColumns("left_side")).doesNotContain("extra");
    assertThat(queryGateway("SELECT number FROM version")).isEmpty();

    executeSql("BEGIN;" + sql.formatted("<", 9) + ";COMMIT");

    assertThat(queryGateway(query))
        .containsExactlyInAnyOrder("left_side_9", "right_side_0", "right_side_9");
    assertThat(
            queryGateway("INSERT INTO left_side (day, id, extra) VALUES (9, 1, 7) RETURNING extra"))
        .containsExactly("7");
    assertThat(queryGateway("SELECT number FROM version")).containsExactly("1");

    executeSql(
        "DROP TABLE left_side_9; DROP TABLE right_side_0; CREATE TABLE left_side_0 PARTITION OF"
            + " left_side FOR VALUES FROM (0) TO (1)");
    assertThat(queryGateway(query)).containsExactlyInAnyOrder("left_side_0", "right_side_9");
    // The new partition needs the bounds of the dropped one.
    executeSql(
        "DROP TABLE left_side_5; CREATE TABLE left_side_9 PARTITION OF left_side FOR VALUES FROM"
            + " (5) TO (10); ALTER TABLE left_side DROP extra");
    assertThat(queryGateway(query))
        .containsExactlyInAnyOrder("left_side_0", "left_side_9", "right_side_9");
    waitUntilVerified("left_side");
    waitUntilVerified("right_side");
  }

  @Test
  void groupHasOneIdStatusAndSetOfControls() throws Exception {
    createTables("orders", "items");
    String sql =
        "ALTER TABLE orders ADD a int; ALTER TABLE items ADD b int; CREATE INDEX ON orders (a)";
    assertThat(fixture.runCli(0, "alter", "--dry-run", "--check-data", "-c", sql).stdout())
        .containsSubsequence(
            "orders", "a integer", "items", "b integer", "disk", "nothing was changed");
    assertThat(
            fixture.runCli(0, "alter", "--dry-run", "--json", "-c", sql).parseJson().get("tables"))
        .hasSize(2);

    fixture.submitCopy("pair", sql, "--postpone");
    ChangeStatus status = fixture.waitUntilBlockedOn("pair", "the cutover command");
    assertThat(status.tables()).containsExactly("orders", "items");
    assertThat(status.statements()).containsExactly(sql.split("; "));
    assertThat(status.progress().shardCounts().values())
        .containsExactly(OperatorFixture.SHARD_COUNT);
    fixture.submitCopy("pair", sql, "--postpone");
    assertThat(
            fixture
                .runCli(
                    2,
                    "alter",
                    "--id=pair",
                    "-c",
                    "ALTER TABLE orders ADD a int; CREATE INDEX ON orders (a)")
                .stderr())
        .contains("already used");
    assertRefused("ALTER TABLE items ADD c int", "55006", "change pair is running");
    assertRefused("DROP TABLE items", "55006", "change pair is running");
    assertThat(
            queryGateway(
                "SELECT id || ':' || \"table\" FROM lockstep.changes WHERE id LIKE 'pair%'"))
        .containsExactly("pair:orders, items");

    fixture.runCli(0, "cancel", "pair");

    assertThat(fixture.readStatus("pair").state()).isEqualTo(ChangeState.ABORTED);
    executeSql("ALTER TABLE items ADD b int; ALTER TABLE orders ADD a int");
    assertThat(
            fixture
                .runCli(0, "history", "--limit=2", "--json")
                .parseJson()
                .findValuesAsText("table"))
        .containsExactly("items, orders", "orders, items");
  }

  @Test
  void indexStatementsReachTheirTables() throws Exception {
    createTables("box", "box_part");
    assertRefused(
        "CREATE INDEX shared ON box (id); CREATE INDEX shared ON box_part (id)", "42P07", "shared");
    executeSql(
        """
        ALTER TABLE box ADD created timestamptz DEFAULT now();
        ALTER TABLE box_part ADD created timestamptz DEFAULT now();
        CREATE INDEX ON box (marker); CREATE INDEX ON box_part (marker); CREATE INDEX named ON box_part (id);
        ALTER INDEX box_part_marker_idx RENAME TO generated; ALTER INDEX named RENAME TO renamed
        """);
    String query =
        "SELECT indexname FROM pg_indexes WHERE tablename IN ('box', 'box_part') AND indexname !~"
            + " 'pkey'";
    assertThat(queryGateway(query))
        .containsExactlyInAnyOrder("box_marker_idx", "generated", "renamed");
    assertThat(queryGateway("SELECT DISTINCT created FROM box"))
        .hasSize(1)
        .isEqualTo(queryGateway("SELECT DISTINCT created FROM box_part"));

    executeSql("DROP INDEX IF EXISTS box_marker_idx, absent, public.generated");

    assertThat(queryGateway(query)).containsExactly("renamed");
  }

  @Test
  void refusesMoreTablesThanTheLimit() throws Exception {
    int limit = ChangeGroup.MAX_TABLE_COUNT;
    executeSql(
        formatForTables(
            "CREATE TABLE many_%d (day int PRIMARY KEY) PARTITION BY RANGE (day)", limit + 1));
    assertRefused(
        formatForTables("ALTER TABLE many_%d ADD extra int", limit + 1),
        "54000",
        "limit for one change is " + limit);
    executeSql(formatForTables("ALTER TABLE many_%d ADD extra int", limit));
    assertThat(fixture.listColumns("many_" + (limit - 1))).contains("extra");
  }

  private static String formatForTables(String format, int tableCount) {
    return IntStream.range(0, tableCount)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(";"));
  }

  private static void createTables(String... tables) throws SQLException {
    for (String table : tables) {
      executeSql(
          "CREATE TABLE %s (day int, id int, marker int DEFAULT 0, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);"
                  .formatted(table)
              + formatForTables(
                  "CREATE TABLE @_%1$d PARTITION OF @ FOR VALUES FROM (%1$d) TO (%1$d + 1)"
                      .replace("@", table),
                  TwoTableClients.DAY_COUNT));
      executeSql(
          formatForTables(
              "INSERT INTO " + table + " (day, id) VALUES (%1$d, -1), (%1$d, -2)",
              TwoTableClients.DAY_COUNT));
    }
  }

  private static void assertRefused(String sql, String expectedState, String expectedText) {
    assertThatThrownBy(() -> executeSql("BEGIN;" + sql + ";COMMIT"))
        .hasMessageContaining(expectedText)
        .hasFieldOrPropertyWithValue("SQLState", expectedState);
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
