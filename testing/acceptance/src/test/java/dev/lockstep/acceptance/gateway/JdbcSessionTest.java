package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.wire.BackendType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Sessions, logins and limits, as pgjdbc sees them. */
@Timeout(180)
class JdbcSessionTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  @Test
  void commitsABatchOnAllShardsOrNone() throws Exception {
    try (Connection connection = GATEWAY.createTable("batch");
        PreparedStatement insert = connection.prepareStatement("INSERT INTO batch VALUES (?, ?)")) {
      addRows(insert, 3001);
      assertSqlState("23505", insert::executeBatch);
      Jdbc.execute(connection, "TRUNCATE batch");
      connection.setAutoCommit(false);
      addRows(insert, 3001);
      assertSqlState("23505", insert::executeBatch);
      connection.rollback();
      assertThat(queryText(connection, "SELECT count(*) FROM batch")).isEqualTo("0");
      addRows(insert, 3000);
      assertThat(insert.executeBatch()).hasSize(3000).containsOnly(1);
      connection.commit();
      assertThat(queryText(connection, "SELECT count(*) FROM batch")).isEqualTo("3000");
    }
  }

  private static void addRows(PreparedStatement insert, int rowCount) throws SQLException {
    for (int index = 0; index < rowCount; index++) {
      insert.setInt(1, index * 1001 % 3000);
      insert.setString(2, "note " + index);
      insert.addBatch();
    }
  }

  @Test
  void idleTimeoutEndsOnlyATransactionThatIsIdleOnAllShards() throws Exception {
    try (Connection connection = GATEWAY.createTable("idling");
        Connection other = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          """
          SET idle_in_transaction_session_timeout = '1s';
          BEGIN;
          INSERT INTO idling VALUES (1), (1001), (2001);
          SELECT pg_sleep(2);
          COMMIT
          """);
      Jdbc.execute(connection, "BEGIN; UPDATE idling SET amount = 100");
      // Waits for the row locks of the idle transaction.
      Jdbc.execute(other, "UPDATE idling SET amount = amount + 1");
      assertThat(queryText(other, "SELECT sum(amount) FROM idling")).isEqualTo("3");
      assertSqlState("25P03", () -> Jdbc.execute(connection, "COMMIT"));
    }
  }

  @Test
  void concurrentTablesGetDistinctIndexNames() throws Exception {
    // The generated index names are equal after their truncation to 63 bytes.
    String prefix = "c".repeat(60);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection connection = GATEWAY.openConnection(0)) {
      List<Future<Boolean>> creations = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        String sql =
            "CREATE TABLE " + prefix + index + " (id int PRIMARY KEY) PARTITION BY RANGE (id)";
        creations.add(
            executor.submit(
                () -> {
                  try (Connection creator = GATEWAY.openConnection(0)) {
                    Jdbc.execute(creator, sql);
                    return true;
                  }
                }));
      }
      for (Future<Boolean> creation : creations) {
        creation.get();
      }
      assertThat(
              queryText(
                  connection,
                  "SELECT count(DISTINCT indexname) FROM pg_indexes WHERE tablename ^@ '"
                      + prefix
                      + "'"))
          .isEqualTo("4");
    }
  }

  @Test
  void copiesBinaryRowsOutAndIn() throws Exception {
    try (Connection connection = GATEWAY.createTable("copied")) {
      Jdbc.execute(
          connection,
          "INSERT INTO copied SELECT n, repeat('x', n), n FROM generate_series(0, 2999) AS n");
      var copies = connection.unwrap(PGConnection.class).getCopyAPI();
      ByteArrayOutputStream data = new ByteArrayOutputStream();
      assertThat(copies.copyOut("COPY copied TO STDOUT (FORMAT binary)", data)).isEqualTo(3000);
      Jdbc.execute(connection, "TRUNCATE copied");
      assertThat(
              copies.copyIn(
                  "COPY copied FROM STDIN (FORMAT binary)",
                  new ByteArrayInputStream(data.toByteArray())))
          .isEqualTo(3000);
      assertThat(
              queryText(
                  connection,
                  "SELECT count(*) FROM copied WHERE length(note) = id AND amount = id"))
          .isEqualTo("3000");
    }
  }

  @Test
  void cancelsAWriteThatWaitsForALock() throws Exception {
    try (Connection holder = GATEWAY.createTable("locked");
        Connection waiter = GATEWAY.openConnection(1);
        PreparedStatement update =
            waiter.prepareStatement("UPDATE locked SET amount = 2 WHERE id = 1001")) {
      Jdbc.execute(holder, "INSERT INTO locked VALUES (1001)");
      holder.setAutoCommit(false);
      Jdbc.execute(holder, "UPDATE locked SET amount = 1");
      update.setQueryTimeout(2);
      assertSqlState("57014", update::executeUpdate);
      holder.commit();
      assertThat(queryText(waiter, "SELECT amount FROM locked")).isEqualTo("1");
    }
  }

  @Test
  void isolatesSessionStateBetweenClients() throws Exception {
    try (Connection first = GATEWAY.openConnection(0);
        Connection second = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          first,
          """
          CREATE FUNCTION set_hidden() RETURNS void LANGUAGE plpgsql
            AS $$ BEGIN EXECUTE 'SET bytea_output = escape'; END $$
          """);
      String defaultValue = queryText(second, "SHOW work_mem");
      Jdbc.execute(first, "SET work_mem = '7MB'");
      for (int iteration = 0; iteration < 20; iteration++) {
        assertThat(queryText(first, "SELECT current_setting('work_mem'), set_hidden()"))
            .isEqualTo("7MB");
        assertThat(
                queryText(
                    second,
                    "SELECT current_setting('work_mem') || current_setting('bytea_output')"))
            .isEqualTo(defaultValue + "hex");
      }
      assertSqlState("0A000", () -> Jdbc.execute(first, "SET synchronous_commit = off"));
      assertSqlState(
          "0A000",
          () ->
              Jdbc.execute(
                  first, "SELECT set_config('standard_conforming_strings', 'off', false)"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT setseed(0.42)",
        "SELECT * FROM pg_catalog.setseed(0.42)",
        "SELECT (0.42::float8).setseed",
        "DO $$ BEGIN EXECUTE 'SELECT setseed(0.42)'; END $$",
        "CREATE VIEW seeded AS SELECT setseed(0.42)::text",
        "CREATE FUNCTION set_tenant() RETURNS text RETURN set_config('app.tenant', '7', false)",
        "CREATE PROCEDURE set_zone() LANGUAGE sql AS 'SET TIME ZONE 2'",
        "DO $$ BEGIN PERFORM set_config('app.tenant', '7', false); END $$",
        "DO $$ BEGIN IF true THEN RESET ALL; END IF; END $$"
      })
  void refusesStateThatWouldStayInAPooledConnection(String sql) throws SQLException {
    try (Connection connection = GATEWAY.openConnection(0)) {
      assertSqlState("0A000", () -> Jdbc.execute(connection, sql));
    }
  }

  @Test
  void leavesNoSeedAfterARefusedSetConfig() throws SQLException {
    try (Connection connection = GATEWAY.openConnection(0)) {
      // The lock keeps one shard connection for all statements.
      Jdbc.execute(connection, "SELECT pg_advisory_lock(42)");
      String assignment = "SELECT set_config('seed', '0.42', false)";
      assertSqlState("0A000", () -> Jdbc.execute(connection, assignment));
      String firstValue = queryText(connection, "SELECT random()");
      assertSqlState("0A000", () -> Jdbc.execute(connection, assignment));
      assertThat(queryText(connection, "SELECT random()")).isNotEqualTo(firstValue);
    }
  }

  @Test
  void acceptsARoutineWhoseSettingsEndWithItsTransaction() throws SQLException {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          """
          CREATE TABLE generator AS SELECT 0 AS seed;
          CREATE FUNCTION enter_tenant(label text DEFAULT 'set label') RETURNS text
          LANGUAGE plpgsql SET search_path = public AS $$ BEGIN
            SET LOCAL work_mem = '7MB';
            UPDATE generator SET seed = 1;
            RETURN set_config('app.tenant', concat(7, 0), TRUE);
          END $$
          """);
      assertThat(queryText(connection, "SELECT enter_tenant()")).isEqualTo("70");
    }
  }

  @Test
  void holdsAnAdvisoryLockUntilTheConnectionCloses() throws Exception {
    try (Connection other = GATEWAY.openConnection(1)) {
      try (Connection holder = GATEWAY.openConnection(0)) {
        Jdbc.execute(holder, "SELECT pg_advisory_lock(7)");
        assertSqlState("22012", () -> Jdbc.execute(holder, "SELECT 1 / 0"));
        assertThat(queryText(other, "SELECT pg_try_advisory_lock(7)")).isEqualTo("f");
      }
      await().until(() -> queryText(other, "SELECT pg_try_advisory_lock(7)::text").equals("true"));
    }
  }

  @Test
  void refusesInvalidLogins() {
    SqlEndpoint endpoint = GATEWAY.getEndpoint(0);
    assertSqlState("28P01", () -> endpoint.openConnection(Map.of("password", "wrong")));
    assertSqlState("28P01", () -> endpoint.openConnection(Map.of("user", "unknown")));
    assertSqlState("42704", () -> endpoint.openConnection(Map.of("options", "-c missing=1")));
  }

  @Test
  void refusesAnOversizedStatementAndKeepsTheConnection() throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      String text = "x".repeat(5 << 20);
      assertSqlState("54000", () -> Jdbc.execute(connection, "SELECT '" + text + "'"));
      int length = Jdbc.queryOne(connection, "SELECT length(?)", row -> row.getInt(1), text);
      assertThat(length).isEqualTo(text.length());
    }
  }

  @Test
  void limitsTheMemoryOfPreparedStatements() throws Exception {
    try (ProtocolClient client =
        new ProtocolClient(
            GATEWAY.getEndpoint(1).openConnection(ProtocolClient.DRIVER_PROPERTIES))) {
      String sql = "SELECT 1 --" + "x".repeat(3 << 20);
      for (int index = 0; index < 4; index++) {
        client.sendParse("s" + index, sql).runSync();
      }
      assertThat(client.getTranscript().reversed().get(1)).startsWith("E 53200");
      client.runQueries("DEALLOCATE ALL").sendParse("again", sql).runSync();
      assertThat(client.getTranscript().reversed().get(1)).isEqualTo("1 ");
    }
  }

  @Test
  void holdsAWriteAndAnswersStatusWhileAShardIsDown() throws Exception {
    try (Connection writer = GATEWAY.createTable("held");
        Connection observer = GATEWAY.openConnection(0);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      GATEWAY.getCluster().getNode("shard-0").kill();
      Future<Long> rowCount =
          executor.submit(() -> Jdbc.update(writer, "INSERT INTO held VALUES (1), (1001), (2001)"));
      try {
        assertThat(queryText(observer, "SELECT count(*) FROM lockstep.changes")).isEqualTo("0");
      } finally {
        GATEWAY.getCluster().startNodes("shard-0");
      }
      assertThat(rowCount.get()).isEqualTo(3);
      assertThat(queryText(observer, "SELECT count(*) FROM held")).isEqualTo("3");
    }
  }

  @Test
  void locksRowsOfSeveralShardsUntilCommit() throws Exception {
    try (Connection holder = GATEWAY.createTable("claimed");
        Connection other = GATEWAY.openConnection(1)) {
      Jdbc.execute(holder, "INSERT INTO claimed VALUES (1), (2001)");
      Jdbc.execute(holder, "BEGIN; SELECT * FROM claimed FOR UPDATE");
      String claim = "SELECT id FROM claimed WHERE id = 2001 FOR UPDATE NOWAIT";
      assertSqlState("55P03", () -> queryText(other, claim));
      Jdbc.execute(holder, "COMMIT");
      assertThat(queryText(other, claim)).isEqualTo("2001");
    }
  }

  @Test
  void servesOthersWhileAClientDoesNotReadAResultLargerThanTheHeap() throws Exception {
    try (Connection connection = GATEWAY.createTable("streamed");
        Connection shard = GATEWAY.getCluster().connectToShard(0)) {
      Jdbc.execute(connection, "INSERT INTO streamed SELECT generate_series(0, 2999), 'x'");
      String blockedCount =
          "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'";
      try (ProtocolClient slowClient =
          new ProtocolClient(
              GATEWAY.getEndpoint(0).openConnection(ProtocolClient.DRIVER_PROPERTIES))) {
        slowClient
            .sendQuery("SELECT repeat(note, 1000000) FROM streamed")
            .readUntil(BackendType.ROW_DESCRIPTION);
        await()
            .atMost(Duration.ofMinutes(1))
            .during(Duration.ofSeconds(1))
            .until(() -> queryText(shard, blockedCount).equals("1"));
        assertThat(queryText(connection, "SELECT count(*) FROM streamed")).isEqualTo("3000");
      }
      await().atMost(Duration.ofMinutes(1)).until(() -> queryText(shard, blockedCount).equals("0"));
    }
  }
}
