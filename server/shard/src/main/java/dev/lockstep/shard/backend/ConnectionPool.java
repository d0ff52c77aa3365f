package dev.lockstep.shard.backend;

import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.wire.ConnectLimiter;
import dev.lockstep.wire.link.LinkException;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A bounded LIFO pool of connections to the local PostgreSQL. Thread-safe. */
public final class ConnectionPool implements AutoCloseable {
  public static final Duration ACQUIRE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PREPARE_TIMEOUT = Duration.ofMillis(100);

  private record IdleConnection(BackendConnection connection, long releaseNanos) {}

  /** The time from one acquisition to its release, which {@code permit} identifies. */
  public record ConnectionUse(int backendPid, Object permit) {}

  /** Uses a connection without keeping it. */
  @FunctionalInterface
  public interface ConnectionAction<T> {
    T apply(BackendConnection connection) throws IOException;
  }

  private final int shardId;
  private final PostgresLogin defaultLogin;
  private final TableGate gate;
  private final int capacity;
  private final PoolPermits permits;
  private final Map<BackendConnection, PoolPermits.Permit> heldPermits = new ConcurrentHashMap<>();
  private final Set<BackendConnection> connections = ConcurrentHashMap.newKeySet();
  private final Deque<IdleConnection> idleConnections = new ConcurrentLinkedDeque<>();
  private final AtomicInteger openingCount = new AtomicInteger();
  private final ConnectLimiter connectLimiter = new ConnectLimiter();
  private volatile long retirementNanos = System.nanoTime();
  private volatile boolean closed;

  public ConnectionPool(int shardId, PostgresLogin login, TableGate gate, int capacity) {
    this(shardId, login, gate, capacity, 0);
  }

  /** Reserves {@code reservedCount} connections for clients that hold another session. */
  public ConnectionPool(
      int shardId, PostgresLogin login, TableGate gate, int capacity, int reservedCount) {
    this.gate = gate;
    this.shardId = shardId;
    this.defaultLogin = login;
    this.capacity = capacity;
    this.permits = new PoolPermits(capacity, reservedCount);
  }

  public int getCapacity() {
    return capacity;
  }

  /** Does not block. */
  public int[] listBackendPids() {
    return connections.stream().mapToInt(BackendConnection::getBackendPid).toArray();
  }

  /** Returns the present uses of connections. Does not block. */
  public List<ConnectionUse> listUses() {
    return heldPermits.entrySet().stream()
        .map(held -> new ConnectionUse(held.getKey().getBackendPid(), held.getValue()))
        .toList();
  }

  PostgresLogin getDefaultLogin() {
    return defaultLogin;
  }

  BackendConnection acquireConnection(PostgresLogin login, int heldSessionCount, Duration timeout)
      throws IOException, InterruptedException {
    PoolPermits.Permit permit = permits.acquirePermit(heldSessionCount, timeout);
    if (permit == null) {
      throw new LinkException(
          LinkException.Kind.OVERLOADED,
          "all %d sessions of shard %d have been in use for %d s"
              .formatted(capacity, shardId, timeout.toSeconds()));
    }
    try {
      BackendConnection connection = takeOrOpenConnection(login);
      heldPermits.put(connection, permit);
      return connection;
    } catch (IOException | RuntimeException failure) {
      permits.releasePermit(permit);
      throw failure;
    }
  }

  private BackendConnection takeOrOpenConnection(PostgresLogin login) throws IOException {
    BackendConnection idle = pollIdleConnection(login.user());
    if (idle != null) {
      return idle;
    }
    try (var _ = connectLimiter.acquirePermit()) {
      idle = pollIdleConnection(login.user());
      return idle == null ? openConnection(login) : idle;
    }
  }

  private @Nullable BackendConnection pollIdleConnection(String user) {
    for (Iterator<IdleConnection> iterator = idleConnections.iterator(); iterator.hasNext(); ) {
      IdleConnection idle = iterator.next();
      if (idle.connection().getUser().equals(user) && idleConnections.remove(idle)) {
        return idle.connection();
      }
    }
    return null;
  }

  /** Closes an idle connection of another user if the pool is full. */
  private BackendConnection openConnection(PostgresLogin login) throws IOException {
    IdleConnection oldest =
        connections.size() + openingCount.incrementAndGet() > capacity
            ? idleConnections.pollLast()
            : null;
    try {
      if (oldest != null) {
        discardConnection(oldest.connection());
      }
      BackendConnection connection = new BackendConnection(login, gate);
      connections.add(connection);
      if (closed) {
        connection.close();
      }
      return connection;
    } finally {
      openingCount.decrementAndGet();
    }
  }

  public <T> T callWithConnection(ConnectionAction<T> action)
      throws IOException, InterruptedException {
    BackendConnection connection = acquireConnection(defaultLogin, 0, ACQUIRE_TIMEOUT);
    try {
      return action.apply(connection);
    } catch (IOException failure) {
      connection.close();
      throw failure;
    } finally {
      releaseConnection(connection);
    }
  }

  /** Runs {@code script} on {@code count} connections of {@code login}, which then are idle. */
  public void prepareConnections(PostgresLogin login, int count, String script)
      throws IOException, InterruptedException {
    if (count > 0) {
      BackendConnection connection = acquireConnection(login, 0, PREPARE_TIMEOUT);
      try {
        connection.runScript(script);
        prepareConnections(login, count - 1, script);
      } catch (IOException failure) {
        connection.close();
        throw failure;
      } finally {
        releaseConnection(connection);
      }
    }
  }

  /** Returns {@code connection} to the pool, or discards it if it is closed or in a transaction. */
  void releaseConnection(BackendConnection connection) {
    PoolPermits.Permit permit = Objects.requireNonNull(heldPermits.remove(connection));
    if (connection.isClosed() || connection.isInTransaction()) {
      discardConnection(connection);
    } else {
      idleConnections.addFirst(new IdleConnection(connection, System.nanoTime()));
    }
    permits.releasePermit(permit);
  }

  /** Makes each connection that has been in use since before {@code nanos} close on release. */
  public void retireLeasesBefore(long nanos) {
    retirementNanos = nanos;
  }

  boolean isLeaseRetired(long acquiredNanos) {
    return acquiredNanos - retirementNanos < 0;
  }

  public void closeIdleConnections() {
    long now = System.nanoTime();
    for (IdleConnection idle : List.copyOf(idleConnections)) {
      if (now - idle.releaseNanos() > IDLE_TIMEOUT.toNanos() && idleConnections.remove(idle)) {
        discardConnection(idle.connection());
      }
    }
  }

  private void discardConnection(BackendConnection connection) {
    connections.remove(connection);
    connection.close();
  }

  @Override
  public void close() {
    closed = true;
    connections.forEach(BackendConnection::close);
  }
}
