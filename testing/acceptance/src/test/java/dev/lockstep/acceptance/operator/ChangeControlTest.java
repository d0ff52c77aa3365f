package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.testkit.CommandOutput;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChangeControlTest {
  @AutoClose private static OperatorFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(1);
  }

  @Test
  void benchmarkReportsNoViolationAfterAnAbortBeforeTheVote() throws Exception {
    FutureTask<JsonNode> benchmark =
        new FutureTask<>(
            () -> runBenchmark(1, "--table=unvoted --max-rows-per-second=1 --kill-during-vote"));
    Thread.startVirtualThread(benchmark);
    POLLING.until(() -> fixture.runCli(0, "history").stdout().contains("ALTER TABLE unvoted"));
    fixture.runCli(
        0, "cancel", fixture.runCli(0, "status", "--json").parseJson().get("id").asText());

    JsonNode report = benchmark.get();
    assertThat(report.at("/status/state").asText()).isEqualTo("ABORTED");
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("coordinator_kill_count").asInt()).isZero();
  }

  @Test
  void controlRunReportsLatencyByShardAcrossMidnight() throws Exception {
    JsonNode report = runBenchmark(0, "--table=midnight --change=control --midnight=1");

    assertThat(report.at("/breakdown/events").findValuesAsText("label"))
        .containsSubsequence("SUBMITTED", "DECIDED", "COMMITTED");
    assertThat(report.at("/breakdown/phases/2/shards").findValuesAsText("shard_id"))
        .containsExactlyInAnyOrder("0", "1", "2");
  }

  private static JsonNode runBenchmark(int expectedExitCode, String options) throws Exception {
    String command =
        "bench --json --partitions=3 --rows=5000 --rate=300 --connections=4 --warmup=1 ";
    return fixture.runCli(expectedExitCode, (command + options).split(" ", -1)).parseJson();
  }

  @Test
  void everyControlSurvivesATakeoverUnderLoad() throws Exception {
    EventTable table = fixture.createTable("controlled", 6, 10_000);
    ClusterConnection connection = fixture.cluster().getConnection();
    var load =
        new LoadGenerator(
            table, new LoadGenerator.Settings(50, 4, 1), connection.getApplicationEndpoints());
    try (load) {
      fixture.submitCopy(
          "controls",
          "ALTER TABLE controlled ADD note text",
          "--postpone",
          "--max-rows-per-second=50");
      checkThrottleSurvivesTakeover("controls");
      checkPauseSurvivesTakeover("controls");
      checkPostponeSurvivesTakeover("controls");
      assertThat(fixture.listColumns("controlled")).doesNotContain("note");

      runWithoutCoordinators("cutover", "controls");
      fixture.runCli(0, "wait", "controls");
    }

    assertThat(fixture.listColumns("controlled")).contains("note");
    assertThat(load.findViolations(connection)).isEmpty();
    assertThat(fixture.runCli(2, "pause", "controls").stderr()).contains("COMMITTED");
  }

  private static void checkThrottleSurvivesTakeover(String changeId) throws Exception {
    fixture.runCli(0, "throttle", changeId, "100");
    long epoch = fixture.forceTakeover();

    fixture.waitForStatus(changeId, next -> getCopiedRows(next) > 0);
    JsonNode status = fixture.runCli(0, "status", "--json", changeId).parseJson();
    assertThat(status.get("epoch").asLong()).isGreaterThanOrEqualTo(epoch);
    assertThat(status.at("/controls/max_rows_per_second").asLong()).isEqualTo(100);
  }

  private static void checkPauseSurvivesTakeover(String changeId) throws Exception {
    fixture.runCli(0, "pause", changeId);
    fixture.runCli(0, "throttle", changeId, "0");
    fixture.forceTakeover();
    fixture.waitUntilBlockedOn(changeId, "the resume command");

    AtomicLong copiedRows = new AtomicLong();
    POLLING
        .during(Duration.ofSeconds(3))
        .until(
            () -> getCopiedRows(fixture.readStatus(changeId)),
            rows -> copiedRows.getAndSet(rows) == rows && rows > 0);
    assertThat(copiedRows).hasValueLessThan(60_000);
  }

  private static void checkPostponeSurvivesTakeover(String changeId) throws Exception {
    fixture.runCli(0, "resume", changeId);
    fixture.forceTakeover();

    assertThat(fixture.waitUntilBlockedOn(changeId, "the cutover command").percent())
        .isEqualTo(100);
  }

  @Test
  void cancelRollsBackWithoutACoordinator() throws Exception {
    fixture.createTable("cancelled", 3, 10_000);
    fixture.submitCopy("cancel", "ALTER TABLE cancelled ADD note text", "--max-rows-per-second=50");
    fixture.waitForStatus("cancel", status -> getCopiedRows(status) > 0);
    fixture.runCli(0, "pause", "cancel");

    assertThat(runWithoutCoordinators("cancel", "cancel").stdout()).startsWith("ABORTED");

    assertThat(fixture.runCli(1, "wait", "cancel").stdout()).contains("cancelled by the operator");
    assertThat(fixture.listColumns("cancelled")).doesNotContain("note");
    POLLING.untilAsserted(() -> fixture.runCli(0, "verify", "cancelled"));
  }

  /** The first cancel bypasses the command line, which starts too slowly to hit a given phase. */
  @ParameterizedTest
  @EnumSource(names = {"COPYING", "VOTING", "APPLYING"})
  void cancelThatRacesTheCommitReportsTheActualOutcome(ChangePhase phase) throws Exception {
    String name = "race_" + phase.name().toLowerCase(Locale.ROOT);
    fixture.createTable(name, 3, 100);
    fixture.submitCopy(name, "ALTER TABLE " + name + " ADD note text", "--postpone");
    fixture.waitUntilBlockedOn(name, "the cutover command");
    var metadata = fixture.cluster().getConnection().metadata();

    metadata.execute(new ChangeCommand.Cutover(name, System.currentTimeMillis()));
    POLLING
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> metadata.query(new Query.GetChange(name)).findFirst().orElseThrow().phase(),
            current -> current.compareTo(phase) >= 0);
    var result =
        (CommandResult.ChangeResult)
            metadata.execute(
                new ChangeCommand.Cancel(name, "cancelled", System.currentTimeMillis()));

    boolean committed = result.change().hasOutcome(Outcome.COMMIT);
    assertThat(fixture.runCli(committed ? 2 : 0, "cancel", name).stdout())
        .startsWith(committed ? "COMMITTED" : "ABORTED");
    assertThat(fixture.listColumns(name).contains("note")).isEqualTo(committed);
    POLLING.untilAsserted(() -> fixture.runCli(0, "verify", name));
  }

  private static CommandOutput runWithoutCoordinators(String... arguments) throws Exception {
    fixture.runCli(0, "cluster", "kill", "coordinator-0", "coordinator-1");
    try {
      return fixture.runCli(0, arguments);
    } finally {
      fixture.cluster().startNodes("coordinator-0", "coordinator-1");
    }
  }

  private static long getCopiedRows(ChangeStatus status) {
    return status.progress() == null ? 0 : status.progress().copiedRows();
  }
}
