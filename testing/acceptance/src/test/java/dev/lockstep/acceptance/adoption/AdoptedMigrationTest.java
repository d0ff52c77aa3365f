package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.core.model.SubmittingTransaction;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions with DDL and a version row on adopted servers. */
@Timeout(120)
class AdoptedMigrationTest {
  private static final int PREPARED_LIMIT = 10;
  private static final String SUCCESS = "00000";
  private static final String ADD_BY_COPY = "ALTER TABLE events ADD %s float8 DEFAULT random()";

  private static final List<PlainServer> SERVERS = new ArrayList<>();
  private static TestCluster cluster;
  private static Path shardFile;

  @BeforeAll
  static void adoptServers(@TempDir Path directory) throws Exception {
    SERVERS.add(new PlainServer(0, "public"));
    SERVERS.add(new PlainServer(1, "public"));
    restartFirstServer(PREPARED_LIMIT);
    SERVERS
        .getFirst()
        .executeAsAdmin(
            """
            CREATE TABLE public.schema_version (version int UNIQUE INITIALLY DEFERRED);
            GRANT ALL ON public.schema_version TO lockstep_app
            """);
    shardFile =
        Files.write(
            directory.resolve("shards.txt"), SERVERS.stream().map(PlainServer::formatUrl).toList());
    cluster =
        new TestCluster(ClusterLayout.ofLocalNodes(2, 1, 1, 1, 1), Fleet.parseFile(shardFile));
    assertThat(cluster.runCli("adopt", shardFile.toString(), "events").exitCode()).isZero();
  }

  @AfterAll
  static void stopServers() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
    for (PlainServer server : SERVERS) {
      server.close();
    }
  }

  /** The version row's transaction gives every snapshot an xmin that predates the change. */
  @Test
  void commitsACopyAndAnIndexDuringOverlappingSnapshots() throws Exception {
    int version = 100;
    for (String ddl : listCopyAndIndex("weight")) {
      assertThat(awaitDuringOverlappingSnapshots(startMigration(ddl, ++version)))
          .isEqualTo(SUCCESS);
      assertApplied("weight", version, true);
    }
  }

  @Test
  void commitsTheChangesOfAnEarlierGatewayDuringOverlappingSnapshots() throws Exception {
    int version = 200;
    awaitFirstServer();
    for (String ddl : listCopyAndIndex("mass")) {
      try (Connection submitter = SERVERS.getFirst().connectAsApplication()) {
        CommandOutput output =
            awaitDuringOverlappingSnapshots(startUnpreparedMigration(submitter, ddl, ++version));
        assertThat(output.exitCode()).as("%s", output).isZero();
        Jdbc.execute(submitter, "COMMIT");
      }
      assertApplied("mass", version, true);
    }
  }

  @Test
  void abortsTheChangeOfAnEarlierGatewayWhoseVersionRowWasLostInACrash() throws Exception {
    String ddl = ADD_BY_COPY.formatted("density");
    awaitFirstServer();
    Future<CommandOutput> migration;
    try (Connection submitter = SERVERS.getFirst().connectAsApplication()) {
      migration = crashFirstServerBeforeVote(() -> startUnpreparedMigration(submitter, ddl, 4));
    }

    assertThat(migration.get().exitCode()).isNotZero();
    assertThat(migration.get().toString()).contains("was rolled back", "40001");
    assertApplied("density", 4, false);
    assertThat(startMigration(ddl, 4).get()).isEqualTo(SUCCESS);
    assertApplied("density", 4, true);
  }

  @Test
  void refusesDdlWithWritesIfTheServerCannotPrepare() throws Exception {
    // Recovery cannot replay a PREPARE with a limit of 0.
    SERVERS.getFirst().executeAsAdmin("CHECKPOINT");
    restartFirstServer(0);
    try (Connection connection = cluster.connectToGateway()) {
      String ddl = "ALTER TABLE events ADD width int";
      awaitFirstServer();
      assertThatThrownBy(
              () ->
                  Jdbc.execute(
                      connection,
                      "BEGIN; " + ddl + "; INSERT INTO schema_version VALUES (3); COMMIT"))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining("max_prepared_transactions");
      assertApplied("width", 3, false);
      Jdbc.execute(connection, ddl);
      Jdbc.execute(connection, "INSERT INTO schema_version VALUES (3)");
      assertApplied("width", 3, true);
    } finally {
      restartFirstServer(PREPARED_LIMIT);
    }
  }

  @Test
  void commitsTheVersionRowDespiteACrashOfItsServer() throws Exception {
    String ddl = ADD_BY_COPY.formatted("volume");
    Future<String> migration = crashFirstServerBeforeVote(() -> startMigration(ddl, 1));
    assertThat(migration.get()).isEqualTo(SUCCESS);
    assertApplied("volume", 1, true);
  }

  @Test
  void changesTwoTablesAndTheVersionRowTogether() throws Exception {
    for (int index = 0; index < SERVERS.size(); index++) {
      SERVERS
          .get(index)
          .executeAsAdmin(
              """
              SET ROLE events_owner; SET search_path = public;
              CREATE TABLE shipments (bucket int PRIMARY KEY) PARTITION BY RANGE (bucket);
              CREATE TABLE shipments_%1$d PARTITION OF shipments FOR VALUES FROM (%1$d) TO (%1$d + 1);
              INSERT INTO shipments VALUES (%1$d);
              GRANT SELECT ON shipments TO lockstep_app
              """
                  .formatted(index));
    }
    awaitFirstServer();
    assertThat(cluster.runCli("adopt", shardFile.toString(), "shipments").exitCode()).isZero();
    String ddl =
        ADD_BY_COPY.formatted("ratio")
            + "; ALTER TABLE shipments ADD ratio float8 DEFAULT random() CHECK (ratio %s 1)";

    assertThat(startMigration(ddl.formatted(">"), 5).get()).isEqualTo("23514");
    assertApplied("ratio", 5, false);
    assertThat(startMigration(ddl.formatted("<"), 5).get()).isEqualTo(SUCCESS);

    assertApplied("ratio", 5, true);
    try (Connection connection = cluster.connectToGateway()) {
      assertThat(Jdbc.queryList(connection, "SELECT ratio FROM shipments", row -> row.getDouble(1)))
          .hasSize(2);
    }
  }

  @Test
  void checksDeferredConstraintsBeforeTheChange() throws Exception {
    String script = "ALTER TABLE events ADD height int; INSERT INTO schema_version VALUES (2)";

    assertThat(startMigration(script, 2).get()).isEqualTo("23505");
    assertApplied("height", 2, false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          301 | CREATE OR REPLACE FUNCTION get_@() RETURNS int STABLE RETURN 2; ALTER TABLE events ADD @ int DEFAULT get_@()
          302 | ALTER TABLE events ADD @ @_type DEFAULT 'new'; ALTER TYPE @_type RENAME VALUE 'new' TO 'open'
          303 | ALTER TYPE @_type ADD VALUE 'high'; ALTER TABLE events ADD @ @_type
          304 | ALTER TABLE events ADD @ @_type; ALTER TYPE @_type ADD VALUE 'high'
          """)
  void refusesDdlThatUsesAnObjectModifiedOnOneServer(int version, String script) throws Exception {
    String column = "level" + version;
    createTypeAndFunction(column);

    assertThat(startMigration(script.replace("@", column), version).get()).isEqualTo("0A000");

    assertApplied(column, version, false);
    assertThat(
            hasRows(
                "unnest(enum_range(NULL::@_type)) label WHERE label::text <> 'new' OR get_@() <> 1"
                    .replace("@", column)))
        .isFalse();
  }

  @Test
  void commitsDdlWithAConditionalTypeAndAnUnusedFunction() throws Exception {
    createTypeAndFunction("grade");
    String script =
        """
        DO $$BEGIN CREATE TYPE grade_type AS ENUM ('new'); EXCEPTION WHEN duplicate_object THEN NULL; END$$;
        CREATE OR REPLACE FUNCTION get_grade() RETURNS int STABLE RETURN 2;
        ALTER TABLE events ADD grade grade_type
        """;

    assertThat(startMigration(script, 305).get()).isEqualTo(SUCCESS);
    assertApplied("grade", 305, true);
  }

  @Test
  void resolvesASequenceByTheSearchPath() throws Exception {
    awaitFirstServer();
    SERVERS.getFirst().executeAsAdmin("CREATE SCHEMA tenant AUTHORIZATION lockstep_app");
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(connection, "CREATE TABLE tenant.events (id bigserial)");
      Jdbc.execute(connection, "SET search_path = tenant, public");
      String insert = "INSERT INTO events DEFAULT VALUES RETURNING id";

      Jdbc.execute(connection, "SELECT setval('events_id_seq', 5000)");
      assertThat(Jdbc.queryList(connection, insert, row -> row.getInt(1))).containsExactly(5001);
      Jdbc.execute(connection, "ALTER SEQUENCE events_id_seq RESTART WITH 7000");
      assertThat(Jdbc.queryList(connection, insert, row -> row.getInt(1))).containsExactly(7000);
    }
  }

  private static void createTypeAndFunction(String name) throws SQLException {
    awaitFirstServer();
    for (PlainServer server : SERVERS) {
      server.executeAsAdmin(
          """
          GRANT CREATE ON SCHEMA public TO lockstep_app; SET ROLE lockstep_app;
          CREATE TYPE public.@_type AS ENUM ('new'); CREATE FUNCTION public.get_@() RETURNS int STABLE RETURN 1
          """
              .replace("@", name));
    }
  }

  private static List<String> listCopyAndIndex(String column) {
    return List.of(ADD_BY_COPY.formatted(column), "CREATE INDEX ON events (" + column + ")");
  }

  private static <T> T awaitDuringOverlappingSnapshots(Future<T> migration) throws Exception {
    try (Connection first = SERVERS.getFirst().connectAsApplication();
        Connection second = SERVERS.getFirst().connectAsApplication()) {
      while (!migration.isDone()) {
        for (Connection reader : List.of(first, second)) {
          Jdbc.execute(reader, "ROLLBACK");
          Jdbc.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
          Thread.sleep(50);
        }
      }
    }
    return migration.get();
  }

  private static <T> Future<T> crashFirstServerBeforeVote(Callable<Future<T>> startChange)
      throws Exception {
    try (Connection blocker = SERVERS.getLast().connectAsAdmin()) {
      // The vote waits for this snapshot.
      Jdbc.execute(blocker, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      Future<T> migration = startChange.call();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> hasRows("lockstep.changes WHERE waiting_for LIKE '%predate%'"));
      restartFirstServer(PREPARED_LIMIT);
      return migration;
    }
  }

  /**
   * Submits {@code ddl} as a gateway of the previous release does: the version row's transaction
   * stays open on {@code submitter}, and the change id names it.
   */
  private static Future<CommandOutput> startUnpreparedMigration(
      Connection submitter, String ddl, int version) throws SQLException {
    Jdbc.execute(
        submitter, "BEGIN; SET LOCAL application_name = " + SubmittingTransaction.APPLICATION_NAME);
    Jdbc.update(submitter, "INSERT INTO public.schema_version VALUES (?)", version);
    String xid = Jdbc.queryOne(submitter, "SELECT pg_current_xact_id()", row -> row.getString(1));
    // A portal keeps its snapshot, for which the change would wait.
    Jdbc.execute(submitter, "CLOSE ALL");
    FutureTask<CommandOutput> migration =
        new FutureTask<>(
            () -> cluster.runCli("alter", "--id", UUID.randomUUID() + "-s0x" + xid, "-c", ddl));
    Thread.startVirtualThread(migration);
    return migration;
  }

  /** Stops the server without a checkpoint. */
  private static void restartFirstServer(int preparedLimit) throws IOException {
    SERVERS
        .getFirst()
        .getServer()
        .start(Map.of("max_prepared_transactions", Integer.toString(preparedLimit)));
  }

  private static void awaitFirstServer() {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> hasRows("events WHERE bucket = 0"));
  }

  /** The result is the transaction's SQLSTATE. */
  private static Future<String> startMigration(String ddl, int version) {
    awaitFirstServer();
    FutureTask<String> migration =
        new FutureTask<>(
            () -> {
              try (Connection connection = cluster.connectToGateway()) {
                connection.setAutoCommit(false);
                Jdbc.execute(connection, ddl);
                Jdbc.update(connection, "INSERT INTO schema_version VALUES (?)", version);
                connection.commit();
                return SUCCESS;
              } catch (SQLException error) {
                return error.getSQLState();
              }
            });
    Thread.startVirtualThread(migration);
    return migration;
  }

  private static void assertApplied(String column, int version, boolean expected)
      throws SQLException {
    assertThat(hasRows("schema_version WHERE version = " + version)).isEqualTo(expected);
    assertThat(hasRows("events WHERE to_jsonb(events) -> '" + column + "' IS NOT NULL"))
        .isEqualTo(expected);
  }

  private static boolean hasRows(String source) throws SQLException {
    try (Connection connection = cluster.connectToGateway()) {
      return Jdbc.queryOne(connection, "SELECT count(*) FROM " + source, row -> row.getLong(1)) > 0;
    }
  }
}
