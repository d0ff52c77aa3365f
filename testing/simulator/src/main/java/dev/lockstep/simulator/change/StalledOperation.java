package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.participant.BlockedOperation;
import dev.lockstep.core.participant.Operation;
import dev.lockstep.core.participant.OperationResult;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.core.participant.VersionGate;
import dev.lockstep.simulator.kernel.Scheduler;
import java.util.List;

/**
 * Makes one operation of a change fail, block or run for longer than the shard timeout. The other
 * table must be served and changed meanwhile, and the change must commit once the cause has passed.
 */
record StalledOperation(SimulatedCluster cluster, Scheduler scheduler) {
  private static final String STALLED_ID = "stalled";
  private static final String UNRELATED_ID = "unrelated";
  private static final int STALL_MILLIS = 60_000;

  /** Requires a cluster without faults and without a running change, and leaves one. */
  void checkTableIsolation() {
    SimulatedShard shard = scheduler.drawElement(cluster.shards);
    SimulatedExecutor.OperationFault fault =
        scheduler.drawElement(
            List.of(
                createFault(ShardAction.SWAP, 30, new OperationResult.Failed("a dependent view")),
                createFault(ShardAction.SWAP, 2_000, new OperationResult.Blocked("a vacuum")),
                createFault(ShardAction.CLEAN_UP, 2_000, new OperationResult.Blocked("a reader")),
                createFault(ShardAction.PREPARE, 2_000, new OperationResult.Blocked("a writer")),
                createFault(ShardAction.BEGIN, STALL_MILLIS, new OperationResult.Done())));
    long endMillis = scheduler.getNowMillis() + STALL_MILLIS;
    shard.getExecutor().setFault(fault);
    cluster.submitChange(STALLED_ID, cluster.tableIds.getFirst());
    scheduler.runFor(scheduler.drawInt(10_000));
    SimulatedCoordinator leaseHolder = cluster.getLeaseHolder();
    leaseHolder.crash();
    leaseHolder.start();

    createUnrelatedPartition(shard);
    cluster.submitChange(UNRELATED_ID, cluster.tableIds.getLast());
    checkInvariant(
        scheduler.runUntil(
            () -> hasCommitted(UNRELATED_ID) && servesUnrelatedTable(shard),
            endMillis - scheduler.getNowMillis()),
        "P9: a stalled operation delayed another table",
        fault);
    scheduler.runFor(Math.max(0, endMillis - scheduler.getNowMillis()));
    checkBlockedReport(shard, fault);

    shard.getExecutor().setFault(null);
    checkInvariant(
        scheduler.runUntil(
            () -> hasCommitted(STALLED_ID), ChangeSimulation.FINAL_ANSWER_TIMEOUT_MILLIS),
        "P9: a stalled change did not commit",
        fault,
        cluster.checker.getChange(STALLED_ID));
    scheduler.incrementCounter("stalled " + fault.operation().action());
  }

  /** A shard needs to apply a catalog only if that changes its partitions. */
  private void createUnrelatedPartition(SimulatedShard shard) {
    var partition =
        new CatalogCommand.NewPartition(UNRELATED_ID, -2, -1, cluster.shards.indexOf(shard));
    cluster.metadata.applyCommand(
        new CatalogCommand.CreatePartitions(
            UNRELATED_ID, cluster.tableIds.getLast(), List.of(partition)));
  }

  private void checkBlockedReport(SimulatedShard shard, SimulatedExecutor.OperationFault fault) {
    ShardAction action = fault.operation().action();
    if (!action.precedesVote() && fault.result() instanceof OperationResult.Unfinished result) {
      List<BlockedOperation> reported = shard.getExecutor().listBlockedOperations();
      checkInvariant(
          reported.stream()
              .anyMatch(
                  blocked ->
                      blocked.changeId().equals(STALLED_ID)
                          && blocked.action() == action
                          && blocked.reason().equals(result.reason())),
          "P9: an unapplied decision is not reported as BLOCKED",
          fault,
          reported);
    }
  }

  private SimulatedExecutor.OperationFault createFault(
      ShardAction action, int durationMillis, OperationResult result) {
    return new SimulatedExecutor.OperationFault(
        new Operation(STALLED_ID, cluster.tableIds.getFirst(), action), durationMillis, result);
  }

  private boolean servesUnrelatedTable(SimulatedShard shard) {
    Catalog catalog = cluster.checker.getMetadata().catalog();
    Table table = catalog.findTable(cluster.tableIds.getLast()).orElseThrow();
    return shard.checkVersions(
            new SimulatedShard.Statement(
                table.tableId(), table.schemaVersion(), catalog.version(), false))
        == VersionGate.Verdict.SERVE;
  }

  private boolean hasCommitted(String changeId) {
    return cluster.checker.getChange(changeId).state() == ChangeState.COMMITTED;
  }
}
