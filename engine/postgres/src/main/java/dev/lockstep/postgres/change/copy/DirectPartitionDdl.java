package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the partitions that direct clients create or drop while an adopted table is copied. */
record DirectPartitionDdl(BuildContext context) {
  /** The names of the live partitions that have no checkpoint, and of the obsolete checkpoints. */
  record Difference(List<String> addedNames, List<String> removedNames) {
    boolean isEmpty() {
      return addedNames.isEmpty() && removedNames.isEmpty();
    }

    /**
     * Also removes the DEFAULT partition {@code name} first and adds it last. Until its log is
     * replayed, its copy can have rows that were moved to a new partition and would fail the
     * ATTACH.
     */
    Difference withRebuild(String name) {
      return new Difference(
          Stream.concat(addedNames.stream().filter(added -> !added.equals(name)), Stream.of(name))
              .toList(),
          Stream.concat(Stream.of(name), removedNames.stream()).distinct().toList());
    }
  }

  private static final String QUERY_DEFAULT_PARTITION =
      "SELECT relname FROM pg_partitioned_table JOIN pg_class ON oid = partdefid WHERE partrelid ="
          + " ?::regclass";

  /**
   * Compares by OID and name, so a renamed or recreated partition is both removed and added. One
   * whose DETACH is pending counts as removed, as it does for queries.
   */
  static Difference readDifference(Connection connection, TableLayout layout) throws SQLException {
    Set<Map.Entry<Long, String>> added =
        new LinkedHashSet<>(
            Jdbc.queryList(
                connection,
                "SELECT oid, relname FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE"
                    + " inhparent = ?::regclass AND NOT inhdetachpending",
                row -> Map.entry(row.getLong(1), row.getString(2)),
                layout.getLiveTable()));
    List<String> removedNames = new ArrayList<>();
    for (var checkpoint : new Checkpoints(layout).readPartitions(connection)) {
      if (!added.remove(Map.entry(checkpoint.tables().oid(), checkpoint.tables().name()))) {
        removedNames.add(checkpoint.tables().name());
      }
    }
    return new Difference(added.stream().map(Map.Entry::getValue).toList(), removedNames);
  }

  /** Throws 40001 until every live partition of an adopted table, and no other, has been copied. */
  static void checkFollowed(Connection connection, TableLayout layout) throws SQLException {
    if (layout.sharesNamespace()
        && (!readDifference(connection, layout).isEmpty()
            || new Checkpoints(layout)
                .readPartitions(connection).stream()
                    .anyMatch(checkpoint -> checkpoint.phase() != PartitionPhase.READY))) {
      throw createRetryableFailure(layout, null);
    }
  }

  /** Drops the builds of removed partitions from {@code scheduler}, and adds those of new ones. */
  void followPartitions(BuildScheduler scheduler) throws SQLException, InterruptedException {
    reloadMovedPartitions(scheduler);
    Difference difference = findDifference();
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
  void reloadMovedPartitions(BuildScheduler scheduler) throws SQLException, InterruptedException {
    for (PartitionTables partition : findMovedPartitions(scheduler.listPartitions())) {
      scheduler.modifyPartition(partition.name(), () -> {});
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
            : createRetryableFailure(context.layout(), failure);
      }
    };
  }

  private void modifyPartition(
      BuildScheduler scheduler, String name, ChangeConnections.Action action)
      throws SQLException, InterruptedException {
    scheduler.modifyPartition(
        name,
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

  private Difference findDifference() throws SQLException, InterruptedException {
    return context.layout().sharesNamespace()
        ? context
            .connections()
            .callWithConnection(connection -> readDifference(connection, context.layout()))
        : new Difference(List.of(), List.of());
  }

  private static SQLException createRetryableFailure(
      TableLayout layout, @Nullable SQLException cause) {
    return new SQLException(
        "a direct client created or dropped a partition of \"%s\"".formatted(layout.tableName()),
        SqlState.SERIALIZATION_FAILURE,
        cause);
  }
}
