package dev.lockstep.core.participant;

import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the operations of {@link TablePlanner} run on one primary. Tables never wait for
 * each other, and the catalog waits for none of them. The agent and the simulator execute what it
 * starts. Its state is volatile: a new primary derives it again. Thread-safe; no method blocks.
 */
public final class OperationScheduler {
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long SLOW_RETRY_DELAY_MILLIS = 1_000;

  /** A first attempt that runs for longer is reported as blocked. */
  private static final long OVERDUE_MILLIS = 1_000;

  /**
   * The attempts of one operation; {@code decided} is whether the metadata has decided its change.
   */
  private record Attempts(
      Operation operation,
      boolean decided,
      long sinceMillis,
      long nextMillis,
      OperationResult.@Nullable Unfinished lastResult) {}

  private final int shardId;

  // By change id.
  private final Map<String, AcceptedStep> pendingSteps = new TreeMap<>();
  private final Map<String, Step.ChangeStep> runningSteps = new TreeMap<>();
  private final Map<String, Operation> running = new TreeMap<>();
  private final Map<String, Attempts> planned = new TreeMap<>();

  private final Set<Long> catalogTableIds = new TreeSet<>();
  private boolean applyingCatalog;

  public OperationScheduler(int shardId) {
    this.shardId = shardId;
  }

  /**
   * Requests one attempt of {@code action}. If that is running, {@code step} takes it over, so that
   * the takeover of a coordinator does not discard a long operation.
   *
   * @param view the view for which {@link Participant#validateStep} returned {@code action}
   */
  public synchronized void acceptStep(Step.ChangeStep step, ShardAction action, ShardView view) {
    String changeId = step.changeId();
    Operation operation = running.get(changeId);
    AcceptedStep previous = pendingSteps.get(changeId);
    if (operation != null && operation.action() == action) {
      runningSteps.merge(
          changeId, step, (older, newer) -> newer.epoch() > older.epoch() ? newer : older);
    } else if (previous == null || !previous.step().equals(step)) {
      pendingSteps.put(changeId, new AcceptedStep(step, action, view.catalogVersion()));
    }
  }

  /** Returns whether the attempt that a step of the change requested has not ended. */
  public synchronized boolean hasStep(String changeId) {
    return pendingSteps.containsKey(changeId) || runningSteps.containsKey(changeId);
  }

  /**
   * Returns the step whose epoch the transaction of a running operation must check at its commit.
   * There is none if the metadata itself demands the operation.
   */
  public synchronized Optional<Step.ChangeStep> findAuthorizingStep(Operation operation) {
    return Optional.ofNullable(runningSteps.get(operation.changeId()))
        .filter(_ -> operation.action().precedesVote());
  }

  /**
   * Returns the operations to start now. The caller must complete each.
   *
   * @param changes read after the effect of every completed operation became visible
   */
  public synchronized List<Operation> startOperations(
      ShardView view,
      long storedEpoch,
      List<ObservedChange> changes,
      LongFunction<ObservedTable> tables,
      long nowMillis) {
    pendingSteps.values().removeIf(accepted -> !isDue(accepted.step(), view, storedEpoch, changes));
    Map<Long, List<ObservedChange>> changesByTable =
        changes.stream()
            .collect(
                Collectors.groupingBy(ObservedChange::tableId, TreeMap::new, Collectors.toList()));
    List<Operation> due = new ArrayList<>();
    changesByTable.forEach(
        (tableId, tableChanges) ->
            due.addAll(
                TablePlanner.planOperations(
                    tables.apply(tableId), tableChanges, view, pendingSteps)));
    planned
        .values()
        .removeIf(
            attempts -> !due.contains(attempts.operation()) && !awaitsStep(attempts, nowMillis));
    List<Operation> started = new ArrayList<>();
    for (Operation operation : due) {
      String changeId = operation.changeId();
      boolean decided =
          view.findChange(changeId).filter(change -> change.decision() == null).isEmpty();
      Attempts attempts = planned.get(changeId);
      if (attempts == null || !attempts.operation().equals(operation)) {
        attempts = new Attempts(operation, decided, nowMillis, nowMillis, null);
        planned.put(changeId, attempts);
      }
      if ((nowMillis >= attempts.nextMillis() || pendingSteps.containsKey(changeId))
          && !running.containsKey(changeId)
          && !(operation.occupiesTable() && isOccupied(operation.tableId()))) {
        running.put(changeId, operation);
        AcceptedStep accepted = pendingSteps.remove(changeId);
        if (accepted != null) {
          runningSteps.put(changeId, accepted.step());
        }
        started.add(operation);
      }
    }
    return started;
  }

  /** Records {@code result}, and returns the delay after which a repetition is due. */
  public synchronized long completeOperation(
      Operation operation, OperationResult result, long nowMillis) {
    running.remove(operation.changeId());
    runningSteps.remove(operation.changeId());
    Attempts attempts = planned.get(operation.changeId());
    if (attempts == null || !attempts.operation().equals(operation)) {
      return 0;
    }
    if (!(result instanceof OperationResult.Unfinished unfinished)) {
      planned.remove(operation.changeId());
      return 0;
    }
    long delayMillis =
        result instanceof OperationResult.Failed || !operation.occupiesTable()
            ? SLOW_RETRY_DELAY_MILLIS
            : RETRY_DELAY_MILLIS;
    planned.put(
        operation.changeId(),
        new Attempts(
            operation,
            attempts.decided(),
            attempts.sinceMillis(),
            nowMillis + delayMillis,
            unfinished));
    return delayMillis;
  }

  /**
   * Returns whether the caller may apply the catalog; if so, it must call {@link #completeCatalog}.
   */
  public synchronized boolean tryStartCatalog() {
    if (applyingCatalog) {
      return false;
    }
    applyingCatalog = true;
    return true;
  }

  /**
   * Reserves a table for the application of the catalog. It is refused while an operation runs on
   * the table or a decision is unapplied; the caller then skips that table.
   */
  public synchronized boolean tryAcquireTable(long tableId) {
    Stream<Operation> unapplied =
        planned.values().stream()
            .map(Attempts::operation)
            .filter(operation -> !operation.action().precedesVote());
    if (occupiesTable(Stream.concat(running.values().stream(), unapplied), tableId)) {
      return false;
    }
    catalogTableIds.add(tableId);
    return true;
  }

  public synchronized void releaseTable(long tableId) {
    catalogTableIds.remove(tableId);
  }

  public synchronized void completeCatalog() {
    applyingCatalog = false;
  }

  /** Describes what delays the current operation of a change. */
  public synchronized Optional<String> findDelay(String changeId, long nowMillis) {
    return Optional.ofNullable(planned.get(changeId))
        .map(attempts -> describeDelay(attempts, nowMillis));
  }

  /** Returns the decided changes that are BLOCKED: an attempt has failed, or is overdue. */
  public synchronized List<BlockedOperation> listBlockedOperations(long nowMillis) {
    List<BlockedOperation> blocked = new ArrayList<>();
    for (Attempts attempts : planned.values()) {
      String reason = describeDelay(attempts, nowMillis);
      if (attempts.decided() && reason != null) {
        blocked.add(
            new BlockedOperation(
                shardId,
                attempts.operation().changeId(),
                attempts.operation().action(),
                nowMillis - attempts.sinceMillis(),
                attempts.lastResult() instanceof OperationResult.Failed,
                reason));
      }
    }
    return blocked;
  }

  private @Nullable String describeDelay(Attempts attempts, long nowMillis) {
    Operation operation = attempts.operation();
    OperationResult.Unfinished lastResult = attempts.lastResult();
    if (lastResult != null) {
      return lastResult.reason();
    }
    // A cleanup may validate foreign keys or delete large files.
    if (!operation.occupiesTable() || nowMillis - attempts.sinceMillis() < OVERDUE_MILLIS) {
      return null;
    }
    return running.containsValue(operation)
        ? "the first attempt of " + operation.action()
        : "an earlier operation on the table";
  }

  /**
   * Each attempt consumes its step, so the history must last until the coordinator repeats that.
   */
  private boolean awaitsStep(Attempts attempts, long nowMillis) {
    return attempts.operation().action().precedesVote()
        && (running.containsValue(attempts.operation())
            || nowMillis < attempts.nextMillis() + OVERDUE_MILLIS);
  }

  private boolean isOccupied(long tableId) {
    return catalogTableIds.contains(tableId) || occupiesTable(running.values().stream(), tableId);
  }

  private static boolean occupiesTable(Stream<Operation> operations, long tableId) {
    return operations.anyMatch(
        operation -> operation.occupiesTable() && operation.tableId() == tableId);
  }

  private static boolean isDue(
      Step.ChangeStep step, ShardView view, long storedEpoch, List<ObservedChange> changes) {
    return changes.stream()
        .anyMatch(
            change ->
                change.changeId().equals(step.changeId())
                    && Participant.validateStep(step, view, storedEpoch, change.phase())
                        instanceof StepVerdict.Perform);
  }
}
