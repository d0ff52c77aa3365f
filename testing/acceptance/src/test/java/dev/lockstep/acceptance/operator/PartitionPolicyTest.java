package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The keys are integers, so the rows decide which range is the current one. */
class PartitionPolicyTest {
  private static final String BLOCKER = "application \"report\"";
  private static OperatorFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new OperatorFixture(new TestCluster(ClusterLayout.ofLocalNodes(2, 1, 1, 1, 1)));
  }

  @AfterAll
  static void stopCluster() {
    if (fixture != null) {
      fixture.close();
    }
  }

  @Test
  void showsItsStepsFirstAndLimitsTheDrops() throws Exception {
    PolicyTable table = createTable("limited", 4);
    String[] options = {"--premake=1", "--keep-partitions=0", "--max-drops-per-day=1"};

    assertThat(table.runCommand(0, "--dry-run", options[0], options[1], options[2]).stdout())
        .contains(
            "create limited_p40, from 40 to 50\n",
            "drop limited_0, from 0 to 10\n",
            "drop limited_1, from 10 to 20; waiting: --max-drops-per-day 1 allows it in 1440 min");
    assertThat(table.readTable().policy()).isNull();

    table.runCommand(0, options);
    table.waitForRanges("limited_1", "limited_2", "limited_3", "limited_p40");
    POLLING.ignoreExceptions().untilAsserted(() -> insertRow(table, 40));
    table.waitForRanges("limited_1", "limited_2", "limited_3", "limited_p40", "limited_p50");
    var report = table.runCommand(0, "--json").parseJson();
    assertThat(report.get("policy").get("keep_partitions").asInt()).isZero();
    assertThat(report.get("steps")).hasSize(3);

    assertThat(table.runCommand(2, "--premake=-1").stderr()).contains("--premake is -1");
    assertThat(table.runCommand(2, "--off", "--premake=1").stderr()).contains("--off excludes");
    table.runCommand(0, "--off");
    assertThat(table.readTable().policy()).isNull();
  }

  @Test
  void closesAnExpiredPartitionUntilThePolicyKeepsIt(@TempDir Path directory) throws Exception {
    PolicyTable table = createTable("closed", 2);
    try (Connection reader = table.openIdleReader()) {
      table.runCommand(0, "--premake=0", "--keep-partitions=0", "--archive=" + directory);
      table.waitUntilBlockedOn(BLOCKER);

      for (String sql :
          List.of(
              "INSERT INTO closed VALUES (1, 1)",
              "UPDATE closed SET note = 'late'",
              "DELETE FROM closed_0")) {
        SQLException error = catchThrowableOfType(SQLException.class, () -> table.executeSql(sql));
        assertThat(error.getSQLState()).isEqualTo("55000");
        assertThat(error.getMessage()).contains("\"closed_0\": it has expired");
      }
      insertRow(table, 11);
      assertThat(table.queryTexts("SELECT count(*) FROM closed")).containsExactly("3");
      fixture.runCli(0, "verify", "closed");

      table.runCommand(0, "--keep-partitions=1");
      POLLING.ignoreExceptions().untilAsserted(() -> insertRow(table, 1));
      Jdbc.execute(reader, "COMMIT");
    }

    table.runCommand(0, "--keep-partitions=0");
    table.waitForRanges("closed_1");
    var output =
        fixture.runCli(
            0, "restore", directory.toString(), "--partition=closed_0", "--into=closed_old");
    assertThat(output.stderr()).contains("skipping an earlier export of closed_0 with 1 rows");
    assertThat(table.queryTexts("SELECT day FROM closed_old ORDER BY 1")).containsExactly("0", "1");
  }

  @Test
  void waitsForAnOpenWriteAndForItsStorage(@TempDir Path directory) throws Exception {
    PolicyTable table = createTable("late", 2);
    Path archive = directory.resolve("archive");
    table.runCommand(0, "--premake=0", "--keep-partitions=1", "--archive=" + archive);
    Path unmounted = Files.move(archive, directory.resolve("unmounted"));
    table.executeSql("CREATE TABLE late_2 PARTITION OF late FOR VALUES FROM (20) TO (30)");
    insertRow(table, 20);
    table.waitUntilBlockedOn("archive.json.zst does not exist");

    try (Connection writer = fixture.cluster().connectToGateway()) {
      // These rows fill more than one chunk of the export.
      Jdbc.execute(writer, "BEGIN; SET application_name = report");
      for (int batch = 0; batch < 10; batch++) {
        StringBuilder rows = new StringBuilder("INSERT INTO late VALUES (1, " + -batch + ", NULL)");
        for (int id = 1 + batch * 500; id <= (batch + 1) * 500; id++) {
          rows.append(", (1, %d, repeat('x', 1000))".formatted(id));
        }
        Jdbc.execute(writer, rows.toString());
      }
      Files.move(unmounted, archive);
      table.waitUntilBlockedOn(BLOCKER);
      Jdbc.execute(writer, "COMMIT");
    }

    table.waitForRanges("late_1", "late_2");
    String[] restore = {"restore", archive.toString(), "--partition=late_0", "--into=late_old"};
    assertThat(fixture.runCli(0, restore).stdout()).contains("the 5,011 rows");

    table.executeSql("DROP TABLE late_old");
    try (Stream<Path> files = Files.list(archive.resolve("partitions/late_0"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".copy.zst")).toList()) {
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);
      }
    }
    assertThat(fixture.runCli(2, restore).stderr()).contains("is damaged");
    assertThat(table.queryTexts("SELECT to_regclass('late_old')::text IS NULL"))
        .containsExactly("t");
  }

  @Test
  void exportsTheLeavesOfARangeAgainAfterASwap(@TempDir Path directory) throws Exception {
    PolicyTable table = createTable("hashed", 0);
    for (int index = 0; index < 2; index++) {
      table.executeSql(
          """
          CREATE TABLE "hashed/%1$d" PARTITION OF hashed FOR VALUES FROM (%1$d0) TO (%2$d0) PARTITION BY HASH (id);
          CREATE TABLE hashed_%1$d_0 PARTITION OF "hashed/%1$d" FOR VALUES WITH (MODULUS 2, REMAINDER 0);
          CREATE TABLE hashed_%1$d_1 PARTITION OF "hashed/%1$d" FOR VALUES WITH (MODULUS 2, REMAINDER 1)
          """
              .formatted(index, index + 1));
    }
    table.executeSql(
        "INSERT INTO hashed VALUES (0, 1, E'a\\tb\\né'), (0, 2, NULL), (0, 3, ''), (10, 1, '')");
    fixture.submitCopy("widen", "ALTER TABLE hashed ADD weight int DEFAULT 7", "--postpone");

    try (SeaweedServer server = new SeaweedServer(directory)) {
      String location = server.formatLocation("archive");
      try (Connection _ = table.openIdleReader()) {
        table.runCommand(0, "--premake=1", "--keep-partitions=0", "--archive=" + location);
        table.waitUntilBlockedOn(BLOCKER);
        fixture.runCli(0, "cutover", "widen");
        POLLING.until(() -> table.readTable().schemaVersion() > 1);
      }
      fixture.runCli(0, "wait", "widen");
      table.waitForRanges("hashed/1", "hashed_p20");
      fixture.runCli(0, "restore", location, "--partition=hashed/0", "--into=hashed_old");
      table.runCommand(0, "--off");
    }

    assertThat(
            table.queryTexts("SELECT concat_ws('|', id, note, weight) FROM hashed_old ORDER BY id"))
        .containsExactly("1|a\tb\né|7", "2|7", "3||7");
    assertThat(table.listRanges().getLast().leaves())
        .extracting(Partition::shardId)
        .containsExactlyInAnyOrder(0, 1);
    table.executeSql("INSERT INTO hashed VALUES (20, 1), (20, 2), (20, 3)");
    fixture.runCli(0, "verify", "hashed");
  }

  private static PolicyTable createTable(String name, int rangeCount) throws SQLException {
    PolicyTable table = new PolicyTable(fixture, name);
    table.executeSql(
        "CREATE TABLE %s (day int, id int, note text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
            .formatted(name));
    for (int index = 0; index < rangeCount; index++) {
      table.executeSql(
          "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES FROM (%2$d0) TO (%3$d0)"
              .formatted(name, index, index + 1));
      insertRow(table, 10 * index);
    }
    return table;
  }

  private static void insertRow(PolicyTable table, int day) throws SQLException {
    table.executeSql("INSERT INTO %s VALUES (%d, 0)".formatted(table.name(), day));
  }
}
