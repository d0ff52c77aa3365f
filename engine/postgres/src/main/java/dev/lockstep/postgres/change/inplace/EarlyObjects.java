package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Action;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.plan.DependencyTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Adds, validates and drops the columns and constraints that a change keeps on the live table under
 * temporary names. The catalog is their checkpoint. Thread-safe.
 */
record EarlyObjects(
    TableLayout layout,
    ChangeConnections connections,
    WriterLocks locks,
    MaskPublisher mask,
    DependencyTable dependencies) {
  /** An aborted constraint must not keep refusing writes for as long as a query runs. */
  private static final LockPolicy CONSTRAINT_DROP_POLICY =
      LockPolicy.terminateAfter(Duration.ofSeconds(3));

  private static final String QUERY_COLUMNS =
      "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(?) AND starts_with(attname,"
          + " ?)";
  private static final String QUERY_CHECKS =
      "SELECT conname FROM pg_constraint WHERE conrelid = to_regclass(?) AND contype = 'c' AND"
          + " starts_with(conname, ?)";
  private static final String QUERY_UNVALIDATED_PARTITIONS =
      """
      SELECT DISTINCT relname FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid JOIN pg_constraint ON conrelid = inhrelid
      WHERE inhparent = to_regclass(?) AND starts_with(conname, ?) AND NOT convalidated
      """;

  /** Creates the {@link DependencyTable}, if {@code plan} requires one. Idempotent. */
  void protectDependencies(InPlacePlan plan) throws SQLException, InterruptedException {
    if (plan.hasNewDependencies()) {
      runTransaction(dependencies::createTable);
    }
  }

  /** Returns once every statement is masked, if {@code plan} requires that. Idempotent. */
  void publishMask(InPlacePlan plan) throws SQLException, InterruptedException {
    if (plan.earlyColumns().isEmpty() && !plan.hasUniqueIndex()) {
      return;
    }
    runTransaction(mask::createRowType);
    runTransaction(mask::reloadMask);
    mask.awaitAdmittedStatements();
  }

  /** Must follow {@link #publishMask}. Idempotent. */
  void addColumns(InPlacePlan plan) throws SQLException, InterruptedException {
    if (readNames(QUERY_COLUMNS).isEmpty()) {
      alterTable(plan.earlyColumns(), LockPolicy.WAIT);
    }
  }

  boolean lacksChecks(InPlacePlan plan) throws SQLException, InterruptedException {
    return !plan.checks().isEmpty() && readNames(QUERY_CHECKS).isEmpty();
  }

  void addChecks(InPlacePlan plan) throws SQLException, InterruptedException {
    alterTable(plan.checks().stream().map(EarlyCheck::buildAddAction).toList(), LockPolicy.WAIT);
  }

  List<String> readUnvalidatedPartitions() throws SQLException, InterruptedException {
    return readNames(QUERY_UNVALIDATED_PARTITIONS);
  }

  /** Scans a partition for a violation of {@code check}, and validates it if {@code isAdded}. */
  void scanPartition(String partitionName, EarlyCheck check, boolean isAdded)
      throws SQLException, InterruptedException {
    String partition =
        connections
            .callWithConnection(
                connection -> PartitionNamespaces.readNamespaces(connection, layout))
            .qualifyRelation(partitionName);
    Action search = connection -> check.checkRows(connection, partition);
    try {
      runTransaction(
          isAdded
              ? connection -> Jdbc.execute(connection, check.buildValidateStatement(partition))
              : search);
    } catch (SQLException failure) {
      if (isAdded && SqlState.CHECK_VIOLATION.equals(failure.getSQLState())) {
        // PostgreSQL's message has the temporary name and no key.
        runTransaction(search);
      }
      throw failure;
    }
  }

  void dropChecks() throws SQLException, InterruptedException {
    dropObjects(QUERY_CHECKS, "DROP CONSTRAINT IF EXISTS ", CONSTRAINT_DROP_POLICY);
  }

  /** Drops the indexes that an aborted reverse change has kept, and the record of their names. */
  void dropRetainedIndexes(RetainedObjects retained) throws SQLException, InterruptedException {
    if (!connections.callWithConnection(retained::listIndexDrops).isEmpty()) {
      runLocked(
          connection -> VerbatimSql.executeAll(connection, retained.listIndexDrops(connection)),
          LockPolicy.WAIT);
    }
    runTransaction(retained::dropNames);
  }

  /** Drops the columns and then the mask. The unique indexes must have been dropped. */
  void dropColumns() throws SQLException, InterruptedException {
    dropObjects(QUERY_COLUMNS, "DROP COLUMN IF EXISTS ", LockPolicy.WAIT);
    if (mask.removeMask()) {
      mask.awaitAdmittedStatements();
    }
    runTransaction(mask::dropRowType);
  }

  private void dropObjects(String nameQuery, String action, LockPolicy policy)
      throws SQLException, InterruptedException {
    alterTable(
        readNames(nameQuery).stream().map(name -> action + quoteIdentifier(name)).toList(), policy);
  }

  private void alterTable(List<String> actions, LockPolicy policy)
      throws SQLException, InterruptedException {
    if (actions.isEmpty()) {
      return;
    }
    try {
      runLocked(
          connection -> {
            Jdbc.execute(
                connection,
                "ALTER TABLE " + layout.getLiveTable() + " " + String.join(", ", actions));
            mask.reloadMask(connection);
          },
          policy);
    } catch (SQLException failure) {
      throw Set.of(SqlState.DUPLICATE_COLUMN, SqlState.DUPLICATE_OBJECT)
              .contains(SqlFailures.getState(failure))
          ? new SQLException(
              "a disconnected backend has altered " + layout.getLiveTable(),
              SqlState.SERIALIZATION_FAILURE,
              failure)
          : failure;
    }
  }

  private void runLocked(Action action, LockPolicy policy)
      throws SQLException, InterruptedException {
    locks.runTransaction(
        new WriterLocks.LockedTransaction(
            layout.getLiveTable(),
            "ACCESS EXCLUSIVE",
            Durability.LOCAL,
            this::registerBuilder,
            _ -> {},
            action),
        policy);
  }

  private void runTransaction(Action action) throws SQLException, InterruptedException {
    connections.runInTransaction(
        Durability.ASYNCHRONOUS,
        connection -> {
          registerBuilder(connection);
          action.run(connection);
        });
  }

  /** Makes {@link TemporaryIndexes#awaitBuilderExit} wait for the current transaction. */
  private void registerBuilder(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "SELECT pg_advisory_xact_lock_shared(hashtextextended(%s, 0))"
            .formatted(quoteLiteral(layout.workNamespace())));
  }

  private List<String> readNames(String query) throws SQLException, InterruptedException {
    return connections.callWithConnection(
        connection ->
            Jdbc.queryList(
                connection,
                query,
                row -> row.getString(1),
                layout.getLiveTable(),
                layout.getEarlyName("")));
  }
}
