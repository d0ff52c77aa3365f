package dev.lockstep.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Corrupts a shard directly, to show that {@code verify} and the write ledger can fail. */
class VerificationTest {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startMinimal(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          extra_column  | ALTER TABLE %1$s.%2$s ADD extra int           | unexpected column extra
          extra_index   | CREATE INDEX ON %1$s.%2$s_20270101 (location) | unexpected index
          dropped_range | DROP TABLE %1$s.%2$s_20270101                 | missing dropped_range_20270101
          identity_mode | ALTER TABLE %1$s.%2$s REPLICA IDENTITY FULL   | table has relreplident
          unlogged_rows | ALTER TABLE %1$s.%2$s_20270101 SET UNLOGGED   | relpersistence=u
          old_version   | UPDATE lockstep.managed_table SET schema_version = 0 WHERE table_name = $$%2$s$$ | schema version 0; expected 1
          leftover      | CREATE SCHEMA %1$s_v9                         | unexpected namespace
          """)
  void verifyReportsDrift(String name, String corruption, String expectedProblem) throws Exception {
    new EventTable(name, 4, 10).createAndLoad(cluster.getConnection().getOperatorEndpoints());
    var intact = cluster.runCli("verify", name, "--json");
    assertThat(intact.exitCode()).as("%s", intact).isZero();
    assertThat(intact.parseJson().at("/tables/0/row_count").asInt()).isEqualTo(40);

    corruptNewestShard(name, corruption);

    var corrupted = cluster.runCli("verify", name);
    assertThat(corrupted.exitCode()).isEqualTo(1);
    assertThat(corrupted.stdout()).contains(expectedProblem);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lost_insert | DELETE FROM %1$s.%2$s WHERE event_id > 10 | PartitionSummary
          lost_update | UPDATE %1$s.%2$s SET revision = 1         | has revision 1
          """)
  void ledgerReportsLostWrites(String name, String corruption, String expectedViolation)
      throws Exception {
    var table = new EventTable(name, 1, 10);
    var gateways = cluster.getConnection().getOperatorEndpoints();
    table.createAndLoad(gateways);
    try (var load = new LoadGenerator(table, new LoadGenerator.Settings(100, 4, 2), gateways);
        var client = cluster.connectToGateway()) {
      String query = "SELECT max(revision) > 2 AND max(event_id) > 10 FROM " + name;
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> Jdbc.queryOne(client, query, row -> row.getBoolean(1)));
      assertThat(load.findViolations(cluster.getConnection())).isEmpty();

      corruptNewestShard(name, corruption);

      assertThat(load.findViolations(cluster.getConnection()))
          .anyMatch(violation -> violation.contains(expectedViolation));
    }
  }

  @Test
  void verifyDoesNotPassAStandbyThatItCannotRead() throws Exception {
    try (TestCluster replicated = TestCluster.startReplicated(1)) {
      var connection = replicated.getConnection();
      new EventTable("events", 1, 10).createAndLoad(connection.getOperatorEndpoints());
      replicated.awaitReplicasCaughtUp(Duration.ofMinutes(1));
      assertThat(replicated.runCli("verify").stdout()).contains("OK", "2 standbys match");

      verifyBesidePruning(replicated);

      var shard = connection.metadata().query(new Query.GetTopology()).getShard(0);
      String standby =
          shard.replicas().stream()
              .filter(name -> !name.equals(shard.primary()))
              .findFirst()
              .orElseThrow();
      Path heapFile = null;
      // The restartpoint keeps the standby from repairing the page by replay.
      for (String node : List.of(shard.primary(), standby)) {
        assertThat(replicated.runCli("verify").exitCode()).isZero();
        try (var admin =
            connection
                .getReplicaEndpoint(node, 0)
                .openConnection(
                    Map.of(
                        "user",
                        PostgresRole.ADMIN.getRoleName(),
                        "password",
                        connection.credentials().getPasswords().postgresSuperuser()))) {
          Jdbc.execute(admin, "CHECKPOINT");
          heapFile =
              Jdbc.queryOne(
                  admin,
                  """
                  SELECT current_setting('data_directory'), pg_relation_filepath(oid) FROM pg_class
                  WHERE relname = 'events_20270101'
                  """,
                  row -> Path.of(row.getString(1), row.getString(2)));
        }
      }
      replicated.getNode(standby).kill();
      var incomplete = replicated.runCli("verify");
      assertThat(incomplete.exitCode()).isEqualTo(1);
      assertThat(incomplete.stdout()).contains("INCOMPLETE", standby + " cannot be read");

      byte[] content = Files.readAllBytes(heapFile);
      content[8180]++;
      Files.write(heapFile, content);
      replicated.startNodes(standby);
      replicated.awaitReplicasCaughtUp(Duration.ofMinutes(1));
      var corrupt = replicated.runCli("verify");
      assertThat(corrupt.exitCode()).isEqualTo(1);
      assertThat(corrupt.stdout()).contains("FAILED", "invalid page");
    }
  }

  /** Scans for longer than max_standby_streaming_delay while the primary prunes another table. */
  private static void verifyBesidePruning(TestCluster replicated) throws Exception {
    try (var client = replicated.connectToGateway();
        var writer = replicated.connectToShard(0)) {
      Jdbc.execute(
          client,
          """
          CREATE TABLE counter AS SELECT generate_series(1, 200) AS hit_count;
          CREATE TABLE wide (id int PRIMARY KEY, payload text) PARTITION BY RANGE (id);
          CREATE TABLE wide_0 PARTITION OF wide FOR VALUES FROM (0) TO (1000)
          """);
      Jdbc.execute(client, "INSERT INTO wide VALUES (0, repeat('abcdefgh', 125000))");
      String partition =
          Jdbc.queryOne(
              writer,
              "SELECT oid::regclass FROM pg_class WHERE relname = 'wide_0'",
              row -> row.getString(1));
      Jdbc.execute(
          writer,
          "INSERT INTO %1$s SELECT i, payload FROM %1$s, generate_series(1, 999) i"
              .formatted(partition));
      var verification = new FutureTask<>(() -> replicated.runCli("verify", "wide"));
      Thread.startVirtualThread(verification);
      while (!verification.isDone()) {
        Jdbc.execute(writer, "UPDATE public.counter SET hit_count = hit_count + 1");
      }
      assertThat(verification.get().stdout()).contains("OK", "2 standbys match");
      Jdbc.execute(client, "DROP TABLE counter");
      Jdbc.execute(client, "DROP TABLE wide");
    }
  }

  private static void corruptNewestShard(String name, String template) throws Exception {
    Table table =
        cluster
            .getConnection()
            .metadata()
            .query(new Query.GetCatalog())
            .findTable(name)
            .orElseThrow();
    try (var shard = cluster.connectToShard(table.partitions().getLast().shardId())) {
      Jdbc.execute(shard, template.formatted(Namespaces.getLive(table.tableId()), name));
    }
  }
}
