package dev.lockstep.postgres.change;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections.Action;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs transactions that need a table lock which blocks writers. Thread-safe.
 *
 * <p>Each attempt is a new transaction. It first takes SHARE UPDATE EXCLUSIVE, which displaces
 * autovacuum and blocks no client, and then upgrades with a short timeout. After a timeout, the
 * next attempt waits outside the lock queue until the blocking transactions have ended.
 */
public final class WriterLocks {
  /**
   * A transaction with a locked section.
   *
   * @param table the quoted, qualified table; its partitions are locked too
   * @param mode a lock mode in the syntax of LOCK TABLE
   * @param hook runs first
   * @param beforeLock runs under SHARE UPDATE EXCLUSIVE, while writers continue; its statements are
   *     rolled back if the mode excludes readers
   * @param underLock runs while writers wait
   */
  public record LockedTransaction(
      String table,
      String mode,
      Durability durability,
      TransactionHook hook,
      Action beforeLock,
      Action underLock) {
    boolean excludesReaders() {
      return mode.equals("ACCESS EXCLUSIVE");
    }
  }

  /**
   * Sets the timeout of lock requests that block no client. It exceeds the default
   * deadlock_timeout.
   */
  public static final String SET_LONG_LOCK_TIMEOUT = "SET LOCAL lock_timeout = '2s'";

  private static final Logger LOG = LoggerFactory.getLogger(WriterLocks.class);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(40);

  /** Sets the timeout of lock requests for which clients may be waiting. */
  public static final String SET_SHORT_LOCK_TIMEOUT =
      "SET LOCAL lock_timeout = " + SHORT_TIMEOUT.toMillis();

  private static final Duration MAX_TIMEOUT = Duration.ofMillis(640);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final int ATTEMPTS_PER_TIMEOUT = 4;

  /**
   * CPU time for an uncontended lock, so that thousands of partitions do not exceed the timeout.
   */
  private static final Duration PARTITION_LOCK_ALLOWANCE = Duration.ofNanos(100_000);

  /** A younger transaction may be an ordinary write on a saturated server. Below MAX_TIMEOUT. */
  private static final Duration MIN_BLOCKER_AGE = Duration.ofMillis(500);

  private static final String FIND_BLOCKERS =
      """
      SELECT DISTINCT virtualtransaction, coalesce(pid, 0) FROM pg_locks
      WHERE granted AND mode NOT IN ('ShareUpdateExclusiveLock', 'SIReadLock')
        AND (? OR mode NOT IN ('AccessShareLock', 'RowShareLock'))
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND relation IN (SELECT relid FROM pg_partition_tree(?::regclass))
      """;

  /**
   * A backend that waits for a standby has committed; ending it would expose that commit. One that
   * waits for the WAL cannot be interrupted, and would only lose the reply to its commit. DDL on
   * the table is never terminated.
   */
  private static final String TERMINATE_BLOCKERS =
      """
      SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE pid = ANY (pg_blocking_pids(?)) AND backend_type = 'client backend'
        AND (wait_event = 'SyncRep' OR wait_event ILIKE 'WAL%') IS NOT TRUE
        AND (? OR state <> 'active' AND state_change < clock_timestamp() - interval '40 ms')
        AND coalesce(xact_start <= clock_timestamp() - ? * interval '1 ms', true)
        AND pid <> ALL (ARRAY(SELECT pid FROM pg_locks WHERE granted AND pid IS NOT NULL
          AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
          AND relation IN (SELECT ?::regclass::oid UNION SELECT inhrelid FROM pg_inherits WHERE inhparent = ?::regclass)))
      """;

  private record Blocker(String transactionId, int pid) {}

  /** On a saturated server, each partition would otherwise repeat the same failing attempts. */
  private record TimeoutIncrease(Duration timeout, long timeNanos) {
    private static final Duration LIFETIME = Duration.ofSeconds(30);

    Duration getInitialTimeout() {
      return System.nanoTime() - timeNanos < LIFETIME.toNanos() ? timeout : SHORT_TIMEOUT;
    }
  }

  private final ChangeConnections connections;
  private final Map<String, String> waitsByTable = new ConcurrentHashMap<>();
  private volatile TimeoutIncrease lastIncrease = new TimeoutIncrease(SHORT_TIMEOUT, 0);

  public WriterLocks(ChangeConnections connections) {
    this.connections = connections;
  }

  /** Locks {@code table} and its partitions against ALTER TABLE. Blocks no reader or writer. */
  public static void lockDefinition(Connection connection, String table) throws SQLException {
    Jdbc.execute(
        connection,
        SET_LONG_LOCK_TIMEOUT + "; LOCK TABLE " + table + " IN SHARE UPDATE EXCLUSIVE MODE");
  }

  /** Describes a lock that a caller is waiting for. */
  public Optional<String> findWait() {
    return waitsByTable.values().stream().findFirst();
  }

  /** Repeats {@code transaction} with growing timeouts until it commits. Ends no other session. */
  public void runWhenUnblocked(LockedTransaction transaction)
      throws SQLException, InterruptedException {
    try {
      Duration timeout = lastIncrease.getInitialTimeout();
      for (int attempt = 1; !tryTransaction(transaction, timeout); attempt++) {
        awaitBlockers(transaction, () -> false);
        // Writers run unblocked for at least 80% of the time.
        Thread.sleep(timeout.multipliedBy(4));
        if (attempt % ATTEMPTS_PER_TIMEOUT == 0 && timeout.compareTo(MAX_TIMEOUT) < 0) {
          timeout = timeout.multipliedBy(2);
          lastIncrease = new TimeoutIncrease(timeout, System.nanoTime());
        }
      }
    } finally {
      waitsByTable.remove(transaction.table());
    }
  }

  /**
   * Repeats {@code transaction} during {@code grace}, and then makes one attempt that terminates
   * the sessions which block the lock.
   *
   * @throws SQLException with state 55P03 if that attempt times out too
   */
  public void runWithGrace(LockedTransaction transaction, Duration grace)
      throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + grace.toNanos();
    BooleanSupplier expired = () -> System.nanoTime() - deadlineNanos >= 0;
    try {
      while (!expired.getAsBoolean()) {
        if (tryTransaction(transaction, SHORT_TIMEOUT)) {
          return;
        }
        awaitBlockers(transaction, expired);
        Thread.sleep(SHORT_TIMEOUT.multipliedBy(2));
      }
      runTransaction(
          transaction,
          connection ->
              lockAndTerminateBlockers(connection, transaction, Duration.ZERO, MIN_BLOCKER_AGE));
    } finally {
      waitsByTable.remove(transaction.table());
    }
  }

  /**
   * Makes one attempt that terminates the sessions which block the lock: idle ones at once, and
   * those with a running statement after {@code statementGrace}, which must be below 600 ms.
   *
   * @throws SQLException with state 55P03 if the attempt times out
   */
  public void runTerminatingBlockers(LockedTransaction transaction, Duration statementGrace)
      throws SQLException, InterruptedException {
    runTransaction(
        transaction,
        connection ->
            lockAndTerminateBlockers(connection, transaction, statementGrace, Duration.ZERO));
  }

  private boolean tryTransaction(LockedTransaction transaction, Duration timeout)
      throws SQLException, InterruptedException {
    try {
      runTransaction(transaction, connection -> runLockedSection(connection, transaction, timeout));
      return true;
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure)) {
        throw failure;
      }
      waitsByTable.put(transaction.table(), "a lock on " + transaction.table());
      return false;
    }
  }

  private void runTransaction(LockedTransaction transaction, Action lockedSection)
      throws SQLException, InterruptedException {
    connections.runInTransaction(
        transaction.durability(),
        connection -> {
          transaction.hook().run(connection);
          if (transaction.excludesReaders()) {
            Jdbc.execute(connection, "SAVEPOINT unlocked");
          }
          lockDefinition(connection, transaction.table());
          transaction.beforeLock().run(connection);
          if (transaction.excludesReaders()) {
            // An upgrade would deadlock with any reader that goes on to run DDL on the table.
            Jdbc.execute(connection, "ROLLBACK TO unlocked; RELEASE unlocked");
          }
          lockedSection.run(connection);
        });
  }

  private static void runLockedSection(
      Connection connection, LockedTransaction transaction, Duration timeout)
      throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    lockTable(connection, transaction, timeout);
    transaction.underLock().run(connection);
    LOG.info(
        "blocked the writers of {} for {} ms in {} mode",
        transaction.table(),
        (System.nanoTime() - startNanos) / 1_000_000,
        transaction.mode());
  }

  /**
   * lock_timeout applies to each partition, so statement_timeout limits the total wait. At
   * MAX_TIMEOUT the total is unlimited, because writers that name many partitions directly could
   * otherwise prevent the lock indefinitely.
   */
  private static void lockTable(
      Connection connection, LockedTransaction transaction, Duration timeout) throws SQLException {
    long partitionCount =
        Jdbc.queryOne(
            connection,
            "SELECT count(*) FROM pg_inherits WHERE inhparent = (SELECT ?::regclass)",
            row -> row.getLong(1),
            transaction.table());
    long totalTimeoutMillis =
        timeout.compareTo(MAX_TIMEOUT) < 0
            ? timeout.plus(PARTITION_LOCK_ALLOWANCE.multipliedBy(partitionCount)).toMillis()
            : 0;
    try {
      Jdbc.execute(
          connection,
          """
          SET LOCAL lock_timeout = %d; SET LOCAL statement_timeout = %d;
          LOCK TABLE %s IN %s MODE; SET LOCAL statement_timeout = 0
          """
              .formatted(
                  timeout.toMillis(), totalTimeoutMillis, transaction.table(), transaction.mode()));
    } catch (SQLException failure) {
      if (!SqlState.QUERY_CANCELED.equals(failure.getSQLState())) {
        throw failure;
      }
      throw new SQLException(
          "could not lock %s within %d ms".formatted(transaction.table(), timeout.toMillis()),
          SqlState.LOCK_NOT_AVAILABLE,
          failure);
    }
  }

  /** Stays in the lock queue while it terminates blockers, so that no new blocker is admitted. */
  private void lockAndTerminateBlockers(
      Connection connection,
      LockedTransaction transaction,
      Duration statementGrace,
      Duration minTransactionAge)
      throws SQLException, InterruptedException {
    long graceEndNanos = System.nanoTime() + statementGrace.toNanos();
    int pid = connection.unwrap(PGConnection.class).getBackendPID();
    CountDownLatch lockedSectionEnded = new CountDownLatch(1);
    Thread.ofVirtual()
        .name("lock-blocker-terminator")
        .start(
            () -> {
              try {
                while (!lockedSectionEnded.await(SHORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                  connections
                      .callWithConnection(
                          other ->
                              Jdbc.queryList(
                                  other,
                                  TERMINATE_BLOCKERS,
                                  row -> row.getInt(1),
                                  pid,
                                  System.nanoTime() - graceEndNanos >= 0,
                                  minTransactionAge.toMillis(),
                                  transaction.table(),
                                  transaction.table()))
                      .forEach(
                          blocker ->
                              LOG.warn(
                                  "terminated backend {}, which blocked a lock on {}",
                                  blocker,
                                  transaction.table()));
                }
              } catch (SQLException | InterruptedException failure) {
                LOG.warn(
                    "cannot terminate the sessions that block a lock on {}",
                    transaction.table(),
                    failure);
              }
            });
    try {
      runLockedSection(connection, transaction, MAX_TIMEOUT);
    } finally {
      lockedSectionEnded.countDown();
    }
  }

  /** Waits until the transactions that now block the lock of {@code transaction} have ended. */
  private void awaitBlockers(LockedTransaction transaction, BooleanSupplier expired)
      throws SQLException, InterruptedException {
    String table = transaction.table();
    boolean includeReaders = transaction.excludesReaders();
    Set<Blocker> blockers = findBlockers(table, includeReaders);
    while (!blockers.isEmpty() && !expired.getAsBoolean()) {
      waitsByTable.put(
          table,
          "open %s on %s (backend pids %s)"
              .formatted(
                  includeReaders ? "transactions" : "write transactions",
                  table,
                  blockers.stream().map(Blocker::pid).limit(5).toList()));
      Thread.sleep(POLL_INTERVAL);
      blockers.retainAll(findBlockers(table, includeReaders));
    }
  }

  private Set<Blocker> findBlockers(String table, boolean includeReaders)
      throws SQLException, InterruptedException {
    return connections.callWithConnection(
        connection ->
            new HashSet<>(
                Jdbc.queryList(
                    connection,
                    FIND_BLOCKERS,
                    row -> new Blocker(row.getString(1), row.getInt(2)),
                    includeReaders,
                    table)));
  }
}
