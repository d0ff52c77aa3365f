package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.Json;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.rpc.Passwords;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpEndpointTest {
  @AutoClose private static final HttpClient HTTP = HttpClient.newHttpClient();
  @AutoClose private static OperatorFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(3);
  }

  @Test
  void everyNodeServesHealthAndCommonMetrics() throws Exception {
    for (NodeConfig node : fixture.cluster().getConnection().config().nodes()) {
      assertThat(readEndpoint(node.name(), "health")).contains("\"pid\"");
      assertThat(scrapeMetrics(node.name()))
          .containsKeys(
              "lockstep_disk_free_bytes",
              "process_cpu_seconds_total",
              "lockstep_rpc_duration_seconds_count{method=GetHealth,outcome=ok}");
    }
  }

  @Test
  void metadataAndShardsReportTheirReplicationState() {
    POLLING.untilAsserted(
        () -> {
          assertThat(scrapeMetrics("metadata-0"))
              .containsEntry("lockstep_metadata_leader", "1.0")
              .containsEntry("lockstep_metadata_caught_up", "1.0");
          assertThat(scrapeMetrics("shard-0"))
              .containsEntry("lockstep_shard_replica_state{shard=0,state=PRIMARY}", "1.0")
              .containsEntry("lockstep_shard_replica_state{shard=1,state=PRIMARY}", "0.0")
              .containsEntry("lockstep_shard_replica_state{shard=1,state=STREAMING}", "1.0")
              .containsEntry("lockstep_shard_standby_lag_bytes{shard=0}", "0.0");
        });
  }

  @Test
  void gatewayCountsWritesAndErrors() throws Exception {
    fixture.createTable("written", 3, 10);
    String writeCount = "lockstep_gateway_request_duration_seconds_count{kind=write}";
    long initialCount = Long.parseLong(scrapeMetrics("gateway-0").get(writeCount));

    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(connection, "UPDATE written SET revision = 2");
      Jdbc.execute(connection, "DELETE FROM written WHERE event_id = 1");
      assertThatThrownBy(() -> Jdbc.execute(connection, "SELECT 1 / 0"))
          .isInstanceOf(SQLException.class);
    }

    assertThat(scrapeMetrics("gateway-0"))
        .containsEntry(writeCount, Long.toString(initialCount + 2))
        .containsEntry("lockstep_gateway_errors_total{sqlstate=22012}", "1.0");
  }

  @Test
  void onlyACommitAfterAWriteCountsAsAWrite() throws Exception {
    fixture.createTable("committed", 3, 10);
    String writeCount = "lockstep_gateway_request_duration_seconds_count{kind=write}";
    long initialCount = Long.parseLong(scrapeMetrics("gateway-0").get(writeCount));

    try (Connection connection = fixture.cluster().connectToGateway()) {
      connection.setAutoCommit(false);
      Jdbc.execute(connection, "UPDATE committed SET revision = 2");
      Jdbc.execute(connection, "SELECT count(*) FROM committed");
      connection.commit();
      Jdbc.execute(connection, "UPDATE committed SET revision = 3");
      connection.rollback();
      Jdbc.execute(connection, "SELECT count(*) FROM committed");
      connection.commit();
    }

    assertThat(scrapeMetrics("gateway-0"))
        .containsEntry(writeCount, Long.toString(initialCount + 3));
  }

  @Test
  void metadataLeaderReportsOutcomes() throws Exception {
    fixture.createTable("decided", 3, 10);
    fixture.runCli(0, "alter", "--id=good", "-c", "ALTER TABLE decided ADD note text");
    fixture.submitCopy("withdrawn", "ALTER TABLE decided ADD other text", "--postpone");
    fixture.runCli(0, "cancel", "withdrawn");
    fixture.submitCopy("failed", "ALTER TABLE decided ADD third text", "--postpone");
    fixture
        .cluster()
        .getConnection()
        .metadata()
        .execute(
            new ChangeCommand.Cancel("failed", "shard 0: a fault", System.currentTimeMillis()));

    String metric = "lockstep_change_decision_timestamp_seconds{change_id=%s,outcome=%s}";
    assertThat(scrapeMetrics("metadata-0"))
        .containsKeys(
            metric.formatted("good", "COMMITTED"),
            metric.formatted("withdrawn", "CANCELLED"),
            metric.formatted("failed", "FAILED"));
  }

  @Test
  void coordinatorReportsAChangeUntilItEnds() throws Exception {
    fixture.createTable("changed", 3, 100);
    fixture.submitCopy("observed", "ALTER TABLE changed ADD note text", "--postpone");
    POLLING.untilAsserted(
        () ->
            assertThat(scrapeLeaseHolder())
                .containsEntry("lockstep_change_shards{change_id=observed,phase=READY}", "3.0")
                .containsEntry(
                    "lockstep_change_condition{change_id=observed,condition=POSTPONED}", "1.0")
                .containsEntry("lockstep_change_copied_rows{change_id=observed}", "300.0")
                .containsEntry("lockstep_change_progress_ratio{change_id=observed}", "1.0"));

    fixture.runCli(0, "cancel", "observed");

    POLLING.until(this::scrapeLeaseHolder, metrics -> !metrics.toString().contains("observed"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"api/history/0", "api/ping", "api/cluster", "api/writes"})
  void dashboardResourceRequiresAnOpenSession(String path) throws Exception {
    Passwords passwords = fixture.cluster().getConnection().credentials().getPasswords();
    assertThat(callDashboard("GET", path, "none", "").statusCode()).isEqualTo(401);
    String login = Json.toText(Map.of("user", "operator", "password", passwords.operator()));
    String token =
        Json.MAPPER
            .readTree(callDashboard("POST", "session", "none", login).body())
            .get("token")
            .asText();

    HttpResponse<String> response = callDashboard("GET", path, token, "");
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body())
        .doesNotContain(passwords.operator(), passwords.application(), passwords.postgresAgent());

    callDashboard("DELETE", "session", token, "");
    assertThat(callDashboard("GET", path, token, "").statusCode()).isEqualTo(401);
  }

  @Test
  void dashboardRefusesInvalidRequests() throws Exception {
    String wrongPassword = Json.toText(Map.of("user", "operator", "password", "wrong"));
    assertThat(callDashboard("POST", "session", "none", wrongPassword).statusCode()).isEqualTo(401);
    assertThat(callDashboard("POST", "session", "none", "").statusCode()).isEqualTo(401);
    assertThat(callDashboard("POST", "session", "none", "{").statusCode()).isEqualTo(400);
    assertThat(callDashboard("POST", "session", "none", " ".repeat(5_000)).statusCode())
        .isEqualTo(413);
    assertThat(callDashboard("GET", "Dashboard.class", "none", "").statusCode()).isEqualTo(404);
  }

  private static HttpResponse<String> callDashboard(
      String method, String path, String token, String body) throws Exception {
    URI uri = URI.create(fixture.cluster().getConnection().getDashboardUrls().getFirst() + path);
    return HTTP.send(
        HttpRequest.newBuilder(uri)
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private Map<String, String> scrapeLeaseHolder() throws Exception {
    return scrapeMetrics(
        POLLING
            .until(
                () -> fixture.cluster().findLeader(NodeRole.COORDINATOR),
                leader -> leader.isPresent())
            .orElseThrow());
  }

  /** Returns the sample values by series, with the quotes around label values removed. */
  private static Map<String, String> scrapeMetrics(String nodeName) throws Exception {
    return readEndpoint(nodeName, "metrics")
        .replace("\"", "")
        .lines()
        .filter(line -> !line.startsWith("#"))
        .collect(
            Collectors.toMap(
                line -> line.substring(0, line.lastIndexOf(' ')),
                line -> line.substring(line.lastIndexOf(' ') + 1)));
  }

  private static String readEndpoint(String nodeName, String path) throws Exception {
    NodeConfig node = fixture.cluster().getNode(nodeName).config();
    URI uri = URI.create("http://" + node.host() + ":" + node.getHttpPort() + "/" + path);
    return HTTP.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
