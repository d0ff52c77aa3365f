package dev.lockstep.shard.backend;

import dev.lockstep.postgres.change.TableMasks;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Excludes client statements from a table during its swap. A reader holds the gate until it has
 * bound its portal, a writer until its transaction has ended. Thread-safe.
 */
public final class TableGate {
  /** A read that ends within this time is cheaper to wait for than to repeat. */
  private static final Duration RESTART_GRACE = Duration.ofMillis(10);

  private static final Duration HOLDER_POLL_INTERVAL = Duration.ofMillis(10);

  private static final class TableState {
    final Set<ConnectionLease> restartableReaders = new HashSet<>();
    final Set<ConnectionLease> holders = new HashSet<>();
    final Set<ConnectionLease> awaitedHolders = new HashSet<>();
    int closeCount;
    long lastSwapNumber;
  }

  private final Map<Long, TableState> tables = new HashMap<>();
  private final StatementMasker masker;
  private final AtomicInteger totalCloseCount = new AtomicInteger();
  private long swapCount;

  public TableGate(TableMasks masks) {
    this.masker = new StatementMasker(masks);
  }

  /** Returns the masker, which a statement must pass while it holds its tables. */
  public StatementMasker getMasker() {
    return masker;
  }

  /** Waits until the current holders have left or are aborted. Admission continues meanwhile. */
  public synchronized void awaitHolders(long tableId) throws InterruptedException {
    TableState state = getState(tableId);
    state.awaitedHolders.addAll(state.holders);
    while (!state.awaitedHolders.isEmpty()) {
      wait(HOLDER_POLL_INTERVAL.toMillis());
      state.awaitedHolders.removeIf(ConnectionLease::isAborted);
    }
  }

  /** Waits until every table is open or already held by {@code holder}, then holds them all. */
  public synchronized void enterTables(ConnectionLease holder, Collection<Long> tableIds)
      throws InterruptedException {
    while (isAnyClosed(holder, tableIds)) {
      wait();
    }
    tableIds.forEach(tableId -> getState(tableId).holders.add(holder));
  }

  private boolean isAnyClosed(ConnectionLease holder, Collection<Long> tableIds) {
    for (long tableId : tableIds) {
      TableState state = getState(tableId);
      if (state.closeCount > 0 && !state.holders.contains(holder)) {
        return true;
      }
    }
    return false;
  }

  public synchronized boolean isClosed(long tableId) {
    return getState(tableId).closeCount > 0;
  }

  /** Does not block. */
  public boolean hasClosedTable() {
    return totalCloseCount.get() > 0;
  }

  public synchronized void exitTables(ConnectionLease holder, Collection<Long> tableIds) {
    for (long tableId : tableIds) {
      TableState state = getState(tableId);
      state.awaitedHolders.remove(holder);
      if (state.holders.remove(holder) && state.closeCount > 0 && state.holders.isEmpty()) {
        notifyAll();
      }
    }
  }

  /** Returns the number of swap attempts that have ended, on any table. */
  public synchronized long getSwapCount() {
    return swapCount;
  }

  public synchronized boolean hasSwappedSince(Collection<Long> tableIds, long earlierSwapCount) {
    return swapCount > earlierSwapCount
        && tableIds.stream()
            .anyMatch(tableId -> getState(tableId).lastSwapNumber > earlierSwapCount);
  }

  /** Stops admission, waits up to {@code grace} for the holders, and aborts those that remain. */
  public synchronized void closeTable(long tableId, Duration grace) throws InterruptedException {
    TableState state = getState(tableId);
    state.closeCount++;
    totalCloseCount.incrementAndGet();
    try {
      abortAfterGrace(state.holders, grace);
    } catch (InterruptedException interruption) {
      reopenTable(tableId);
      throw interruption;
    }
  }

  /** Records that the transaction of {@code reader} uses these tables and has returned no row. */
  public synchronized void addRestartableReader(ConnectionLease reader, Collection<Long> tableIds) {
    tableIds.forEach(tableId -> getState(tableId).restartableReaders.add(reader));
  }

  public synchronized void removeRestartableReader(
      ConnectionLease reader, Collection<Long> tableIds) {
    for (long tableId : tableIds) {
      TableState state = getState(tableId);
      if (state.restartableReaders.remove(reader) && state.closeCount > 0) {
        notifyAll();
      }
    }
  }

  /** Aborts the restartable readers of a closed table, after a short grace period. */
  public synchronized void abortRestartableReads(long tableId) throws InterruptedException {
    abortAfterGrace(getState(tableId).restartableReaders, RESTART_GRACE);
  }

  private synchronized void abortAfterGrace(Set<ConnectionLease> leases, Duration grace)
      throws InterruptedException {
    // An aborted transaction leaves the gate only at its gateway's next request.
    leases.removeIf(ConnectionLease::isAborted);
    long deadline = System.nanoTime() + grace.toNanos();
    while (!leases.isEmpty() && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    leases.forEach(ConnectionLease::abortTransaction);
  }

  public synchronized void reopenTable(long tableId) {
    TableState state = getState(tableId);
    state.closeCount--;
    totalCloseCount.decrementAndGet();
    state.lastSwapNumber = ++swapCount;
    notifyAll();
  }

  private TableState getState(long tableId) {
    return tables.computeIfAbsent(tableId, _ -> new TableState());
  }
}
