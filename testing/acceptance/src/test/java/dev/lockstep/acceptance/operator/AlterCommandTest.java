package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AlterCommandTest {
  @AutoClose private static OperatorFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(1);
    fixture.createTable("events", 3, 100);
    fixture.createTable("other", 1, 1);
  }

  @Test
  void commitPrintsTheIdFirstAndIsIdempotent() throws Exception {
    String sql = "ALTER TABLE events ADD region text; CREATE INDEX by_region ON events (region)";

    List<String> lines = fixture.runCli(0, "alter", "-c", sql).stdout().lines().toList();

    String changeId = lines.getFirst();
    assertThat(lines).containsExactly(changeId, "COMMITTED");
    assertThat(fixture.runCli(0, "status", "--json").parseJson().get("id").asText())
        .isEqualTo(changeId);
    assertThat(fixture.runCli(0, "alter", "--id", changeId, "-c", sql).stdout().lines())
        .isEqualTo(lines);
    assertThat(fixture.runCli(2, "alter", "--id", changeId, "-c", "DROP INDEX by_region").stderr())
        .contains("already used");
    assertThat(listHistoryIds()).containsOnlyOnce(changeId);
  }

  @Test
  void acceptsAMigrationFileWithTimeoutsAndAComment(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("migration.sql"),
            """
            SET lock_timeout = '2s';
            BEGIN;
            SET LOCAL statement_timeout TO 1;
            ALTER TABLE events ADD documented int;
            COMMENT ON COLUMN events.documented IS 'in grams';
            COMMIT;
            CREATE INDEX CONCURRENTLY events_documented ON events (documented);
            RESET lock_timeout;
            """);

    CommandOutput output = fixture.runCli(0, "alter", "-f", file.toString());

    assertThat(output.stdout()).contains("COMMITTED");
    assertThat(output.stderr()).contains("ignoring lock_timeout", "ignoring statement_timeout");
  }

  @Test
  void lineFeedInAnIdCannotPrintAnOutcome() throws Exception {
    CommandOutput output =
        fixture.runCli(2, "alter", "--id", "a\nCOMMITTED", "-c", "ALTER TABLE events ADD x int");

    assertThat(output.stdout().lines()).containsExactly("a\\nCOMMITTED");
  }

  @Test
  void rowThatViolatesTheNewSchemaGivesExitCodeOne() throws Exception {
    JsonNode status =
        fixture
            .runCli(1, "alter", "--json", "-c", "ALTER TABLE events ADD CHECK (event_id < 50)")
            .parseJson();

    assertThat(status.get("state").asText()).isEqualTo("ABORTED");
    assertThat(status.get("reason").asText()).contains("shard ", "events_", "check constraint");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE missing ADD x int                             | 42P01
          ALTER TABLE events ADD x missing_type                     | 42704
          ALTER TABLE events ADD                                    | 42601
          ALTER TABLE events DROP missing                           | 42703
          ALTER TABLE events ADD x int; ALTER TABLE other DROP x    | 42703
          ALTER TABLE events ADD x int; DELETE FROM events          | 0A000
          SET search_path = a; ALTER TABLE events ADD x int         | 0A000
          BEGIN; ALTER TABLE events ADD x int; ROLLBACK             | 0A000
          /* no statement */                                        | 42601
          """)
  void invalidRequestIsRefusedAndNotRecorded(String sql, String sqlState) throws Exception {
    CommandOutput output = fixture.runCli(2, "alter", "--id=invalid", "-c", sql);

    assertThat(output.stderr()).contains("SQLSTATE " + sqlState);
    assertThat(output.stdout()).isEmpty();
  }

  @Test
  void secondChangeOfATableIsRefused() throws Exception {
    fixture.submitCopy("first", "ALTER TABLE events ADD x int", "--postpone");

    CommandOutput refusal = fixture.runCli(2, "alter", "-c", "ALTER TABLE events ADD y int");
    fixture.runCli(0, "cancel", "first");

    assertThat(refusal.stderr()).contains("55006", "first");
  }

  @Test
  void waitThatPrecedesTheSubmissionReportsTheCommit() throws Exception {
    Process waiter = fixture.cluster().createCliProcess("wait", "concurrent").start();
    try {
      assertThat(waiter.errorReader().readLine()).contains("the id is unknown");

      fixture.runCli(0, "alter", "--id=concurrent", "-c", "ALTER TABLE events ADD concurrent int");

      assertThat(waiter.waitFor()).isZero();
    } finally {
      waiter.destroyForcibly();
    }
  }

  @Test
  void statusOfAnUnknownIdPreventsItsSubmission() throws Exception {
    assertThat(fixture.runCli(0, "status", "delayed", "--submission-timeout=1s").stdout())
        .contains("ABORTED", "never submitted");

    fixture.runCli(1, "alter", "--id=delayed", "-c", "ALTER TABLE events ADD delayed int");

    assertThat(fixture.listColumns("events")).doesNotContain("delayed");
  }

  @Test
  void dryRunDescribesTheChangeWithoutSubmittingIt() throws Exception {
    String sql = "ALTER TABLE events ADD doubled bigint GENERATED ALWAYS AS (event_id * 2) STORED";

    JsonNode report =
        fixture.runCli(0, "alter", "--dry-run", "--json", "--id=dry", "-c", sql).parseJson();

    assertThat(report.get("strategy").asText()).isEqualTo("COPY");
    assertThat(report.at("/resulting_schema/columns").findValuesAsText("name")).contains("doubled");
    assertThat(report.get("rows").asLong()).isBetween(150L, 600L);
    assertThat(report.get("nodes"))
        .hasSize(OperatorFixture.SHARD_COUNT)
        .allSatisfy(node -> assertThat(node.get("extra_bytes").asLong()).isPositive());
    assertThat(listHistoryIds()).doesNotContain("dry");
    assertThat(fixture.listColumns("events")).doesNotContain("doubled");
  }

  @Test
  void invalidRowsAreListedAndTheChangeWaitsForTheirCorrection() throws Exception {
    fixture.createTable("readings", 3, 100);
    String sql = "ALTER TABLE readings DROP obsolete, ADD CONSTRAINT positive CHECK (weight > 0)";
    try (Connection gateway = fixture.cluster().connectToGateway()) {
      Jdbc.execute(gateway, "ALTER TABLE readings ADD weight int, ADD obsolete text");
      int invalidCount =
          (int)
              Jdbc.update(gateway, "UPDATE readings SET weight = 0 WHERE event_id IN (7, 8, 150)");
      assertThat(invalidCount).isGreaterThan(1);

      assertThat(fixture.runCli(2, "alter", "--dry-run", "--check-data", "-c", sql).stdout())
          .containsPattern("drop +column obsolete text\n +DESTROYS every value")
          .containsPattern("add +constraint positive CHECK")
          .contains("300 rows checked, " + invalidCount + " invalid")
          .containsPattern("invalid +partition readings_.*event_id.*positive.*SQLSTATE 23514");
      fixture.runCli(0, "alter", "--id=waiting", "--on-invalid-row=wait", "--detach", "-c", sql);
      fixture.waitForStatus(
          "waiting",
          status ->
              status.progress() != null
                  && status.progress().invalidRows().stream()
                          .filter(row -> row.key() != null)
                          .count()
                      == invalidCount);
      POLLING.untilAsserted(
          () ->
              assertThat(fixture.runCli(0, "status", "waiting").stdout())
                  .contains("RUNNING", "the correction of invalid rows")
                  .containsPattern("invalid +partition readings_.*positive"));
      Jdbc.execute(gateway, "UPDATE readings SET weight = 1 WHERE weight = 0");

      fixture.runCli(0, "wait", "waiting");
      long rowCount =
          Jdbc.queryOne(gateway, "SELECT count(*) FROM readings", row -> row.getLong(1));
      assertThat(rowCount).isEqualTo(300);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--strategy=in-place, only a local copy",
    "--relocate=always, only a local copy",
    "--check-data, requires --dry-run"
  })
  void unsupportedCombinationOfOptionsIsRefused(String option, String expectedMessage)
      throws Exception {
    CommandOutput output =
        fixture.runCli(
            2, "alter", "--on-invalid-row=wait", option, "-c", "ALTER TABLE events ADD x int");

    assertThat(output.stderr()).contains(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void readsAFileWithByteOrderMarkAndCrlf(String charset, @TempDir Path directory)
      throws Exception {
    String column = "größe " + charset;
    String script =
        "\uFEFF-- a comment;\r\nbegin;\r\nalter table EVENTS\r\n add \"%s\" int;\r\ncommit;\r\n";
    Path file = directory.resolve("change.sql");
    Files.writeString(file, script.replace("%s", column), Charset.forName(charset));

    fixture.runCli(0, "alter", "-f", file.toString());

    assertThat(fixture.listColumns("events")).contains(column);
  }

  @Test
  void lostQuorumGivesUnknownUntilItReturns() throws Exception {
    Process alter =
        fixture
            .cluster()
            .createCliProcess(
                "alter",
                "--id=unknown",
                "--postpone",
                "--quorum-timeout=5s",
                "-c",
                "ALTER TABLE other ADD note text")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      POLLING.until(() -> listHistoryIds().contains("unknown"));
      fixture.cluster().getNode("metadata-0").kill();

      assertThat(alter.inputReader().lines().toList().getLast()).startsWith("UNKNOWN");
      assertThat(alter.waitFor()).isEqualTo(3);
    } finally {
      alter.destroy();
      fixture.cluster().startNodes("metadata-0");
    }

    POLLING.untilAsserted(() -> fixture.runCli(0, "cutover", "unknown"));
    fixture.runCli(0, "wait", "unknown");
  }

  @Test
  void dryRunWaitsForAQuorumUntilTheQuorumTimeout() throws Exception {
    fixture.cluster().getNode("metadata-0").kill();
    try {
      assertThat(
              fixture
                  .runCli(
                      3,
                      "alter",
                      "--dry-run",
                      "--quorum-timeout=11s",
                      "-c",
                      "ALTER TABLE other ADD width int")
                  .stdout())
          .contains("11000 ms");
    } finally {
      fixture.cluster().startNodes("metadata-0");
    }
    POLLING.untilAsserted(() -> fixture.runCli(0, "history"));
  }

  private static List<String> listHistoryIds() throws Exception {
    return fixture.runCli(0, "history", "--json").parseJson().findValuesAsText("id");
  }
}
