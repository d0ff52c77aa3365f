package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A transaction commits in one round trip, and without a reset, only if it can reach no
 * user-defined code. One domain can disable that for a whole shard, so the class has its own.
 */
@Timeout(300)
class PlainTransactionTest {
  private static final String COUNT_LOCKS =
      "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'";
  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();
  private static TestCluster cluster;
  private static Connection client;
  private static Connection shard;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1));
    client = cluster.connectToGateway();
    shard = cluster.connectToShard(0);
    Jdbc.execute(
        client,
        """
        CREATE FUNCTION take_lock(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS
          'BEGIN IF value > 0 THEN EXECUTE ''SELECT pg_advisory'' || ''_lock(1)''; END IF; RETURN value; END';
        CREATE FUNCTION lock_row() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NEW.amount := take_lock(1); RETURN NEW; END';
        GRANT EXECUTE ON FUNCTION take_lock, lock_row TO application;
        CREATE FUNCTION modify_row() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NEW.amount := NEW.amount + 1; RETURN NEW; END'
        """);
    Jdbc.execute(client, GatewayFixture.getTableDdl("plain"));
    Jdbc.execute(
        client,
        "CREATE TRIGGER t BEFORE UPDATE ON plain FOR EACH ROW EXECUTE FUNCTION modify_row()");
    Jdbc.execute(client, "INSERT INTO plain VALUES (1)");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    try (TestCluster _ = cluster;
        Connection _ = client) {
      shard.close();
    }
  }

  private static String createTable() throws SQLException {
    String table = "table" + TABLE_COUNT.incrementAndGet();
    Jdbc.execute(client, GatewayFixture.getTableDdl(table));
    Jdbc.execute(client, "INSERT INTO " + table + " VALUES (1)");
    return table;
  }

  /** Waits until the agent has read the current definitions, also those of {@code table}. */
  private static void awaitPlainCommits(String table) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              String startTime = queryText(shard, "SELECT clock_timestamp()");
              Jdbc.execute(
                  client,
                  "BEGIN; SELECT FROM %s WHERE id = 1; SAVEPOINT nested; UPDATE plain SET note = ''; RELEASE nested; COMMIT"
                      .formatted(table));
              // Any other commit is followed by a reset, which the agent sends after its reply.
              Thread.sleep(200);
              assertThat(
                      queryText(
                          shard,
                          "SELECT count(*) FROM pg_stat_activity WHERE query_start > '%s' AND query = 'COMMIT' AND usename <> 'lockstep_agent'"
                              .formatted(startTime)))
                  .isEqualTo("1");
            });
  }

  private static void assertLockEndsWithTransaction(String statement) throws SQLException {
    Jdbc.execute(client, "BEGIN; " + statement);
    try {
      assertThat(queryText(shard, COUNT_LOCKS)).isEqualTo("1");
    } finally {
      Jdbc.execute(client, "COMMIT");
    }
    // The pool closes an idle connection, and so releases its lock, only after a minute.
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(queryText(shard, COUNT_LOCKS)).isEqualTo("0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE %1$s ALTER amount SET DEFAULT take_lock(1)              | INSERT INTO %1$s VALUES (2)
          ALTER TABLE %1$s ALTER note SET DEFAULT pg_try_advisory_lock(1)     | INSERT INTO %1$s VALUES (2)
          ALTER TABLE %1$s ADD CHECK (take_lock(amount) >= 0)                 | INSERT INTO %1$s VALUES (2, '', 1)
          CREATE INDEX ON %1$s (take_lock(amount))                            | INSERT INTO %1$s VALUES (2, '', 1)
          CREATE TRIGGER t BEFORE UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION lock_row() | UPDATE %1$s SET note = ''
          CREATE TRIGGER t BEFORE UPDATE ON %1$s FOR EACH ROW WHEN (take_lock(NEW.id) > 0) EXECUTE FUNCTION modify_row() | UPDATE %1$s SET note = ''
          CREATE VIEW %1$s_view AS SELECT take_lock(1)                        | SELECT * FROM %1$s_view
          COMMENT ON FUNCTION take_lock IS ''                                 | SELECT take_lock(id) FROM %1$s WHERE id = 1
          """)
  void resetsTheConnectionAfterCodeThatAStatementReaches(String ddl, String statement)
      throws SQLException {
    String table = createTable();
    Jdbc.execute(client, ddl.formatted(table));
    awaitPlainCommits(table);
    assertLockEndsWithTransaction(statement.formatted(table));
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "%s, plain WHERE id = 1"})
  void resetsTheConnectionAfterAViewThatAFunctionHasCreated(String sources) throws SQLException {
    String view = "view" + TABLE_COUNT.incrementAndGet();
    Jdbc.execute(
        client,
        """
        CREATE FUNCTION create_%1$s() RETURNS void LANGUAGE plpgsql AS
          'BEGIN CREATE VIEW public.%1$s AS SELECT public.take_lock(1); END'
        """
            .formatted(view));
    awaitPlainCommits("plain");
    Jdbc.execute(client, "SELECT create_" + view + "()");
    assertLockEndsWithTransaction("SELECT * FROM " + sources.formatted(view));
  }

  @Test
  void resetsTheConnectionDirectlyAfterTheCreationOfADomain() throws SQLException {
    awaitPlainCommits("plain");
    Jdbc.execute(client, "CREATE DOMAIN locking AS int CHECK (take_lock(VALUE) > 0)");
    try {
      // The first attempt starts a reading of the catalog, which the later ones use.
      for (int attempt = 0; attempt < 5; attempt++) {
        assertLockEndsWithTransaction("SELECT id::locking FROM plain WHERE id = 1");
      }
    } finally {
      Jdbc.execute(client, "DROP DOMAIN locking");
    }
  }

  @Test
  void cancelsADeferredCheckThatWaitsForALock() throws Exception {
    String table = "deferring";
    Jdbc.execute(
        client,
        GatewayFixture.getTableDdl(table)
            .replace(
                "id int PRIMARY KEY",
                "id int UNIQUE INITIALLY DEFERRED, number serial, PRIMARY KEY (id, number)"));
    awaitPlainCommits(table);
    try (Connection holder = cluster.connectToGateway();
        var commit = client.createStatement()) {
      Jdbc.execute(holder, "BEGIN; INSERT INTO " + table + " VALUES (2)");
      Jdbc.execute(client, "BEGIN; INSERT INTO " + table + " VALUES (2)");
      commit.setQueryTimeout(1);
      assertSqlState("57014", () -> commit.execute("COMMIT"));
    }
  }
}
