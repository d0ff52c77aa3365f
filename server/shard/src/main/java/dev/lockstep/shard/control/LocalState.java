package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StepLog;
import dev.lockstep.postgres.state.StoredState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * The in-memory image of a primary's durable state. Only a read of the database modifies it, so a
 * commit with an unknown outcome cannot make the two diverge. Writers are serialized, and readers
 * never block.
 */
final class LocalState {
  /** Work that may modify the durable state. */
  @FunctionalInterface
  interface Operation {
    void run() throws SQLException, InterruptedException;
  }

  private final StateStore store;
  private final ChangeEngine engine;
  private final ReentrantLock writerLock = new ReentrantLock(true);
  private final Object progressMonitor = new Object();
  private final Map<String, LocalChange> changes = new ConcurrentHashMap<>();
  private final CatalogVersions catalogVersions;
  private volatile StoredState stored;
  private volatile List<String> liveNamespaces = List.of();

  private boolean inDoubt;

  LocalState(StateStore store, ChangeEngine engine) throws SQLException {
    this.store = store;
    this.engine = engine;
    // A transaction of the previous agent process may still be committing.
    store.runTransaction(StepLog::lockState);
    this.stored = store.readState();
    this.catalogVersions = new CatalogVersions(stored, store.readCatalog());
    publishState(stored);
  }

  StoredState getStored() {
    return stored;
  }

  List<String> getLiveNamespaces() {
    return liveNamespaces;
  }

  CatalogVersions getCatalogVersions() {
    return catalogVersions;
  }

  /** Returns a live view of the open changes. */
  Collection<LocalChange> getChanges() {
    return changes.values();
  }

  Optional<LocalChange> findChange(String changeId) {
    return Optional.ofNullable(changes.get(changeId));
  }

  synchronized LocalChange openChange(ShardChange record) throws SQLException {
    LocalChange change = changes.get(record.changeId());
    if (change == null) {
      change = new LocalChange(record, engine, stored);
      changes.put(record.changeId(), change);
    }
    return change;
  }

  void closeChange(LocalChange change) {
    changes.remove(change.getRecord().changeId());
    change.getExecution().close();
  }

  ShardPhase readPhase(String changeId) throws SQLException {
    LocalChange change = changes.get(changeId);
    return change == null ? store.readPhase(changeId) : change.getPhase();
  }

  /** Runs {@code operation} with no other writer, on an image that equals the database. */
  void runExclusively(Operation operation) throws SQLException, InterruptedException {
    writerLock.lockInterruptibly();
    try {
      if (inDoubt) {
        store.runTransaction(StepLog::lockState);
        publishState(store.readState());
      }
      operation.run();
    } finally {
      writerLock.unlock();
    }
  }

  /** Runs a durable write and publishes its effect; after a failure the next writer does. */
  void applyWrite(Operation write) throws SQLException, InterruptedException {
    runExclusively(
        () -> {
          inDoubt = true;
          write.run();
          publishState(store.readState());
        });
  }

  /** Waits until {@code condition} holds or {@code timeout} elapses, and returns the condition. */
  boolean awaitCondition(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    synchronized (progressMonitor) {
      while (!condition.getAsBoolean() && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(progressMonitor, deadline - System.nanoTime());
      }
    }
    return condition.getAsBoolean();
  }

  void signalProgress() {
    synchronized (progressMonitor) {
      progressMonitor.notifyAll();
    }
  }

  /** Publishes schema versions before phases; {@link VersionAuthority} reads in reverse order. */
  private void publishState(StoredState state) throws SQLException {
    liveNamespaces =
        state.tables().values().stream()
            .map(StoredState.StoredTable::getNamespace)
            .distinct()
            .sorted()
            .toList();
    stored = state;
    for (StoredState.StoredChange change : state.markedChanges()) {
      openChange(change.record()).setStoredPhase(change.phase());
    }
    inDoubt = false;
    signalProgress();
  }
}
