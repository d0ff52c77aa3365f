package dev.lockstep.shard.control;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.participant.ObservedChange;
import dev.lockstep.core.participant.Operation;
import dev.lockstep.core.participant.OperationResult;
import dev.lockstep.core.participant.OperationScheduler;
import dev.lockstep.core.participant.ShardAction;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the {@link OperationScheduler} its observations, and runs each operation that it starts on
 * a virtual thread. One thread plans, and another applies the catalog. Thread-safe.
 */
final class OperationDispatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OperationDispatcher.class);

  /** Each view triggers a round; without a quorum the retries continue at this interval. */
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(1);

  private record Completion(Operation operation, OperationResult result) {}

  private final LocalState state;
  private final ViewReader views;
  private final OperationScheduler scheduler;
  private final OperationExecutor executor;
  private final CatalogReconciler reconciler;
  private final PeriodicTask planning;
  private final PeriodicTask catalogApplication;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Applied before a round's observations, which must not predate a completed operation. */
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();

  /** The last unfinished attempt of each change, so that a repeated result is logged once. */
  private final Map<String, Completion> loggedCompletions = new HashMap<>();

  private long lastViewNanos;

  OperationDispatcher(OperationExecutor executor, ViewReader views, CatalogReconciler reconciler) {
    this.state = executor.state();
    this.views = views;
    this.scheduler = executor.scheduler();
    this.executor = executor;
    this.reconciler = reconciler;
    String name = "shard=" + executor.shardId();
    planning = new PeriodicTask(name + " planning", MAX_INTERVAL, this::startOperations);
    catalogApplication =
        new PeriodicTask(name + " catalog application", MAX_INTERVAL, this::applyCatalog);
  }

  static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  void startDispatching() {
    planning.start();
    catalogApplication.start();
  }

  /** Requests a round that starts after this call. */
  void triggerRound() {
    planning.trigger();
  }

  private void startOperations() throws SQLException {
    for (Completion completion; (completion = completions.poll()) != null; ) {
      completeOperation(completion);
    }
    LeasedView leased = views.findLatest().orElse(null);
    if (leased != null) {
      startBuilds();
      for (Operation operation :
          scheduler.startOperations(
              leased.view(),
              state.getStored().epoch(),
              observeChanges(leased),
              state::observeTable,
              getMonotonicMillis())) {
        threads.execute(() -> runOperation(operation, leased.view()));
      }
      if (leased.view().catalog() != null && leased.sentNanos() != lastViewNanos) {
        lastViewNanos = leased.sentNanos();
        catalogApplication.trigger();
      }
    }
    state.signalProgress();
  }

  private List<ObservedChange> observeChanges(LeasedView leased) throws SQLException {
    Map<String, ObservedChange> changes = new LinkedHashMap<>();
    for (LocalChange change : state.getChanges()) {
      String changeId = change.getRecord().changeId();
      changes.put(
          changeId,
          change.observeChange(
              leased.requestedChangeIds().contains(changeId)
                  || leased.view().findChange(changeId).isPresent()));
    }
    for (ShardChange record : leased.view().changes()) {
      Intent intent = record.intent();
      if (!changes.containsKey(record.changeId())) {
        changes.put(
            record.changeId(),
            new ObservedChange(
                record.changeId(),
                intent == null ? 0 : intent.tableId(),
                intent == null ? 0 : intent.sourceVersion(),
                state.readPhase(record.changeId()),
                false,
                0,
                true));
      }
    }
    return List.copyOf(changes.values());
  }

  /** Starts or resumes the background work of every running change. */
  private void startBuilds() {
    for (LocalChange change : state.getChanges()) {
      if (change.isRunning()) {
        change.startBuild();
      }
    }
  }

  private void runOperation(Operation operation, ShardView view) {
    try {
      ShardChange record =
          view.findChange(operation.changeId())
              .or(() -> state.findChange(operation.changeId()).map(LocalChange::getRecord))
              .orElseThrow();
      OperationResult result =
          operation.action() == ShardAction.BEGIN
                  && state.hasAbortedEarlyObjects(operation.tableId())
              ? new OperationResult.Blocked("the cleanup of an aborted change of the table")
              : executor.executeOperation(operation, record);
      completions.add(new Completion(operation, result));
      planning.trigger();
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void completeOperation(Completion completion) {
    Operation operation = completion.operation();
    long delayMillis =
        scheduler.completeOperation(operation, completion.result(), getMonotonicMillis());
    if (completion.result() instanceof OperationResult.Unfinished) {
      CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS)
          .execute(planning::trigger);
      if (!completion.equals(loggedCompletions.put(operation.changeId(), completion))) {
        LOG.warn(
            "change={} shard={} {} ended with {}",
            operation.changeId(),
            executor.shardId(),
            operation.action(),
            // The message of an error can contain row values, which do not belong in a log.
            completion.result() instanceof OperationResult.Failed(String reason)
                ? "SQLSTATE " + AbortReasons.findSqlState(reason).orElseThrow()
                : completion.result());
      }
    } else {
      loggedCompletions.remove(operation.changeId());
      catalogApplication.trigger();
    }
  }

  private void applyCatalog() throws SQLException, InterruptedException {
    Catalog catalog = views.findLatest().map(leased -> leased.view().catalog()).orElse(null);
    if (catalog != null && scheduler.tryStartCatalog()) {
      try {
        reconciler.applyCatalog(catalog);
      } finally {
        scheduler.completeCatalog();
        planning.trigger();
      }
    }
  }

  /** Interrupts the running operations, which closes their connections. */
  @Override
  public void close() {
    planning.close();
    catalogApplication.close();
    threads.shutdownNow();
  }
}
