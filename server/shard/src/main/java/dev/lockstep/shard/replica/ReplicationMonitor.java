package dev.lockstep.shard.replica;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.shard.primary.Replication;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Confirms replication by updating a row, because a transaction that writes no row does not wait
 * for a standby. The write is never canceled: a canceled wait reports success. Thread-safe.
 */
final class ReplicationMonitor implements Replication, AutoCloseable {
  private static final Duration LAG_QUERY_TIMEOUT = Duration.ofSeconds(5);
  private static final String HEARTBEAT =
      """
      UPDATE lockstep_replication.heartbeat SET write_count = write_count + 1
      RETURNING pg_current_wal_insert_lsn() - '0/0', pg_snapshot_xmin(pg_current_snapshot())
      """;
  private static final String LAG_QUERY =
      """
      SELECT coalesce(pg_current_wal_flush_lsn() - max(flush_lsn), ?) FROM pg_stat_replication
      WHERE state = 'streaming' AND sync_state = 'quorum'
      """;

  /** A replicated write, which covers every transaction below {@code oldestRunningXid}. */
  record Heartbeat(long lsn, long oldestRunningXid) {}

  private final String nodeName;
  private final PostgresServer server;
  private final boolean hasStandbys;
  private final StandbyDiskMonitor diskMonitor;
  private final AdminSession lagSession;
  private final Semaphore requests = new Semaphore(0);
  private final AtomicReference<CompletableFuture<Boolean>> nextResult =
      new AtomicReference<>(new CompletableFuture<>());
  private final AdminSession writeSession;
  private final Thread writer;
  private volatile Heartbeat lastHeartbeat = new Heartbeat(0, 0);
  private volatile @Nullable String failoverReason;
  private volatile boolean closed;

  ReplicationMonitor(ReplicaEnvironment environment, ShardPlacement placement) {
    this.nodeName = environment.nodeName();
    this.server = environment.server();
    this.hasStandbys = !placement.listStandbys().isEmpty();
    this.diskMonitor = new StandbyDiskMonitor(environment, placement);
    this.lagSession = new AdminSession(server, LAG_QUERY_TIMEOUT);
    this.writeSession = new AdminSession(server, Duration.ZERO);
    this.writer = Thread.ofVirtual().name("replication-heartbeat").start(this::serveRequests);
  }

  @Override
  public boolean confirmReplication(Duration timeout) {
    CompletableFuture<Boolean> result = requireNonNull(nextResult.get());
    requestHeartbeat();
    try {
      return !closed && result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      return false;
    } catch (ExecutionException | TimeoutException failure) {
      return false;
    }
  }

  @Override
  public synchronized long getStandbyLagBytes() {
    if (!hasStandbys) {
      return 0;
    }
    try {
      return closed
          ? Long.MAX_VALUE
          : lagSession.queryOne(LAG_QUERY, row -> row.getLong(1), Long.MAX_VALUE);
    } catch (SQLException failure) {
      return Long.MAX_VALUE;
    }
  }

  @Override
  public Map<String, Long> readStandbyFreeBytes() {
    return diskMonitor.readFreeBytes();
  }

  @Override
  public boolean reclaimWal(long minFreeBytes) {
    return diskMonitor.reclaimWal(minFreeBytes);
  }

  @Override
  public Optional<String> findNodeName() {
    return Optional.of(nodeName);
  }

  @Override
  public void requestFailover(String reason) {
    failoverReason = reason;
  }

  /** Throws if {@link #requestFailover} has been called. */
  void checkNoFailoverRequested() throws IOException {
    String reason = failoverReason;
    if (reason != null) {
      throw new IOException(reason);
    }
  }

  void requestHeartbeat() {
    requests.release();
  }

  Heartbeat getLastHeartbeat() {
    return lastHeartbeat;
  }

  long getCommitDelayMillis() {
    return writeSession.getDelayMillis();
  }

  @Override
  public void close() {
    closed = true;
    writer.interrupt();
  }

  private void serveRequests() {
    try (writeSession) {
      while (!closed) {
        requests.acquire();
        requests.drainPermits();
        requireNonNull(nextResult.getAndSet(new CompletableFuture<>()))
            .complete(server.isRunning() && writeHeartbeat());
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    } finally {
      requireNonNull(nextResult.get()).complete(false);
      synchronized (this) {
        lagSession.close();
      }
    }
  }

  private boolean writeHeartbeat() {
    try {
      lastHeartbeat =
          writeSession.callWithConnection(
              connection ->
                  Jdbc.queryReplicated(
                      connection, HEARTBEAT, row -> new Heartbeat(row.getLong(1), row.getLong(2))));
      return true;
    } catch (SQLException failure) {
      return false;
    }
  }
}
