package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.SortMemory;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Builds and drops the indexes that a change keeps on live partitions until its swap. A valid index
 * is its own checkpoint. Thread-safe.
 */
record TemporaryIndexes(TableLayout layout, ChangeConnections connections) {
  private static final String QUERY_INDEXES =
      """
      SELECT relname, indisvalid, format('%s.%I', relnamespace::regnamespace, relname),
        (SELECT relname FROM pg_class WHERE oid = indrelid)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE indrelid = ANY (ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = to_regclass(?)))
        AND relname ~ ? AND relname !~ ?
      """;

  /** The name is the one that PostgreSQL generates, except in how it truncates to 63 bytes. */
  private static final String QUERY_ATTACHED_INDEX =
      """
      SELECT format('ALTER INDEX %s RENAME TO %I', indexrelid::regclass, new_name)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_class t ON t.oid = indrelid,
        LATERAL (SELECT substr((repeat(' ', 8) || t.relname || '_' || string_agg(attname, '_' ORDER BY attnum))::name, 9)
          FROM pg_attribute WHERE attrelid = indexrelid) name(prefix),
        generate_series(0, 999) number, concat(prefix, '_idx', nullif(number, 0)) new_name
      WHERE indrelid = ANY (ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = to_regclass(?)))
        AND c.relname ~ ? AND c.relispartition
        AND to_regclass(format('%s.%I', c.relnamespace::regnamespace, new_name)) IS NULL
      ORDER BY number LIMIT 1
      """;

  private record StoredIndex(
      String name, boolean valid, String qualifiedName, String partitionName) {}

  /** Gives up, by renaming them, the indexes that a direct client's CREATE INDEX has attached. */
  void releaseAttachedIndexes() throws SQLException, InterruptedException {
    boolean found = layout.sharesNamespace();
    while (found) {
      found =
          connections.callInTransaction(
              Durability.ASYNCHRONOUS,
              connection -> {
                List<String> rename =
                    Jdbc.queryList(
                        connection,
                        QUERY_ATTACHED_INDEX,
                        row -> WriterLocks.SET_LONG_LOCK_TIMEOUT + "; " + row.getString(1),
                        layout.getLiveTable(),
                        TableLayout.TEMPORARY_NAME_PATTERN);
                VerbatimSql.executeAll(connection, rename);
                return !rename.isEmpty();
              });
    }
  }

  /** Returns whether each temporary index of the table is valid, by name, for every change. */
  Map<String, Boolean> readValidity(Connection connection, List<String> omittedPartitionNames)
      throws SQLException {
    return readIndexes(connection).stream()
        .filter(index -> !omittedPartitionNames.contains(index.partitionName()))
        .collect(Collectors.toMap(StoredIndex::name, StoredIndex::valid));
  }

  private List<StoredIndex> readIndexes(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_INDEXES,
        row ->
            new StoredIndex(
                row.getString(1), row.getBoolean(2), row.getString(3), row.getString(4)),
        layout.getLiveTable(),
        TableLayout.TEMPORARY_NAME_PATTERN,
        TableLayout.TEMPORARY_NAME_PATTERN + RetainedObjects.NAME_INFIX);
  }

  boolean isOwnIndex(String name) {
    return name.startsWith(layout.getTemporaryName(""));
  }

  /** Builds {@code index} without blocking writers, unless it is already valid. */
  void buildIndex(PartitionIndex index, int workerCount) throws SQLException, InterruptedException {
    connections.callWithConnection(
        connection -> {
          PartitionNamespaces namespaces = PartitionNamespaces.readNamespaces(connection, layout);
          String name = index.qualifyTemporaryName(namespaces);
          // After a failure the lock lasts until the backend exits, which can be after its client
          // has
          // disconnected.
          Optional<Boolean> valid =
              Jdbc.queryOne(
                  connection,
                  "SELECT (SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass(?)),"
                      + " pg_advisory_lock_shared(hashtextextended(?, 0))",
                  row -> Optional.ofNullable(row.getObject(1, Boolean.class)),
                  name,
                  layout.workNamespace());
          if (!valid.orElse(false)) {
            String statement = index.buildCreateStatement(namespaces, true);
            Jdbc.execute(connection, "SET lock_timeout = 0");
            Jdbc.execute(
                connection,
                "SET max_parallel_maintenance_workers = %d; SET maintenance_work_mem = '%dMB'"
                    .formatted(
                        workerCount - 1,
                        SortMemory.computeMebibytes(connection, statement, workerCount)));
            if (valid.isPresent()) {
              Jdbc.execute(connection, "DROP INDEX CONCURRENTLY IF EXISTS " + name);
            }
            createIndex(connection, index, statement);
          }
          Jdbc.execute(connection, "SELECT pg_advisory_unlock_all()");
          return true;
        });
  }

  private static void createIndex(Connection connection, PartitionIndex index, String statement)
      throws SQLException {
    try {
      Jdbc.execute(connection, statement);
    } catch (SQLException failure) {
      throw SqlState.DUPLICATE_TABLE.equals(failure.getSQLState())
          ? new SQLException(
              "a disconnected backend is still building " + index.temporaryName(),
              SqlState.SERIALIZATION_FAILURE,
              failure)
          : failure;
    }
  }

  /** Waits until no other backend can create an index of this change. Builds must have stopped. */
  void awaitBuilderExit() throws SQLException, InterruptedException {
    connections.closeIdleConnections(1);
    connections.runInTransaction(
        Durability.ASYNCHRONOUS,
        connection ->
            Jdbc.execute(
                connection,
                "%s; SELECT pg_advisory_xact_lock(hashtextextended(%s, 0))"
                    .formatted(
                        WriterLocks.SET_LONG_LOCK_TIMEOUT, quoteLiteral(layout.workNamespace()))));
  }

  /**
   * Drops the temporary indexes whose names match {@code filter}, without blocking clients.
   *
   * @throws SQLException with state 55P03 while a transaction uses one of their partitions
   */
  void dropIndexes(Predicate<String> filter) throws SQLException, InterruptedException {
    releaseAttachedIndexes();
    connections.callWithConnection(
        connection -> {
          for (StoredIndex index : readIndexes(connection)) {
            if (filter.test(index.name())) {
              Jdbc.execute(connection, "SET lock_timeout = '2s'");
              Jdbc.execute(
                  connection, "DROP INDEX CONCURRENTLY IF EXISTS " + index.qualifiedName());
            }
          }
          return true;
        });
  }
}
