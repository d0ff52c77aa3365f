package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reverts of conversions, which swap the old tables back, through the command line. */
class RetainedTablesTest extends RelocationTestBase {
  private static final String QUERY_OLD_ROWS =
      "SELECT concat_ws(' ', id, number, note) FROM @ WHERE id < 0 ORDER BY id";

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"never", "always"})
  void revertKeepsOldValuesAndEveryWriteAcrossAFailover(String relocation) throws Exception {
    String table = "moved_" + relocation;
    createTable(table);
    List<String> expectedOldRows = queryGateway(QUERY_OLD_ROWS.replace("@", table));
    List<Integer> ownerIds = readOwnerIds(table);
    List<ModelWriter> writers = startWriters(table);
    retainConversion(table, relocation);
    assertThat(readOwnerIds(table).equals(ownerIds)).isEqualTo(relocation.equals("never"));

    executeSql("UPDATE " + table + " SET amount = -amount WHERE id < 0");
    List<String> expectedRows = stopWriters(writers);
    // The first partition is the busiest, and its old owner replays its writes.
    replacePrimary(ownerIds.getFirst());
    ModelWriter writer = new ModelWriter(fixture.cluster(), table, 90_000_000);
    writer.waitForWrites();
    fixture.runCli(0, "revert", table);
    expectedRows.addAll(stopWriters(List.of(writer)));

    assertThat(
            queryGateway("SELECT id || '=' || amount FROM " + table + " WHERE id > 0 ORDER BY id"))
        .isEqualTo(expectedRows);
    assertThat(queryGateway(QUERY_OLD_ROWS.replace("@", table))).isEqualTo(expectedOldRows);
    assertThat(queryGateway("SELECT id FROM " + table + " WHERE id < 0 AND amount <> id"))
        .isEmpty();
    assertThat(queryGateway("SELECT number FROM " + table)).doesNotHaveDuplicates();
    assertThat(readOwnerIds(table)).isEqualTo(ownerIds);
    waitUntilVerified(table);
    fixture.waitForPreferredPrimaries();
  }

  @Test
  void rejectedRowBlocksTheRevertUntilItsMovedPartitionIsDropped() throws Exception {
    createTable("blocked");
    retainConversion("blocked", "always");
    Partition moved = readMoves("blocked").getFirst().partition();
    long day = moved.lowerBound();
    executeSql("INSERT INTO blocked (day, id) VALUES (" + day + ", 5000000000)");

    OperatorFixture.POLLING.untilAsserted(
        () ->
            assertThat(fixture.cluster().runCli("status", "blocked.revert").stdout())
                .contains("RUNNING", "(day, id)=(" + day + ", 5000000000)"));

    assertThat(fixture.runCli(2, "revert", "blocked").stderr()).contains("5000000000");

    executeSql("DROP TABLE " + moved.name());
    OperatorFixture.POLLING.untilAsserted(() -> fixture.runCli(0, "revert", "blocked"));
    assertThat(queryGateway("SELECT count(number) FROM blocked")).containsExactly("2500");
    waitUntilVerified("blocked");
  }

  @Test
  void partitionThatIsCreatedDuringTheRetentionIsReverted() throws Exception {
    createTable("extended");
    retainConversion("extended", "always");
    Partition moved = readMoves("extended").getFirst().partition();
    executeSql("DROP TABLE " + moved.name());
    executeSql(
        "CREATE TABLE %s PARTITION OF extended FOR VALUES FROM (%d) TO (%d)"
            .formatted(moved.name(), moved.lowerBound(), moved.upperBound()));
    executeSql(
        "INSERT INTO extended (day, id, note) VALUES (" + moved.lowerBound() + ", 1, 'new')");

    fixture.runCli(0, "revert", "extended");
    assertThat(queryGateway("SELECT note FROM " + moved.name() + " WHERE number > 0"))
        .containsExactly("new");
    waitUntilVerified("extended");
  }

  @Test
  void cancelFreesTheRetainedTablesOfMovedPartitions() throws Exception {
    createTable("cancelled");
    List<ModelWriter> writers = startWriters("cancelled");
    retainConversion("cancelled", "always");
    fixture.runCli(0, "cancel", "cancelled.revert");

    assertWritesStored("cancelled", writers);
    waitUntilVerified("cancelled");
    fixture.runCli(0, "alter", "-c", "ALTER TABLE cancelled ALTER id TYPE int");
  }

  /** The change has the id {@code table}. */
  private static void retainConversion(String table, String relocation) throws Exception {
    fixture.runCli(
        0,
        "alter",
        "--id=" + table,
        "--retain=1h",
        "--relocate=" + relocation,
        "-c",
        "ALTER TABLE %s ALTER id TYPE bigint, ALTER note TYPE varchar(4) USING note::varchar(4), DROP number"
            .formatted(table));
  }

  private static List<String> stopWriters(List<ModelWriter> writers) throws Exception {
    writers.forEach(ModelWriter::waitForWrites);
    List<String> rows = new ArrayList<>();
    for (ModelWriter writer : writers) {
      rows.addAll(writer.stopWriting());
    }
    return rows;
  }

  private static List<Integer> readOwnerIds(String table) {
    return readPartitions(table).stream().map(Partition::shardId).toList();
  }

  private static void executeSql(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(connection, sql);
    }
  }

  /** Kills the primary of a shard, and restarts it once a standby has replaced it. */
  private static void replacePrimary(int shardId) throws Exception {
    TestCluster cluster = fixture.cluster();
    Callable<String> primaryQuery =
        () ->
            cluster
                .getConnection()
                .metadata()
                .query(new Query.GetTopology())
                .getShard(shardId)
                .primary();
    cluster.awaitReplicasCaughtUp(Duration.ofMinutes(2));
    String primary = OperatorFixture.POLLING.until(primaryQuery, Objects::nonNull);
    cluster.getNode(primary).kill();
    OperatorFixture.POLLING.until(primaryQuery, next -> next != null && !next.equals(primary));
    cluster.startNodes(primary);
    cluster.awaitReplicasCaughtUp(Duration.ofMinutes(2));
  }
}
