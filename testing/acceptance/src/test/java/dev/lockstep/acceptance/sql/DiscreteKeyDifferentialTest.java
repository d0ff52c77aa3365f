package dev.lockstep.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Tables with HASH and LIST keys store each row in the leaf that one PostgreSQL selects. */
class DiscreteKeyDifferentialTest {
  @RegisterExtension static final DifferentialFixture FIXTURE = new DifferentialFixture();

  private static final List<String> TABLE_NAMES =
      List.of("h_small", "h_int", "h_big", "h_text", "h_uuid", "tenants", "days");

  @BeforeAll
  static void runScripts() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      session.compareScript("discrete-schema.sql");
      session.compareScript("discrete.sql");
      compareLeaves(session);
    }
  }

  private static String formatLeafQuery(String tableName) {
    return "SELECT tableoid::regclass::text AS leaf, k::text, n FROM " + tableName;
  }

  private static void compareLeaves(DifferentialSession session) {
    TABLE_NAMES.forEach(name -> assertThat(session.compareSql(formatLeafQuery(name))).isTrue());
  }

  private static int readShardId(String partitionName) throws SQLException {
    try (Connection gateway = FIXTURE.getGateway().openConnection()) {
      return Jdbc.queryOne(
          gateway,
          "SELECT shard_id FROM lockstep.partitions WHERE partition_name = ?",
          row -> row.getInt(1),
          partitionName);
    }
  }

  @ParameterizedTest
  @CsvSource({"preferQueryMode, simple", "prepareThreshold, -1", "stringtype, unspecified"})
  void routesParameters(String property, String value) throws Exception {
    Random random = new Random(DifferentialFixture.SEED + property.hashCode());
    try (DifferentialSession session = FIXTURE.openSession(Map.of(property, value))) {
      for (int count = 0; count < 20; count++) {
        UUID uuid = new UUID(random.nextLong(), random.nextLong());
        Map.of(
                "h_int",
                random.nextInt(),
                "h_big",
                random.nextLong(),
                "h_text",
                "ü'" + uuid.toString().substring(count),
                "h_uuid",
                uuid)
            .forEach(
                (tableName, key) -> {
                  assertThat(session.compareSql("INSERT INTO " + tableName + " VALUES (?, 0)", key))
                      .isTrue();
                  session.compareSql(formatLeafQuery(tableName) + " WHERE k = ?", key);
                });
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "h_int|k = 1",
        "h_text|k = 'a'",
        "h_text|k = lower('A')",
        "h_uuid|k = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid",
        "tenants|k IN ('b', 'four')",
        "days|day = '2024-03-02' AND k = 4",
        "days|day = date_trunc('day', timestamp '2024-03-02 10:00')::date AND k = 4"
      })
  void sendsAnEqualityToOneShard(String tableName, String condition) throws Exception {
    try (Connection gateway = FIXTURE.getGateway().openConnection()) {
      // A SERIALIZABLE transaction is refused at its second shard.
      gateway.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      gateway.setAutoCommit(false);
      Jdbc.execute(gateway, "SELECT FROM " + tableName + " WHERE " + condition);
      assertThatThrownBy(() -> Jdbc.execute(gateway, "SELECT FROM " + tableName))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }
  }

  @Test
  void routesCopiedRows() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      for (String tableName : TABLE_NAMES) {
        for (String format : List.of("text", "csv", "binary")) {
          assertThat(
                  session.compareOperation(
                      tableName + " " + format,
                      connection -> reloadTable(connection, tableName, format)))
              .isTrue();
        }
      }
      compareLeaves(session);
    }
  }

  private static List<String> reloadTable(Connection connection, String tableName, String format)
      throws SQLException {
    var copies = connection.unwrap(PGConnection.class).getCopyAPI();
    var data = new ByteArrayOutputStream();
    try {
      copies.copyOut("COPY (TABLE %s) TO STDOUT (FORMAT %s)".formatted(tableName, format), data);
      Jdbc.execute(connection, "TRUNCATE " + tableName);
      long rowCount =
          copies.copyIn(
              "COPY %s FROM STDIN (FORMAT %s)".formatted(tableName, format),
              new ByteArrayInputStream(data.toByteArray()));
      return List.of("row count " + rowCount);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void keepsTheLeavesThroughChangesMovesAndARestore(@TempDir Path directory) throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of());
        Connection reference = FIXTURE.getReference().openConnection()) {
      String rewrite = "ALTER TABLE %s ALTER n TYPE bigint";
      FIXTURE.startPostponedChange(rewrite.formatted("days"));
      session.compareSql(
          """
          CREATE TABLE days_4 PARTITION OF days FOR VALUES FROM ('2024-03-04') TO ('2024-03-05') PARTITION BY HASH (k);
          CREATE TABLE days_4_0 PARTITION OF days_4 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
          CREATE TABLE days_4_1 PARTITION OF days_4 FOR VALUES WITH (MODULUS 2, REMAINDER 1)
          """);
      assertThat(
              session.compareSql(
                  "INSERT INTO days SELECT '2024-03-04', x FROM generate_series(1, 50) x"))
          .isTrue();
      FIXTURE.runCommand(0, "cutover", "postponed");
      FIXTURE.runCommand(0, "wait", "postponed");
      FIXTURE.runCommand(0, "alter", "--relocate", "always", "-c", rewrite.formatted("h_text"));
      Jdbc.execute(reference, rewrite.formatted("days") + ";" + rewrite.formatted("h_text"));
      String index = "CREATE INDEX ON days (n)";
      FIXTURE.runCommand(0, "alter", "--relocate", "always", "-c", index);
      assertThat(session.compareSql("CREATE INDEX ON h_uuid (n)")).isTrue();
      assertThat(session.compareSql("ALTER TABLE tenants ADD note text")).isTrue();

      int targetShardId = (readShardId("h_big_0") + 1) % 3;
      FIXTURE.runCommand(0, "move", "h_big_0", "--to", String.valueOf(targetShardId));
      assertThat(readShardId("h_big_0")).isEqualTo(targetShardId);
      int siblingShardId = readShardId("days_3_1");
      int freeShardId = 3 - siblingShardId - readShardId("days_3_0");
      FIXTURE.runCommand(2, "move", "days_3_0", "--to", String.valueOf(siblingShardId));
      FIXTURE.runCommand(0, "move", "days_3_0", "--to", String.valueOf(freeShardId));
      for (String leaf :
          List.of(
              "days_2_0 SELECT '2024-03-02'",
              "days_3_0 SELECT '2024-03-03'",
              "days_4_0 SELECT '2024-03-04'")) {
        assertThat(
                session.compareSql("INSERT INTO " + leaf + ", -x FROM generate_series(10, 30) x"))
            .isFalse();
      }
      compareLeaves(session);
    }
    FIXTURE.runCommand(0, "verify");
    FIXTURE.runCommand(0, "backup", directory.toString());
    try (TestCluster target = TestCluster.startMinimal(3)) {
      CommandOutput output = target.runCli("restore", directory.toString());
      assertThat(output.exitCode()).as(output.stderr()).isZero();
      try (var session =
          new DifferentialSession(
              target.connectToGateway(), FIXTURE.getReference().openConnection())) {
        compareLeaves(session);
      }
    }
  }
}
