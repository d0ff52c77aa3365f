package dev.lockstep.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A cluster of three shards and two gateways for the tests of one class. */
final class GatewayFixture implements BeforeAllCallback, AfterAllCallback {
  private final int replicaCount;
  private TestCluster cluster;

  GatewayFixture() {
    this(1);
  }

  GatewayFixture(int replicaCount) {
    this.replicaCount = replicaCount;
  }

  /** Creates {@code table} and a second one with the suffix "_pair". */
  void createTablePair(String table) throws SQLException {
    createTable(table).close();
    createTable(table + "_pair").close();
  }

  void assertPairChangedTogether(String table) throws SQLException {
    try (Connection connection = openConnection(0)) {
      assertThat(
              queryText(
                  connection,
                  "SELECT string_agg(\"table\" || ' ' || state, ';') FROM lockstep.changes WHERE \"table\" ~ '%s_pair'"
                      .formatted(table)))
          .isEqualTo("%1$s, %1$s_pair COMMITTED".formatted(table));
    }
  }

  /** Returns DDL for a table whose ids 0-999, 1000-1999 and 2000-2999 are on different shards. */
  static String getTableDdl(String name) {
    return """
    CREATE TABLE %1$s (id int PRIMARY KEY, note text, amount int DEFAULT 0) PARTITION BY RANGE (id);
    CREATE TABLE %1$s_0 PARTITION OF %1$s FOR VALUES FROM (0) TO (1000);
    CREATE TABLE %1$s_1 PARTITION OF %1$s FOR VALUES FROM (1000) TO (2000);
    CREATE TABLE %1$s_2 PARTITION OF %1$s FOR VALUES FROM (2000) TO (3000);
    """
        .formatted(name);
  }

  static String queryText(Connection connection, String sql) throws SQLException {
    return Jdbc.queryOne(connection, sql, row -> String.valueOf(row.getString(1)));
  }

  static void assertSqlState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState));
  }

  TestCluster getCluster() {
    return cluster;
  }

  SqlEndpoint getEndpoint(int gatewayIndex) {
    return cluster.getConnection().getOperatorEndpoints().get(gatewayIndex);
  }

  Connection openConnection(int gatewayIndex) throws SQLException {
    return getEndpoint(gatewayIndex).openConnection();
  }

  /** Creates a table by {@link #getTableDdl} and returns the connection, to the first gateway. */
  Connection createTable(String name) throws SQLException {
    Connection connection = openConnection(0);
    Jdbc.execute(connection, getTableDdl(name));
    return connection;
  }

  /**
   * Keeps a shard from applying drops, until the direct connection {@code shard} commits. A vote
   * does not see this lock, so it stands for a fault that follows the decision.
   */
  static void stallDrops(Connection shard) throws SQLException {
    Jdbc.execute(
        shard,
        "BEGIN; SELECT FROM lockstep.managed_partition FOR SHARE; SELECT FROM"
            + " lockstep.managed_table FOR SHARE");
  }

  /** Starts {@code sql}, and returns once a NOTICE has reported that its DROP waits. */
  static Future<Boolean> startWaitingDrop(Connection connection, String sql) throws SQLException {
    Statement statement = connection.createStatement();
    FutureTask<Boolean> drop = new FutureTask<>(() -> statement.execute(sql));
    Thread.startVirtualThread(drop);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> drop.isDone() || statement.getWarnings() != null);
    assertThat(drop).isNotDone();
    assertThat((Throwable) statement.getWarnings())
        .hasMessageContaining("DROP TABLE waits for shard");
    return drop;
  }

  /** Moves a partition to the shard that follows its owner, with the {@code move} command. */
  void movePartition(String name, String... options) throws Exception {
    int ownerId =
        cluster
            .getConnection()
            .metadata()
            .query(new Query.GetCatalog())
            .findTableByPartition(name)
            .flatMap(table -> table.findPartitionByName(name))
            .orElseThrow()
            .shardId();
    CommandOutput output =
        cluster.runCli(
            Stream.concat(Stream.of("move", name, "--to=" + (ownerId + 1) % 3), Stream.of(options))
                .toArray(String[]::new));
    assertThat(output.exitCode()).as("%s", output).isZero();
  }

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    cluster = new TestCluster(ClusterLayout.ofLocalNodes(3, replicaCount, 1, 1, 2));
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (cluster != null) {
      cluster.close();
    }
  }
}
