package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.adoption.Adoption;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.sql.QualifiedName;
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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Partitions and dependencies of an adopted table, which direct clients and gateways both modify.
 */
@Timeout(180)
class AdoptedCatalogTest {
  private static final String OBJECTS =
      """
      GRANT ALL ON events TO lockstep_app;
      SET ROLE lockstep_app;
      CREATE TYPE event_kind AS ENUM ('a');
      CREATE DOMAIN weight AS int;
      CREATE FUNCTION get_weight() RETURNS int IMMUTABLE RETURN 1;
      CREATE FUNCTION add_kind() RETURNS void LANGUAGE plpgsql AS $$ BEGIN ALTER TYPE event_kind ADD VALUE 'b'; END $$;
      RESET ROLE;
      ALTER TABLE events ADD kind event_kind, ADD weight weight DEFAULT get_weight();
      """;
  private static final List<PlainServer> SERVERS = new ArrayList<>();
  private static TestCluster cluster;
  private static Path shardFile;

  @BeforeAll
  static void adoptServers(@TempDir Path directory) throws Exception {
    for (int shardId = 0; shardId < 3; shardId++) {
      SERVERS.add(new PlainServer(shardId, "public"));
      SERVERS.getLast().executeAsAdmin(OBJECTS);
    }
    shardFile =
        Files.write(
            directory.resolve("shards.txt"), SERVERS.stream().map(PlainServer::formatUrl).toList());
    cluster =
        new TestCluster(ClusterLayout.ofLocalNodes(3, 1, 1, 1, 1), Fleet.parseFile(shardFile));
    runCli("adopt", shardFile.toString(), "events");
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "10|SELECT FROM events WHERE bucket = 10",
        "11|DELETE FROM events WHERE bucket = 11 AND id = 1 RETURNING id",
        "12|INSERT INTO events (bucket, id) VALUES (12, 2) RETURNING id"
      })
  void routesToANewPartitionAtOnce(int bucket, String sql) throws Exception {
    try (Connection gateway = cluster.connectToGateway()) {
      assertThat(countRows(gateway, "SELECT FROM events WHERE bucket = " + bucket)).isZero();
      createPartition(1, bucket);
      assertThat(countRows(gateway, sql)).isOne();
    }
  }

  /** The row exists on some server at all times. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "20|SELECT FROM events WHERE bucket = 20",
        "21|UPDATE events SET amount = 1 WHERE bucket = 21 AND id = 1 RETURNING id"
      })
  void followsAPartitionThatMovesWhileAStatementWaits(int bucket, String sql) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection gateway = cluster.connectToGateway();
        Connection source = SERVERS.get(1).connectAsAdmin()) {
      createPartition(1, bucket);
      assertThat(countRows(gateway, sql)).isOne();
      Jdbc.execute(source, "BEGIN; DROP TABLE public.events_" + bucket);
      Future<Integer> rowCount = executor.submit(() -> countRows(gateway, sql));
      await().until(() -> countRows(source, "SELECT FROM pg_locks WHERE NOT granted") > 0);
      createPartition(2, bucket);
      Jdbc.execute(source, "COMMIT");
      assertThat(rowCount.get()).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({"60,1", "62,2"})
  void refusesToReadOverlappingPartitionsUntilOneIsDropped(int bucket, int droppingShardId)
      throws Exception {
    try (Connection gateway = cluster.connectToGateway()) {
      String query = "SELECT FROM events WHERE bucket = ";
      createPartition(1, bucket);
      createPartition(1, bucket + 1);
      assertThat(countRows(gateway, query + bucket)).isOne();
      createPartition(2, bucket);
      for (String sql :
          List.of(
              query + bucket,
              "DELETE FROM events WHERE id = 1 AND bucket = " + bucket,
              "INSERT INTO events (bucket, id) VALUES (%d, 2) ON CONFLICT DO NOTHING"
                  .formatted(bucket),
              "SELECT count(*) FROM events")) {
        await()
            .untilAsserted(
                () ->
                    assertThatThrownBy(() -> Jdbc.execute(gateway, sql))
                        .hasFieldOrPropertyWithValue("SQLState", "0A000")
                        .hasMessageContaining(
                            "on shard 2 overlaps partition \"events_%d\" on shard 1", bucket));
      }
      assertThat(countRows(gateway, query + (bucket + 1))).isOne();
      SERVERS.get(droppingShardId).executeAsAdmin("DROP TABLE events_" + bucket);
      assertThat(countRows(gateway, query + bucket)).isOne();
    }
  }

  @Test
  void readsADefaultPartitionForTheKeysOfOtherServers() throws Exception {
    SERVERS
        .get(2)
        .executeAsAdmin(
            """
            CREATE TABLE events_default PARTITION OF events DEFAULT;
            INSERT INTO events (bucket, id) VALUES (0, -5000)
            """);
    String upsert = "INSERT INTO events (bucket, id) VALUES (0, -5000) ON CONFLICT DO NOTHING";
    try (Connection gateway = cluster.connectToGateway()) {
      try {
        String query = "SELECT FROM events WHERE bucket = 0 AND id IN (-1, -5000)";
        await().untilAsserted(() -> assertThat(countRows(gateway, query)).isEqualTo(2));
        assertThatThrownBy(() -> Jdbc.execute(gateway, upsert))
            .hasFieldOrPropertyWithValue("SQLState", "0A000")
            .hasMessageContaining("events_default");
      } finally {
        SERVERS.get(2).executeAsAdmin("DROP TABLE events_default");
      }
      assertThat(countRows(gateway, upsert + " RETURNING id")).isOne();
    }
  }

  @Test
  void followsAPartitionInAnotherSchemaAndRefusesToDropIt() throws Exception {
    SERVERS
        .get(2)
        .executeAsAdmin(
            """
            CREATE SCHEMA archive AUTHORIZATION events_owner; SET ROLE events_owner;
            CREATE TABLE archive.archived PARTITION OF events FOR VALUES FROM (-7) TO (-6)
            """);
    try (Connection gateway = cluster.connectToGateway()) {
      Jdbc.execute(gateway, "INSERT INTO events (bucket) VALUES (-7)");
      assertThatThrownBy(() -> Jdbc.execute(gateway, "DROP TABLE archived"))
          .hasMessageContaining("is not in the schema of its table");
      assertThat(countRows(gateway, "SELECT FROM events WHERE bucket = -7")).isOne();

      SERVERS.get(2).executeAsAdmin("DROP SCHEMA archive CASCADE");
      assertThat(countRows(gateway, "SELECT FROM events WHERE bucket = -7")).isZero();
    }
  }

  @Test
  void keepsTheRowsOfAPartitionThatIsAttachedWithOtherBounds() throws Exception {
    try (Connection gateway = cluster.connectToGateway()) {
      createPartition(2, 30);
      assertThat(countRows(gateway, "SELECT FROM events WHERE bucket = 30")).isOne();
      SERVERS
          .get(2)
          .executeAsAdmin(
              """
              ALTER TABLE events DETACH PARTITION events_30;
              ALTER TABLE events ATTACH PARTITION events_30 FOR VALUES FROM (30) TO (32);
              INSERT INTO events (bucket, id) VALUES (31, 1)
              """);
      assertThat(countRows(gateway, "SELECT FROM events WHERE bucket = 31")).isOne();
      assertThat(countRows(gateway, "TABLE events_30")).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"copy,40", "in-place,50"})
  void commitsAChangeDespiteDirectPartitionDdl(String strategy, int bucket) throws Exception {
    try (Connection gateway = cluster.connectToGateway()) {
      String sql =
          "SELECT FROM events WHERE bucket BETWEEN %d AND %d".formatted(bucket, bucket + 1);
      createPartition(1, bucket);
      assertThat(countRows(gateway, sql)).isOne();
      runCli(
          "alter",
          "--id",
          strategy,
          "--strategy",
          strategy,
          "--detach",
          "--postpone",
          "-c",
          "CREATE INDEX ON events (amount)");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  runCli("status", "--json", strategy).parseJson().get("percent").asDouble() >= 99);
      SERVERS.get(1).executeAsAdmin("DROP TABLE events_" + bucket);
      createPartition(2, bucket + 1);
      runCli("cutover", strategy);
      runCli("wait", strategy);
      assertThat(countRows(gateway, sql)).isOne();
      runCli("verify");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TYPE event_kind ADD VALUE 'b'",
        "DROP TYPE event_kind CASCADE",
        "ALTER DOMAIN weight RENAME TO mass",
        "CREATE OR REPLACE FUNCTION get_weight() RETURNS int IMMUTABLE RETURN 2",
        "SELECT add_kind()",
        "DO $$ BEGIN ALTER TYPE event_kind ADD VALUE 'b'; END $$",
        "BEGIN; DO $$ BEGIN PERFORM add_kind(); END $$; COMMIT"
      })
  void refusesToModifyADependencyOnOneShard(String sql) throws Exception {
    try (Connection gateway = connectAsOperator();
        Connection server = SERVERS.getFirst().connectAsAdmin()) {
      assertThatThrownBy(() -> Jdbc.execute(gateway, sql))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining("a sharded table depends on");
      assertThat(
              countRows(
                  server,
                  "SELECT WHERE enum_range(NULL::event_kind) = '{a}' AND get_weight()::weight = 1"))
          .isOne();
    }
  }

  @Test
  void addsADependencyOnlyIfAllShardsAgree() throws Exception {
    String change = "ALTER TABLE events ADD state progress";
    try (Connection gateway = connectAsOperator()) {
      Jdbc.execute(gateway, "CREATE TYPE progress AS ENUM ('new')");
      assertThatThrownBy(() -> Jdbc.execute(gateway, change))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining("does not exist");
      for (PlainServer server : SERVERS.subList(1, 3)) {
        server.executeAsAdmin("CREATE TYPE progress AS ENUM ('new', 'done')");
      }
      assertThatThrownBy(() -> Jdbc.execute(gateway, change))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining("'new', 'done'");
      Jdbc.execute(gateway, "ALTER TYPE progress ADD VALUE 'done'");
      Jdbc.execute(gateway, change);
      runCli("verify");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "event_kind|ALTER TYPE event_kind RENAME VALUE 'a' TO 'z'|ALTER TYPE event_kind RENAME"
            + " VALUE 'z' TO 'a'",
        "weight|ALTER DOMAIN weight ADD CONSTRAINT positive CHECK (VALUE > 0)|ALTER DOMAIN weight"
            + " DROP CONSTRAINT positive",
        "get_weight|CREATE OR REPLACE FUNCTION get_weight() RETURNS int IMMUTABLE RETURN 2|CREATE"
            + " OR REPLACE FUNCTION get_weight() RETURNS int IMMUTABLE RETURN 1"
      })
  void reportsADependencyThatDiffersOnOneServer(
      String objectName, String modification, String reversal) throws Exception {
    SERVERS.get(2).executeAsAdmin(modification);
    try {
      CommandOutput verification = cluster.runCli("verify");
      assertThat(verification.exitCode()).isOne();
      assertThat(verification.stdout())
          .contains("FAILED")
          .containsPattern("shard 2.*dependencies.*" + objectName);
      CommandOutput adoption = cluster.runCli("adopt", shardFile.toString(), "events");
      assertThat(adoption.exitCode()).isNotZero();
      assertThat(adoption.stdout() + adoption.stderr())
          .containsPattern("drift: only on shard 2.*" + objectName);
    } finally {
      SERVERS.get(2).executeAsAdmin(reversal);
    }
    runCli("verify");
  }

  @Test
  void describesTheObjectsOfOnePartitionAsItsServerDoes() throws Exception {
    try (Connection gateway = connectAsOperator();
        Connection server = SERVERS.get(2).connectAsAdmin()) {
      createPartition(2, 70);
      assertThat(countRows(gateway, "SELECT FROM events WHERE bucket = 70")).isOne();
      Jdbc.execute(
          server,
          """
          CREATE INDEX own_index ON events_70 (abs(id), amount DESC) WHERE id > 0;
          ALTER TABLE events_70 ADD CONSTRAINT own_key UNIQUE (id), ADD CONSTRAINT own_check CHECK (id > 0);
          COMMENT ON TABLE events_70 IS 'table';
          COMMENT ON COLUMN events_70.id IS 'column';
          COMMENT ON CONSTRAINT own_check ON events_70 IS 'constraint'
          """);
      String queries =
          """
          SELECT (relname, indisunique, indkey, indoption, pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 1, true))::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relname ~ '^(own|events_70)_'
          SELECT relkind FROM pg_class WHERE relname = 'own_index'
          SELECT (conname, contype, conkey, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true), obj_description(oid, 'pg_constraint'))::text FROM pg_constraint WHERE conname ~ '^(own|events_70)_'
          SELECT (relname, obj_description(oid, 'pg_class'), obj_description(oid))::text FROM pg_class WHERE relname ~ '^events_70'
          SELECT (attname, col_description(attrelid, attnum))::text FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname ~ '^events_70$' AND NOT attisdropped
          """;
      for (String sql : queries.lines().toList()) {
        assertThat(Jdbc.queryList(gateway, sql, row -> row.getString(1)))
            .as(sql)
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(
                Jdbc.queryList(server, sql, row -> row.getString(1)));
      }
      for (String sql :
          List.of("SELECT indpred FROM pg_index", "SELECT conbin FROM pg_constraint")) {
        assertThatThrownBy(() -> countRows(gateway, sql))
            .hasFieldOrPropertyWithValue("SQLState", "0A000")
            .hasMessageContaining("own_");
      }
    } finally {
      SERVERS
          .get(2)
          .executeAsAdmin(
              "DROP INDEX own_index; ALTER TABLE events_70 DROP CONSTRAINT own_key, DROP CONSTRAINT"
                  + " own_check");
    }
  }

  @Test
  void readsTheCommentOfAPartitionThatAColumnNames() throws Exception {
    try (Connection gateway = connectAsOperator()) {
      createPartition(2, 80);
      SERVERS.get(2).executeAsAdmin("COMMENT ON TABLE events_80 IS 'archived'");
      assertThat(countRows(gateway, "SELECT FROM events WHERE bucket = 80")).isOne();
      String query =
          "SELECT FROM unnest('{events_80}'::text[]) name"
              + " WHERE obj_description(to_regclass(%s), 'pg_class') = 'archived'";
      assertThat(countRows(gateway, query.formatted("'events_80'"))).isOne();
      int rowCount = countRows(gateway, query.formatted("name"));
      assertThat(rowCount).isOne();
    }
  }

  @Test
  void advancesASequenceOnAllServersOrNoneInARoutine() throws Exception {
    for (PlainServer server : SERVERS) {
      server.executeAsAdmin(
          "CREATE FUNCTION skip_ids() RETURNS bigint SECURITY DEFINER RETURN"
              + " setval('public.events_id_seq', 900000)");
    }
    List<String> positions =
        queryServers("SELECT last_value || ', ' || is_called FROM public.events_id_seq");
    try (Connection gateway = connectAsOperator()) {
      for (String sql :
          List.of(
              "SELECT skip_ids()",
              "DO 'BEGIN PERFORM skip_ids(); END'",
              "DO $$ DECLARE name text := 'events_id_seq'; BEGIN PERFORM setval(name, 900000); END"
                  + " $$")) {
        assertThatThrownBy(() -> Jdbc.execute(gateway, sql))
            .hasFieldOrPropertyWithValue("SQLState", "0A000")
            .hasMessageContaining("setval");
      }
      assertThat(queryServers("SELECT last_value || ', ' || is_called FROM public.events_id_seq"))
          .isEqualTo(positions);
      Jdbc.execute(
          gateway,
          """
          CREATE TABLE counters (id serial);
          DO $$ BEGIN
            PERFORM setval('counters_id_seq', 5), setval(pg_get_serial_sequence('counters', 'id'), 7);
          END $$;
          CREATE FUNCTION skip_counters() RETURNS bigint RETURN setval(pg_get_serial_sequence('counters', 'id'), 9);
          SELECT skip_counters();
          DROP FUNCTION skip_counters;
          DROP TABLE counters
          """);
    } finally {
      for (int shardId = 0; shardId < SERVERS.size(); shardId++) {
        SERVERS
            .get(shardId)
            .executeAsAdmin(
                "DROP FUNCTION skip_ids; SELECT setval('public.events_id_seq', %s)"
                    .formatted(positions.get(shardId)));
      }
    }
  }

  @Test
  void refusesSetvalThatAViewOrTriggerReaches() throws Exception {
    for (PlainServer server : SERVERS) {
      server.executeAsAdmin(
          """
          CREATE FUNCTION reserve_ids() RETURNS bigint SECURITY DEFINER RETURN setval('public.events_id_seq', 900000);
          CREATE VIEW id_reservation AS SELECT reserve_ids();
          CREATE VIEW id_jump AS SELECT setval('public.events_id_seq', 900000);
          CREATE FUNCTION request_ids() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
            AS $$BEGIN PERFORM setval(pg_get_serial_sequence('events', 'id'), 900000); RETURN NEW; END$$;
          CREATE TABLE id_requests (id int);
          CREATE TRIGGER request_ids BEFORE INSERT ON id_requests FOR EACH ROW EXECUTE FUNCTION request_ids();
          GRANT ALL ON id_reservation, id_jump, id_requests TO lockstep_app
          """);
    }
    List<String> positions =
        queryServers("SELECT last_value || ', ' || is_called FROM public.events_id_seq");
    String advancedQuery = "SELECT last_value >= 900000 FROM public.events_id_seq";
    try (Connection gateway = connectAsOperator()) {
      assertThat(queryServers(advancedQuery)).containsOnly("f");
      for (String sql :
          List.of("TABLE id_reservation", "TABLE id_jump", "INSERT INTO id_requests VALUES (1)")) {
        assertThatThrownBy(() -> Jdbc.execute(gateway, sql))
            .hasFieldOrPropertyWithValue("SQLState", "0A000")
            .hasMessageContaining("setval");
      }
      assertThat(queryServers(advancedQuery)).containsOnly("f");
    } finally {
      for (int shardId = 0; shardId < SERVERS.size(); shardId++) {
        SERVERS
            .get(shardId)
            .executeAsAdmin(
                "DROP FUNCTION reserve_ids, request_ids CASCADE; DROP VIEW id_jump; DROP TABLE id_requests; SELECT setval('public.events_id_seq', %s)"
                    .formatted(positions.get(shardId)));
      }
    }
  }

  @Test
  void readsTheSequenceThatTheSearchPathSelects() throws Exception {
    PlainServer server = SERVERS.getFirst();
    server.executeAsAdmin(
        """
        CREATE SCHEMA sequence_tenant AUTHORIZATION lockstep_app;
        CREATE SEQUENCE sequence_tenant.events_id_seq MINVALUE -7 START -7;
        ALTER SEQUENCE sequence_tenant.events_id_seq OWNER TO lockstep_app
        """);
    try (Connection gateway = connectAsOperator()) {
      Jdbc.execute(gateway, "SET search_path = sequence_tenant, public");
      assertThat(countRows(gateway, "SELECT FROM events_id_seq WHERE last_value = -7")).isOne();
    } finally {
      server.executeAsAdmin("DROP SCHEMA sequence_tenant CASCADE");
    }
  }

  /** A recovery of the metadata reads the catalog from the servers. */
  @Test
  void storesAReleaseOnEveryServerBeforeItReturns() throws Exception {
    for (int shardId = 0; shardId < SERVERS.size(); shardId++) {
      SERVERS
          .get(shardId)
          .executeAsAdmin(
              """
              SET ROLE events_owner;
              CREATE TABLE fees (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
              CREATE TABLE fees_%1$d PARTITION OF fees FOR VALUES FROM (%1$d) TO (%1$d + 1);
              INSERT INTO fees VALUES (%1$d, 1); GRANT ALL ON fees TO lockstep_app
              """
                  .formatted(shardId));
    }
    runCli("adopt", shardFile.toString(), "fees");
    new Adoption(cluster.getConnection()).releaseTable(new QualifiedName(null, "fees", 0, 0));
    assertThat(queryServers("SELECT catalog -> 'tables' FROM lockstep.shard_state"))
        .noneMatch(tables -> tables.contains("fees"));
  }

  private static List<String> queryServers(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    for (PlainServer server : SERVERS) {
      try (Connection connection = server.connectAsAdmin()) {
        values.add(Jdbc.queryOne(connection, sql, row -> row.getString(1)));
      }
    }
    return values;
  }

  private static Connection connectAsOperator() throws SQLException {
    return cluster.getConnection().getOperatorEndpoints().getFirst().openConnection(Map.of());
  }

  private static void createPartition(int shardId, int bucket) throws SQLException {
    SERVERS
        .get(shardId)
        .executeAsAdmin(
            """
            SET ROLE events_owner;
            CREATE TABLE events_%1$d PARTITION OF events FOR VALUES FROM (%1$d) TO (%1$d + 1);
            GRANT SELECT ON events_%1$d TO lockstep_app;
            INSERT INTO events (bucket, id) VALUES (%1$d, 1)
            """
                .formatted(bucket));
  }

  private static int countRows(Connection connection, String sql) throws SQLException {
    return Jdbc.queryList(connection, sql, _ -> true).size();
  }

  private static CommandOutput runCli(String... arguments) throws Exception {
    CommandOutput output = cluster.runCli(arguments);
    assertThat(output.exitCode()).as("%s: %s", List.of(arguments), output).isZero();
    return output;
  }
}
