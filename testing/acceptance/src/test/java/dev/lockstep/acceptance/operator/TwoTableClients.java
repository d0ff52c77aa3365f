package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Clients that use two tables together. Each change sets the column {@code marker} of both to one
 * value, so different values show a mixed schema.
 */
final class TwoTableClients implements AutoCloseable {
  static final int DAY_COUNT = 6;

  private static final Set<String> RETRYABLE_STATES = Set.of("40001", "40P01");

  private final TestCluster cluster;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> clients = new ArrayList<>();
  private final AtomicInteger lastId = new AtomicInteger();
  private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> joinedMarkers = ConcurrentHashMap.newKeySet();
  private final LongAccumulator maxNanos = new LongAccumulator(Math::max, 0);
  private final AtomicInteger retryCount = new AtomicInteger();
  private volatile boolean stopped;

  private interface Request {
    void sendRequest(Connection connection, int day) throws SQLException;
  }

  TwoTableClients(TestCluster cluster, String first, String second) {
    this.cluster = cluster;
    startClient((connection, _) -> joinTables(connection, first, second));
    for (List<String> order : List.of(List.of(first, second), List.of(second, first))) {
      startClient((connection, day) -> readTables(connection, order, day));
      startClient((connection, day) -> writeTables(connection, order, day));
    }
  }

  private void startClient(Request request) {
    clients.add(
        executor.submit(
            () -> {
              try (Connection connection = cluster.connectToGateway()) {
                for (int index = 0; !stopped; index++) {
                  long startNanos = System.nanoTime();
                  try {
                    request.sendRequest(connection, index % DAY_COUNT);
                  } catch (SQLException failure) {
                    if (!RETRYABLE_STATES.contains(failure.getSQLState())) {
                      throw failure;
                    }
                    retryCount.incrementAndGet();
                    Jdbc.execute(connection, "ROLLBACK");
                  }
                  maxNanos.accumulate(System.nanoTime() - startNanos);
                }
              }
              return null;
            }));
  }

  private void joinTables(Connection connection, String first, String second) throws SQLException {
    List<List<Integer>> rows =
        Jdbc.queryList(
            connection,
            "SELECT a.marker, b.marker FROM %s a JOIN %s b USING (day, id) WHERE a.id = -1"
                .formatted(first, second),
            row -> List.of(row.getInt(1), row.getInt(2)));
    int marker = rows.getFirst().getFirst();
    assertThat(rows).hasSize(DAY_COUNT).containsOnly(List.of(marker, marker));
    joinedMarkers.add(marker);
  }

  private static void readTables(Connection connection, List<String> tables, int day)
      throws SQLException {
    runTransaction(connection, tables, "SELECT marker FROM %s WHERE id = -1 AND day = %d", day);
  }

  private void writeTables(Connection connection, List<String> tables, int day)
      throws SQLException {
    int id = lastId.incrementAndGet();
    runTransaction(
        connection,
        tables,
        "INSERT INTO %s (day, id) VALUES (%d, " + id + ") RETURNING marker",
        day);
    acknowledgedIds.add(id);
  }

  /** Half of the transactions use another day of the second table, and so often another shard. */
  private static void runTransaction(
      Connection connection, List<String> tables, String format, int day) throws SQLException {
    Jdbc.execute(connection, "BEGIN");
    int first =
        Jdbc.queryOne(connection, format.formatted(tables.getFirst(), day), row -> row.getInt(1));
    int second =
        Jdbc.queryOne(
            connection, format.formatted(tables.getLast(), day / 2 * 2), row -> row.getInt(1));
    assertThat(second).as("the marker of %s", tables.getLast()).isEqualTo(first);
    Jdbc.execute(connection, "COMMIT");
  }

  /** Waits for a join that returns {@code marker}, and for a later write. */
  void waitForMarker(int marker) {
    int writeCount = acknowledgedIds.size();
    OperatorFixture.POLLING.until(
        () ->
            clients.stream().anyMatch(Future::isDone)
                || (joinedMarkers.contains(marker) && acknowledgedIds.size() > writeCount));
  }

  /** Stops the clients, throws their first failure, and returns the ids of the committed rows. */
  Set<Integer> stopClients() throws Exception {
    stopped = true;
    for (Future<?> client : clients) {
      client.get();
    }
    System.out.printf(
        "%d writes, %d retries, slowest request %d ms%n",
        acknowledgedIds.size(), retryCount.get(), maxNanos.get() / 1_000_000);
    return acknowledgedIds;
  }

  @Override
  public void close() {
    stopped = true;
    executor.close();
  }
}
