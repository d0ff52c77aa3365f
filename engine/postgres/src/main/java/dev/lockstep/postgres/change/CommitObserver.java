package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Detects a commit from a second connection. PostgreSQL answers COMMIT only after it has deleted
 * the files of dropped relations, which takes seconds for a large index, although the transaction
 * is already durable and has released its locks. An instance observes the attempts of one
 * transaction.
 */
final class CommitObserver {
  /** Work that runs the observed transaction. */
  @FunctionalInterface
  interface Work {
    void run() throws SQLException, InterruptedException;
  }

  /**
   * A commit is visible to snapshots before it invalidates the catalog caches of other sessions,
   * which until then resolve names to the old objects. It releases its locks after both.
   */
  private static final String QUERY_COMPLETION =
      """
      SELECT CASE WHEN pg_visible_in_snapshot(id, pg_current_snapshot()) AND pg_xact_status(id) = 'committed'
        THEN NOT EXISTS (SELECT FROM pg_catalog.pg_locks WHERE transactionid = id::xid) ELSE false END
      FROM CAST(? AS xid8) id
      """;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final ChangeConnections connections;
  private volatile @Nullable String transactionId;

  CommitObserver(ChangeConnections connections) {
    this.connections = connections;
  }

  /** Selects the open transaction of {@code connection} as the one to observe. */
  void observeTransaction(Connection connection) throws SQLException {
    transactionId =
        Jdbc.queryOne(
            connection, "SELECT pg_catalog.pg_current_xact_id()", row -> row.getString(1));
  }

  /** Runs {@code work}, and returns when it ends or the observed transaction has committed. */
  void runUntilCommitted(Work work) throws SQLException, InterruptedException {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              work.run();
              return true;
            });
    Thread thread = Thread.ofVirtual().name("observed-transaction").start(task);
    try {
      if (!connections.callWithConnection(connection -> awaitCommit(connection, thread))) {
        task.get();
      }
    } catch (SQLException | InterruptedException failure) {
      ParallelTasks.stopThreads(List.of(thread));
      throw failure;
    } catch (ExecutionException failure) {
      throw ParallelTasks.unwrapFailure(failure);
    }
  }

  /** Returns false if {@code thread} ends first. */
  private boolean awaitCommit(Connection connection, Thread thread)
      throws SQLException, InterruptedException {
    while (!thread.join(POLL_INTERVAL)) {
      String id = transactionId;
      if (id != null && Jdbc.queryOne(connection, QUERY_COMPLETION, row -> row.getBoolean(1), id)) {
        return true;
      }
    }
    return false;
  }
}
