package dev.lockstep.postgres.change.retain;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SourceChange;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import dev.lockstep.postgres.change.retain.RetentionState.PartitionRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Applies each log entry exactly once to a retained partition of this shard. Thread-safe.
 *
 * <p>A local round deletes its entries in its own transaction. A remote round stores their
 * positions instead, and the next round deletes them once that has replicated.
 */
record ReverseReplay(ChangeConnections connections, ReverseStatements statements) {
  static final int MAX_ENTRY_COUNT = 5_000;
  private static final int MAX_RETRY_COUNT = 1_000;
  private static final int TRANSFER_BYTES = 128 << 10;
  private static final String NO_POSITIONS = "{}";

  /** Its commit replicates only after every commit that the session has read. */
  private static final String AWAIT_REPLICATION =
      "SELECT pg_logical_emit_message(true, 'lockstep', ''::text)";

  /**
   * A live partition on another shard.
   *
   * @param serverRun the run of the server on which {@code liveOid} was read
   * @param replicationConfirmation returns whether all earlier local commits have replicated
   */
  record RemotePartition(
      ChangeConnections connections,
      long liveOid,
      String serverRun,
      BooleanSupplier replicationConfirmation) {}

  private record Entry(char kind, int keyNumber, long writeMask) {}

  /** Returns whether the round has applied every entry that it saw. */
  boolean runLocalRound(PartitionRecord partition) throws SQLException, InterruptedException {
    return connections.callInTransaction(
        Durability.ASYNCHRONOUS,
        connection -> {
          if (beginRound(connection, partition).isEmpty()) {
            return true;
          }
          Jdbc.execute(
              connection,
              "INSERT INTO %s %s"
                  .formatted(
                      ReverseStatements.BATCH_TABLE,
                      statements.buildBatchQuery(
                          partition.name(), partition.liveOid(), MAX_ENTRY_COUNT)));
          Jdbc.execute(
              connection,
              statements.buildLogDelete(partition.liveOid(), readPositions(connection)));
          return applyBatch(connection, partition.name());
        });
  }

  /** Like {@link #runLocalRound}. The caller must confirm the replication of a final round. */
  boolean runRemoteRound(PartitionRecord partition, RemotePartition remote)
      throws SQLException, InterruptedException {
    return connections.callInTransaction(
        Durability.LOCAL,
        connection -> {
          String applied = beginRound(connection, partition).orElse(null);
          if (applied == null) {
            return true;
          }
          if (!applied.equals(NO_POSITIONS)) {
            confirmReplication(remote.replicationConfirmation());
          }
          try (BinaryCopy copy = new BinaryCopy(connection, ReverseStatements.BATCH_TABLE, false)) {
            remote
                .connections()
                .callWithConnection(
                    source -> exportBatch(source, partition.name(), remote, applied, copy));
            copy.finishImport();
          }
          statements
              .state()
              .recordAppliedPositions(connection, partition.name(), readPositions(connection));
          return applyBatch(connection, partition.name());
        });
  }

  static void confirmReplication(BooleanSupplier replicationConfirmation) throws SQLException {
    if (!replicationConfirmation.getAsBoolean()) {
      throw new SQLException(
          "no standby has confirmed the retained rows", SqlState.CONNECTION_FAILURE);
    }
  }

  /**
   * Returns once no failover of the source can lose the exported writes, or bring back the entries
   * at the positions {@code applied}.
   */
  private boolean exportBatch(
      Connection source, String name, RemotePartition remote, String applied, BinaryCopy copy)
      throws SQLException, InterruptedException {
    source.setAutoCommit(false);
    String serverRun =
        VerbatimSql.queryOne(
            source,
            "%s %s; SELECT %s"
                .formatted(
                    ReverseStatements.USE_INDEX_SCANS,
                    statements.buildLogDelete(remote.liveOid(), applied),
                    SourceChange.SERVER_RUN),
            row -> row.getString(1));
    if (!serverRun.equals(remote.serverRun())) {
      throw new SQLException(
          "the server of live partition " + name + " has restarted",
          SqlState.SERIALIZATION_FAILURE);
    }
    BinaryCopy.exportBatches(
        source,
        BinaryCopy.limitRowSize(
            statements.buildBatchQuery(name, remote.liveOid(), MAX_ENTRY_COUNT)),
        TRANSFER_BYTES,
        (rows, _) -> copy.importRows(rows));
    source.setAutoCommit(true);
    Jdbc.execute(source, "SET synchronous_commit TO DEFAULT");
    try {
      return Jdbc.queryReplicated(source, AWAIT_REPLICATION, _ -> true);
    } finally {
      Jdbc.execute(source, "SET synchronous_commit = off");
    }
  }

  /**
   * Tries to insert the rows that were rejected longest ago: another row can have released a unique
   * value. Returns whether one was inserted.
   */
  boolean retryRejectedRows(PartitionRecord partition) throws SQLException, InterruptedException {
    String queryDeletionCount =
        "SELECT pg_stat_get_xact_tuples_deleted(%s::regclass)"
            .formatted(quoteLiteral(statements.state().getPendingTable()));
    return connections.callInTransaction(
        Durability.LOCAL,
        connection -> {
          if (beginRound(connection, partition).isEmpty()) {
            return false;
          }
          long initialCount =
              VerbatimSql.queryOne(connection, queryDeletionCount, row -> row.getLong(1));
          Jdbc.execute(
              connection, statements.buildPendingInsert(partition.name(), true, MAX_RETRY_COUNT));
          return VerbatimSql.queryOne(connection, queryDeletionCount, row -> row.getLong(1))
              > initialCount;
        });
  }

  List<InvalidRow> readRejectedRows(String name) throws SQLException, InterruptedException {
    return connections.callWithConnection(
        connection ->
            VerbatimSql.queryList(
                connection,
                statements.buildRejectionQuery(name),
                row -> new InvalidRow(name, row.getString(1), row.getString(2), row.getString(3))));
  }

  /** See {@link RetentionState#lockPartition}. */
  private Optional<String> beginRound(Connection connection, PartitionRecord partition)
      throws SQLException {
    Jdbc.execute(
        connection,
        "%s; SET LOCAL wal_compression TO DEFAULT; SET CONSTRAINTS ALL IMMEDIATE; %s %s"
            .formatted(
                WriterLocks.SET_LONG_LOCK_TIMEOUT,
                statements.buildTemporaryTables(),
                ReverseStatements.USE_INDEX_SCANS));
    return statements.state().lockPartition(connection, partition);
  }

  private static String readPositions(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT coalesce(range_agg(int8range(position, position + 1)), '{}') FROM "
            + ReverseStatements.BATCH_TABLE,
        row -> row.getString(1));
  }

  private boolean applyBatch(Connection connection, String name) throws SQLException {
    List<Entry> entries =
        VerbatimSql.queryList(
            connection,
            "SELECT kind, key_number, write_mask FROM %s ORDER BY position, kind = 'n'"
                .formatted(ReverseStatements.BATCH_TABLE),
            row -> new Entry(row.getString(1).charAt(0), row.getInt(2), row.getLong(3)));
    if (entries.isEmpty()) {
      return true;
    }
    RowHistory history = new RowHistory(entries.size());
    entries.forEach(
        entry -> history.applyEntry(entry.kind(), entry.keyNumber(), entry.writeMask()));
    Jdbc.execute(connection, statements.buildRemoval(name, history) + "SAVEPOINT batch");
    try {
      VerbatimSql.executeAll(
          connection,
          List.of(statements.buildBatchInsert(name), statements.buildPostponement(name, false)));
    } catch (SQLException failure) {
      if (!SqlFailures.isRowRejection(failure)) {
        throw failure;
      }
      VerbatimSql.executeAll(
          connection,
          List.of(
              "ROLLBACK TO batch",
              statements.buildPostponement(name, true),
              statements.buildPendingInsert(name, false, entries.size())));
    }
    return entries.size() < MAX_ENTRY_COUNT;
  }
}
