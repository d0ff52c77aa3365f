package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The commands that redistribute partitions, under writes. */
class RebalanceTest {
  private static OperatorFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(1);
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void rebalanceFillsAnEmptyShard() throws Exception {
    executeSql(
        "CREATE TABLE events (day int, id int, amount int, PRIMARY KEY (day, id)) PARTITION BY"
            + " RANGE (day)");
    for (int day = 0; day < ModelWriter.DAY_COUNT; day++) {
      executeSql(
          "CREATE TABLE events_%1$d PARTITION OF events FOR VALUES FROM (%1$d) TO (%1$d + 1)"
              .formatted(day));
    }
    for (String name :
        queryGateway("SELECT partition_name FROM lockstep.partitions WHERE shard_id = 2")) {
      fixture.runCli(0, "move", name, "--to=0");
    }
    assertThat(fixture.runCli(0, "rebalance", "--dry-run").stdout()).contains("shard 0 to shard 2");
    assertThat(listOwnerIds()).containsExactly("0", "1");
    List<ModelWriter> writers =
        LongStream.rangeClosed(1, 2)
            .mapToObj(index -> new ModelWriter(fixture.cluster(), "events", index * 10_000_000))
            .toList();
    writers.forEach(ModelWriter::waitForWrites);
    fixture.runCli(0, "rebalance");
    assertThat(listOwnerIds()).containsExactly("0", "1", "2");
    List<String> expectedRows = new ArrayList<>();
    for (ModelWriter writer : writers) {
      writer.waitForWrites();
      expectedRows.addAll(writer.stopWriting());
    }
    assertThat(queryGateway("SELECT id || '=' || amount FROM events ORDER BY id"))
        .isEqualTo(expectedRows);
    fixture.runCli(0, "verify");
  }

  private static List<String> listOwnerIds() throws SQLException {
    return queryGateway("SELECT DISTINCT shard_id FROM lockstep.partitions ORDER BY 1");
  }

  private static void executeSql(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(connection, sql);
    }
  }

  private static List<String> queryGateway(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      return Jdbc.queryList(connection, sql, row -> row.getString(1));
    }
  }
}
