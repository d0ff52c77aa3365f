package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.common.Parallel;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Statements that would wait forever or exhaust a heap end with an error instead. */
@Timeout(300)
class DataPathLimitsTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  @Test
  void abortsOneTransactionOfADeadlockAcrossThreeShards() throws Exception {
    CyclicBarrier allLocked = new CyclicBarrier(3);
    Queue<String> errors = new ConcurrentLinkedQueue<>();
    try (Connection connection = GATEWAY.createTable("account")) {
      Jdbc.execute(connection, "INSERT INTO account VALUES (0), (1000), (2000)");
      Parallel.forEach(
          List.of(0, 1, 2),
          index -> {
            String update = "UPDATE account SET amount = amount + 1 WHERE id = ?";
            try (Connection client = GATEWAY.openConnection(index % 2)) {
              client.setAutoCommit(false);
              Jdbc.update(client, update, index * 1000);
              allLocked.await();
              Jdbc.update(client, update, (index + 1) % 3 * 1000);
              client.commit();
            } catch (SQLException error) {
              errors.add(error.getSQLState());
            }
          });

      assertThat(errors).containsExactly("40P01");
      assertThat(queryText(connection, "SELECT sum(amount) FROM account")).isEqualTo("4");
    }
  }

  @Test
  void storesEveryUpsertWhoseKeyDefaultsToTheTransactionTime() throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          GatewayFixture.getTableDdl("scan")
              .replace(
                  "id int PRIMARY KEY",
                  "id int, at timestamptz DEFAULT now(), PRIMARY KEY (id, at)"));
      Parallel.forEach(
          IntStream.range(0, 16).boxed().toList(),
          _ -> {
            try (Connection client = GATEWAY.openConnection(0)) {
              for (int index = 0; index < 50; index++) {
                Jdbc.update(client, "INSERT INTO scan (id) VALUES (?) ON CONFLICT DO NOTHING", 1);
              }
            }
          });

      // Separate transactions can also start in the same microsecond, but rarely.
      assertThat(Integer.parseInt(queryText(connection, "SELECT count(*) FROM scan")))
          .isGreaterThan(780);
    }
  }

  @Test
  void returnsAnotherTimeForEachVersionOfARow() throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          GatewayFixture.getTableDdl("versioned")
              .replace("id int PRIMARY KEY", "id int PRIMARY KEY, at timestamptz"));
      Jdbc.execute(connection, "INSERT INTO versioned (id) VALUES (1)");
      Set<String> times = ConcurrentHashMap.newKeySet();
      Parallel.forEach(
          IntStream.range(0, 16).boxed().toList(),
          clientIndex -> {
            String time = clientIndex % 2 == 0 ? "now()" : "'now'";
            try (Connection client = GATEWAY.openConnection(0)) {
              for (int index = 0; index < 25; index++) {
                times.add(
                    queryText(
                        client,
                        "UPDATE versioned SET at = " + time + " WHERE id = 1 RETURNING at"));
              }
            }
          });

      assertThat(times).hasSize(16 * 25);
    }
  }

  @Test
  void queuesOneSessionForTheWritesOfALockedRow() throws Exception {
    String update = "UPDATE counter SET amount = amount + 1 WHERE id = 0";
    try (Connection holder = GATEWAY.createTable("counter");
        Connection timed = GATEWAY.openConnection(0);
        Connection shard = GATEWAY.getCluster().getConnection().connectToPrimary(0);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Jdbc.execute(holder, "INSERT INTO counter VALUES (0)");
      Jdbc.execute(holder, "BEGIN; " + update);
      CountDownLatch connected = new CountDownLatch(20);
      List<Future<Long>> updates =
          IntStream.range(0, 20)
              .mapToObj(
                  _ ->
                      executor.submit(
                          () -> {
                            try (Connection client = GATEWAY.openConnection(0)) {
                              connected.countDown();
                              return Jdbc.update(client, update);
                            }
                          }))
              .toList();
      try {
        connected.await();
        String countWaiters =
            "SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '1 s'";
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> !queryText(shard, countWaiters).equals("0"));

        Jdbc.execute(timed, "SET lock_timeout = '1s'");
        GatewayFixture.assertSqlState("55P03", () -> Jdbc.update(timed, update));
        Jdbc.execute(timed, "RESET lock_timeout");
        try (var statement = timed.createStatement()) {
          statement.setQueryTimeout(1);
          GatewayFixture.assertSqlState("57014", () -> statement.execute(update));
        }
        assertThat(queryText(shard, countWaiters)).isEqualTo("1");
      } finally {
        Jdbc.execute(holder, "COMMIT");
      }

      for (Future<Long> rowCount : updates) {
        assertThat(rowCount.get()).isEqualTo(1);
      }
      assertThat(queryText(holder, "SELECT amount FROM counter")).isEqualTo("21");
    }
  }

  @Test
  void refusesTheConnectionBeyondTheLimitAndKeepsServing() throws Exception {
    SqlEndpoint gateway = GATEWAY.getEndpoint(1);
    List<Socket> sockets = new ArrayList<>();
    try (Connection established = gateway.openConnection()) {
      // A connection counts from its startup packet, so these need not log in.
      while (sockets.size() < 3999) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), gateway.port()));
        assertThat(sendStartupPacket(sockets.getLast())).isEqualTo(BackendType.AUTHENTICATION);
      }
      assertSqlState("53300", gateway::openConnection);
      assertThat(queryText(established, "SELECT 1")).isEqualTo("1");
    } finally {
      sockets.forEach(Sockets::closeQuietly);
    }
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptions()
        .untilAsserted(() -> gateway.openConnection().close());
  }

  /** One link per waiting client would exhaust the heap below the connection limit. */
  @Test
  void queuesTheReadersBeyondTheSessionsOfAShardWithoutALinkEach() throws Exception {
    int clientCount = 400;
    GATEWAY.createTable("queued").close();
    long initialCount = countGatewayDescriptors();
    CyclicBarrier allConnected = new CyclicBarrier(clientCount);
    Parallel.forEach(
        IntStream.range(0, clientCount).boxed().toList(),
        _ -> {
          try (Connection client =
              GATEWAY.getEndpoint(0).openConnection(Map.of("sslmode", "disable"))) {
            allConnected.await();
            Jdbc.execute(client, "SELECT count(*), pg_sleep(0.5) FROM queued WHERE id = 1000");
          }
        });
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> assertThat(countGatewayDescriptors() - initialCount).isLessThan(170));
  }

  /** As in pgbench, the thread that waits for the description must also send the commits. */
  @Test
  void describesAStatementWhileTransactionsHoldAllSessions() throws Exception {
    List<Connection> holders = new ArrayList<>();
    try (Connection client = GATEWAY.openConnection(0)) {
      Jdbc.execute(client, "CREATE TABLE described (id int, note text)");
      for (int index = 0; index < 132; index++) {
        holders.add(GATEWAY.openConnection(0));
        Jdbc.execute(holders.getLast(), "BEGIN; INSERT INTO described VALUES (" + index + ")");
      }
      try (var statement = client.prepareStatement("SELECT note FROM described WHERE id = ?")) {
        assertThat(statement.getMetaData().getColumnLabel(1)).isEqualTo("note");
      }
    } finally {
      for (Connection holder : holders) {
        holder.close();
      }
    }
  }

  /** The shard's 150 sessions complete at most 500 of these transactions per second. */
  @Test
  void refusesNewTransactionsUnderOverloadAndStoresOnlyTheOthers() throws Exception {
    int clientCount = 1000;
    Queue<String> refusals = new ConcurrentLinkedQueue<>();
    AtomicInteger commitCount = new AtomicInteger();
    CyclicBarrier allConnected = new CyclicBarrier(clientCount);
    try (Connection connection = GATEWAY.createTable("overloaded")) {
      Parallel.forEach(
          IntStream.range(0, clientCount).boxed().toList(),
          index -> {
            try (Connection client =
                GATEWAY.getEndpoint(0).openConnection(Map.of("sslmode", "disable"))) {
              allConnected.await();
              while (refusals.isEmpty()) {
                Jdbc.execute(
                    client,
                    "BEGIN; INSERT INTO overloaded VALUES ("
                        + (2000 + index)
                        + ", '', 1) ON CONFLICT (id) DO UPDATE SET amount = overloaded.amount + 1"
                        + " RETURNING pg_sleep(0.3); COMMIT");
                commitCount.incrementAndGet();
              }
            } catch (SQLException error) {
              refusals.add(error.getSQLState() + " " + error.getMessage());
            }
          });

      assertThat(refusals)
          .allMatch(refusal -> refusal.startsWith("53300"))
          .anyMatch(refusal -> refusal.contains("is overloaded"));
      assertThat(queryText(connection, "SELECT sum(amount) FROM overloaded"))
          .isEqualTo(commitCount.toString());
    }
  }

  private static long countGatewayDescriptors() throws IOException {
    long pid = GATEWAY.getCluster().getConnection().probeNode("gateway-0").orElseThrow().pid();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc", Long.toString(pid), "fd"))) {
      return descriptors.count();
    }
  }

  /** Returns the type of the reply. */
  private static int sendStartupPacket(Socket socket) throws IOException {
    PayloadWriter body = new PayloadWriter(64).writeInt(FrontendType.PROTOCOL_3_0);
    List.of("user", "operator", "database", "lockstep", "").forEach(body::writeString);
    new PayloadWriter(64)
        .writeInt(Integer.BYTES + body.size())
        .writeBytes(body.toByteArray())
        .drainTo(socket.getOutputStream());
    return socket.getInputStream().read();
  }

  @Test
  void storesALargeValueAndRefusesARowLargerThanTheHeap() throws Exception {
    String note = "x".repeat(30 << 20);
    try (Connection connection = GATEWAY.createTable("document")) {
      Jdbc.update(connection, "INSERT INTO document VALUES (1, ?)", note);

      assertSqlState(
          "53200",
          () -> queryText(connection, "SELECT repeat(note, 14) FROM document WHERE id = 1"));
      assertThat(queryText(connection, "SELECT note FROM document").equals(note)).isTrue();

      Jdbc.execute(
          connection,
          """
          BEGIN; DECLARE reader CURSOR FOR
            SELECT repeat(note, CASE number WHEN 2 THEN 14 ELSE 0 END)
            FROM document, generate_series(1, 9) number WHERE id = 1;
          FETCH reader; SAVEPOINT before_fetch
          """);
      assertSqlState("53200", () -> Jdbc.execute(connection, "FETCH 3 reader"));
      Jdbc.execute(connection, "ROLLBACK TO before_fetch");
      assertSqlState("55000", () -> Jdbc.execute(connection, "FETCH ALL reader"));
    }
  }
}
