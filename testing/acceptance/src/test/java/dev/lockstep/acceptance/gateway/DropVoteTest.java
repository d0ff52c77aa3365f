package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static dev.lockstep.acceptance.gateway.GatewayFixture.stallDrops;
import static dev.lockstep.acceptance.gateway.GatewayFixture.startWaitingDrop;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.CatalogCommand.RelationId;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** A DROP waits without an effect, and completes whatever follows its decision. */
@Timeout(120)
class DropVoteTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lock_limited      | 55P03 | SET lock_timeout = '300ms'; DROP TABLE @_1
          statement_limited | 57014 | SET statement_timeout = '3s'; DROP TABLE @_0, @_1
          whole_table       | 55P03 | SET lock_timeout = '300ms'; DROP TABLE @
          in_block          | 55P03 | BEGIN; SET LOCAL lock_timeout = '300ms'; CREATE TABLE @_log (); DROP TABLE @_0; DROP TABLE @_1; COMMIT
          """)
  void timesOutWithoutAnEffectAndNamesItsBlocker(String table, String sqlState, String sql)
      throws Exception {
    try (Connection operator = createFilledTable(table);
        Connection reader = GATEWAY.openConnection(1)) {
      Jdbc.execute(reader, "BEGIN; SET application_name = report");
      String pid = queryText(reader, "SELECT pg_backend_pid() FROM " + table + "_1");

      SQLException error =
          catchThrowableOfType(
              SQLException.class, () -> Jdbc.execute(operator, sql.replace("@", table)));

      assertThat(error.getSQLState()).isEqualTo(sqlState);
      assertThat(error.getMessage())
          .contains(
              "shard %d, backend pid %s (a client, application \"report\""
                  .formatted(readPartition(table + "_1").shardId(), pid));
      assertThat(queryText(reader, "SELECT count(*) FROM " + table)).isEqualTo("3");
      assertThat(queryText(reader, "SELECT to_regclass('" + table + "_log')")).isEqualTo("null");
    }
  }

  @Test
  void servesThePartitionUntilACancelRequestEndsTheWait() throws Exception {
    try (Connection operator = createFilledTable("served");
        Connection reader = GATEWAY.openConnection(0);
        Connection client = GATEWAY.openConnection(1)) {
      Jdbc.execute(reader, "BEGIN; SELECT * FROM served");
      Future<Boolean> drop = startWaitingDrop(operator, "DROP TABLE served_1");
      Jdbc.execute(client, "INSERT INTO served VALUES (1001)");
      assertThat(queryText(client, "SELECT count(*) FROM served")).isEqualTo("4");

      operator.unwrap(PGConnection.class).cancelQuery();

      assertThatThrownBy(drop::get).hasMessageContaining("due to user request");
      Jdbc.execute(reader, "COMMIT");
      assertThat(queryText(operator, "SELECT count(*) FROM served")).isEqualTo("4");
    }
  }

  @Test
  void ignoresAReaderThatHasLockedOnlyAnotherShard() throws Exception {
    try (Connection operator = createFilledTable("unrelated");
        Connection reader = GATEWAY.openConnection(0)) {
      Jdbc.execute(reader, "BEGIN; SELECT * FROM unrelated WHERE id = 0");
      Jdbc.execute(operator, "DROP TABLE unrelated_1");
      assertThat(queryText(reader, "SELECT count(*) FROM unrelated")).isEqualTo("2");
    }
  }

  /** A reader that begins after the vote leaves this state, and so did a release without votes. */
  @Test
  void terminatesAReaderThatBlocksALoggedDrop() throws Exception {
    try (Connection client = createFilledTable("logged");
        Connection reader = GATEWAY.openConnection(0)) {
      Jdbc.execute(reader, "BEGIN; SELECT * FROM logged");
      RelationId id =
          new RelationId(readTable("logged_1").tableId(), readPartition("logged_1").partitionId());

      getMetadata()
          .execute(new CatalogCommand.DropRelations(UUID.randomUUID().toString(), List.of(id)));

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> getMetadata().query(new Query.GetCatalog()).drops().isEmpty());
      assertThat(queryText(client, "SELECT count(*) FROM logged")).isEqualTo("2");
      assertSqlState("40001", () -> queryText(reader, "SELECT count(*) FROM logged"));
    }
  }

  @Test
  void abortsABlockerThatWaitsForTheDropsTransaction() throws Exception {
    try (Connection operator = createFilledTable("cyclic");
        Connection reader = GATEWAY.openConnection(1)) {
      Jdbc.execute(operator, "CREATE TABLE cyclic_run AS SELECT 0 AS run_count");
      Jdbc.execute(reader, "BEGIN; SELECT * FROM cyclic WHERE id = 1000");
      Jdbc.execute(operator, "BEGIN; UPDATE cyclic_run SET run_count = 1; DROP TABLE cyclic_1");
      Future<Boolean> commit = startWaitingDrop(operator, "COMMIT");

      assertSqlState("40P01", () -> Jdbc.execute(reader, "UPDATE cyclic_run SET run_count = 2"));

      Jdbc.execute(reader, "ROLLBACK");
      commit.get();
      assertThat(queryText(reader, "TABLE cyclic_run")).isEqualTo("1");
    }
  }

  @Test
  void abortsOneOfTwoDropsThatBlockEachOther() throws Exception {
    try (Connection first = createFilledTable("inbound");
        Connection second = createFilledTable("outbound")) {
      Jdbc.execute(first, "BEGIN; UPDATE inbound SET amount = 1; DROP TABLE outbound_1");
      Jdbc.execute(second, "BEGIN; UPDATE outbound SET amount = 1; DROP TABLE inbound_1");

      List<String> outcomes =
          Parallel.map(
              List.of(first, second),
              connection -> {
                SQLException error =
                    catchThrowableOfType(
                        SQLException.class, () -> Jdbc.execute(connection, "COMMIT"));
                return error == null ? "COMMIT" : error.getSQLState();
              });

      assertThat(outcomes).containsExactlyInAnyOrder("COMMIT", "40P01");
    }
  }

  @Test
  void endsTheWaitsForAStalledOwnerAtTheStatementTimeout() throws Exception {
    try (Connection operator = createFilledTable("stalled");
        Connection shard =
            GATEWAY.getCluster().connectToShard(readPartition("stalled_1").shardId())) {
      // One of these keeps a scan on the stalled shard.
      for (int index = 3; index < 6; index++) {
        Jdbc.execute(
            operator,
            "CREATE TABLE stalled_%1$d PARTITION OF stalled FOR VALUES FROM (%1$d000) TO (%1$d999)"
                .formatted(index));
      }
      stallDrops(shard);
      Jdbc.execute(operator, "SET statement_timeout = '5s'");

      assertSqlState("40003", () -> Jdbc.execute(operator, "DROP TABLE stalled_1"));
      assertSqlState("57014", () -> queryText(operator, "SELECT count(*) FROM stalled"));

      Jdbc.execute(shard, "COMMIT");
      Jdbc.execute(operator, "RESET statement_timeout");
      assertThat(queryText(operator, "SELECT count(*) FROM stalled")).isEqualTo("2");
    }
  }

  @Test
  void endsTheWaitsForAnUnavailableNodeAtTheStatementTimeout() throws Exception {
    try (Connection operator = createFilledTable("paused")) {
      Jdbc.execute(operator, "SET statement_timeout = '2s'");
      List<List<String>> cases =
          List.of(
              List.of("shard-" + readPartition("paused_1").shardId(), "DROP TABLE paused_1"),
              List.of("shard-1", "ALTER TABLE paused ADD extra int"),
              List.of("metadata-0", "DROP TABLE paused_1"),
              List.of("coordinator-0", "ALTER TABLE paused ADD extra int"));
      for (List<String> nodeAndSql : cases) {
        LocalNode node = GATEWAY.getCluster().getNode(nodeAndSql.getFirst());
        node.pause();
        try {
          assertSqlState("57014", () -> Jdbc.execute(operator, nodeAndSql.getLast()));
        } finally {
          node.resume();
        }
      }
      Jdbc.execute(operator, "RESET statement_timeout");
      assertThat(queryText(operator, "SELECT count(*) FROM paused")).isEqualTo("3");
      assertSqlState("42703", () -> queryText(operator, "SELECT extra FROM paused"));
    }
  }

  private static Connection createFilledTable(String name) throws SQLException {
    Connection connection = GATEWAY.createTable(name);
    Jdbc.execute(connection, "INSERT INTO " + name + " VALUES (0), (1000), (2000)");
    return connection;
  }

  private static MetadataClient getMetadata() {
    return GATEWAY.getCluster().getConnection().metadata();
  }

  private static Table readTable(String partitionName) {
    return getMetadata()
        .query(new Query.GetCatalog())
        .findTableByPartition(partitionName)
        .orElseThrow();
  }

  private static Partition readPartition(String name) {
    return readTable(name).findPartitionByName(name).orElseThrow();
  }
}
