package dev.lockstep.bench.load;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Runs five-second queries on the newest partition of an {@link EventTable}, back to back. */
public final class LongQueries implements AutoCloseable {
  private static final String QUERY =
      "SELECT event_id, pg_sleep(5) FROM %s WHERE event_date = ? AND shipment_id = ? AND event_id ="
          + " ?";

  private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  /** Starts {@code clientCount} clients. */
  public LongQueries(EventTable table, int clientCount, List<? extends ConnectionSource> servers) {
    String query = QUERY.replace("%s", table.name());
    IntStream.range(0, clientCount)
        .forEach(
            index -> clients.execute(() -> runQueries(servers.get(index % servers.size()), query)));
  }

  /** Waits for the running queries, and describes each query that did not return its row. */
  public List<String> findFailures() {
    close();
    return List.copyOf(failures);
  }

  private void runQueries(ConnectionSource server, String query) {
    Event event = new Event(0, 1);
    try (Connection connection = server.openConnection()) {
      while (!closed) {
        Jdbc.queryOne(
            connection,
            query,
            row -> row.getLong(1),
            Event.TODAY,
            event.getShipmentId(),
            event.eventId());
      }
    } catch (SQLException failure) {
      failures.add("a long query failed: " + failure.getMessage());
    }
  }

  @Override
  public void close() {
    closed = true;
    clients.close();
  }
}
