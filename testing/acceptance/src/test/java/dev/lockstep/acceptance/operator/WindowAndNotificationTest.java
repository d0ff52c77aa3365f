package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.common.Json;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.TimelineEvent;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class WindowAndNotificationTest {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("HH:mm").withZone(ZoneOffset.UTC);

  @AutoClose private static OperatorFixture fixture;

  private final List<JsonNode> messages = new CopyOnWriteArrayList<>();
  private final AtomicInteger refusalCount = new AtomicInteger();
  private volatile boolean acceptsMessages;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(1);
  }

  @Test
  void changeWaitsForItsWindowThroughATakeoverAndALostShard() throws Exception {
    fixture.createTable("waiting", 3, 100);
    Instant start = Instant.now().plus(Duration.ofHours(3));
    String condition = "the window, which opens at " + TIME_FORMAT.format(start) + " UTC";
    fixture.submitCopy(
        "waiting",
        "ALTER TABLE waiting ADD extra int",
        "--window=" + formatWindow(start),
        "--shard-timeout=1s");
    fixture.waitUntilBlockedOn("waiting", condition);

    fixture.cluster().getNode("shard-1").kill();
    try {
      fixture.forceTakeover();
      long endMillis = readView().quorumClockMillis() + 6_000;
      POLLING.until(() -> readView().quorumClockMillis() > endMillis);
    } finally {
      fixture.cluster().startNodes("shard-1");
    }

    assertThat(fixture.waitUntilBlockedOn("waiting", condition).state())
        .isEqualTo(ChangeState.RUNNING);
    assertThat(fixture.runCli(0, "status", "waiting").stdout()).contains(condition);
    fixture.cluster().runCli("cancel", "waiting");
    POLLING.untilAsserted(() -> fixture.runCli(0, "verify", "waiting"));
  }

  @Test
  void gatewaySettingDelaysAChangeUntilTheWindowOpens() throws Exception {
    fixture.createTable("delayed", 3, 100);
    Instant start = Instant.now().plusSeconds(65).truncatedTo(ChronoUnit.MINUTES);
    String ddl = "ALTER TABLE delayed ADD extra int";
    try (Connection client = fixture.cluster().connectToGateway()) {
      Jdbc.execute(client, "SET lockstep.window = 'at night'");
      assertThatThrownBy(() -> Jdbc.execute(client, ddl)).hasMessageContaining("HH:MM-HH:MM");
      Jdbc.execute(client, "SET lockstep.window = '" + formatWindow(start) + "'");
      Jdbc.execute(client, "SET lockstep.notify = 'unsupported'");
      assertThatThrownBy(() -> Jdbc.execute(client, ddl)).hasMessageContaining("--notify");
      Jdbc.execute(client, "RESET lockstep.notify");

      Jdbc.execute(client, ddl);
    }

    ChangeStatus status =
        fixture.readStatus(fixture.runCli(0, "status", "--json").parseJson().get("id").asText());
    assertThat(status.controls().window().start()).isEqualTo(TIME_FORMAT.format(start));
    assertThat(status.events())
        .filteredOn(event -> event.kind() == TimelineEvent.Kind.VOTE_OPENED)
        .isNotEmpty()
        .allMatch(event -> event.timestampMillis() >= start.toEpochMilli());
  }

  @Test
  void notificationsOutlastAFailingReceiverTheChangeAndATakeover() throws Exception {
    fixture.createTable("notified", 3, 100);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/secret", this::receiveMessage);
    server.start();
    try {
      String option = "--notify=http://127.0.0.1:" + server.getAddress().getPort() + "/secret";
      fixture.runCli(0, "repack", "notified", "--id=first", option);
      fixture.runCli(
          1, "alter", "--id=second", option, "-c", "ALTER TABLE notified ADD CHECK (false)");
      POLLING.until(() -> refusalCount.get() > 2);
      fixture.forceTakeover();
      acceptsMessages = true;

      var metadata = fixture.cluster().getConnection().metadata();
      POLLING.until(() -> metadata.query(new Query.ListNotifyingChanges()).changes().isEmpty());
    } finally {
      server.stop(0);
    }

    assertThat(listTransitions("first"))
        .containsExactly(
            "SUBMITTED RUNNING",
            "INTENTS_RECORDED RUNNING",
            "VOTE_OPENED RUNNING",
            "DECIDED RUNNING",
            "FINISHED COMMITTED");
    assertThat(listTransitions("second"))
        .containsSubsequence("SUBMITTED RUNNING", "DECIDED ABORTED");
    assertThat(fixture.runCli(0, "status", "first", "--json").stdout()).doesNotContain("secret");
  }

  @Test
  void invalidOptionsAreRefused() throws Exception {
    assertThat(fixture.runCli(2, "repack", "any", "--window=22:00-24:00").stderr())
        .contains("24:00 is not a time");
    assertThat(fixture.runCli(2, "repack", "any", "--notify=not-a-url").stderr())
        .contains("expected an http:// or https:// URL");
  }

  private void receiveMessage(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode message = Json.MAPPER.readTree(exchange.getRequestBody());
      boolean accepts = acceptsMessages;
      if (accepts) {
        messages.add(message);
      } else {
        refusalCount.incrementAndGet();
      }
      exchange.sendResponseHeaders(accepts ? 204 : 503, -1);
    }
  }

  /** Omits repetitions, and the events of a vote that a saturated machine has to repeat. */
  private List<String> listTransitions(String changeId) {
    return messages.stream()
        .filter(message -> message.get("id").asText().equals(changeId))
        .filter(message -> !message.get("event").asText().equals("CONTROL"))
        .map(message -> message.get("event").asText() + " " + message.get("state").asText())
        .distinct()
        .toList();
  }

  private static CoordinatorView readView() {
    return fixture.cluster().getConnection().metadata().query(new Query.GetCoordinatorView());
  }

  private static String formatWindow(Instant start) {
    return TIME_FORMAT.format(start) + "-" + TIME_FORMAT.format(start.plus(Duration.ofHours(1)));
  }
}
