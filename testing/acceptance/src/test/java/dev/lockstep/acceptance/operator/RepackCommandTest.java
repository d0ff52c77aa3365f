package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class RepackCommandTest extends RelocationTestBase {
  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(3);
  }

  @Test
  void repackOutlastsATakeoverAFailoverAndPartitionDdl() throws Exception {
    createTable("bloated");
    executeOnGateway("CREATE TABLE bloated_old PARTITION OF bloated FOR VALUES FROM (-1) TO (0)");
    Map<String, Long> oids = readOids("bloated");
    List<ModelWriter> writers = startWriters("bloated");
    fixture.runCli(0, "repack", "bloated", "--id=bloated", "--detach", "--max-rows-per-second=1");
    fixture.waitForStatus("bloated", status -> status.phase().equals("COPYING"));

    assertThat(fixture.runCli(2, "alter", "-c", "ALTER TABLE bloated ADD extra int").stderr())
        .contains("55006");
    executeOnGateway("CREATE TABLE bloated_new PARTITION OF bloated FOR VALUES FROM (6) TO (7)");
    executeOnGateway("DROP TABLE bloated_old");
    fixture.forceTakeover();
    // A write that a failover interrupts has an unknown outcome, which the writers cannot model.
    assertWritesStored("bloated", writers);
    List<String> totals = queryGateway("SELECT count(*) || '/' || sum(amount) FROM bloated");
    fixture.cluster().awaitReplicasCaughtUp(Duration.ofMinutes(2));
    String primary = readPrimary();
    fixture.cluster().getNode(primary).kill();
    POLLING.until(() -> readPrimary() != null && !primary.equals(readPrimary()));
    fixture.cluster().startNodes(primary);
    fixture.runCli(0, "throttle", "bloated", "--max-rows-per-second=0");

    fixture.runCli(0, "repack", "bloated", "--id=bloated");
    // The return to the preferred primary would otherwise end a transaction of a later test.
    POLLING.until(() -> primary.equals(readPrimary()));
    fixture.cluster().awaitReplicasCaughtUp(Duration.ofMinutes(2));
    waitUntilVerified("bloated");
    POLLING
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              assertThat(readOids("bloated").entrySet())
                  .hasSize(7)
                  .doesNotContainAnyElementsOf(oids.entrySet());
              assertThat(queryGateway("SELECT count(*) || '/' || sum(amount) FROM bloated"))
                  .isEqualTo(totals);
            });
    fixture.runCli(0, "alter", "-c", "ALTER TABLE bloated ADD extra int");
    fixture.waitForPreferredPrimaries();
  }

  @Test
  void repackUnderWritesKeepsTheVersionAndOtherPartitions() throws Exception {
    createTable("busy");
    List<ModelWriter> writers = startWriters("busy");
    long version = readVersion("busy");
    Map<String, Long> oids = readOids("busy");

    fixture.runCli(0, "repack", "busy", "--partition=busy_0");

    assertWritesStored("busy", writers);
    assertThat(readVersion("busy")).isEqualTo(version);
    Map<String, Long> newOids = readOids("busy");
    assertThat(newOids.remove("busy_0")).isNotEqualTo(oids.remove("busy_0"));
    assertThat(newOids).isEqualTo(oids);
    waitUntilVerified("busy");
  }

  /** The transaction is open on another shard, and reaches the new partition after the COMMIT. */
  @Test
  void transactionAndPreparedStatementSpanTheRepack() throws Exception {
    createTable("spanned");
    try (Connection client = fixture.cluster().connectToGateway();
        PreparedStatement count =
            client.prepareStatement("SELECT count(*) FROM spanned WHERE day = 0")) {
      for (int index = 0; index < 10; index++) {
        assertThat(readCount(count)).isEqualTo(500);
      }
      client.setAutoCommit(false);
      assertThat(Jdbc.update(client, "DELETE FROM spanned WHERE day = 1")).isEqualTo(500);

      fixture.runCli(0, "repack", "spanned", "--partition=spanned_0");

      assertThat(readCount(count)).isEqualTo(500);
      client.commit();
    }
    assertThat(queryGateway("SELECT count(*) FROM spanned")).containsExactly("2500");
  }

  @Test
  void cancelledRepackLeavesNothingAndRefusalsNameTheirCause() throws Exception {
    createTable("kept");
    fixture.runCli(0, "repack", "kept", "--id=kept", "--detach", "--max-rows-per-second=1");
    fixture.waitForStatus("kept", status -> status.phase().equals("COPYING"));
    fixture.cluster().runCli("cancel", "kept");
    fixture.runCli(1, "wait", "kept");
    waitUntilVerified("kept");

    assertThat(fixture.runCli(2, "repack", "missing").stderr()).contains("42P01");
    assertThat(fixture.runCli(2, "repack", "kept", "--partition=missing").stderr())
        .contains("has no partition");
    assertThat(fixture.runCli(2, "repack", "kept", "--id=kept", "--partition=kept_0").stderr())
        .contains("already used");
    for (String sql :
        List.of("VACUUM FULL kept", "CLUSTER kept_0", "REINDEX TABLE CONCURRENTLY kept")) {
      assertThatThrownBy(() -> executeOnGateway(sql)).hasMessageContaining("lockstep repack");
    }
  }

  private static long readCount(PreparedStatement statement) throws SQLException {
    try (ResultSet rows = statement.executeQuery()) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }

  private static void executeOnGateway(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(connection, sql);
    }
  }

  private static String readPrimary() {
    var metadata = fixture.cluster().getConnection().metadata();
    return metadata.query(new Query.GetTopology()).getShard(0).primary();
  }

  private static long readVersion(String table) {
    var metadata = fixture.cluster().getConnection().metadata();
    return metadata.query(new Query.GetCatalog()).findTable(table).orElseThrow().schemaVersion();
  }

  private static Map<String, Long> readOids(String table) throws SQLException {
    Map<String, Long> oids = new HashMap<>();
    for (Partition partition : readPartitions(table)) {
      try (Connection shard = fixture.cluster().connectToShard(partition.shardId())) {
        oids.put(
            partition.name(),
            Jdbc.queryOne(
                shard,
                "SELECT oid FROM pg_class WHERE relname = ? AND relnamespace::regnamespace::text ~"
                    + " '^lockstep_t[0-9]+$'",
                row -> row.getLong(1),
                partition.name()));
      }
    }
    return oids;
  }
}
