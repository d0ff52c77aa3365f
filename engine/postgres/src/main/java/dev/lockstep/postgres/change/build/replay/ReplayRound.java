package dev.lockstep.postgres.change.build.replay;

import static dev.lockstep.postgres.change.build.replay.ReplayStatements.ALL_ENTRIES;
import static dev.lockstep.postgres.change.build.replay.ReplayStatements.USE_INDEX_LOOKUPS;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/**
 * Brings a shadow partition to the state of one snapshot of its live partition.
 *
 * <p>Midway, the shadow mixes old and new rows, so a unique value that moves between rows can
 * violate an index although the live rows never did. A rejected batch is therefore repeated in two
 * passes: one deletes the stale rows, and one inserts their successors. In the second pass the
 * shadow holds only rows of the snapshot, so a violation is real.
 *
 * @param leader the transaction whose snapshot is replayed
 * @param checksCollisions whether two live rows can have one locator without a later verification
 */
record ReplayRound(
    ChangeConnections connections,
    Connection leader,
    ReplayStatements statements,
    ReplayFence fence,
    boolean checksCollisions) {
  private static final int MAX_LOCK_ATTEMPT_COUNT = 3;

  /** Is evaluated after each batch, on the thread that has replayed it. */
  @FunctionalInterface
  interface StopCondition {
    boolean isMet() throws SQLException, InterruptedException;
  }

  /** Replays every entry in the leader's transaction. */
  void replayInLeader() throws SQLException {
    Jdbc.execute(leader, USE_INDEX_LOOKUPS + "SAVEPOINT replay");
    checkCollisions();
    try {
      Jdbc.execute(leader, statements.buildReplay(ALL_ENTRIES) + "; RELEASE replay");
    } catch (SQLException failure) {
      if (!SqlFailures.isRowRejection(failure)) {
        throw failure;
      }
      VerbatimSql.executeAll(
          leader,
          List.of(
              "ROLLBACK TO replay; RELEASE replay",
              statements.buildEviction(ALL_ENTRIES),
              statements.buildReinsertion(ALL_ENTRIES)));
    }
  }

  /**
   * Replays the entries in bounded transactions that import the leader's snapshot. Returns false if
   * {@code shouldYield} ended the round early; the remaining entries stay in the log.
   */
  boolean replayInBatches(Backlog backlog, int workerCount, StopCondition shouldYield)
      throws SQLException, InterruptedException {
    checkCollisions();
    String snapshot =
        VerbatimSql.queryOne(leader, "SELECT pg_export_snapshot()", row -> row.getString(1));
    boolean hasHotLocator =
        backlog.entryCount() > ReplayStatements.MAX_LISTED_ENTRY_COUNT
            && VerbatimSql.queryOne(
                leader, statements.buildHotLocatorSearch(), row -> row.getBoolean(1));
    BatchCursor cursor =
        BatchCursor.openCursor(
            leader, statements.buildBatchFilters(backlog.hasToast(), hasHotLocator));
    AtomicInteger nextIndex = new AtomicInteger();
    Set<Integer> rejectedIndexes = new ConcurrentSkipListSet<>();
    AtomicBoolean yielded = new AtomicBoolean();
    ParallelTasks.runTasks(
        workerCount,
        _ -> {
          while (true) {
            int index = nextIndex.getAndIncrement();
            String filter = cursor.fetchValue(index);
            if (filter == null) {
              return;
            }
            if (!tryReplayBatch(snapshot, filter)) {
              rejectedIndexes.add(index);
            }
            if (yielded.get() || shouldYield.isMet()) {
              yielded.set(true);
              return;
            }
          }
        });
    if (!yielded.get() && !rejectedIndexes.isEmpty()) {
      runPass(snapshot, cursor, rejectedIndexes, workerCount, statements::buildEviction);
      runPass(snapshot, cursor, rejectedIndexes, workerCount, statements::buildReinsertion);
    }
    return !yielded.get();
  }

  /** Returns whether a row was rejected, or two batches waited for each other's unique values. */
  static boolean isRejection(SQLException failure) {
    return SqlFailures.isRowRejection(failure)
        || SqlState.DEADLOCK_DETECTED.equals(failure.getSQLState());
  }

  private boolean tryReplayBatch(String snapshot, String filter)
      throws SQLException, InterruptedException {
    try {
      runBatch(snapshot, statements.buildReplay(filter));
      return true;
    } catch (SQLException failure) {
      if (isRejection(failure)) {
        return false;
      }
      throw failure;
    }
  }

  /** Fetches the filters again, because together they are as large as the log. */
  private void runPass(
      String snapshot,
      BatchCursor cursor,
      Set<Integer> indexes,
      int workerCount,
      UnaryOperator<String> buildStatement)
      throws SQLException, InterruptedException {
    Queue<Integer> pending = new ConcurrentLinkedQueue<>(indexes);
    ParallelTasks.runTasks(
        workerCount,
        _ -> {
          for (Integer index = pending.poll(); index != null; index = pending.poll()) {
            runBatch(
                snapshot, buildStatement.apply(Objects.requireNonNull(cursor.fetchValue(index))));
          }
        });
  }

  /**
   * Repeats the statement after a lock timeout, while the other workers continue. DDL that waits
   * for the leader's lock would block a worker without a detectable deadlock, hence NOWAIT.
   */
  private void runBatch(String snapshot, String statement)
      throws SQLException, InterruptedException {
    List<String> script =
        List.of(
            "LOCK TABLE %s IN ACCESS SHARE MODE NOWAIT"
                .formatted(statements.partition().getLiveTable()),
            USE_INDEX_LOOKUPS + WriterLocks.SET_LONG_LOCK_TIMEOUT,
            statement);
    for (int attempt = 1; ; attempt++) {
      try {
        connections.callInSnapshot(
            Durability.ASYNCHRONOUS,
            connection -> {
              importSnapshot(connection, snapshot);
              fence.lockFence(connection);
              VerbatimSql.executeAll(connection, script);
              return true;
            });
        return;
      } catch (SQLException failure) {
        if (!SqlState.LOCK_NOT_AVAILABLE.equals(failure.getSQLState())
            || attempt == MAX_LOCK_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** If the leader's backend has ended, PostgreSQL reports 22023, 42704 or 55000. */
  private static void importSnapshot(Connection connection, String snapshot) throws SQLException {
    try {
      Jdbc.execute(connection, "SET TRANSACTION SNAPSHOT " + Sql.quoteLiteral(snapshot));
    } catch (SQLException failure) {
      throw new SQLException(
          "cannot import the snapshot of a replay round: " + SqlFailures.describeFailure(failure),
          SqlState.SERIALIZATION_FAILURE,
          failure);
    }
  }

  private void checkCollisions() throws SQLException {
    List<String> locators =
        checksCollisions
            ? VerbatimSql.queryList(
                leader, statements.buildCollisionSearch(), row -> row.getString(1))
            : List.of();
    if (!locators.isEmpty()) {
      throw new SQLException(
          "two rows had the same new key (%s)=%s, or VACUUM FULL moved that row"
              .formatted(
                  String.join(", ", statements.lineage().mapping().locator().columns()),
                  locators.getFirst()),
          SqlState.UNIQUE_VIOLATION);
    }
  }
}
