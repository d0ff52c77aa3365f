package dev.lockstep.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Creation of tables and partitions where shards differ, fail or wait. */
class TableCreationTest {
  @AutoClose private static TestCluster cluster;
  private static Connection client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startMinimal(2);
    client = cluster.connectToGateway();
    Jdbc.execute(client, "CREATE TABLE template (v text)");
    Jdbc.execute(client, "CREATE TYPE color AS (value template)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id int PRIMARY KEY, LIKE template                | cannot be defined with LIKE
          id int PRIMARY KEY, c color                      | shard 1 lacks one of: type public.color
          id int PRIMARY KEY, at timestamptz DEFAULT 'now' | would differ between shards
          id int                                           | requires a primary key
          id text PRIMARY KEY                              | has type text
          """)
  void refusesTheDefinition(String columns, String expectedMessage) {
    assertThatThrownBy(
            () -> Jdbc.execute(client, "CREATE TABLE r (" + columns + ") PARTITION BY RANGE (id)"))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void keepsServingWhenAPartitionCannotBeCreated() throws Exception {
    Jdbc.execute(client, "CREATE TABLE t (id int PRIMARY KEY, n serial) PARTITION BY RANGE (id)");
    Jdbc.execute(client, "CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (1)");
    Jdbc.execute(client, "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (1) TO (2)");

    assertThatThrownBy(
            () ->
                Jdbc.execute(
                    client, "CREATE TABLE t_n_seq PARTITION OF t FOR VALUES FROM (2) TO (3)"))
        .hasMessageContaining("\"t_n_seq\" already exists");

    assertThat(Jdbc.update(client, "INSERT INTO t VALUES (0), (1)")).isEqualTo(2);
    Jdbc.execute(client, "DROP TABLE t_n_seq");
    assertThat(cluster.runCli("verify").exitCode()).isZero();
  }

  /** A session on the shard holds the lock that attaching a partition needs. */
  @Test
  void servesOtherTablesWhileACreationWaits() throws Exception {
    createTable("waiting");
    createTable("independent");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection creator = cluster.connectToGateway();
        Connection shard = cluster.connectToShard(0)) {
      Jdbc.execute(
          shard,
          "BEGIN; LOCK ONLY %s.waiting IN SHARE UPDATE EXCLUSIVE MODE"
              .formatted(readTable("waiting").getNamespace()));
      Future<Long> creation =
          executor.submit(
              () ->
                  Jdbc.update(
                      creator,
                      "CREATE TABLE waiting_2 PARTITION OF waiting FOR VALUES FROM (2) TO (3)"));
      await().until(() -> readTable("waiting").getPartitionsOnShard(0).size() == 2);
      // A key outside the partitions makes the gateway read the newest catalog.
      assertThat(Jdbc.update(client, "DELETE FROM independent WHERE id = 9")).isZero();
      assertThat(Jdbc.update(client, "INSERT INTO independent VALUES (0), (1)")).isEqualTo(2);
      Jdbc.execute(client, "DROP TABLE independent_0");
      Jdbc.execute(shard, "COMMIT");
      creation.get();
      assertThat(Jdbc.update(client, "INSERT INTO waiting VALUES (2)")).isOne();
    }
  }

  @Test
  void generatesIndexNamesThatAreUniqueAcrossShards() throws Exception {
    Jdbc.execute(
        client, "CREATE TABLE lengthy (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)");
    for (int index = 0; index < 4; index++) {
      Jdbc.execute(
          client,
          "CREATE TABLE lengthy_%s_%2$d PARTITION OF lengthy FOR VALUES FROM (%2$d) TO (%2$d + 1)"
              .formatted("é".repeat(26), index));
    }
    String query =
        "SELECT count(DISTINCT indexname) FROM pg_indexes WHERE tablename LIKE 'lengthy_%'";
    assertThat(Jdbc.<Integer>queryOne(client, query, row -> row.getInt(1))).isEqualTo(4);
    Jdbc.execute(client, "CREATE INDEX ON lengthy (n)");
    Jdbc.execute(client, "ALTER TABLE lengthy ADD UNIQUE (n, id)");
    await().until(() -> Jdbc.queryOne(client, query, row -> row.getInt(1)) == 12);
  }

  @Test
  void runsTransactionsAndCatalogQueriesDuringDdlOnAnotherTable() throws Exception {
    createTable("steady");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection writer = cluster.connectToGateway()) {
      Jdbc.execute(writer, "INSERT INTO steady VALUES (0), (1)");
      Future<?> ddl =
          executor.submit(
              () -> {
                for (int round = 0; round < 10; round++) {
                  createTable("unrelated");
                  Jdbc.execute(client, "DROP TABLE unrelated_1");
                  Jdbc.execute(client, "DROP TABLE unrelated");
                }
                return true;
              });
      while (!ddl.isDone()) {
        Jdbc.execute(writer, "BEGIN");
        for (int index = 0; index < 5; index++) {
          assertThat(Jdbc.update(writer, "DELETE FROM steady")).isEqualTo(index == 0 ? 2 : 0);
        }
        Jdbc.execute(writer, "ROLLBACK");
        assertThat(
                Jdbc.<String>queryList(
                    writer,
                    "SELECT conname FROM pg_constraint JOIN pg_class c ON c.oid = conrelid WHERE"
                        + " relname IN ('steady', 'steady_1') AND contype = 'p'",
                    row -> row.getString(1)))
            .containsExactlyInAnyOrder("steady_pkey", "steady_1_pkey");
      }
      ddl.get();
    }
  }

  private static void createTable(String name) throws SQLException {
    Jdbc.execute(
        client,
        """
        CREATE TABLE %1$s (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE %1$s_0 PARTITION OF %1$s FOR VALUES FROM (0) TO (1);
        CREATE TABLE %1$s_1 PARTITION OF %1$s FOR VALUES FROM (1) TO (2)
        """
            .formatted(name));
  }

  private static Table readTable(String name) {
    return cluster
        .getConnection()
        .metadata()
        .query(new Query.GetCatalog())
        .findTable(name)
        .orElseThrow();
  }
}
