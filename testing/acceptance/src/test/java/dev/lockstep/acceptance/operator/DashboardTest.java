package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.Json;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.rpc.Passwords;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

class DashboardTest {
  private static final int PARTITION_COUNT = 24;
  private static final int HISTORY_PAGE_SIZE = 20;

  @AutoClose private static Browser browser;
  @AutoClose private static OperatorFixture fixture;
  private static ClusterConnection connection;
  private static Passwords passwords;

  @BeforeAll
  static void startCluster() throws Exception {
    browser = Browser.startBrowser();
    fixture = OperatorFixture.startCluster(1);
    connection = fixture.cluster().getConnection();
    passwords = connection.credentials().getPasswords();
  }

  @BeforeEach
  void openLoginPage() {
    browser.emulateDevice(1400, 1300, "light");
    browser.driver().get(connection.getDashboardUrls().getFirst());
    browser.driver().executeScript("localStorage.clear()");
    browser.driver().navigate().refresh();
  }

  @AfterEach
  void cancelChangesAndCheckConsole() throws Exception {
    for (var active : connection.metadata().query(new Query.GetCoordinatorView()).changes()) {
      fixture.cluster().runCli("cancel", active.change().changeId());
    }
    assertThat(browser.takeScriptErrors()).isEmpty();
  }

  @Test
  void onlyTheOperatorCanSignIn() {
    submitLogin(ClientLogin.APPLICATION.getName(), passwords.application());
    browser.waitForText("#login-error", "invalid user name or password");

    signIn();
    browser.waitForText("#node-note", "8 of 8 up");

    browser.findElement("#sign-out").click();
    browser.waitForText("#login", "Sign in");
  }

  @Test
  void followsAChangeThroughATakeoverToItsCommit() throws Exception {
    EventTable table = fixture.createTable("events", PARTITION_COUNT, 1_000);
    signIn();
    try (var _ =
        new LoadGenerator(
            table, new LoadGenerator.Settings(50, 4, 1), connection.getApplicationEndpoints())) {
      fixture.submitCopy(
          "add-note", "ALTER TABLE events ADD note text", "--postpone", "--max-rows-per-second=20");
      browser.waitForText("#change-id", "add-note");
      browser.waitForCount("#partitions i", PARTITION_COUNT);
      POLLING.until(() -> browser.countElements("#partitions .COPYING") > 0);
      browser.waitForCondition(
          "/Remaining[0-9]/.test(document.querySelector('#figures').textContent)");
      browser.waitForText("#write-note", "writes/s");

      long epoch = fixture.forceTakeover();
      browser.waitForText("#events", "epoch " + epoch + " takeover");
      browser.waitForText("#figures", "rows/s");
      browser.waitForText("#slow-shard-rows", "copying events_");
      browser.waitForText("#slow-shard-rows", "rows/s");
      browser.saveScreenshot("takeover");

      fixture.runCli(0, "throttle", "add-note", "0");
      browser.waitForText("#condition", "Waiting for the cutover command");
      browser.waitForCount("#partitions .READY", PARTITION_COUNT);
      browser.waitForText("#figures", "ready");
      assertThat(readProgressLine("add-note")).contains("100.0% READY");

      fixture.runCli(0, "cutover", "add-note");
      browser.waitForCount("#partitions .COMMITTED", PARTITION_COUNT);
    }
    browser.waitForText("#events", "decided COMMIT");
    browser.waitForText("#history tr", "COMMITTED");
    assertThat(browser.findElement("#latency .p99").getDomAttribute("d"))
        .contains("L")
        .doesNotContain("NaN");
  }

  @Test
  void writeLatencyIsComparedWithTheBudgetAcrossAGatewayRestart() throws Exception {
    EventTable table = fixture.createTable("judged", 3, 1_000);
    try (var _ =
        new LoadGenerator(
            table, new LoadGenerator.Settings(50, 4, 1), connection.getApplicationEndpoints())) {
      signIn();
      browser.waitForText("#write-note", "writes/s");
      fixture.submitCopy(
          "judged", "ALTER TABLE judged ADD note text", "--postpone", "--max-write-p99=20s");
      browser.waitForText("#impact", "within budget");
      POLLING.untilAsserted(
          () ->
              assertThat(fixture.runCli(0, "status", "judged").stdout())
                  .containsPattern(
                      "write p99 +[0-9.,]+ ms before, [0-9.,]+ ms during, [0-9.,]+ ms now;"
                          + " within the budget of 20,000.0 ms"));
    }
    JsonNode baseline =
        POLLING.until(() -> readImpact("judged"), DashboardTest::isComplete).get("before");
    assertThat(baseline.get("write_count").asLong()).isPositive();

    fixture.runCli(0, "cluster", "kill", "gateway-1");
    try {
      browser.waitForText("#impact-note", "A gateway was down");
      browser.driver().get("about:blank");
      fixture.runCli(0, "cluster", "kill", "gateway-0");
    } finally {
      fixture.cluster().startNodes("gateway-0", "gateway-1");
    }

    POLLING.until(() -> readImpact("judged").get("before"), baseline::equals);
    openLoginPage();
    signIn();
    browser.waitForCount("#latency .baseline", 1);
    browser.waitForCount("#latency .budget", 1);
    browser.saveScreenshot("budget");
  }

  @Test
  void invalidRowIsListedAndMarksOnlyItsPartition() throws Exception {
    try (Connection gateway = fixture.cluster().connectToGateway()) {
      Jdbc.execute(
          gateway, "CREATE TABLE coded (id int PRIMARY KEY, code text) PARTITION BY RANGE (id)");
      for (int index = 1; index <= 12; index++) {
        Jdbc.execute(
            gateway,
            "CREATE TABLE coded_%d PARTITION OF coded FOR VALUES FROM (%d) TO (%d)"
                .formatted(index, index, index + 1));
      }
      Jdbc.execute(gateway, "INSERT INTO coded VALUES (1, '1'), (10, 'ten'), (11, '11')");
    }
    String sql = "ALTER TABLE coded ALTER code TYPE int USING code::int";
    signIn();
    fixture.submitCopy("coded", sql, "--on-invalid-row=wait");

    browser.waitForText("#invalid-rows", "coded_10 (id)=(10) 22P02");
    browser.waitForText("#figures", "until rows are corrected");
    browser.waitForCount("#partitions .INVALID_ROWS", 1);
    assertThat(readProgressLine("coded")).doesNotContain("ETA");
    browser.findElement("#partition-search").sendKeys("coded_1");
    browser.waitForCount("#partition-rows tr", 4);
    browser.waitForText("#partition-rows tr", "coded_1 ");
    browser.saveScreenshot("invalid-row");

    fixture.runCli(0, "cancel", "coded");
    browser.waitForCount("#partitions .UNCHANGED", 12);
    fixture.submitCopy("rejected", sql, "--on-invalid-row=abort");
    browser.waitForText("#condition", "partition coded_10");
    browser.waitForCount("#partitions .FAILED[data-search=coded_10]", 1);
    assertThat(browser.countElements("#partitions :is(.FAILED, .SHARD_FAILED)")).isOne();
  }

  @Test
  void markupInAChangeIsDisplayedAsText() throws Exception {
    String changeId = "<b>50%</b> a/b?c+d#é";
    String sql = "ALTER TABLE markup ADD note text DEFAULT '<b>bold</b>'";
    fixture.createTable("markup", 1, 1);
    fixture.submitCopy(changeId, sql, "--postpone");
    fixture.runCli(0, "cancel", changeId);
    fixture.runCli(0, "alter", "--id=newer", "-c", "ALTER TABLE markup ADD other int");
    signIn();
    browser.waitForText("#change-id", "newer");

    browser.findElement("#history tr:nth-child(2) a").click();

    browser.waitForText("#change-id", changeId);
    browser.waitForText("#statements", sql);
    browser.waitForText("#condition", "cancelled by the operator");
    assertThat(browser.countElements("b")).isZero();
    assertThat(browser.findElement("#partition-panel").isDisplayed()).isFalse();
  }

  @Test
  void linkToAnUnsubmittedIdDoesNotAbortIt() throws Exception {
    fixture.createTable("linked", 1, 1);
    browser.driver().get(connection.getDashboardUrls().getFirst() + "#change=planned");
    signIn();
    browser.waitForText("#errors", "change planned is not recorded");

    fixture.runCli(0, "alter", "--id=planned", "-c", "ALTER TABLE linked ADD note text");

    browser.waitForText("#state", "COMMITTED");
  }

  @Test
  void lostQuorumMarksChangesStaleAndStillShowsNodeHealth() throws Exception {
    displayThrottledChange("quorum");
    fixture.runCli(0, "cluster", "kill", "metadata-0", "gateway-1");
    try {
      browser.waitForCount("[data-source=history].stale", 1);
      browser.waitForText("#errors", "metadata");
      browser.waitForText("#problems", "metadata-0 is down");
      browser.waitForText("#write-note", "1 of 2 gateways");
      browser.waitForText("#state", "UNKNOWN");
      assertThat(browser.getText("body"))
          .doesNotContain("RUNNING", "Remaining", "lease", "UNAVAILABLE");
      browser.saveScreenshot("no-quorum");

      browser.driver().navigate().refresh();
      browser.waitForText("#state", "UNKNOWN");
    } finally {
      fixture.cluster().startNodes("metadata-0", "gateway-1");
    }
    browser.waitForText("#state", "RUNNING");
    browser.waitForCount(".stale", 0);
  }

  @Test
  void progressIsUnknownWithoutACoordinator() throws Exception {
    displayThrottledChange("leaderless");
    fixture.runCli(0, "pause", "leaderless");
    fixture.runCli(0, "cluster", "kill", "coordinator-0", "coordinator-1");
    try (Connection gateway = fixture.cluster().connectToGateway();
        Statement statement = gateway.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT percent FROM lockstep.changes WHERE id = 'leaderless'")) {
      assertThat(readProgressLine("leaderless")).contains("unknown", "PAUSED").doesNotContain("%");
      assertThat(rows.next()).isTrue();
      assertThat(rows.getObject(1)).isNull();
      browser.waitForText("#figures", "Progress\nunknown");
      browser.waitForCount("#partitions .UNKNOWN", 3);
      browser.waitForText("#lease", "which is down");
      assertThat(browser.driver().getTitle()).doesNotContain("%");
    } finally {
      fixture.cluster().startNodes("coordinator-0", "coordinator-1");
    }
  }

  @Test
  void unreachableShardHasUnknownPartitionsAndNoEta() throws Exception {
    displayThrottledChange("unreachable");
    String nodeName = connection.config().getReplicas(1).getFirst().name();
    fixture.runCli(0, "cluster", "pause", nodeName);
    try {
      browser.waitForCount("#partitions .UNKNOWN", 1);
      browser.waitForText("#figures", "Remaining\nunknown");
      assertThat(readProgressLine("unreachable")).contains("at least").doesNotContain("ETA");
    } finally {
      fixture.runCli(0, "cluster", "resume", nodeName);
    }
    browser.waitForCount("#partitions .UNKNOWN", 0);
  }

  @Test
  void pausedGatewayIsReportedAndDoesNotDelaySignOut() throws Exception {
    displayThrottledChange("unresponsive");
    fixture.runCli(0, "cluster", "pause", "gateway-0");
    try {
      // The page displays this text only before the request times out.
      browser.waitForText("#errors", "is not responding");
      browser.waitForText("#state", "UNKNOWN");

      browser.findElement("#sign-out").click();

      assertThat(browser.getText("#login")).contains("Sign in");
      assertThat(browser.driver().getPageSource()).doesNotContain("unresponsive");
    } finally {
      fixture.runCli(0, "cluster", "resume", "gateway-0");
    }
  }

  @Test
  void expiredSessionReturnsToTheLoginForm() {
    signIn();
    browser.waitForText("#node-note", "8 of 8 up");

    browser
        .driver()
        .executeScript(
            "fetch('session', {method: 'DELETE', headers:"
                + " {Authorization: 'Bearer ' + localStorage.getItem('lockstep-token')}})");

    browser.waitForText("#login-error", "session has expired");
    signIn();
    browser.waitForText("#node-note", "8 of 8 up");
  }

  @Test
  void partitionsCanBeSearchedAndSortedByKeyboard() throws Exception {
    new EventTable("large", 2_000, 0).createAndLoad(connection.getOperatorEndpoints());
    fixture.runCli(
        0,
        "alter",
        "--detach",
        "--postpone",
        "--id=large",
        "-c",
        "ALTER TABLE large ADD note text");
    signIn();
    browser.waitForCount("#partitions i", 2_000);
    String name = listPartitions("large").get(1_234).name();
    browser.saveScreenshot("large");

    browser.findElement("#partition-search").sendKeys(Keys.TAB, "Last key");
    browser.waitForText("#partition-rows tr", listPartitions("large").getLast().name());
    browser.findElement("#partition-search").sendKeys(name);

    browser.waitForCount("#partition-rows tr", 1);
    browser.waitForText("#partition-rows", name);
  }

  @Test
  void inPlaceChangeIsNotDescribedAsACopy() throws Exception {
    fixture.createTable("indexed", 9, 10_000);
    fixture.runCli(
        0,
        "alter",
        "--detach",
        "--id=indexed",
        "--max-rows-per-second=20",
        "-c",
        "CREATE INDEX ON indexed (location)");
    signIn();

    browser.waitForText("#figures", "preparing");
    assertThat(readProgressLine("indexed"))
        .contains("PREPARING")
        .doesNotContainIgnoringCase("copy");
  }

  @Test
  void slowestPartitionIsListedFirst() throws Exception {
    fixture.createTable("skewed", 3, 10_000);
    try (Connection gateway = fixture.cluster().connectToGateway()) {
      Jdbc.execute(
          gateway,
          "DELETE FROM skewed WHERE event_id > 10 AND event_date < '%s'"
              .formatted(listPartitions("skewed").getLast().name().substring("skewed_".length())));
    }
    fixture.submitCopy("skewed", "ALTER TABLE skewed ADD note text", "--max-rows-per-second=20");
    signIn();

    browser.waitForCount("#partitions .READY", 2);
    browser.waitForText("#partition-rows tr", listPartitions("skewed").getLast().name());
  }

  @Test
  void runningChangeStaysSelectedAndHistoryHasPages() throws Exception {
    displayThrottledChange("oldest");
    fixture.createTable("quick", 1, 1);
    try (Connection gateway = fixture.cluster().connectToGateway()) {
      for (int index = 0; index < HISTORY_PAGE_SIZE; index++) {
        Jdbc.execute(gateway, "ALTER TABLE quick ADD column_" + index + " int");
      }
    }
    browser.waitForText("#history tr", "column_" + (HISTORY_PAGE_SIZE - 1));
    assertThat(browser.getText("#change-id")).isEqualTo("oldest");
    browser.driver().navigate().refresh();
    browser.waitForText("#change-id", "oldest");

    browser.findElement("#older-changes").sendKeys(Keys.ENTER);

    browser.waitForText("#history tr", "oldest");
  }

  @Test
  void blockedAndFailedWritesAreVisible() throws Exception {
    fixture.createTable("failing", 1, 1);
    signIn();
    try (Connection holder = fixture.cluster().connectToGateway();
        Connection writer = fixture.cluster().connectToGateway()) {
      holder.setAutoCommit(false);
      Jdbc.execute(holder, "UPDATE failing SET revision = 2");
      var update = new FutureTask<>(() -> Jdbc.update(writer, "UPDATE failing SET revision = 3"));
      Thread.startVirtualThread(update);
      try {
        browser.waitForText("#write-problems", "Writes waiting for over 1 s: 1");
      } finally {
        holder.rollback();
      }
      update.get();

      assertThatThrownBy(() -> Jdbc.execute(writer, "UPDATE failing SET revision = NULL"))
          .hasMessageContaining("not-null");
      browser.waitForText("#write-problems", "Failed writes in the last minute: 1");
      assertThat(browser.getText("#write-problems")).contains("23502").doesNotContain("waiting");
      browser.saveScreenshot("failed-writes");
    }
  }

  @Test
  void plainMoveIsReadableOnAPhone() throws Exception {
    fixture.createTable("moving", 3, 10_000);
    Partition partition = listPartitions("moving").getLast();
    fixture.runCli(0, "move", partition.name(), "--to=1", "--id=move", "--detach", "--postpone");
    browser.emulateDevice(390, 800, "dark");
    signIn();
    String description = "Move " + partition.name() + " from shard 0 to shard 1";
    browser.waitForText("#statements", description);
    browser.waitForText("#history tr", description);
    browser.waitForText("#partition-rows", partition.name() + " 0 → 1 ready");
    assertThat(browser.getText("#partition-rows")).containsPattern("[0-9,]+ of [0-9,]+");
    browser.waitForText("#move-rows", "planned at the submission");
    assertThat(fixture.runCli(0, "history").stdout()).contains("move " + partition.name());

    browser.findElement("#history a").sendKeys("");
    browser.saveScreenshot("phone-bottom");
    browser.findElement("#history a").click();

    browser.waitForCondition("scrollY === 0");
    browser.waitForCondition("document.documentElement.scrollWidth <= innerWidth");
    browser.waitForCondition(
        "document.querySelector('#timeline text:last-child')?.getBoundingClientRect().height >="
            + " 11");
    browser.saveScreenshot("phone-top");
  }

  @Test
  void nodeVersionsAreListed() throws Exception {
    String version = fixture.runCli(0, "--version").stdout().strip().replace("lockstep", "version");

    assertThat(fixture.runCli(0, "cluster", "status").stdout().lines())
        .filteredOn(line -> line.contains(version))
        .hasSize(8);
    signIn();
    browser.waitForText("#node-note", version);
  }

  @Test
  void gatewayThatListensOnAllInterfacesServesHttps() throws Exception {
    Path file = ClusterConfig.resolveFile(connection.directory());
    String original = Files.readString(file);
    JsonNode config = Json.MAPPER.readTree(original);
    int nodeIndex = connection.config().nodes().indexOf(connection.config().getNode("gateway-1"));
    ((ObjectNode) config.get("nodes").get(nodeIndex)).put("listenAddress", "0.0.0.0");
    try {
      restartSecondGateway(file, config.toString());
      String url = ClusterConfig.readFile(file).getNode("gateway-1").getDashboardUrl();
      // This request verifies the certificate, whose authority the browser has not imported.
      var request = (HttpsURLConnection) URI.create(url).toURL().openConnection();
      request.setSSLSocketFactory(connection.credentials().getSslContext().getSocketFactory());
      assertThat(request.getResponseCode()).isEqualTo(200);
      request.disconnect();

      browser
          .driver()
          .executeCdpCommand("Security.setIgnoreCertificateErrors", Map.of("ignore", true));
      browser.driver().get(url);
      signIn();
      browser.waitForText("#node-note", "8 of 8 up");
    } finally {
      browser.driver().get("about:blank");
      restartSecondGateway(file, original);
    }
  }

  private static void restartSecondGateway(Path configFile, String config) throws Exception {
    fixture.cluster().getNode("gateway-1").kill();
    Files.writeString(configFile, config);
    fixture.cluster().startNodes("gateway-1");
  }

  /** Starts a copy of several minutes, with {@code name} as its id and table, and signs in. */
  private static void displayThrottledChange(String name) throws Exception {
    fixture.createTable(name, 3, 10_000);
    fixture.submitCopy(name, "ALTER TABLE " + name + " ADD note text", "--max-rows-per-second=20");
    fixture.waitForStatus(name, status -> status.percent() > 0);
    signIn();
    browser.waitForText("#change-id", name);
    browser.waitForCount("#partitions .COPYING", 3);
  }

  private static JsonNode readImpact(String changeId) throws Exception {
    return Json.MAPPER
        .readTree(fixture.runCli(0, "status", "--json", changeId).stdout())
        .get("write_latency");
  }

  private static boolean isComplete(JsonNode impact) {
    return impact.get("answered_gateway_count").equals(impact.get("gateway_count"));
  }

  private static String readProgressLine(String changeId) throws Exception {
    return fixture
        .runCli(0, "status", changeId)
        .stdout()
        .lines()
        .filter(line -> line.startsWith("progress"))
        .findFirst()
        .orElseThrow();
  }

  private static List<Partition> listPartitions(String tableName) {
    var catalog = connection.metadata().query(new Query.GetCatalog());
    return catalog.findTable(tableName).orElseThrow().partitions();
  }

  private static void signIn() {
    submitLogin(ClientLogin.OPERATOR.getName(), passwords.operator());
  }

  private static void submitLogin(String user, String password) {
    browser.waitForText("#login", "Sign in");
    browser.findElement("[name=user]").clear();
    browser.findElement("[name=user]").sendKeys(user);
    browser.findElement("[name=password]").clear();
    browser.findElement("[name=password]").sendKeys(password, Keys.ENTER);
  }
}
