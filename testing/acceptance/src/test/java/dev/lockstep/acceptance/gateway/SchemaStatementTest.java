package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static dev.lockstep.postgres.change.OpenBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import liquibase.command.CommandScope;
import org.assertj.core.data.Percentage;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL through a gateway, and its effect on the sessions of another gateway. */
@Timeout(180)
class SchemaStatementTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  /** The waiter's snapshot delays the index build, for which the holder of its lock waits. */
  @ParameterizedTest
  @CsvSource({"true, pg_advisory_lock", "false, pg_advisory_lock", "false, pg_advisory_xact_lock"})
  void secondMigratorWaitsForTheIndexOfTheFirst(boolean autoCommit, String lockFunction)
      throws Exception {
    String table = lockFunction.substring(3) + "_" + autoCommit;
    try (Connection holder = GATEWAY.createTable(table);
        Connection waiter = GATEWAY.openConnection(1);
        Connection shard = GATEWAY.getCluster().connectToShard(0)) {
      Jdbc.execute(holder, "INSERT INTO " + table + " SELECT generate_series(0, 2999)");
      Jdbc.execute(holder, "SELECT pg_advisory_lock(4242)");
      waiter.setAutoCommit(autoCommit);
      FutureTask<String> lock =
          new FutureTask<>(() -> queryText(waiter, "SELECT " + lockFunction + "(4242)"));
      Thread.startVirtualThread(lock);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  queryText(
                          shard, "SELECT count(*) FROM pg_locks WHERE objid = 4242 AND NOT granted")
                      .equals("1"));
      try (var statement = holder.createStatement()) {
        statement.setQueryTimeout(60);
        statement.execute("CREATE INDEX ON " + table + " (amount)");
      }
      assertThat(lock).isNotDone();
      Jdbc.execute(holder, "SELECT pg_advisory_unlock(4242)");
      lock.get(1, TimeUnit.MINUTES);
      assertThat(queryText(holder, "SELECT pg_try_advisory_lock(4242)")).isEqualTo("f");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rewidened | ALTER TABLE @ ALTER amount DROP DEFAULT
          recopied  | ALTER TABLE @ ALTER amount TYPE bigint
          """)
  void movesASequenceToTheColumnThatReplacesItsOwner(String name, String otherStatement)
      throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection, GatewayFixture.getTableDdl(name).replace("note text", "number serial"));
      runMigration(connection, name, "ALTER TABLE @ ADD wide bigint");
      Jdbc.execute(connection, "INSERT INTO " + name + " (id) VALUES (0), (1000), (2000)");
      Jdbc.execute(connection, "UPDATE " + name + " SET wide = number");

      runMigration(
          connection,
          name,
          "ALTER SEQUENCE @_number_seq OWNED BY public.@.wide; ALTER SEQUENCE @_number_seq AS"
              + " bigint; ALTER TABLE @ ALTER wide SET DEFAULT nextval('@_number_seq'); ALTER TABLE"
              + " @ DROP number; ALTER TABLE @ RENAME wide TO number; "
              + otherStatement);

      Jdbc.execute(connection, "INSERT INTO " + name + " (id) VALUES (1), (1001), (2001)");
      assertThat(queryText(connection, "SELECT count(DISTINCT number) FROM " + name))
          .isEqualTo("6");
      assertThat(queryText(connection, "SELECT pg_get_serial_sequence('" + name + "', 'number')"))
          .endsWith("." + name + "_number_seq");
      assertThat(GATEWAY.getCluster().runCli("verify", name).stdout()).contains("OK");
      assertSqlState(
          "0A000",
          () ->
              Jdbc.execute(connection, "ALTER SEQUENCE " + name + "_number_seq OWNED BY other.id"));
    }
  }

  @Test
  void databaseSizeIsTheSumOfAllShards() throws Exception {
    long totalBytes = 0;
    for (int shardId = 0; shardId < 3; shardId++) {
      try (Connection shard = GATEWAY.getCluster().connectToShard(shardId)) {
        totalBytes +=
            Long.parseLong(queryText(shard, "SELECT pg_database_size(current_database())"));
      }
    }
    try (Connection connection = GATEWAY.openConnection(0)) {
      for (String query :
          List.of(
              "SELECT pg_database_size(current_database())",
              "SELECT pg_catalog.pg_database_size('lockstep')",
              "SELECT pg_database_size(d.oid) FROM pg_database d WHERE datname = 'lockstep'")) {
        assertThat(Jdbc.<Long>queryOne(connection, query, row -> row.getLong("pg_database_size")))
            .isCloseTo(totalBytes, Percentage.withPercentage(10));
      }
    }
  }

  @Test
  void alterRefusesAFileWithANulByte(@TempDir Path directory) throws Exception {
    GATEWAY.createTable("nul").close();
    Path file =
        Files.writeString(
            directory.resolve("ddl.sql"), "ALTER TABLE nul ADD c text DEFAULT 'a\0b'");
    assertThat(GATEWAY.getCluster().runCli("alter", "-f", file.toString()).stderr())
        .contains("NUL character");
  }

  @Test
  void runsATransactionBlockAsOneChange() throws Exception {
    try (Connection connection = GATEWAY.createTable("block");
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; ALTER TABLE block ADD discarded int; ROLLBACK");
      statement.execute("BEGIN; ALTER TABLE block ADD extra int");
      assertSqlState("0A000", () -> statement.execute("SELECT * FROM block"));
      statement.execute("ROLLBACK");
      statement.execute(
          "BEGIN; ALTER TABLE block ADD extra int DEFAULT 5; CREATE INDEX block_extra ON block"
              + " (extra)");
      statement.execute("COMMIT");
      assertThat(
              Jdbc.queryList(
                  connection,
                  "SELECT 'change id: ' || id FROM lockstep.changes WHERE \"table\" = 'block' AND"
                      + " state = 'COMMITTED' AND cardinality(statements) = 2",
                  row -> row.getString(1)))
          .containsExactly(statement.getWarnings().getMessage());
      assertThat(queryText(connection, "INSERT INTO block VALUES (1) RETURNING block::text"))
          .isEqualTo("(1,,0,5)");
      statement.execute("DROP INDEX block_extra");
      assertSqlState("42704", () -> statement.execute("DROP INDEX block_extra"));
    }
  }

  @Test
  void refusesDependentObjectsOfAShardedTableAndNamesTheAlternative() throws Exception {
    Map<String, String> expectedTexts =
        Map.of(
            "CREATE OR REPLACE VIEW base_ids AS SELECT id FROM base",
            "WITH clause",
            "CREATE MATERIALIZED VIEW base_ids AS SELECT id FROM base",
            "WITH clause",
            "CREATE TRIGGER skip BEFORE UPDATE ON base FOR EACH STATEMENT EXECUTE FUNCTION"
                + " suppress_redundant_updates_trigger()",
            "FOR EACH ROW",
            "CREATE POLICY positive ON base USING (id > 0)",
            "login reader",
            "ALTER TABLE base ENABLE ROW LEVEL SECURITY",
            "is not supported",
            "CREATE STATISTICS correlation ON id, amount FROM base",
            "index on the expression",
            "ALTER TABLE base ADD FOREIGN KEY (amount) REFERENCES base_code",
            "Use an enum",
            "CREATE TABLE coded (id int PRIMARY KEY, code int REFERENCES base_code) PARTITION BY"
                + " RANGE (id)",
            "Use an enum");
    try (Connection connection = GATEWAY.createTable("base")) {
      Jdbc.execute(connection, "CREATE TABLE base_code (code int PRIMARY KEY)");
      expectedTexts.forEach(
          (sql, expectedText) ->
              assertThatThrownBy(() -> Jdbc.execute(connection, sql), "%s", sql)
                  .hasFieldOrPropertyWithValue("SQLState", "0A000")
                  .hasMessageContaining(expectedText));
      assertThat(
              queryText(
                  connection, "SELECT count(*) FROM lockstep.changes WHERE \"table\" = 'base'"))
          .isEqualTo("0");
    }
  }

  @Test
  void refusesASecondChangeAndCreatesAPartitionDuringTheFirst() throws Exception {
    try (Connection connection = GATEWAY.createTable("busy")) {
      TestCluster cluster = GATEWAY.getCluster();
      assertThat(
              cluster
                  .runCli(
                      "alter",
                      "--id",
                      "first-change",
                      "--detach",
                      "--postpone",
                      "-c",
                      "ALTER TABLE busy ALTER amount TYPE bigint")
                  .exitCode())
          .isZero();
      assertSqlState("55006", () -> Jdbc.execute(connection, "ALTER TABLE busy ADD extra int"));
      assertSqlState("55006", () -> Jdbc.execute(connection, "REINDEX TABLE busy"));
      Jdbc.execute(
          connection,
          "CREATE TABLE busy_3 PARTITION OF busy FOR VALUES FROM (3000) TO (4000); INSERT INTO busy"
              + " VALUES (3000)");
      cluster.runCli("cutover", "first-change");
      assertThat(cluster.runCli("wait", "first-change").exitCode()).isZero();
      assertThat(queryText(connection, "SELECT pg_typeof(amount) FROM busy WHERE id = 3000"))
          .isEqualTo("bigint");
    }
  }

  @Test
  void cancelsAChangeOnACancelRequestButNotOnADisconnect() throws Exception {
    String alter = "ALTER TABLE cancelled ALTER amount TYPE bigint";
    try (Connection observer = GATEWAY.createTable("cancelled");
        Connection shard = GATEWAY.getCluster().connectToShard(1);
        Connection operator = GATEWAY.openConnection(1);
        var statement = operator.createStatement()) {
      // The lock keeps the shard from installing its triggers, so the change cannot end.
      String table =
          queryText(shard, "SELECT oid::regclass FROM pg_class WHERE relname = 'cancelled'");
      Jdbc.execute(shard, "BEGIN; LOCK " + table + " IN SHARE UPDATE EXCLUSIVE MODE");
      var cancelled =
          CompletableFuture.runAsync(() -> assertSqlState("57014", () -> statement.execute(alter)));
      awaitChangePhases(observer, "RUNNING COPYING");
      statement.cancel();
      cancelled.join();
      var disconnected =
          CompletableFuture.runAsync(() -> assertThatThrownBy(() -> statement.execute(alter)));
      awaitChangePhases(observer, "ABORTED \\w+,RUNNING \\w+");
      operator.abort(Runnable::run);
      disconnected.join();
      Jdbc.execute(shard, "ROLLBACK");
      awaitChangePhases(observer, "ABORTED \\w+,COMMITTED FINISHED");
    }
  }

  /** The lock delays the DDL on shard 1 until the gateway is dead. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          widened  | 1 | BEGIN; ALTER TABLE widened ALTER amount TYPE bigint; %s; COMMIT
          scripted | 1 | ALTER TABLE scripted ALTER amount TYPE bigint; %s
          checked  | 0 | BEGIN; %s; ALTER TABLE checked ALTER note TYPE int USING note::int; COMMIT
          dropped  | 1 | BEGIN; DROP TABLE dropped; %s; COMMIT
          """)
  void givesAVersionRowTheOutcomeOfItsDdlAfterAGatewayCrash(
      String name, String expectedRowCount, String script) throws Exception {
    TestCluster cluster = GATEWAY.getCluster();
    try (Connection observer = GATEWAY.createTable(name);
        Connection shard = cluster.connectToShard(1);
        Connection operator = GATEWAY.openConnection(1)) {
      Jdbc.execute(
          observer,
          "CREATE TABLE %1$s_version (version int); INSERT INTO %1$s VALUES (1, 'x'), (1001, 'x'), (2001, 'x')"
              .formatted(name));
      Jdbc.execute(
          observer,
          "DELETE FROM %s WHERE id <> %s"
              .formatted(name, queryText(shard, "SELECT id FROM " + findShardName(shard, name))));
      if (script.contains("DROP")) {
        GatewayFixture.stallDrops(shard);
      } else {
        Jdbc.execute(
            shard, "BEGIN; LOCK " + findShardName(shard, name) + " IN SHARE UPDATE EXCLUSIVE MODE");
      }
      var migration =
          CompletableFuture.runAsync(
              () ->
                  assertThatThrownBy(
                          () ->
                              Jdbc.execute(
                                  operator,
                                  script.formatted("INSERT INTO " + name + "_version VALUES (2)")))
                      .isInstanceOf(SQLException.class));
      await().atMost(Duration.ofMinutes(1)).until(() -> hasSubmittedDdl(name));
      cluster.getNode("gateway-1").kill();
      migration.join();
      Jdbc.execute(shard, "ROLLBACK");
      cluster.startNodes("gateway-1");

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  cluster
                      .getConnection()
                      .readFromPrimary(
                          0, home -> queryText(home, "SELECT count(*) FROM pg_prepared_xacts")),
              "0"::equals);
      assertThat(queryText(observer, "SELECT count(*) FROM " + name + "_version"))
          .isEqualTo(expectedRowCount);
      assertThat(
              queryText(
                  observer,
                  "SELECT 1 - count(*) FROM information_schema.columns WHERE column_name = 'amount'"
                      + " AND data_type = 'integer' AND table_name = '"
                      + name
                      + "'"))
          .isEqualTo(expectedRowCount);
    }
  }

  private static String findShardName(Connection shard, String name) throws SQLException {
    return queryText(shard, "SELECT oid::regclass FROM pg_class WHERE relname = '" + name + "'");
  }

  private static boolean hasSubmittedDdl(String name) {
    var metadata = GATEWAY.getCluster().getConnection().metadata();
    return metadata.query(new Query.GetCatalog()).tables().stream()
            .noneMatch(table -> table.name().equals(name))
        || metadata.query(new Query.ListChanges(1)).changes().stream()
            .anyMatch(change -> change.tableName().equals(name));
  }

  @Test
  void commitsAVersionRowOnlyWithItsDdl() throws Exception {
    String script = "BEGIN; %s; INSERT INTO applied_version VALUES (%d); COMMIT";
    try (Connection connection = GATEWAY.createTable("versioned")) {
      Jdbc.execute(
          connection,
          "CREATE TABLE applied_version (version int UNIQUE DEFERRABLE INITIALLY DEFERRED)");
      String partition =
          "CREATE TABLE IF NOT EXISTS versioned_%d PARTITION OF versioned FOR VALUES FROM (0) TO"
              + " (1)";
      Jdbc.execute(connection, script.formatted("ALTER TABLE versioned ADD first int", 1));
      Jdbc.execute(connection, script.formatted(partition.formatted(0), 2));
      assertSqlState(
          "42P17", () -> Jdbc.execute(connection, script.formatted(partition.formatted(9), 3)));
      assertSqlState(
          "42701",
          () ->
              Jdbc.execute(connection, script.formatted("ALTER TABLE versioned ADD first int", 4)));
      assertSqlState(
          "23505",
          () ->
              Jdbc.execute(
                  connection, script.formatted("ALTER TABLE versioned ADD second int", 1)));

      assertSqlState("42703", () -> Jdbc.execute(connection, "SELECT second FROM versioned"));
      assertThat(
              queryText(
                  connection, "SELECT array_agg(version ORDER BY version) FROM applied_version"))
          .isEqualTo("{1,2}");
    }
  }

  @Test
  void commitsAMigrationThatReadsTheCatalog() throws Exception {
    String columnQuery = "SELECT count(*) FROM information_schema.columns WHERE table_name = ";
    String indexQuery =
        "SELECT count(*) FROM pg_index WHERE indrelid = 'public.inspected'::regclass";
    try (Connection connection = GATEWAY.createTable("inspected")) {
      Jdbc.execute(connection, "CREATE TABLE inspected_version (version int)");
      Jdbc.execute(connection, "SELECT pg_advisory_lock(17)");
      for (String action : List.of("ALTER amount TYPE bigint", "RENAME note TO remark")) {
        Jdbc.execute(connection, "BEGIN");
        assertThat(queryText(connection, columnQuery + "'inspected'")).isEqualTo("3");
        Jdbc.execute(connection, "SELECT pg_relation_size('inspected_1')");
        Jdbc.execute(connection, "ALTER TABLE inspected " + action);
        assertThat(
                queryText(
                    connection,
                    action.startsWith("RENAME") ? indexQuery : columnQuery + "'inspected_version'"))
            .isEqualTo("1");
        Jdbc.execute(connection, "INSERT INTO inspected_version VALUES (1); COMMIT");
      }
      assertThat(queryText(connection, "SELECT count(*) FROM inspected_version")).isEqualTo("2");
      assertThat(queryText(connection, "SELECT count(remark) FROM inspected")).isEqualTo("0");

      for (String query : List.of(columnQuery + "'inspected'", indexQuery)) {
        Jdbc.execute(
            connection, "BEGIN; ALTER TABLE inspected ADD extra int, ADD UNIQUE (id, extra)");
        assertSqlState("0A000", () -> Jdbc.execute(connection, query));
        Jdbc.execute(connection, "ROLLBACK");
      }
    }
  }

  @Test
  void locksOnlyTheRowsWithinALimit() throws Exception {
    try (Connection first = GATEWAY.createTable("jobs");
        Connection second = GATEWAY.openConnection(1)) {
      Jdbc.execute(first, "INSERT INTO jobs SELECT generate_series(0, 2999, 250)");
      Jdbc.execute(first, "BEGIN");
      List<Integer> lockedIds =
          Jdbc.queryList(first, "SELECT id FROM jobs LIMIT 5 FOR UPDATE", row -> row.getInt(1));
      assertThat(lockedIds).hasSize(5);
      assertThat(
              Jdbc.queryList(
                  second,
                  "SELECT id FROM jobs LIMIT 20 FOR UPDATE SKIP LOCKED",
                  row -> row.getInt(1)))
          .hasSize(7)
          .doesNotContainAnyElementsOf(lockedIds);
    }
  }

  @Test
  void reindexesEveryShardAndCancelsABlockedVacuum() throws Exception {
    String fileQuery =
        "SELECT relname || relfilenode FROM pg_class WHERE relname ~ '^maintained_._pkey'";
    String waiterQuery = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    try (Connection operator = GATEWAY.createTable("maintained");
        Connection shard = GATEWAY.getCluster().connectToShard(1);
        var statement = operator.createStatement()) {
      List<String> oldFiles = Jdbc.queryList(operator, fileQuery, row -> row.getString(1));
      statement.execute("REINDEX TABLE maintained");
      assertThat(Jdbc.queryList(operator, fileQuery, row -> row.getString(1)))
          .hasSize(3)
          .doesNotContainAnyElementsOf(oldFiles);

      Jdbc.execute(shard, "BEGIN; LOCK " + findShardName(shard, "maintained") + " IN SHARE MODE");
      var vacuum =
          CompletableFuture.runAsync(
              () -> assertSqlState("57014", () -> statement.execute("VACUUM maintained")));
      await().atMost(Duration.ofMinutes(1)).until(() -> queryText(shard, waiterQuery), "1"::equals);
      statement.cancel();
      vacuum.join();
      await().atMost(Duration.ofMinutes(1)).until(() -> queryText(shard, waiterQuery), "0"::equals);
    }
  }

  @Test
  void reportsNoRollbackAfterDdlHasTakenEffect() throws Exception {
    try (Connection connection = GATEWAY.createTable("partial")) {
      assertSqlState(
          "40003",
          () ->
              Jdbc.execute(
                  connection,
                  "ALTER TABLE partial ADD extra int; DO 'BEGIN RAISE serialization_failure;"
                      + " END'"));
      assertThat(queryText(connection, "SELECT count(extra) FROM partial")).isEqualTo("0");
    }
  }

  private static void awaitChangePhases(Connection connection, String expectedPattern) {
    String sql =
        "SELECT string_agg(state || ' ' || phase, ',' ORDER BY submitted_at) FROM lockstep.changes"
            + " WHERE \"table\" = 'cancelled'";
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(queryText(connection, sql)).matches(expectedPattern));
  }

  @Test
  void refusesAnIndexNameOfAnotherShardedTable() throws Exception {
    try (Connection connection = GATEWAY.createTable("indexed")) {
      Jdbc.execute(connection, GatewayFixture.getTableDdl("neighbor"));
      assertSqlState(
          "42P07", () -> Jdbc.execute(connection, "CREATE INDEX neighbor_pkey ON indexed (note)"));
    }
  }

  @Test
  void shardedAndUnpartitionedTablesShareOneNamespace() throws Exception {
    try (Connection connection = GATEWAY.createTable("named")) {
      Jdbc.execute(
          connection,
          "CREATE TABLE moved (id int PRIMARY KEY); ALTER TABLE moved RENAME TO moved_old");
      for (String ddl :
          List.of(
              "CREATE INDEX moved_pkey ON named (note)",
              "CREATE INDEX named_pkey ON moved_old (id)",
              "ALTER INDEX moved_pkey RENAME TO named_pkey",
              "CREATE TABLE plain (id int CONSTRAINT named_pkey PRIMARY KEY)",
              "CREATE TABLE split (id int CONSTRAINT named_pkey PRIMARY KEY) PARTITION BY RANGE"
                  + " (id)")) {
        assertSqlState("42P07", () -> Jdbc.execute(connection, ddl));
      }
      Jdbc.execute(connection, GatewayFixture.getTableDdl("moved"));
      assertThat(
              queryText(connection, "SELECT indexname FROM pg_indexes WHERE tablename = 'moved'"))
          .isEqualTo("moved_pkey1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          dumped    | serial | SELECT pg_catalog.setval('public.dumped_number_seq', 30, true)
          computed  | serial | SELECT setval(pg_get_serial_sequence('computed', 'number'), coalesce(max(number), 1), max(number) IS NOT NULL) FROM computed
          nested    | int GENERATED BY DEFAULT AS IDENTITY | SELECT setval('nested_number_seq'::regclass, (SELECT max(number) + 1 FROM nested), false)
          by_oid    | serial | SELECT setval(c.oid, 30) FROM pg_class c WHERE relname = 'by_oid_number_seq'
          restarted | bigserial | ALTER SEQUENCE restarted_number_seq RESTART WITH 31
          """)
  void advancesAShardedSequenceBeyondTheLoadedRows(String name, String type, String statement)
      throws Exception {
    String insert =
        "INSERT INTO " + name + " (id) VALUES (?), (? + 1000), (? + 2000) RETURNING number";
    try (Connection connection = GATEWAY.openConnection(0);
        Connection application =
            GATEWAY
                .getCluster()
                .getConnection()
                .getApplicationEndpoints()
                .getFirst()
                .openConnection()) {
      Jdbc.execute(
          connection, GatewayFixture.getTableDdl(name).replace("note text", "number " + type));
      Jdbc.execute(
          connection,
          "INSERT INTO " + name + " SELECT 99 * number, number FROM generate_series(1, 30) number");
      assertSqlState("42501", () -> Jdbc.execute(application, statement));

      Jdbc.execute(connection, statement);

      assertThat(Jdbc.queryList(application, insert, row -> row.getInt(1), 1, 1, 1))
          .containsExactlyInAnyOrder(31, 32, 33);
      assertThat(queryText(connection, "SELECT setval('" + name + "_number_seq', 5)"))
          .isEqualTo("5");
      assertThat(Jdbc.queryList(application, insert, row -> row.getInt(1), 2, 2, 2))
          .containsExactlyInAnyOrder(34, 35, 36);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "separate, serial, COMMIT;",
    "combined, serial, ''",
    "identified, int GENERATED BY DEFAULT AS IDENTITY, COMMIT;"
  })
  void widensAColumnAndItsSequence(String name, String type, String separator) throws Exception {
    String sequence = name + "_number_seq";
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection, GatewayFixture.getTableDdl(name).replace("note text", "number " + type));
      Jdbc.execute(connection, "SELECT setval('" + sequence + "', 2147483600)");

      Jdbc.execute(
          connection,
          "BEGIN; ALTER TABLE %s ALTER number TYPE bigint; %s ALTER SEQUENCE IF EXISTS %s AS bigint; COMMIT"
              .formatted(name, separator, sequence));
      Jdbc.execute(connection, "INSERT INTO " + name + " SELECT generate_series(0, 2999)");

      assertThat(
              queryText(
                  connection,
                  "SELECT count(DISTINCT number) FROM " + name + " WHERE number > 2147483600"))
          .isEqualTo("3000");
      for (String refused :
          List.of(
              "ALTER SEQUENCE IF EXISTS %s AS int",
              "ALTER SEQUENCE %s INCREMENT 1", "DROP SEQUENCE IF EXISTS missing, %s CASCADE")) {
        assertSqlState("0A000", () -> Jdbc.execute(connection, refused.formatted(sequence)));
      }
    }
  }

  @Test
  void dropsASequenceOnlyAfterItsDefault() throws Exception {
    try (Connection connection = GATEWAY.createTable("unnumbered")) {
      Jdbc.execute(connection, "ALTER TABLE unnumbered ADD number serial");
      String drop = "DROP SEQUENCE unnumbered_number_seq";

      assertSqlState("2BP01", () -> Jdbc.execute(connection, drop));
      Jdbc.execute(connection, "ALTER TABLE unnumbered ALTER number DROP DEFAULT; " + drop);

      assertSqlState("42P01", () -> Jdbc.execute(connection, drop));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          serial_set     | serial       | ALTER TABLE @ ALTER number DROP DEFAULT; DROP SEQUENCE @_number_seq | SELECT setval('@_number_seq', 1000)
          serial_restart | serial       | ALTER TABLE @ ALTER number DROP DEFAULT; DROP SEQUENCE @_number_seq | ALTER SEQUENCE @_number_seq RESTART WITH 1001
          integer_set    | int NOT NULL | SELECT 1 | SELECT pg_catalog.setval('public.@_number_seq', 1001, false)
          """)
  void setsTheSequenceOfAQueuedIdentity(String name, String type, String first, String last)
      throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection, GatewayFixture.getTableDdl(name).replace("note text", "number " + type));

      runMigration(
          connection,
          name,
          first + "; ALTER TABLE @ ALTER number ADD GENERATED BY DEFAULT AS IDENTITY; " + last);

      String insert = "INSERT INTO " + name + " (id) VALUES (1), (1001), (2001) RETURNING number";
      assertThat(Jdbc.queryList(connection, insert, row -> row.getInt(1)))
          .containsExactlyInAnyOrder(1001, 1002, 1003);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          late_table     | DROP TABLE @; CREATE TABLE @ (id int PRIMARY KEY, number serial) PARTITION BY RANGE (id); SELECT setval('@_number_seq', 9)
          late_column    | ALTER TABLE @ DROP number; ALTER TABLE @ ADD number serial; SELECT setval('@_number_seq', 9)
          late_sequence  | ALTER TABLE @ ADD other serial; ALTER SEQUENCE IF EXISTS @_other_seq RESTART WITH 9
          late_drop      | ALTER TABLE @ ADD other serial; ALTER TABLE @ ALTER other DROP DEFAULT; DROP SEQUENCE IF EXISTS @_other_seq
          freed_index    | ALTER INDEX @_index RENAME TO @_old; CREATE UNIQUE INDEX IF NOT EXISTS @_index ON @ (id)
          dropped_index  | DROP TABLE @_plain; CREATE UNIQUE INDEX IF NOT EXISTS @_index ON @ (id)
          earlier_index  | CREATE INDEX @_new ON @_plain (id); CREATE INDEX IF NOT EXISTS @_new ON @ (id)
          later_index    | CREATE INDEX @_new ON @ (id); CREATE INDEX IF NOT EXISTS @_new ON @_plain (id)
          late_privilege | CREATE DOMAIN @_type int; ALTER TABLE @ ADD c @_type; ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM reader; CREATE TABLE @_new ()
          index_as_table | ALTER TABLE IF EXISTS @_pkey RENAME TO @_new
          seq_as_table   | ALTER TABLE IF EXISTS @_number_seq RENAME TO @_new
          """)
  void refusesAStatementThatWouldMissShardedDdl(String name, String script) throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection, GatewayFixture.getTableDdl(name).replace("note text", "number serial"));
      runMigration(connection, name, "CREATE TABLE @_plain (id int CONSTRAINT @_index UNIQUE)");
      List<String> relations = listRelations(connection, name);

      assertSqlState("0A000", () -> runMigration(connection, name, script));

      Jdbc.execute(connection, "ROLLBACK");
      assertThat(listRelations(connection, name)).isEqualTo(relations);
      assertThat(queryText(connection, "INSERT INTO " + name + " VALUES (1) RETURNING number"))
          .isEqualTo("1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          archived  | @_old_id_idx | false | CREATE INDEX ON @ (id); CREATE TABLE @_old (id int); CREATE INDEX ON @_old (id); DROP INDEX IF EXISTS @_old_id_idx
          rekeyed   | @_key        | true  | CREATE TABLE @_new (id int PRIMARY KEY) PARTITION BY RANGE (id); ALTER INDEX IF EXISTS @_new_pkey RENAME TO @_key
          unindexed | @_new        | true  | CREATE TABLE @_new (id int PRIMARY KEY, c int, UNIQUE (id, c)) PARTITION BY RANGE (id); DROP INDEX IF EXISTS @_new_other_key
          reverted  | @_new_id_seq | false | CREATE TABLE @_new (id serial PRIMARY KEY) PARTITION BY RANGE (id); ALTER TABLE @_new ALTER id DROP DEFAULT; DROP SEQUENCE IF EXISTS @_new_id_seq
          """)
  void resolvesTheNamesThatItsTransactionDefines(
      String name, String relation, boolean exists, String script) throws Exception {
    try (Connection connection = GATEWAY.createTable(name)) {
      runMigration(connection, name, script);

      assertThat(listRelations(connection, name).contains(relation.replace("@", name)))
          .isEqualTo(exists);
    }
  }

  /** In {@code script}, @ stands for {@code name}. */
  private static void runMigration(Connection connection, String name, String script)
      throws SQLException {
    Jdbc.execute(connection, "BEGIN; " + script.replace("@", name) + "; COMMIT");
  }

  private static List<String> listRelations(Connection connection, String prefix)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        "SELECT relname FROM pg_class WHERE relname LIKE '" + prefix + "%' ORDER BY 1",
        row -> row.getString(1));
  }

  @Test
  void setsTheSequenceOfAnUnpartitionedTableByAComputedName() throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(connection, "CREATE TABLE counted (id serial)");
      assertThat(
              queryText(
                  connection, "SELECT setval(pg_get_serial_sequence('counted', 'id'), 7, false)"))
          .isEqualTo("7");
      assertThat(queryText(connection, "INSERT INTO counted DEFAULT VALUES RETURNING id"))
          .isEqualTo("7");
    }
  }

  @Test
  void reportsAnAbortedChange() throws Exception {
    try (Connection connection = GATEWAY.createTable("aborted")) {
      Jdbc.execute(connection, "INSERT INTO aborted VALUES (1, '1'), (2001, 'not a number')");
      assertSqlState("42703", () -> Jdbc.execute(connection, "ALTER TABLE aborted DROP missing"));
      assertThatThrownBy(
              () ->
                  Jdbc.execute(
                      connection, "ALTER TABLE aborted ALTER note TYPE int USING note::int"))
          .hasMessageContaining("not a number");
      assertThat(queryText(connection, "SELECT pg_typeof(note) FROM aborted WHERE id = 1"))
          .isEqualTo("text");
    }
  }

  @Test
  void keepsPreparedStatementsWorkingAcrossAChange() throws Exception {
    try (Connection operator = GATEWAY.createTable("prepared");
        Connection client = GATEWAY.getEndpoint(1).openConnection(Map.of("prepareThreshold", "1"));
        PreparedStatement insert =
            client.prepareStatement("INSERT INTO prepared (id, amount) VALUES (?, 7) RETURNING *");
        PreparedStatement select =
            client.prepareStatement("SELECT * FROM prepared WHERE id >= ?")) {
      for (int id = 0; id < 6; id++) {
        if (id == 3) {
          Jdbc.execute(operator, "ALTER TABLE prepared ADD extra int, ALTER amount TYPE bigint");
        }
        for (PreparedStatement statement : List.of(insert, select)) {
          statement.setInt(1, id);
          try (ResultSet rows = statement.executeQuery()) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getLong("amount")).isEqualTo(7);
            assertThat(rows.getMetaData().getColumnCount()).isEqualTo(id < 3 ? 3 : 4);
            assertThat(rows.next()).isFalse();
          }
        }
      }
    }
  }

  @Test
  void showsATransactionOnlyOneSchema() throws Exception {
    try (Connection operator = GATEWAY.createTable("pinned");
        Connection reader = GATEWAY.openConnection(1);
        Connection unrelated = GATEWAY.openConnection(1)) {
      Jdbc.execute(operator, "INSERT INTO pinned VALUES (1), (1001), (2001)");
      Jdbc.execute(reader, "BEGIN; SELECT * FROM pinned WHERE id = 1");
      Jdbc.execute(unrelated, "BEGIN; SELECT 1");
      Jdbc.execute(operator, "ALTER TABLE pinned ALTER amount TYPE bigint");
      assertSqlState("40001", () -> Jdbc.execute(reader, "SELECT * FROM pinned WHERE id = 1001"));
      assertThat(queryText(unrelated, "SELECT count(*) FROM pinned")).isEqualTo("3");
    }
  }

  @Test
  void createsAndDropsPartitions() throws Exception {
    try (Connection operator = GATEWAY.createTable("ranged");
        Connection other = GATEWAY.openConnection(1)) {
      String create = "CREATE TABLE %s PARTITION OF ranged FOR VALUES FROM (3000) TO (MAXVALUE)";
      assertSqlState("23514", () -> Jdbc.execute(other, "INSERT INTO ranged VALUES (3000)"));
      Jdbc.execute(operator, create.formatted("ranged_3"));
      Jdbc.execute(other, "INSERT INTO ranged VALUES (3000), (1)");
      Jdbc.execute(other, create.formatted("IF NOT EXISTS ranged_3"));
      assertSqlState("42P07", () -> Jdbc.execute(other, create.formatted("ranged_3")));
      assertSqlState("42P17", () -> Jdbc.execute(other, create.formatted("overlapping")));
      Jdbc.execute(operator, "DROP TABLE IF EXISTS ranged_3, missing");
      assertThat(queryText(other, "SELECT count(*) FROM ranged")).isEqualTo("1");
      Jdbc.execute(operator, "DROP TABLE ranged");
      assertSqlState("42P01", () -> Jdbc.execute(other, "SELECT * FROM ranged"));
    }
  }

  @Test
  void runsFlywayMigrations(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("V1__create.sql"),
        "CREATE TABLE carrier (id serial PRIMARY KEY, name text);\n"
            + GatewayFixture.getTableDdl("migrated")
            + GatewayFixture.getTableDdl("migrated_pair"));
    Files.writeString(
        directory.resolve("V2__load.sql"),
        "INSERT INTO carrier (name) VALUES ('rail');\n"
            + "INSERT INTO migrated VALUES (1), (1001), (2001);");
    Files.writeString(
        directory.resolve("V3__alter.sql"),
        "ALTER TABLE migrated ADD carrier_id int DEFAULT 1;\n"
            + "CREATE INDEX migrated_carrier ON migrated (carrier_id);");
    Files.writeString(
        directory.resolve("V4__convert.sql"),
        """
        SET lock_timeout = '1min';
        CREATE TYPE priority AS ENUM ('low', 'high');
        ALTER TABLE migrated ADD priority priority NOT NULL DEFAULT 'low';
        ALTER TABLE migrated_pair ADD priority priority;
        ALTER TABLE migrated RENAME amount TO mass;
        ALTER TABLE migrated ALTER mass TYPE bigint USING id * 2;
        COMMENT ON COLUMN migrated.mass IS 'in kg; rounded';
        """);
    Files.writeString(
        directory.resolve("V5__index.sql"),
        "CREATE INDEX CONCURRENTLY migrated_mass ON migrated (mass);");
    SqlEndpoint endpoint = GATEWAY.getEndpoint(0);
    Flyway flyway =
        Flyway.configure()
            .dataSource(endpoint.getJdbcUrl(), endpoint.user(), endpoint.password())
            .locations("filesystem:" + directory)
            // As on one PostgreSQL, a concurrent build would wait for the transaction of this lock.
            .configuration(Map.of("flyway.postgresql.transactional.lock", "false"))
            .baselineOnMigrate(true)
            .baselineVersion("0")
            .load();
    assertThat(flyway.migrate().migrationsExecuted).isEqualTo(5);
    assertThat(flyway.migrate().migrationsExecuted).isZero();
    GATEWAY.assertPairChangedTogether("migrated");
    try (Connection connection = GATEWAY.openConnection(1)) {
      assertThat(queryText(connection, "SELECT sum(carrier_id) FROM migrated")).isEqualTo("3");
      assertThat(queryText(connection, "SELECT sum(mass) FROM migrated")).isEqualTo("6006");
      assertThat(
              readValues(
                  connection.getMetaData().getColumns(null, "public", "migrated", "%"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "REMARKS"))
          .containsExactly(
              "id int4 null",
              "note text null",
              "mass int8 in kg; rounded",
              "carrier_id int4 null",
              "priority priority null");
      assertThat(
              readValues(
                  connection.getMetaData().getIndexInfo(null, "public", "migrated", false, true),
                  "INDEX_NAME",
                  "COLUMN_NAME"))
          .containsExactlyInAnyOrder(
              "migrated_pkey id", "migrated_carrier carrier_id", "migrated_mass mass");
    }
  }

  @Test
  void runsLiquibaseChangeSet(@TempDir Path directory) throws Exception {
    GATEWAY.createTablePair("shipment");
    runLiquibase(
        new CommandScope("update")
            .addArgumentValue(
                "changelogFile", "dev/lockstep/acceptance/gateway/liquibase_changelog.yaml"));
    GATEWAY.assertPairChangedTogether("shipment");
    Path snapshot = directory.resolve("snapshot.postgresql.sql");
    runLiquibase(
        new CommandScope("generateChangelog")
            .addArgumentValue("changelogFile", snapshot.toString())
            .addArgumentValue("includeObjects", "table:shipment"));
    assertThat(snapshot)
        .content()
        .contains(
            "\"mass\" BIGINT DEFAULT 0, \"priority\" INTEGER",
            "COMMENT ON COLUMN \"shipment\".\"mass\" IS 'in kg'",
            "CREATE INDEX \"shipment_mass\" ON \"shipment\"");
  }

  private static void runLiquibase(CommandScope command) throws Exception {
    // By default, Liquibase reports its usage over the network.
    System.setProperty("liquibase.analytics.enabled", "false");
    SqlEndpoint endpoint = GATEWAY.getEndpoint(0);
    command
        .addArgumentValue("url", endpoint.getJdbcUrl())
        .addArgumentValue("username", endpoint.user())
        .addArgumentValue("password", endpoint.password())
        .execute();
  }

  private static List<String> readValues(ResultSet rows, String... columns) throws SQLException {
    List<String> values = new ArrayList<>();
    try (rows) {
      while (rows.next()) {
        StringJoiner row = new StringJoiner(" ");
        for (String column : columns) {
          row.add(rows.getString(column));
        }
        values.add(row.toString());
      }
    }
    return values;
  }

  @Test
  void sharesTypesFunctionsAndExtensions() throws Exception {
    try (Connection connection = GATEWAY.createTable("typed")) {
      for (String sql :
          List.of(
              "CREATE EXTENSION citext",
              "DO $$ BEGIN CREATE TYPE stage AS ENUM ('new', 'done'); END $$",
              "CREATE FUNCTION is_valid(int) RETURNS boolean IMMUTABLE RETURN $1 > 0",
              "CREATE DOMAIN quantity AS int CHECK (is_valid(VALUE))",
              "CREATE TABLE staged (id int PRIMARY KEY, s stage, c citext) PARTITION BY RANGE (id)",
              "INSERT INTO typed VALUES (1, 'done'), (1001, 'new'), (2001, 'done')",
              "ALTER TABLE typed ALTER note TYPE stage USING note::stage, ADD units quantity, ADD"
                  + " label citext DEFAULT 'Rail', ADD stages stage[] DEFAULT '{new}'",
              "ALTER TYPE stage ADD VALUE 'open' BEFORE 'done'",
              "INSERT INTO typed VALUES (2, 'open'), (1002, 'open'), (2002, 'open')")) {
        Jdbc.execute(connection, sql);
      }
      assertThat(
              Jdbc.<String>queryList(
                  connection,
                  "SELECT note || ':' || count(*) FROM typed WHERE label = 'RAIL' GROUP BY note,"
                      + " stages ORDER BY note",
                  row -> row.getString(1)))
          .containsExactly("new:1", "open:3", "done:2");
      // The driver prepares the statement on the server at its fifth execution.
      for (int index = 0; index < 9; index++) {
        for (String sql :
            List.of(
                "SELECT note FROM typed WHERE note = ANY (?) AND id = ?",
                "UPDATE typed SET stages = ? WHERE id = ? RETURNING note")) {
          assertThat(
                  Jdbc.<String>queryOne(
                      connection,
                      sql,
                      row -> row.getMetaData().getColumnTypeName(1),
                      connection.createArrayOf("stage", new String[] {"open"}),
                      index % 3 * 1000 + 2))
              .isEqualTo("stage");
        }
      }
      String update = "UPDATE typed SET units = 0 WHERE id = 2001";
      assertSqlState("23514", () -> Jdbc.execute(connection, update));
      Jdbc.execute(
          connection,
          "CREATE OR REPLACE FUNCTION is_valid(int) RETURNS boolean IMMUTABLE RETURN $1 >= 0");
      assertThat(Jdbc.update(connection, update)).isEqualTo(1);
      assertSqlState("0A000", () -> Jdbc.execute(connection, "DROP TYPE stage CASCADE"));
      assertSqlState("42501", () -> Jdbc.execute(connection, "CREATE EXTENSION pageinspect"));
      assertSqlState("42501", () -> Jdbc.execute(connection, "CREATE SCHEMA private"));
    }
  }

  @Test
  void movesAPartitionWithEnumColumns() throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(connection, "CREATE TYPE mode AS ENUM ('rail', 'sea')");
      Jdbc.execute(
          connection,
          GatewayFixture.getTableDdl("routed").replace("note text", "mode mode, legs mode[]"));
      Jdbc.execute(connection, "INSERT INTO routed VALUES (1001, 'sea', '{rail,sea}')");
      GATEWAY.movePartition("routed_1");
      assertThat(queryText(connection, "SELECT routed::text FROM routed"))
          .isEqualTo("(1001,sea,\"{rail,sea}\",0)");
    }
  }

  @Test
  void refusesToModifyASharedObjectOnOneShard() throws Exception {
    try (Connection connection = GATEWAY.createTable("rated")) {
      Jdbc.execute(
          connection,
          "CREATE TABLE rate AS SELECT 2 AS value; CREATE FUNCTION get_rate() RETURNS int RETURN"
              + " 1");
      assertSqlState(
          "0A000",
          () ->
              Jdbc.execute(
                  connection,
                  "CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN (SELECT value FROM"
                      + " rate)"));
      assertSqlState(
          "0A000", () -> Jdbc.execute(connection, "DO 'BEGIN DROP FUNCTION get_rate; END'"));
      Jdbc.execute(
          connection,
          "INSERT INTO rated VALUES (1), (1001), (2001); UPDATE rated SET amount = get_rate()");
      assertThat(queryText(connection, "SELECT sum(amount) FROM rated")).isEqualTo("3");
    }
  }

  @Test
  void createsATypeAndItsColumnInOneTransaction() throws Exception {
    try (Connection connection = GATEWAY.createTable("graded")) {
      Jdbc.execute(connection, "CREATE TABLE graded_version (number int)");
      String migration =
          """
          BEGIN; INSERT INTO graded_version VALUES (1);
          CREATE TYPE grade AS ENUM ('a'); SELECT FROM pg_type WHERE typname = 'score';
          CREATE TYPE rank AS ENUM ('b'); ALTER TABLE graded ADD grade grade DEFAULT 'a';
          CREATE DOMAIN score AS int; ALTER TABLE graded ADD score score DEFAULT 3;
          INSERT INTO graded_version VALUES (2);
          """;
      Jdbc.execute(connection, migration + "ROLLBACK");
      assertThat(queryText(connection, "SELECT to_regtype('grade')")).isEqualTo("null");
      Jdbc.execute(connection, migration + "COMMIT");
      assertThat(
              queryText(
                  connection, "INSERT INTO graded VALUES (2001) RETURNING concat(grade, score)"))
          .isEqualTo("a3");
      assertThat(queryText(connection, "SELECT sum(number) FROM graded_version")).isEqualTo("3");
      assertSqlState(
          "0A000",
          () ->
              Jdbc.execute(
                  connection,
                  """
                  BEGIN; CREATE TYPE unused AS ENUM (); INSERT INTO graded_version VALUES (4);
                  CREATE TYPE level AS ENUM (); ALTER TABLE graded ADD level level; COMMIT
                  """));
    }
  }

  @Test
  void rollsBackToASavepointThatAJoiningShardFailedToReplay() throws Exception {
    try (Connection connection = GATEWAY.createTable("replayed")) {
      // No shard has joined yet, so the third statement fails at its replay, as after a timeout.
      Jdbc.execute(
          connection, "BEGIN READ ONLY; SAVEPOINT a; SET TRANSACTION READ WRITE; SAVEPOINT b");
      String query = "SELECT count(*) FROM replayed WHERE id = 1";
      assertSqlState("25001", () -> queryText(connection, query));
      Jdbc.execute(connection, "ROLLBACK TO b; ROLLBACK TO a");
      assertThat(queryText(connection, query)).isEqualTo("0");
    }
  }

  @Test
  void altersATableOnWhichAStatementWasOnlyPrepared() throws Exception {
    try (Connection connection = GATEWAY.createTable("described");
        PreparedStatement query = connection.prepareStatement("SELECT note FROM described")) {
      Jdbc.execute(connection, GatewayFixture.getTableDdl("unrelated"));
      Jdbc.execute(connection, "BEGIN; SELECT * FROM unrelated");
      assertThat(query.getMetaData().getColumnCount()).isEqualTo(1);
      expectFailure(
          "clients2-6: a statement that was only prepared counts as a use of its table",
          "0A000",
          () -> Jdbc.execute(connection, "ALTER TABLE described ADD extra int; COMMIT"));
    }
  }

  @Test
  void setsAStandaloneSequenceByItsOid() throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(connection, "CREATE SEQUENCE \"By Oid\"");
      Jdbc.execute(
          connection, "SELECT setval(oid::regclass, 7) FROM pg_class WHERE relname = 'By Oid'");
      assertThat(queryText(connection, "SELECT nextval('\"By Oid\"')")).isEqualTo("8");
    }
  }

  @Test
  void setsASequenceByAComputedOid() throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(connection, "CREATE SEQUENCE by_computed_oid");
      expectFailure(
          "gaps7-1: setval takes an OID for a name, unless it is a column called oid",
          "42P01",
          () -> Jdbc.execute(connection, "SELECT setval('by_computed_oid'::regclass::oid, 7)"));
    }
  }

  /** Sequelize's findOrCreate inserts through such a function. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void insertsThroughATemporaryFunction(boolean isSharded) throws Exception {
    String table = isSharded ? "found_sharded" : "found_unsharded";
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          isSharded ? GatewayFixture.getTableDdl(table) : "CREATE TABLE " + table + " (id int)");
      expectFailure(
          "gaps7-2: a transaction cannot create a function in pg_temp",
          "0A000",
          () ->
              Jdbc.execute(
                  connection,
                  """
                  BEGIN;
                  CREATE FUNCTION pg_temp.insert_row(OUT response %1$s) LANGUAGE plpgsql
                    AS 'BEGIN INSERT INTO %1$s VALUES (1) RETURNING * INTO response; END';
                  SELECT * FROM pg_temp.insert_row();
                  DROP FUNCTION pg_temp.insert_row();
                  COMMIT
                  """
                      .formatted(table)));
    }
  }

  @Test
  void refusesDdlOnAnExistingIndexOfAPartition() throws Exception {
    try (Connection connection = GATEWAY.createTable("skipped")) {
      for (String sql :
          List.of(
              "ALTER INDEX IF EXISTS skipped_1_pkey RENAME TO skipped_key",
              "DROP INDEX IF EXISTS skipped_absent, skipped_1_pkey",
              "DROP INDEX skipped_1_pkey")) {
        assertThatThrownBy(() -> Jdbc.execute(connection, sql))
            .hasFieldOrPropertyWithValue("SQLState", "0A000")
            .hasMessageContaining("belongs to a partition");
      }
      Jdbc.execute(connection, "DROP INDEX IF EXISTS skipped_1_absent_idx");

      assertThat(
              queryText(
                  connection, "SELECT count(*) FROM pg_indexes WHERE indexname = 'skipped_1_pkey'"))
          .isEqualTo("1");
    }
  }

  @Test
  void scansATableWhileItsDropWaitsForTheScannersLock() throws Exception {
    String update = "UPDATE counter SET value = 1";
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection operator = GATEWAY.createTable("rotated");
        Connection scanner = GATEWAY.openConnection(0);
        Connection writer = GATEWAY.openConnection(0)) {
      // The shard of rotated_0 also gets one of these, so the scan needs that shard.
      for (int index = 3; index < 6; index++) {
        Jdbc.execute(
            operator,
            "CREATE TABLE rotated_%1$d PARTITION OF rotated FOR VALUES FROM (%1$d000) TO (%1$d999)"
                .formatted(index));
      }
      Jdbc.execute(operator, "CREATE TABLE counter AS SELECT 0 AS value");
      Jdbc.execute(scanner, "BEGIN; " + update);
      Jdbc.execute(writer, "BEGIN; INSERT INTO rotated VALUES (1)");
      Future<Boolean> drop = GatewayFixture.startWaitingDrop(operator, "DROP TABLE rotated_0");
      Future<Long> write = executor.submit(() -> Jdbc.update(writer, update));
      Future<String> scan =
          executor.submit(() -> queryText(scanner, "SELECT count(*) FROM rotated"));
      try {
        assertThat(scan.get(10, TimeUnit.SECONDS)).isEqualTo("0");
      } finally {
        Jdbc.execute(scanner, "COMMIT");
        write.get();
        Jdbc.execute(writer, "COMMIT");
      }
      drop.get();
    }
  }

  @Test
  void createsATypeWhileAnotherMigrationAwaitsItsChange() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection migration = GATEWAY.createTable("awaited");
        Connection other = GATEWAY.openConnection(1)) {
      LocalNode coordinator = GATEWAY.getCluster().getNode("coordinator-0");
      coordinator.pause();
      Future<Long> commit =
          executor.submit(
              () ->
                  Jdbc.update(
                      migration,
                      "BEGIN; CREATE TYPE first_kind AS ENUM (); ALTER TABLE awaited ADD extra int;"
                          + " COMMIT"));
      try {
        String count = "SELECT count(*) FROM lockstep.changes WHERE \"table\" = 'awaited'";
        await().atMost(Duration.ofMinutes(1)).until(() -> queryText(other, count).equals("1"));
        Jdbc.execute(other, "SET lock_timeout = '500ms'");
        expectFailure(
            "shared-ddl-lock: a migration keeps the lock of shared DDL until its change has ended",
            "55P03",
            () -> Jdbc.execute(other, "CREATE TYPE second_kind AS ENUM ()"));
      } finally {
        coordinator.resume();
        commit.get();
      }
    }
  }

  @Test
  void hidesAnUncommittedTypeThatBothKindsOfTableUse() throws Exception {
    try (Connection migration = GATEWAY.createTable("scored");
        Connection other = GATEWAY.openConnection(1)) {
      Jdbc.execute(
          migration,
          "BEGIN; CREATE TYPE early_grade AS ENUM (); ALTER TABLE scored ADD grade early_grade;"
              + " CREATE TABLE grade_names (grade early_grade)");
      String count = queryText(other, "SELECT count(*) FROM pg_type WHERE typname = 'early_grade'");
      Jdbc.execute(migration, "ROLLBACK");

      expectFailure(
          "early-types: a type that both kinds of table use commits before its transaction",
          AssertionError.class,
          () -> assertThat(count).isEqualTo("0"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          undone_in_place | ALTER TABLE @ ADD c @_type; CREATE TABLE @_names (c @_type); CREATE UNIQUE INDEX ON @ (id); ALTER TABLE @ ADD CHECK (id <> 1)
          undone_copy     | CREATE TABLE @_names (c @_type); ALTER TABLE @ ADD c @_type[], ALTER note TYPE int USING 1 / (id - 1)
          """)
  void dropsTheNewTypesOfAnAbortedMigration(String name, String statements) throws Exception {
    String script = "CREATE TYPE @_type AS ENUM ('a'); " + statements;
    try (Connection connection = GATEWAY.createTable(name)) {
      Jdbc.execute(connection, "INSERT INTO " + name + " VALUES (1), (1001), (2001)");

      assertSqlState(
          name.endsWith("copy") ? "22012" : "23514", () -> runMigration(connection, name, script));

      assertThat(queryText(connection, "SELECT to_regtype('" + name + "_type') IS NULL"))
          .isEqualTo("t");
      Jdbc.execute(connection, "DELETE FROM " + name + " WHERE id = 1");
      runMigration(connection, name, script);
      assertThat(queryText(connection, "SELECT count(c) FROM " + name)).isEqualTo("0");
    }
  }

  @Test
  void tagsQueuedDefaultPrivileges() throws Exception {
    try (Connection connection = GATEWAY.createTable("tagged_privileges");
        ProtocolClient client =
            new ProtocolClient(
                GATEWAY.getEndpoint(0).openConnection(ProtocolClient.DRIVER_PROPERTIES))) {
      client.runQueries(
          """
          BEGIN
          CREATE DOMAIN tagged_domain int
          ALTER TABLE tagged_privileges ADD c tagged_domain
          ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM reader
          ROLLBACK
          """);
      assertThat(client.getTranscript()).contains("C ALTER DEFAULT PRIVILEGES\\0");
    }
  }

  @Test
  void describesTheTableOfAResultColumnOnEveryShard() throws Exception {
    try (Connection connection = GATEWAY.createTable("origins");
        Statement statement =
            connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)) {
      Jdbc.execute(connection, "INSERT INTO origins VALUES (1), (1001), (2001)");
      for (String action : List.of("DROP note", "ALTER amount TYPE bigint")) {
        // This relation exists on shard 0 only, so the shards' next OIDs differ.
        Jdbc.execute(connection, "CREATE TABLE origins_offset (); DROP TABLE origins_offset");
        Jdbc.execute(connection, "ALTER TABLE origins " + action);
        for (int id : List.of(1, 1001, 2001)) {
          String query = "SELECT id, amount FROM origins WHERE id = " + id;
          // A result names no table while a slow shard delays the translation.
          await()
              .atMost(Duration.ofSeconds(30))
              .pollDelay(Duration.ZERO)
              .until(() -> !statement.executeQuery(query).getMetaData().getTableName(2).isEmpty());
          try (ResultSet rows = statement.executeQuery(query)) {
            assertThat(rows.getMetaData().getTableName(2)).isEqualTo("origins");
            assertThat(rows.next()).isTrue();
            rows.updateInt(2, rows.getInt(2) + 1);
            rows.updateRow();
          }
        }
      }
      assertThat(queryText(connection, "SELECT count(*) FROM origins WHERE amount = 2"))
          .isEqualTo("3");
    }
  }

  @Test
  void sharesRoles() throws Exception {
    try (Connection connection = GATEWAY.createTable("audited")) {
      Jdbc.execute(
          connection,
          "INSERT INTO audited VALUES (2001); CREATE ROLE auditor NOLOGIN; GRANT auditor TO"
              + " reader");
      String query =
          "SELECT pg_has_role('reader', 'auditor', 'USAGE')::text FROM audited WHERE id = 2001";
      assertThat(queryText(connection, query)).isEqualTo("true");
      Jdbc.execute(connection, "REVOKE auditor FROM reader");
      assertThat(queryText(connection, query)).isEqualTo("false");
      Jdbc.execute(connection, "DROP OWNED BY auditor; DROP ROLE auditor");
      assertSqlState("42704", () -> queryText(connection, query));
      assertSqlState("0A000", () -> Jdbc.execute(connection, "CREATE ROLE auditor LOGIN"));
      assertSqlState("42501", () -> Jdbc.execute(connection, "GRANT operator TO reader"));
      assertSqlState("42501", () -> Jdbc.execute(connection, "DROP ROLE reader"));
    }
  }
}
