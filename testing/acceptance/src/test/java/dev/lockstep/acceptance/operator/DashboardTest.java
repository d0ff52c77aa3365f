package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.rpc.Passwords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

class DashboardTest {
  private static final int PARTITION_COUNT = 24;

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
    browser.driver().get(connection.getDashboardUrls().getFirst());
    browser.driver().executeScript("localStorage.clear()");
    browser.driver().navigate().refresh();
  }

  @AfterEach
  void checkConsole() {
    assertThat(browser.takeScriptErrors()).isEmpty();
  }

  @Test
  void onlyTheOperatorCanSignIn() {
    submitLogin(ClientLogin.APPLICATION.getName(), passwords.application());
    browser.waitForText("#login-error", "invalid user name or password");

    submitLogin(ClientLogin.OPERATOR.getName(), passwords.operator());
    browser.waitForText("#node-note", "8 of 8 up");

    browser.findElement("#sign-out").click();
    browser.waitForText("#login", "Sign in");
  }

  @Test
  void followsAChangeThroughATakeoverToItsCommit() throws Exception {
    EventTable table = fixture.createTable("events", PARTITION_COUNT, 1_000);
    submitLogin(ClientLogin.OPERATOR.getName(), passwords.operator());
    try (var _ =
        new LoadGenerator(
            table, new LoadGenerator.Settings(50, 4, 1), connection.getApplicationEndpoints())) {
      fixture.submitCopy(
          "add-note", "ALTER TABLE events ADD note text", "--postpone", "--max-rows-per-second=20");
      browser.waitForText("#change-id", "add-note");
      browser.waitForCount("#partitions i", PARTITION_COUNT);
      POLLING.until(() -> browser.countElements("#partitions .COPYING") > 0);
      browser.waitForText("#figures", "Remaining");
      browser.waitForText("#write-note", "writes/s");

      long epoch = fixture.forceTakeover();
      browser.waitForText("#events", "epoch " + epoch + " takeover");

      fixture.runCli(0, "throttle", "add-note", "0");
      browser.waitForText("#condition", "Waiting for the cutover command");
      browser.waitForCount("#partitions .READY", PARTITION_COUNT);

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
  void markupInAChangeIsDisplayedAsText() throws Exception {
    String changeId = "<b>50%</b> a/b?c+d#é";
    String sql = "ALTER TABLE markup ADD note text DEFAULT '<b>bold</b>'";
    fixture.createTable("markup", 1, 1);
    fixture.submitCopy(changeId, sql, "--postpone");
    fixture.runCli(0, "cancel", changeId);
    fixture.runCli(0, "alter", "--id=newer", "-c", "ALTER TABLE markup ADD other int");
    submitLogin(ClientLogin.OPERATOR.getName(), passwords.operator());
    browser.waitForText("#change-id", "newer");

    browser.findElement("#history tr:nth-child(2) a").click();

    browser.waitForText("#change-id", changeId);
    browser.waitForText("#statements", sql);
    browser.waitForText("#condition", "cancelled by the operator");
    assertThat(browser.countElements("b")).isZero();
  }

  @Test
  void linkToAnUnsubmittedIdDoesNotAbortIt() throws Exception {
    fixture.createTable("linked", 1, 1);
    browser.driver().get(connection.getDashboardUrls().getFirst() + "#change=planned");
    submitLogin(ClientLogin.OPERATOR.getName(), passwords.operator());
    browser.waitForText("#errors", "change planned is not recorded");

    fixture.runCli(0, "alter", "--id=planned", "-c", "ALTER TABLE linked ADD note text");

    browser.waitForText("#state", "COMMITTED");
  }

  @Test
  void lostQuorumMarksChangesStaleAndStillShowsNodeHealth() throws Exception {
    submitLogin(ClientLogin.OPERATOR.getName(), passwords.operator());
    fixture.runCli(0, "cluster", "kill", "metadata-0", "gateway-1");
    try {
      browser.waitForCount("[data-source=history].stale", 1);
      browser.waitForText("#errors", "metadata");
      browser.waitForText("#problems", "metadata-0 is down");
      browser.waitForText("#write-note", "1 of 2 gateways");
    } finally {
      fixture.cluster().startNodes("metadata-0", "gateway-1");
    }
    browser.waitForCount(".stale", 0);
  }

  private static void submitLogin(String user, String password) {
    browser.waitForText("#login", "Sign in");
    browser.findElement("[name=user]").clear();
    browser.findElement("[name=user]").sendKeys(user);
    browser.findElement("[name=password]").clear();
    browser.findElement("[name=password]").sendKeys(password, Keys.ENTER);
  }
}
