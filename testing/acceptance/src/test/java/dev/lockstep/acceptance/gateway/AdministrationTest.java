package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SharedObjectRepair;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's routine statements reach every shard, or are refused with their cause. */
@Timeout(300)
class AdministrationTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  @BeforeAll
  static void createTables() throws SQLException {
    try (Connection connection = GATEWAY.createTable("items")) {
      Jdbc.execute(connection, "INSERT INTO items VALUES (1), (1001), (2001)");
      Jdbc.execute(connection, "CREATE TABLE \"Depot\" (id int); CREATE SEQUENCE item_number");
    }
  }

  /** Shard 1 has the state of an unrepaired loss that the metadata no longer records. */
  @Test
  void repairCopiesNothingFromAShardThatDiffersFromItsPeers() throws Exception {
    ClusterConnection cluster = GATEWAY.getCluster().getConnection();
    String definition = "CREATE OR REPLACE FUNCTION public.get_fee() RETURNS int RETURN ";
    try (Connection gateway = GATEWAY.openConnection(0);
        Connection stale = cluster.connectToPrimary(1);
        Connection target = cluster.connectToPrimary(2)) {
      Jdbc.execute(gateway, definition + 2);
      Jdbc.execute(stale, "SET ROLE lockstep_routine; " + definition + 1);

      Optional<String> problem = new SharedObjectRepair(cluster, 2).repairObjects();

      assertThat(queryText(target, "SELECT public.get_fee()")).isEqualTo("2");
      assertThat(problem.orElseThrow()).contains("shards 1 and 0 differ", "get_fee");
      assertThat(new SharedObjectRepair(cluster, 1).repairObjects()).isEmpty();
      assertThat(queryText(stale, "SELECT public.get_fee()")).isEqualTo("2");
    }
  }

  @Test
  void repairCopiesTheRoutinesOnWhichItsSourcesAgree() throws Exception {
    ClusterConnection cluster = GATEWAY.getCluster().getConnection();
    String rate = "CREATE OR REPLACE FUNCTION public.get_rate() RETURNS int RETURN ";
    String tax = "CREATE OR REPLACE FUNCTION public.get_tax() RETURNS int RETURN ";
    try (Connection gateway = GATEWAY.openConnection(0);
        Connection source = cluster.connectToPrimary(1);
        Connection target = cluster.connectToPrimary(2)) {
      Jdbc.execute(gateway, rate + 2);
      Jdbc.execute(gateway, tax + 2);
      try {
        Jdbc.execute(source, "SET ROLE lockstep_routine; " + tax + 1);
        Jdbc.execute(target, "SET ROLE lockstep_routine; " + rate + 1);

        Optional<String> problem = new SharedObjectRepair(cluster, 2).repairObjects();

        assertThat(queryText(target, "SELECT concat(public.get_rate(), public.get_tax())"))
            .isEqualTo("22");
        assertThat(problem.orElseThrow()).contains("shards 1 and 0 differ", "get_tax");
      } finally {
        Jdbc.execute(gateway, "DROP FUNCTION get_rate, get_tax");
      }
    }
  }

  @Test
  void repairRebuildsIndexesThatWereBuiltWithAnOldFunctionBody() throws Exception {
    ClusterConnection cluster = GATEWAY.getCluster().getConnection();
    String function = "CREATE OR REPLACE FUNCTION get_weight(int) RETURNS int IMMUTABLE RETURN ";
    String query = "SELECT count(*) FROM %s WHERE get_weight(id) = 2";
    try (Connection gateway = GATEWAY.createTable("parcels")) {
      try {
        Jdbc.execute(gateway, function + 1);
        Jdbc.execute(gateway, "CREATE TABLE crates AS SELECT 1 AS id");
        Jdbc.execute(gateway, "INSERT INTO parcels VALUES (1)");
        Jdbc.execute(gateway, "CREATE INDEX ON parcels (get_weight(id))");
        Jdbc.execute(gateway, "CREATE INDEX ON crates (get_weight(id))");
        Jdbc.execute(gateway, function + 2);
        Jdbc.execute(gateway, "SET enable_seqscan = off");

        assertThat(new SharedObjectRepair(cluster, 0).repairObjects()).isEmpty();

        assertThat(queryText(gateway, query.formatted("parcels"))).isEqualTo("1");
        assertThat(queryText(gateway, query.formatted("crates"))).isEqualTo("1");
      } finally {
        Jdbc.execute(gateway, "DROP TABLE parcels");
        Jdbc.execute(gateway, "DROP TABLE IF EXISTS crates");
      }
    }
  }

  @Test
  void refusesAGrantOnlyIfItsObjectIsAShardedTable() throws Exception {
    try (Connection gateway = GATEWAY.openConnection(0)) {
      Jdbc.execute(gateway, "CREATE TABLE baskets (items int)");
      Jdbc.execute(gateway, "REVOKE ALL ON baskets FROM reader");

      Jdbc.execute(gateway, "GRANT SELECT (items) ON TABLE public.baskets TO reader");

      assertThat(
              queryText(
                  gateway, "SELECT has_column_privilege('reader', 'baskets', 'items', 'SELECT')"))
          .isEqualTo("t");
      for (String sql :
          List.of(
              "GRANT UPDATE ON items TO reader",
              "GRANT UPDATE ON TABLE public.items, baskets TO reader",
              "REVOKE GRANT OPTION FOR SELECT (id) ON baskets, \"items_1\" FROM reader")) {
        assertThatThrownBy(() -> Jdbc.execute(gateway, sql))
            .hasMessageContaining("cannot reference sharded relation");
      }
      Jdbc.execute(gateway, "DROP TABLE baskets");
    }
  }

  @Test
  void refusesATimeConstantThatDiffersBetweenShards() throws Exception {
    String function =
        "CREATE FUNCTION get_time(timestamptz DEFAULT %s) RETURNS timestamptz RETURN $1";
    String domain = "CREATE DOMAIN creation_time AS timestamptz DEFAULT %s";
    try (Connection gateway = GATEWAY.openConnection(0)) {
      for (String template : List.of(function, domain)) {
        assertThatThrownBy(() -> Jdbc.execute(gateway, template.formatted("'now'")))
            .hasMessageContaining("would differ between shards");
        // A remainder of the refused statement would cause a duplicate_object error.
        Jdbc.execute(gateway, template.formatted("'now'::text::timestamptz"));
      }
      Jdbc.execute(gateway, "CREATE TYPE urgency AS ENUM ('now', 'tomorrow')");
    }
  }

  @Test
  void maintainsAListOfTablesOrTheWholeDatabase() throws Exception {
    String countQuery =
        "SELECT concat(analyze_count, vacuum_count) FROM pg_stat_user_tables ORDER BY relname";
    try (Connection connection = GATEWAY.openConnection(0);
        Statement statement = connection.createStatement()) {
      for (String sql :
          List.of("VACUUM (ANALYZE)", "ANALYZE items_1 (note), \"Depot\" (id), public.items_2")) {
        statement.execute(sql);
        assertThat((Throwable) statement.getWarnings()).isNull();
      }
      assertThat(
              Jdbc.<String>queryList(
                  connection,
                  countQuery.replace("ORDER", "WHERE relname <> 'items' ORDER"),
                  row -> row.getString(1)))
          .containsExactly("21", "11", "21", "21");
      for (String sql :
          List.of(
              "BEGIN; ANALYZE; COMMIT", "GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader")) {
        statement.execute(sql);
        assertThat((Throwable) statement.getWarnings())
            .hasMessageContaining("skipping sharded tables");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, pg_cancel_backend, 57014",
    "1001, pg_cancel_backend, 57014",
    "2001, pg_terminate_backend, 40001"
  })
  void showsAndSignalsTheBackendsOfEveryShard(int key, String function, String expectedState)
      throws Exception {
    String update = "UPDATE items SET amount = 1 WHERE id = " + key;
    String blockedQuery =
        """
        SELECT string_agg(DISTINCT relname, ',') FROM lockstep.activity a
          JOIN lockstep.locks l ON l.shard_id = a.shard_id AND l.pid = ANY (blocking_pids)
          JOIN lockstep.partitions p ON (p.shard_id, partition_name) = (l.shard_id, relname)
        WHERE query LIKE 'UPDATE%'
        """;
    String signalQuery =
        "SELECT "
            + function
            + "(a.pid) FROM lockstep.activity a WHERE query LIKE ? AND wait_event_type = 'Lock'";
    try (Connection holder = GATEWAY.openConnection(0);
        Connection waiter = GATEWAY.openConnection(0);
        Connection operator = GATEWAY.openConnection(1);
        Connection application =
            GATEWAY
                .getCluster()
                .getConnection()
                .getApplicationEndpoints()
                .getFirst()
                .openConnection()) {
      Jdbc.execute(holder, "BEGIN; " + update);
      Jdbc.execute(waiter, "BEGIN; UPDATE items SET amount = 1 WHERE id = " + (key + 1));
      var waiting =
          CompletableFuture.runAsync(
              () -> assertSqlState(expectedState, () -> Jdbc.execute(waiter, update)));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> queryText(operator, blockedQuery), ("items_" + key / 1000)::equals);

      assertThat(queryText(application, blockedQuery)).isEqualTo("null");
      assertSqlState(
          "42501",
          () ->
              queryText(
                  application,
                  "SELECT " + function + "(pid) FROM lockstep.locks WHERE NOT granted"));
      assertThat(
              Jdbc.<Boolean>queryList(operator, signalQuery, row -> row.getBoolean(1), "UPDATE%"))
          .containsExactly(true);
      waiting.join();
      Jdbc.execute(holder, "ROLLBACK");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ALTER TABLE items DETACH PARTITION items_1                      | use DROP TABLE
          ALTER TABLE items_1 SET (fillfactor = 70)                       | storage parameters
          ALTER TABLE items ALTER amount SET DEFAULT nextval('item_number') | exists on shard 0 only
          ALTER SYSTEM SET work_mem = '64MB'                              | postgresql.conf
          GRANT SELECT ON items TO reader                                 | The login determines
          SELECT pid, pg_cancel_backend(pid) FROM lockstep.activity       | its sole output
          """)
  void refusesWithTheCause(String sql, String expectedMessage) throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      assertThatThrownBy(() -> Jdbc.execute(connection, sql))
          .hasMessageContaining(expectedMessage)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("0A000"));
    }
  }

  @Test
  void appliesTheSettingsFileWhenANodeStarts() throws Exception {
    try (TestCluster cluster = TestCluster.startMinimal(1)) {
      Files.writeString(
          cluster.getConnection().directory().resolve("postgresql.conf"),
          "# Overrides\nwork_mem = '37MB'\nmax_connections = 300\n");
      String node =
          cluster
              .getConnection()
              .metadata()
              .query(new Query.GetTopology())
              .getShard(0)
              .replicas()
              .getFirst();
      assertThat(cluster.runCli("cluster", "kill", node).exitCode()).isZero();
      cluster.startNodes(node);
      await().atMost(Duration.ofMinutes(2)).until(() -> cluster.getConnection().isShardServing(0));
      try (Connection connection = cluster.connectToGateway()) {
        assertThat(queryText(connection, "SHOW work_mem")).isEqualTo("37MB");
        assertThat(queryText(connection, "SHOW max_connections"))
            .as("the value with which the shard was created")
            .isEqualTo("200");
      }
    }
  }
}
