package dev.lockstep.shard.backend;

import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One user's exclusive hold on a pooled connection. It orders cancellation and abort against the
 * commit: a cancel request that reaches a commit would make it visible before it has replicated.
 * {@link #abortTransaction}, {@link #expireLease} and {@link #cancelStatement} are thread-safe.
 */
public final class ConnectionLease implements AutoCloseable {
  /** Sends the command that commits and reads its response. */
  @FunctionalInterface
  public interface CommitCommand {
    void run() throws IOException;
  }

  public static final BoundStatement COMMIT = BoundStatement.ofReusableSql("COMMIT");

  /** A function may have changed the setting, and an acknowledged commit must have replicated. */
  public static final BoundStatement ENABLE_SYNCHRONOUS_COMMIT =
      BoundStatement.ofReusableSql("SET synchronous_commit = on");

  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLease.class);

  private final ConnectionPool pool;
  private final Admission admission;
  private final BackendConnection connection;
  private final long acquiredNanos = System.nanoTime();

  /** Held while a cancel request is in flight. It is acquired before the monitor. */
  private final Object cancelLock = new Object();

  private boolean committing;
  private boolean released;
  private volatile boolean aborted;
  private volatile boolean expired;

  public ConnectionLease(ConnectionPool pool, Admission admission)
      throws IOException, InterruptedException {
    this(pool, pool.getDefaultLogin(), admission, 0, ConnectionPool.ACQUIRE_TIMEOUT);
  }

  /** Acquires a connection for a client that holds {@code heldSessionCount} other sessions. */
  public ConnectionLease(
      ConnectionPool pool,
      PostgresLogin login,
      Admission admission,
      int heldSessionCount,
      Duration timeout)
      throws IOException, InterruptedException {
    this.pool = pool;
    this.admission = admission;
    admission.getCommitBarrier().checkTransactionAllowed();
    this.connection = pool.acquireConnection(login, heldSessionCount, timeout);
  }

  public BackendConnection getConnection() {
    return connection;
  }

  /**
   * Runs {@code command} and returns once its effect has replicated.
   *
   * @throws IOException if the transaction was aborted before the command
   * @throws LinkException OUTCOME_UNKNOWN if the command may have taken effect
   */
  public void runCommit(CommitCommand command) throws IOException {
    admission.getCommitBarrier().enterCommit();
    try {
      runUnpausedCommit(command);
    } finally {
      admission.getCommitBarrier().exitCommit();
    }
  }

  /** Like {@link #runCommit}, for a decided transaction, which must finish while commits pause. */
  public void runUnpausedCommit(CommitCommand command) throws IOException {
    synchronized (cancelLock) {
      setCommitting(true);
    }
    if (aborted) {
      throw new IOException("the transaction blocked a schema change");
    }
    try {
      command.run();
    } catch (IOException failure) {
      connection.close();
      admission.recordUnreplicatedCommit();
      throw new LinkException(
          LinkException.Kind.OUTCOME_UNKNOWN,
          "the connection to PostgreSQL failed during a commit: " + failure.getMessage());
    } finally {
      setCommitting(false);
    }
    admission.checkReplicated(connection);
  }

  private synchronized void setCommitting(boolean value) {
    committing = value;
  }

  public boolean isAborted() {
    return aborted;
  }

  /** Unless a commit has started, ensures that none will and that no more rows are read. */
  public synchronized void abortTransaction() {
    if (isInterruptible()) {
      aborted = true;
      connection.close();
      Thread.startVirtualThread(this::sendCancel);
    }
  }

  /** Aborts the transaction and frees its capacity in the pool without waiting for the holder. */
  public synchronized void expireLease() {
    if (isInterruptible()) {
      expired = true;
      abortTransaction();
      released = true;
      pool.releaseConnection(connection);
    }
  }

  public boolean isExpired() {
    return expired;
  }

  public void cancelStatement() {
    synchronized (cancelLock) {
      if (isInterruptible()) {
        sendCancel();
      }
    }
  }

  private synchronized boolean isInterruptible() {
    return !committing && !released;
  }

  private void sendCancel() {
    try {
      connection.cancelStatement();
    } catch (IOException failure) {
      LOG.debug("cancel request failed", failure);
    }
  }

  /** Releases the connection. An open transaction is rolled back by closing it. */
  @Override
  public void close() {
    synchronized (cancelLock) {
      synchronized (this) {
        if (released) {
          return;
        }
        released = true;
      }
    }
    if (pool.isLeaseRetired(acquiredNanos)) {
      connection.close();
    }
    pool.releaseConnection(connection);
  }
}
