package dev.lockstep.gateway.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.ShardSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Delivers a client's cancel request to the statement that its session is running. That request and
 * statement_timeout also end the statement's waits in the gateway. Thread-safe.
 */
public final class Cancellation {
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long NO_DEADLINE = Long.MIN_VALUE;

  private final List<ShardSession> shardSessions = new ArrayList<>();
  private volatile boolean requested;
  private volatile long deadlineNanos = NO_DEADLINE;

  public void requestCancel() {
    List<ShardSession> targets;
    synchronized (this) {
      requested = true;
      targets = List.copyOf(shardSessions);
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      targets.forEach(target -> executor.execute(target::cancelStatement));
    }
  }

  /** Discards a request that arrived while no statement was running. */
  public void clearRequest() {
    requested = false;
  }

  /** Limits the waits from now on to {@code statementTimeout}; zero disables the limit. */
  public void startTimeout(Duration statementTimeout) {
    deadlineNanos =
        statementTimeout.isZero() ? NO_DEADLINE : System.nanoTime() + statementTimeout.toNanos();
  }

  /** Returns false after a cancel request or the statement timeout. */
  public boolean isWaitAllowed() {
    long deadline = deadlineNanos;
    return !requested && (deadline == NO_DEADLINE || System.nanoTime() - deadline < 0);
  }

  /** Throws 57014 unless {@link #isWaitAllowed}. */
  public void checkWaitAllowed() {
    if (!isWaitAllowed()) {
      checkNotRequested();
      throw new PostgresException(
          SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
    }
  }

  /**
   * Runs {@code call} on another thread, and throws 57014 once its result may not be awaited. It
   * then continues, because other clients can share its reads of the metadata.
   */
  public <T> T awaitResult(Callable<T> call) {
    return awaitTask(new FutureTask<>(call));
  }

  /** Like {@link #awaitResult}, but interrupts {@code call}, so that it sends no further retry. */
  public <T> T awaitInterruptibleResult(Callable<T> call) {
    FutureTask<T> task = new FutureTask<>(call);
    try {
      return awaitTask(task);
    } finally {
      task.cancel(true);
    }
  }

  private <T> T awaitTask(FutureTask<T> task) {
    Thread.startVirtualThread(task);
    while (true) {
      try {
        return task.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        checkWaitAllowed();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new PostgresException(SqlState.QUERY_CANCELED, "the gateway is stopping");
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof RuntimeException cause
            ? cause
            : new IllegalStateException(failure.getCause());
      }
    }
  }

  public void checkNotRequested() {
    if (requested) {
      throw new PostgresException(
          SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  synchronized void registerSession(ShardSession shardSession) {
    shardSessions.removeIf(ShardSession::isClosed);
    shardSessions.add(shardSession);
  }

  synchronized int countOpenSessions() {
    shardSessions.removeIf(ShardSession::isClosed);
    return shardSessions.size();
  }

  synchronized void closeSessions() {
    shardSessions.forEach(ShardSession::close);
  }
}
