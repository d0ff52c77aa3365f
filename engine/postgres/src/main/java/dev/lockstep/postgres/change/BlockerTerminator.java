package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Until it is closed, terminates the transactions for which one backend waits, as far as a {@link
 * LockPolicy} permits. That backend stays in the lock queue, so no new blocker is admitted.
 */
public final class BlockerTerminator implements AutoCloseable {
  /** Runs a query on another connection than the waiting one, in autocommit mode. */
  @FunctionalInterface
  public interface Monitor {
    void runQuery(TransactionHook query) throws SQLException, InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(BlockerTerminator.class);

  private final String table;
  private final int waiterPid;
  private final LockPolicy policy;
  private final long startNanos = System.nanoTime();
  private final CountDownLatch closed = new CountDownLatch(1);

  /** {@code waiter} is about to lock the quoted, qualified {@code table}. */
  public BlockerTerminator(Connection waiter, String table, LockPolicy policy, Monitor monitor)
      throws SQLException {
    this.table = table;
    this.waiterPid = waiter.unwrap(PGConnection.class).getBackendPID();
    this.policy = policy;
    Thread.ofVirtual().name("lock-blocker-terminator").start(() -> pollBlockers(monitor));
  }

  private void pollBlockers(Monitor monitor) {
    try {
      while (!closed.await(WriterLocks.SHORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        monitor.runQuery(this::terminateBlockers);
      }
    } catch (SQLException | InterruptedException failure) {
      if (closed.getCount() > 0) {
        LOG.warn("cannot terminate the sessions that block a lock on {}", table, failure);
      }
    }
  }

  private void terminateBlockers(Connection connection) throws SQLException {
    Duration waitTime = Duration.ofNanos(System.nanoTime() - startNanos);
    for (LockHolder holder : LockHolder.readHolders(connection, table, waiterPid)) {
      if (holder.blocksWaiter() && policy.terminatesHolder(holder, waitTime)) {
        // The transaction may have ended since the query.
        Jdbc.queryList(
                connection,
                "SELECT pid, pg_terminate_backend(pid) FROM unnest(pg_blocking_pids(?)) pid"
                    + " WHERE pid = ?",
                row -> row.getInt(1),
                waiterPid,
                holder.pid())
            .forEach(
                pid -> LOG.warn("terminated backend {}, which blocked a lock on {}", pid, table));
      }
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
