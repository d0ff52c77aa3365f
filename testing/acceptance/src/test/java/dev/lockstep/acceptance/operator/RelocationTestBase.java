package dev.lockstep.acceptance.operator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;

/** The table, the writers and the queries of the tests of moves. A subclass starts the cluster. */
abstract class RelocationTestBase {
  static OperatorFixture fixture;

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  /**
   * The table has a dropped column, a renamed one, a sequence, a second unique key and large
   * values.
   */
  static void createTable(String table) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(
          connection,
          "CREATE TABLE %s (day int, unused int, id int, amount int, position serial, note text, PRIMARY KEY (id, day), UNIQUE (position, day)) PARTITION BY RANGE (day)"
              .formatted(table));
      for (int day = 0; day < ModelWriter.DAY_COUNT; day++) {
        Jdbc.execute(
            connection,
            "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES FROM (%2$d) TO (%3$d)"
                .formatted(table, day, day + 1));
      }
      Jdbc.execute(
          connection,
          "BEGIN; ALTER TABLE %1$s DROP unused; ALTER TABLE %1$s RENAME position TO number; COMMIT"
              .formatted(table));
      Jdbc.execute(
          connection,
          IntStream.rangeClosed(1, 3_000)
              .mapToObj(
                  id ->
                      "(%d, %d, %d, '%s')"
                          .formatted(
                              id % ModelWriter.DAY_COUNT,
                              -id,
                              id,
                              new Random(id)
                                  .longs(id <= 12 ? 1_000 : 1)
                                  .mapToObj(Long::toHexString)
                                  .collect(joining())))
              .collect(
                  joining(", ", "INSERT INTO " + table + " (day, id, amount, note) VALUES ", "")));
    }
  }

  static List<ModelWriter> startWriters(String table) {
    List<ModelWriter> writers =
        LongStream.rangeClosed(1, 4)
            .mapToObj(index -> new ModelWriter(fixture.cluster(), table, index * 10_000_000))
            .toList();
    writers.forEach(ModelWriter::waitForWrites);
    return writers;
  }

  static void assertWritesStored(String table, List<ModelWriter> writers) throws Exception {
    writers.forEach(ModelWriter::waitForWrites);
    List<String> expectedRows = new ArrayList<>();
    for (ModelWriter writer : writers) {
      expectedRows.addAll(writer.stopWriting());
    }
    assertThat(
            queryGateway("SELECT id || '=' || amount FROM " + table + " WHERE id > 0 ORDER BY id"))
        .isEqualTo(expectedRows);
  }

  static List<Move> readMoves(String changeId) {
    return fixture
        .cluster()
        .getConnection()
        .metadata()
        .query(new Query.GetChange(changeId))
        .findFirst()
        .orElseThrow()
        .plan()
        .moves();
  }

  static List<Partition> readPartitions(String table) {
    return fixture
        .cluster()
        .getConnection()
        .metadata()
        .query(new Query.GetCatalog())
        .findTable(table)
        .orElseThrow()
        .partitions();
  }

  static List<String> queryGateway(String sql) throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      return Jdbc.queryList(connection, sql, row -> row.getString(1));
    }
  }

  static void waitUntilVerified(String table) {
    OperatorFixture.POLLING.untilAsserted(() -> fixture.runCli(0, "verify", table));
  }
}
