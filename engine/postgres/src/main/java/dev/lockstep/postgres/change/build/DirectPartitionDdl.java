package dev.lockstep.postgres.change.build;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Fingerprints;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.shadow.PartitionDifference;
import dev.lockstep.postgres.change.shadow.ShadowHierarchy;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;

/** Follows the partitions that direct clients create or drop while an adopted table is copied. */
public record DirectPartitionDdl(BuildContext context) {
  private static final String QUERY_DEFAULT_PARTITION =
      "SELECT relname FROM pg_partitioned_table JOIN pg_class ON oid = partdefid WHERE partrelid ="
          + " ?::regclass";

  /** Drops the builds of removed partitions from {@code scheduler}, and adds those of new ones. */
  void followPartitions(BuildScheduler scheduler) throws SQLException, InterruptedException {
    reloadMovedPartitions(scheduler);
    PartitionDifference difference = findDifference();
    if (!difference.isEmpty()) {
      difference =
          context
              .connections()
              .callWithConnection(
                  connection ->
                      Jdbc.queryOptional(
                          connection,
                          QUERY_DEFAULT_PARTITION,
                          row -> row.getString(1),
                          context.layout().getLiveTable()))
              .map(difference::withRebuild)
              .orElse(difference);
    }
    ShadowHierarchy hierarchy = new ShadowHierarchy(context.layout(), context.checkpoints());
    for (String name : difference.removedNames()) {
      modifyPartition(scheduler, name, connection -> hierarchy.dropPartition(connection, name));
    }
    for (String name : difference.addedNames()) {
      modifyPartition(scheduler, name, connection -> hierarchy.addPartition(connection, name));
    }
  }

  /**
   * Resumes the build of each partition that has moved to another namespace, under its new name.
   */
  public void reloadMovedPartitions(BuildScheduler scheduler)
      throws SQLException, InterruptedException {
    for (PartitionTables partition : findMovedPartitions(scheduler.listPartitions())) {
      scheduler.modifyPartitions(partition.name()::equals, () -> {});
    }
  }

  private List<PartitionTables> findMovedPartitions(List<PartitionTables> partitions)
      throws SQLException, InterruptedException {
    if (!context.layout().sharesNamespace()) {
      return List.of();
    }
    PartitionNamespaces namespaces =
        context
            .connections()
            .callWithConnection(
                connection -> PartitionNamespaces.readNamespaces(connection, context.layout()));
    return partitions.stream()
        .filter(
            partition ->
                !partition.liveNamespace().equals(namespaces.getNamespace(partition.name())))
        .toList();
  }

  /** Throws 0A000 after direct DDL on a column, which can make the capture fail every write. */
  private void checkColumns() throws SQLException, InterruptedException {
    TableLayout layout = context.layout();
    if (layout.sharesNamespace()
        && !context
            .connections()
            .callWithConnection(
                connection ->
                    Fingerprints.hasSameColumns(
                        connection,
                        layout,
                        context.checkpoints().readDefinition(connection).fingerprint()))) {
      throw SqlFailures.createRefusal(
          "a session outside Lockstep modified these tables during the change: "
              + layout.tableName());
    }
  }

  /**
   * Returns {@code work} on {@code partitions}, whose failures are retryable while partition DDL is
   * not followed yet. It first checks the table's columns.
   */
  BuildFailures.ResumableWork addRetry(
      Supplier<List<PartitionTables>> partitions, BuildFailures.ResumableWork work) {
    return () -> {
      checkColumns();
      try {
        work.run();
      } catch (SQLException failure) {
        throw SqlFailures.isTransient(failure)
                || failure instanceof Checkpoints.UnexpectedStageException
                || (findDifference().isEmpty() && findMovedPartitions(partitions.get()).isEmpty())
            ? failure
            : PartitionDifference.createRetryableFailure(context.layout(), failure);
      }
    };
  }

  private void modifyPartition(
      BuildScheduler scheduler, String name, ChangeConnections.Action action)
      throws SQLException, InterruptedException {
    scheduler.modifyPartitions(
        name::equals,
        () ->
            context
                .connections()
                .runInTransaction(
                    ChangeConnections.Durability.LOCAL,
                    connection -> {
                      Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
                      action.run(connection);
                    }));
  }

  private PartitionDifference findDifference() throws SQLException, InterruptedException {
    return context.layout().sharesNamespace()
        ? context
            .connections()
            .callWithConnection(
                connection -> PartitionDifference.readDifference(connection, context.layout()))
        : new PartitionDifference(List.of(), List.of());
  }
}
