package dev.lockstep.simulator.change;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.participant.CatalogPlanner;
import dev.lockstep.core.participant.CatalogProgress;
import dev.lockstep.core.participant.OperationScheduler;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Runs what the production {@link CatalogPlanner} and {@link CatalogProgress} decide, in one
 * incarnation of a shard. As in the agent, tables proceed one at a time, and the drops, the
 * creations and the catalog's record are separate transactions, between which it can crash.
 */
final class SimulatedReconciler {
  private final SimulatedCluster cluster;
  private final SimulatedShard shard;
  private final int shardId;
  private final SimulatedExecutor executor;
  private final OperationScheduler operations;
  private final CatalogProgress progress;

  SimulatedReconciler(
      SimulatedCluster cluster,
      SimulatedShard shard,
      int shardId,
      SimulatedExecutor executor,
      OperationScheduler operations) {
    this.cluster = cluster;
    this.shard = shard;
    this.shardId = shardId;
    this.executor = executor;
    this.operations = operations;
    progress =
        new CatalogProgress(shardId, shard.getData().catalogVersion(), shard.getData().catalog());
  }

  CatalogProgress getProgress() {
    return progress;
  }

  void applyCatalog(Catalog catalog, Runnable completion) {
    if (catalog.version() <= shard.getData().catalogVersion() || !operations.tryStartCatalog()) {
      return;
    }
    applyTables(
        catalog,
        catalog.tables().iterator(),
        CatalogPlanner.hasAllRevisions(catalog, this::getLocalVersion),
        complete -> {
          if (complete) {
            shard.commitData(shard.getData().withCatalog(catalog.version(), catalog));
          }
          operations.completeCatalog();
          completion.run();
        });
  }

  private void applyTables(
      Catalog catalog, Iterator<Table> tables, boolean complete, Consumer<Boolean> callback) {
    if (tables.hasNext()) {
      applyTable(
          catalog,
          tables.next(),
          applied -> applyTables(catalog, tables, complete && applied, callback));
    } else {
      shard.scheduleTimer(0, () -> callback.accept(complete));
    }
  }

  private void applyTable(Catalog catalog, Table table, Consumer<Boolean> callback) {
    long tableId = table.tableId();
    if (progress.getAppliedVersion(tableId) >= catalog.version()) {
      callback.accept(true);
    } else if (operations.tryAcquireTable(tableId)) {
      executor.beginModification(tableId);
      applyPartitions(
          catalog,
          table,
          applied -> {
            executor.endModification(tableId);
            operations.releaseTable(tableId);
            callback.accept(applied);
          });
    } else {
      callback.accept(false);
    }
  }

  private void applyPartitions(Catalog catalog, Table table, Consumer<Boolean> callback) {
    long tableId = table.tableId();
    CatalogPlanner.PartitionPlan plan =
        CatalogPlanner.planPartitions(
                shardId,
                table,
                getLocalVersion(table),
                shard.getData().getTable(tableId).getPartitionIds())
            .orElse(null);
    if (plan == null) {
      cluster.scheduler.recordEvent("reconciliation deferred", shardId, tableId);
      callback.accept(false);
      return;
    }
    Runnable recordCatalog =
        () -> {
          ShardData data = shard.getData();
          shard.commitData(data.withCatalog(data.catalogVersion(), catalog));
          progress.markServable(tableId, catalog.version(), true, null);
          callback.accept(true);
        };
    runTransaction(
        !plan.droppedIds().isEmpty(),
        data -> data.dropPartitions(tableId, plan.droppedIds(), cluster.checker.partitionRows),
        () ->
            runTransaction(
                !plan.created().isEmpty(),
                data -> data.createPartitions(tableId, plan.created()),
                recordCatalog));
  }

  private void runTransaction(boolean required, UnaryOperator<ShardData> body, Runnable next) {
    if (!required) {
      next.run();
      return;
    }
    shard.scheduleTimer(
        cluster.drawLockWaitMillis(),
        () -> {
          shard.commitData(body.apply(shard.getData()));
          shard.scheduleTimer(1, next);
        });
  }

  private long getLocalVersion(Table table) {
    return shard.getData().getTable(table.tableId()).schemaVersion();
  }
}
