package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Commits a write while Prepare waits for its lock on table t. That request has no timeout, so the
 * order does not depend on the machine's speed.
 */
final class LockWaitWriter implements StatementListener {
  private static final String BACKFILL_LOCK = "FOR SHARE SKIP LOCKED";

  private final TableFixture table;
  private volatile Supplier<String> writes = () -> null;
  private final Queue<String> backfillWrites = new ConcurrentLinkedQueue<>();
  private volatile boolean backfillStarted;

  /** Observes the changes that {@code table} opens later. */
  LockWaitWriter(TableFixture table) {
    this.table = table;
    table.getEnvironment().setStatementListener(this);
  }

  /** {@code newWrites} returns the write for each lock request, or null for none. */
  void setWrites(Supplier<String> newWrites) {
    writes = newWrites;
  }

  /** Commits {@code write} between the snapshot and the row locks of the next backfill batch. */
  void addBackfillWrite(String write) {
    backfillWrites.add(write);
  }

  boolean hasBackfillStarted() {
    return backfillStarted;
  }

  @Override
  public void handleScript(String script) {
    if (script.contains(BACKFILL_LOCK)) {
      backfillStarted = true;
    }
  }

  @Override
  public void handleScript(Statement statement, String script) throws SQLException {
    handleScript(script);
    String backfillWrite = script.contains(BACKFILL_LOCK) ? backfillWrites.poll() : null;
    if (backfillWrite != null) {
      statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      table.executeOnBoth(backfillWrite);
    }
    String lock =
        "LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE".formatted(table.getLayout().getLiveTable());
    String write = script.contains(lock) ? writes.get() : null;
    if (write == null) {
      return;
    }
    try (Connection writer = table.openTransaction(table.duplicateStatement(write))) {
      CompletableFuture<Void> commit =
          CompletableFuture.runAsync(
              () -> commitDuringLockWait(writer), Thread::startVirtualThread);
      statement.execute("SET LOCAL lock_timeout = 0; SET LOCAL statement_timeout = 0; " + lock);
      commit.join();
    }
  }

  private static void commitDuringLockWait(Connection writer) {
    try {
      Jdbc.execute(writer, CutoverLockTest.buildCommitDuringLockWait("t", Duration.ZERO));
    } catch (SQLException failure) {
      throw new CompletionException(failure);
    }
  }
}
