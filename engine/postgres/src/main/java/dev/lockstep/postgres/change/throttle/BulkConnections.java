package dev.lockstep.postgres.change.throttle;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * Separates the connections of one pool that do bulk work from the others. An isolated backend can
 * be frozen at any time, so it must never be reused for a step that blocks writers. Thread-safe.
 */
public final class BulkConnections {
  /** Work that acquires connections from the pool. */
  @FunctionalInterface
  public interface Work<T> {
    T call() throws SQLException, InterruptedException;
  }

  private final Map<Thread, BackendIsolation> bulkThreads = new ConcurrentHashMap<>();
  private final Set<Connection> isolated =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** Gives the current thread isolated connections during {@code work}. */
  public <T> T callIsolated(BackendIsolation isolation, Work<T> work)
      throws SQLException, InterruptedException {
    if (isolation.equals(BackendIsolation.UNAVAILABLE)
        || bulkThreads.putIfAbsent(Thread.currentThread(), isolation) != null) {
      return work.call();
    }
    try {
      return work.call();
    } finally {
      bulkThreads.remove(Thread.currentThread());
    }
  }

  /** Removes and returns the first of {@code idleConnections} that the current thread may use. */
  public @Nullable Connection pollConnection(Deque<Connection> idleConnections) {
    boolean isBulk = bulkThreads.containsKey(Thread.currentThread());
    if (!isBulk && isolated.isEmpty()) {
      return idleConnections.pollFirst();
    }
    for (Connection connection : List.copyOf(idleConnections)) {
      if (isolated.contains(connection) == isBulk && idleConnections.remove(connection)) {
        return connection;
      }
    }
    return null;
  }

  /** Classifies a connection that the current thread has opened. */
  public void addConnection(Connection connection) throws SQLException {
    BackendIsolation isolation = bulkThreads.get(Thread.currentThread());
    if (isolation != null) {
      isolated.add(connection);
      isolation.addBackend(connection.unwrap(PGConnection.class).getBackendPID());
    }
  }
}
