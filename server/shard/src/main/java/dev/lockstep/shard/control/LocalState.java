package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.participant.ObservedTable;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StepLog;
import dev.lockstep.postgres.state.StoredState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The in-memory image of a primary's durable state. Only a read of the database modifies it, so a
 * commit with an unknown outcome cannot make the two diverge. Thread-safe; readers never block.
 */
final class LocalState {
  private final StateStore store;
  private final ChangeEngine engine;
  private final PeerServers peers;
  private final BuildLoadMonitor.Factory loadMonitors;

  private final Object progressMonitor = new Object();
  private final Map<String, LocalChange> changes = new ConcurrentHashMap<>();
  private final CatalogVersions catalogVersions;
  private final CatalogObserver catalogObserver;
  private volatile StoredState stored;
  private volatile List<String> liveNamespaces = List.of();

  LocalState(
      int shardId,
      StateStore store,
      ChangeEngine engine,
      PeerServers peers,
      BuildLoadMonitor.Factory loadMonitors)
      throws SQLException {
    this.loadMonitors = loadMonitors;
    this.peers = peers;
    this.store = store;
    this.engine = engine;
    // A transaction of the previous agent process may still be committing.
    store.runTransaction(StepLog::lockAll);
    this.stored = store.readState();
    Catalog storedCatalog = store.readCatalog();
    this.catalogVersions = new CatalogVersions(shardId, stored, storedCatalog);
    this.catalogObserver = new CatalogObserver(shardId, catalogVersions, storedCatalog);
    reloadState();
  }

  StoredState getStored() {
    return stored;
  }

  TableMasks getTableMasks() {
    return engine.getTableMasks();
  }

  List<String> getLiveNamespaces() {
    return liveNamespaces;
  }

  CatalogVersions getCatalogVersions() {
    return catalogVersions;
  }

  CatalogObserver getCatalogObserver() {
    return catalogObserver;
  }

  ObservedTable observeTable(long tableId) {
    StoredState.StoredTable table = stored.tables().get(tableId);
    return new ObservedTable(
        table == null ? 0 : table.schemaVersion(), catalogVersions.getAppliedVersion(tableId));
  }

  /** Returns a live view of the open changes. */
  Collection<LocalChange> getChanges() {
    return changes.values();
  }

  /**
   * Returns whether a table can have the early objects of an aborted change. No change may begin
   * then: their mask holds for one schema version, and an incoming partition would lack them.
   */
  boolean hasAbortedEarlyObjects(long tableId) {
    return stored.markedChanges().stream()
        .filter(change -> change.phase() == ShardPhase.ABORTED)
        .map(change -> change.record().intent())
        .anyMatch(
            intent ->
                intent != null
                    && intent.tableId() == tableId
                    && intent.plan().strategy() == Strategy.IN_PLACE
                    && !intent.plan().statements().isEmpty());
  }

  Optional<LocalChange> findChange(String changeId) {
    return Optional.ofNullable(changes.get(changeId));
  }

  synchronized LocalChange openChange(ShardChange record) throws SQLException {
    LocalChange change = changes.get(record.changeId());
    if (change == null) {
      change = new LocalChange(record, engine, peers, loadMonitors, stored);
      changes.put(record.changeId(), change);
    }
    return change;
  }

  /**
   * Discards the in-memory state of {@code change}, as a restart would. The objects that exist are
   * those of {@code record}.
   */
  synchronized LocalChange reopenChange(LocalChange change, ShardChange record)
      throws SQLException {
    LocalChange successor = new LocalChange(record, engine, peers, loadMonitors, stored);
    successor.setStoredChange(change.getStoredChange());
    successor.setRecord(change.getRecord());
    change.close();
    changes.put(change.getRecord().changeId(), successor);
    return successor;
  }

  void closeChange(LocalChange change) {
    changes.remove(change.getRecord().changeId());
    change.close();
  }

  ShardPhase readPhase(String changeId) throws SQLException {
    LocalChange change = changes.get(changeId);
    return change == null ? store.readPhase(changeId) : change.getPhase();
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

  /**
   * Reads the database. It publishes schema versions before phases; {@link VersionAuthority} reads
   * in reverse order.
   */
  synchronized void reloadState() throws SQLException {
    StoredState state = store.readState();
    liveNamespaces =
        state.tables().values().stream()
            .map(StoredState.StoredTable::getNamespace)
            .distinct()
            .sorted()
            .toList();
    stored = state;
    List<StoredState.StoredChange> unopened = new ArrayList<>();
    for (StoredState.StoredChange change : state.markedChanges()) {
      findChange(change.record().changeId())
          .ifPresentOrElse(local -> local.setStoredChange(change), () -> unopened.add(change));
    }
    // The writers that wait for a swap need not wait until its reverse change is open.
    signalProgress();
    for (StoredState.StoredChange change : unopened) {
      openChange(change.record()).setStoredChange(change);
    }

    signalProgress();
  }
}
