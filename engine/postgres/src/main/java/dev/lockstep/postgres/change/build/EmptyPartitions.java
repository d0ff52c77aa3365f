package dev.lockstep.postgres.change.build;

import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.copy.ShadowIndexes;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.ShadowGuard;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Starts the capture of partitions that have never held a row, all in one transaction. They need no
 * copy.
 */
final class EmptyPartitions {
  /** Bounds the time for which a first insert into one of the partitions can wait. */
  private static final int BATCH_SIZE = 32;

  private EmptyPartitions() {}

  /** Makes the empty PENDING partitions READY, except those that a writer uses meanwhile. */
  static void capturePartitions(BuildContext context) throws SQLException, InterruptedException {
    List<PartitionTables> partitions =
        context.connections().callWithConnection(context.checkpoints()::readEmptyPartitions);
    for (int start = 0; start < partitions.size(); start += BATCH_SIZE) {
      List<PartitionTables> batch =
          partitions.subList(start, Math.min(partitions.size(), start + BATCH_SIZE));
      try {
        context
            .connections()
            .runInTransaction(
                Durability.LOCAL, connection -> captureBatch(connection, context, batch));
      } catch (SQLException failure) {
        // After a transient failure the partitions are still PENDING and are built one by one.
        if (!SqlFailures.isTransient(failure) || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
      }
    }
  }

  private static void captureBatch(
      Connection connection, BuildContext context, List<PartitionTables> batch)
      throws SQLException {
    context.checkpoints().lockStage(connection, Set.of(Checkpoints.Stage.BUILDING));
    new ShadowGuard(context.layout()).guardPartitions(connection, batch);
    List<String> statements = new ArrayList<>();
    for (PartitionTables partition : batch) {
      ShadowIndexes.buildLocatorIndex(partition, context.mapping()).ifPresent(statements::add);
      // No verification follows, and the shadow has been unguarded since Begin.
      statements.add("DELETE FROM " + partition.getShadowTable());
      context.getTriggers(connection).createLog(connection, partition);
    }
    statements.add(
        batch.stream()
            .map(PartitionTables::getLiveTable)
            .collect(joining(", ", "LOCK TABLE ", " IN SHARE ROW EXCLUSIVE MODE NOWAIT")));
    batch.forEach(
        partition -> statements.addAll(CaptureTriggers.buildTriggerStatements(partition)));
    VerbatimSql.executeAll(connection, statements);
    context.checkpoints().completeEmptyPartitions(connection, batch);
  }
}
