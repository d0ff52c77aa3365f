package dev.lockstep.postgres.change;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections.Action;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the transactions of a change's steps, and any other that blocks writers. It alone calls
 * their hooks, closes the gate and applies the {@link LockPolicy}. Thread-safe.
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
   *     rolled back unless {@code upgradesLock}
   * @param underLock runs while writers wait
   * @param upgradesLock whether the earlier locks are kept. That deadlocks with a blocker that goes
   *     on to run DDL on the table.
   */
  public record LockedTransaction(
      String table,
      String mode,
      Durability durability,
      TransactionHook hook,
      Action beforeLock,
      Action underLock,
      boolean upgradesLock) {
    /** Upgrades the lock unless {@code mode} excludes readers. */
    public LockedTransaction(
        String table,
        String mode,
        Durability durability,
        TransactionHook hook,
        Action beforeLock,
        Action underLock) {
      this(table, mode, durability, hook, beforeLock, underLock, !mode.equals("ACCESS EXCLUSIVE"));
    }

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
  static final Duration SHORT_TIMEOUT = Duration.ofMillis(40);

  /** Sets the timeout of lock requests for which clients may be waiting. */
  public static final String SET_SHORT_LOCK_TIMEOUT =
      "SET LOCAL lock_timeout = " + SHORT_TIMEOUT.toMillis();

  /** The longest wait for one lock behind which clients queue. */
  public static final Duration MAX_TIMEOUT = Duration.ofMillis(640);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final int ATTEMPTS_PER_TIMEOUT = 4;
  private static final int MAX_LONG_WAIT_COUNT = 3;

  /**
   * CPU time for an uncontended lock, so that thousands of partitions do not exceed the timeout.
   */
  private static final Duration PARTITION_LOCK_ALLOWANCE = Duration.ofNanos(100_000);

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

  /** Runs a step that needs no lock which blocks clients. */
  public void runUnlocked(TransactionHook hook, Action action)
      throws SQLException, InterruptedException {
    runWithHook(Durability.LOCAL, hook, action);
  }

  /**
   * Repeats {@code transaction} until it commits.
   *
   * @throws SQLException with state 55P03, naming the blockers, if the final attempt of {@code
   *     policy} fails
   */
  public void runTransaction(LockedTransaction transaction, LockPolicy policy)
      throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    BooleanSupplier expired = () -> System.nanoTime() - startNanos >= policy.grace().toNanos();
    try {
      if (policy.equals(LockPolicy.WAIT)) {
        runWithoutDeadline(transaction);
        return;
      }
      while (!expired.getAsBoolean()) {
        if (tryTransaction(transaction, SHORT_TIMEOUT)) {
          return;
        }
        awaitBlockers(transaction, expired);
        Thread.sleep(SHORT_TIMEOUT.multipliedBy(2));
      }
      runFinalAttempt(transaction, policy);
    } finally {
      waitsByTable.remove(transaction.table());
    }
  }

  /** Runs {@code transaction} with {@code gate} closed from its first request for the lock. */
  public void runTransaction(LockedTransaction transaction, LockPolicy policy, SwapGate gate)
      throws SQLException, InterruptedException {
    AtomicBoolean gateClosed = new AtomicBoolean();
    CommitObserver observer = new CommitObserver(connections);
    LockedTransaction gated =
        new LockedTransaction(
            transaction.table(),
            transaction.mode(),
            transaction.durability(),
            transaction.hook().andThen(observer::observeTransaction),
            connection -> {
              transaction.beforeLock().run(connection);
              if (!gateClosed.get()) {
                gate.closeGate();
                gateClosed.set(true);
              }
              if (transaction.excludesReaders()) {
                gate.abortRestartableReads();
              }
            },
            transaction.underLock(),
            transaction.upgradesLock());
    try {
      observer.runUntilCommitted(() -> runTransaction(gated, policy));
    } finally {
      if (gateClosed.get()) {
        gate.reopenGate();
      }
    }
  }

  /**
   * A growing timeout outlasts short transactions, and any one long transaction is awaited. Only if
   * new long ones keep replacing those that ended does an attempt terminate them.
   */
  private void runWithoutDeadline(LockedTransaction transaction)
      throws SQLException, InterruptedException {
    Duration timeout = lastIncrease.getInitialTimeout();
    int longWaitCount = 0;
    for (int attempt = 1; !tryTransaction(transaction, timeout); attempt++) {
      long startNanos = System.nanoTime();
      awaitBlockers(transaction, () -> false);
      boolean starved =
          System.nanoTime() - startNanos >= LockPolicy.LONG_TRANSACTION_AGE.toNanos()
              && ++longWaitCount >= MAX_LONG_WAIT_COUNT;
      if (starved
          && tryAttempt(
              transaction,
              connection -> lockAndTerminateBlockers(connection, transaction, LockPolicy.WAIT))) {
        return;
      }
      // Writers run unblocked for most of the time.
      Thread.sleep((starved ? MAX_TIMEOUT : timeout).multipliedBy(4));
      if (attempt % ATTEMPTS_PER_TIMEOUT == 0 && timeout.compareTo(MAX_TIMEOUT) < 0) {
        timeout = timeout.multipliedBy(2);
        lastIncrease = new TimeoutIncrease(timeout, System.nanoTime());
      }
    }
  }

  private void runFinalAttempt(LockedTransaction transaction, LockPolicy policy)
      throws SQLException, InterruptedException {
    // A request that must time out would only hold up the clients that queue behind it.
    List<LockHolder> remaining =
        readBlockers(transaction).stream()
            .filter(holder -> holder.age().compareTo(MAX_TIMEOUT) > 0)
            .filter(
                holder ->
                    holder.kind() == LockHolder.Kind.SUPERUSER
                        || (holder.kind() == LockHolder.Kind.CLIENT
                            && !policy.terminatesHolder(holder, MAX_TIMEOUT)))
            .toList();
    if (!remaining.isEmpty()) {
      throw new SQLException(describeBlockers(transaction, remaining), SqlState.LOCK_NOT_AVAILABLE);
    }
    try {
      runAttempt(
          transaction, connection -> lockAndTerminateBlockers(connection, transaction, policy));
    } catch (SQLException failure) {
      List<LockHolder> blockers =
          SqlFailures.isLockFailure(failure) ? readBlockers(transaction) : List.of();
      throw blockers.isEmpty()
          ? failure
          : new SQLException(
              describeBlockers(transaction, blockers), SqlState.LOCK_NOT_AVAILABLE, failure);
    }
  }

  private boolean tryTransaction(LockedTransaction transaction, Duration timeout)
      throws SQLException, InterruptedException {
    return tryAttempt(
        transaction, connection -> runLockedSection(connection, transaction, timeout));
  }

  private boolean tryAttempt(LockedTransaction transaction, Action lockedSection)
      throws SQLException, InterruptedException {
    try {
      runAttempt(transaction, lockedSection);
      return true;
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure)) {
        throw failure;
      }
      waitsByTable.put(transaction.table(), "a lock on " + transaction.table());
      return false;
    }
  }

  private void runAttempt(LockedTransaction transaction, Action lockedSection)
      throws SQLException, InterruptedException {
    runWithHook(
        transaction.durability(),
        transaction.hook(),
        connection -> {
          if (!transaction.upgradesLock()) {
            Jdbc.execute(connection, "SAVEPOINT unlocked");
          }
          lockDefinition(connection, transaction.table());
          transaction.beforeLock().run(connection);
          if (!transaction.upgradesLock()) {
            Jdbc.execute(connection, "ROLLBACK TO unlocked; RELEASE unlocked");
          }
          lockedSection.run(connection);
        });
  }

  private void runWithHook(Durability durability, TransactionHook hook, Action action)
      throws SQLException, InterruptedException {
    connections.runInTransaction(
        durability,
        connection -> {
          hook.run(connection);
          action.run(connection);
          hook.beforeCommit(connection);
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

  private void lockAndTerminateBlockers(
      Connection connection, LockedTransaction transaction, LockPolicy policy)
      throws SQLException, InterruptedException {
    BlockerTerminator.Monitor monitor =
        query ->
            connections.callWithConnection(
                other -> {
                  query.run(other);
                  return true;
                });
    try (var _ = new BlockerTerminator(connection, transaction.table(), policy, monitor)) {
      runLockedSection(connection, transaction, MAX_TIMEOUT);
    }
  }

  /** Waits until the transactions that now block the lock of {@code transaction} have ended. */
  private void awaitBlockers(LockedTransaction transaction, BooleanSupplier expired)
      throws SQLException, InterruptedException {
    // Only a queued request makes an autovacuum worker yield.
    List<LockHolder> blockers =
        readBlockers(transaction).stream().filter(holder -> !holder.isAutovacuum()).toList();
    Set<String> transactionIds =
        blockers.stream().map(LockHolder::transactionId).collect(Collectors.toSet());
    while (!blockers.isEmpty() && !expired.getAsBoolean()) {
      waitsByTable.put(transaction.table(), describeBlockers(transaction, blockers));
      Thread.sleep(POLL_INTERVAL);
      blockers =
          readBlockers(transaction).stream()
              .filter(holder -> transactionIds.contains(holder.transactionId()))
              .toList();
    }
  }

  private List<LockHolder> readBlockers(LockedTransaction transaction)
      throws SQLException, InterruptedException {
    return connections.callWithConnection(
        connection -> LockHolder.readBlockers(connection, transaction.table(), transaction.mode()));
  }

  private static String describeBlockers(LockedTransaction transaction, List<LockHolder> blockers) {
    return "open %s on %s (%s)"
        .formatted(
            transaction.excludesReaders() ? "transactions" : "write transactions",
            transaction.table(),
            LockHolder.describeHolders(blockers));
  }
}
