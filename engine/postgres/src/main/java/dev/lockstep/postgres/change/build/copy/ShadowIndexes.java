package dev.lockstep.postgres.change.build.copy;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SortMemory;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.RejectedRowLocator;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Removes the indexes of a shadow partition for the bulk copy, and rebuilds them afterwards. The
 * partition is detached in between, because an attached one must have its parent's indexes.
 */
public final class ShadowIndexes {
  private final BuildContext context;
  private final PartitionTables partition;

  public ShadowIndexes(BuildContext context, PartitionTables partition) {
    this.context = context;
    this.partition = partition;
  }

  /** Returns the statement that indexes the locator, if it is not the shadow's primary key. */
  public static Optional<String> buildLocatorIndex(PartitionTables partition, RowMapping mapping) {
    String name =
        quoteIdentifier(partition.layout().getTemporaryName("locator_" + partition.oid()));
    return mapping.requiresLocatorIndex()
        ? Optional.of(
            "CREATE INDEX IF NOT EXISTS %s ON %s (%s)"
                .formatted(
                    name,
                    partition.getShadowTable(),
                    Sql.joinIdentifiers(mapping.locator().columns())))
        : Optional.empty();
  }

  /** Detaches the empty shadow partition, drops its indexes and records how to restore both. */
  public void detachPartition(PartitionPhase phase) throws SQLException, InterruptedException {
    context
        .connections()
        .runInTransaction(
            Durability.ASYNCHRONOUS,
            connection -> {
              context.checkpoints().advancePhase(connection, partition, phase, phase);
              Jdbc.execute(
                  connection,
                  WriterLocks.SET_LONG_LOCK_TIMEOUT
                      + "; LOCK TABLE ONLY "
                      + context.layout().getShadowTable());
              DetachedPartition detached =
                  DetachedPartition.detachPartition(
                      connection,
                      context.layout(),
                      partition.name(),
                      context.layout().getShadowTable());
              List<String> build = new ArrayList<>(detached.indexScripts());
              buildLocatorIndex(partition, context.mapping()).ifPresent(build::add);
              List<String> attach = new ArrayList<>(detached.finishStatements());
              attach.addAll(
                  detached.buildAttachStatements(
                      context.layout().getShadowTable(), partition.getShadowTable()));
              context.checkpoints().recordDetachment(connection, partition, build, attach);
            });
  }

  /**
   * Builds the missing indexes in parallel, vacuums, analyzes and attaches the partition, and ends
   * the INDEXING phase.
   *
   * @param frozen whether the copy froze every row, so that no older snapshot affects the vacuum
   */
  public void buildAndAttach(PartitionCheckpoint checkpoint, boolean frozen)
      throws SQLException, InterruptedException {
    List<String> statements = checkpoint.indexStatements();

    ShadowMaintenance maintenance = new ShadowMaintenance(context);
    String horizon = maintenance.readHorizon();
    try {
      buildIndexes(context.throttle(), context.connections(), statements);
      if (!frozen) {
        maintenance.awaitHorizon(horizon);
      }
      maintenance.vacuumPartition(partition);
      context
          .throttle()
          .runTask(
              1,
              _ ->
                  context
                      .connections()
                      .callInTransaction(
                          Durability.ASYNCHRONOUS,
                          connection -> {
                            context
                                .checkpoints()
                                .advancePhase(
                                    connection,
                                    partition,
                                    PartitionPhase.INDEXING,
                                    PartitionPhase.CATCHING_UP);
                            Jdbc.execute(
                                connection, ShadowMaintenance.buildAnalyzeStatement(partition));
                            VerbatimSql.executeAll(connection, checkpoint.attachStatements());
                            return true;
                          }));
    } catch (SQLException failure) {
      List<String> setup =
          Stream.of(
                  List.of("TRUNCATE " + partition.getShadowTable()),
                  statements,
                  checkpoint.attachStatements())
              .flatMap(List::stream)
              .toList();
      throw new RejectedRowLocator(context, partition)
          .addRowKey(failure, setup, "SELECT * FROM " + partition.getLiveTable());
    }
  }

  /** Runs {@link DetachedPartition#indexScripts} in parallel. */
  public static void buildIndexes(
      Throttle throttle, ChangeConnections connections, List<String> scripts)
      throws SQLException, InterruptedException {
    int usableWorkerCount = throttle.getMaxWorkerCount() / Math.max(1, scripts.size());
    ParallelTasks.runTasks(
        scripts.size(),
        index -> buildIndex(throttle, connections, scripts.get(index), usableWorkerCount));
  }

  private static void buildIndex(
      Throttle throttle, ChangeConnections connections, String statement, int usableWorkerCount)
      throws SQLException, InterruptedException {
    throttle.runTask(
        usableWorkerCount,
        workerCount ->
            connections.callInTransaction(
                Durability.REPLICATED,
                connection -> {
                  VerbatimSql.executeAll(
                      connection,
                      List.of(
                          "SET LOCAL max_parallel_maintenance_workers = " + (workerCount - 1),
                          "SET LOCAL maintenance_work_mem = '"
                              + SortMemory.computeMebibytes(connection, statement, workerCount)
                              + "MB'",
                          IndexDefinition.CLEAR_DEFAULT_TABLESPACE,
                          statement));
                  return true;
                }));
  }
}
