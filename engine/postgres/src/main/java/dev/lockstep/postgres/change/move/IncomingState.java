package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.common.Json;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableIndexes;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.checkpoint.CheckpointRow;
import dev.lockstep.postgres.change.cutover.SwapRehearsal;
import dev.lockstep.postgres.change.plan.DependencyTable;
import dev.lockstep.postgres.definition.DeparsedSql;
import dev.lockstep.postgres.state.CatalogRecords;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The durable state of a target, in the namespace that also holds its incoming partitions. Every
 * method runs in the caller's transaction.
 *
 * @param layout has that namespace as its shadow and work namespace
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record IncomingState(TableLayout layout) {
  private static final int FORMAT_VERSION = 1;

  private static final String CREATE_TABLES =
      """
      CREATE TABLE %s (format_version integer, template json, voted boolean);
      CREATE TABLE %s (partition_id bigint, phase text, start_block bigint, incarnation text)
      """;

  /** PostgreSQL numbers a truncated index name only against those of its own namespace. */
  private static final String RENAME_DUPLICATE_INDEXES =
      """
      DECLARE duplicate record; new_name text;
      BEGIN
        FOR duplicate IN SELECT indexrelid, relname FROM pg_index JOIN pg_class ON oid = indexrelid
          WHERE indrelid = %1$s::regclass AND to_regclass(format('%%I.%%I', %2$s, relname)) IS NOT NULL
        LOOP
          SELECT candidate INTO new_name
          FROM generate_series(1, 9999) number, concat(substr(('1234' || duplicate.relname)::name, 5), number) candidate
          WHERE NOT EXISTS (SELECT FROM pg_class WHERE relname = candidate::name) LIMIT 1;
          EXECUTE format('ALTER INDEX %%s RENAME TO %%I', duplicate.indexrelid::regclass, new_name);
        END LOOP;
      END
      """;

  void createObjects(Connection connection, ChangePlan plan, List<Move> moves) throws SQLException {
    MoveTemplate template = MoveTemplate.createTables(connection, layout, plan, moves);
    Jdbc.execute(connection, CREATE_TABLES.formatted(getChangeTable(), getCheckpointTable()));
    Jdbc.update(
        connection,
        "INSERT INTO " + getChangeTable() + " VALUES (?, ?::json, false)",
        FORMAT_VERSION,
        Json.toText(template));
    for (Move move : moves) {
      Jdbc.update(
          connection, "INSERT INTO " + getCheckpointTable() + " VALUES (?)", move.newPartitionId());
      getRow(move).writeCheckpoint(connection, BuildCheckpoint.INITIAL);
    }
  }

  /** Frees the space of a cancelled move, whose build has stopped. */
  void dropPartition(Connection connection, Move move) throws SQLException {
    Jdbc.execute(
        connection, WriterLocks.SET_LONG_LOCK_TIMEOUT + "; DROP TABLE IF EXISTS " + getTable(move));
  }

  MoveTemplate readTemplate(Connection connection) throws SQLException {
    return Jdbc.queryOptional(
            connection,
            "SELECT template FROM " + getChangeTable() + " WHERE format_version = ?",
            row -> Json.fromText(row.getString(1), MoveTemplate.class),
            FORMAT_VERSION)
        .orElseThrow(
            () ->
                SqlFailures.createRefusal(
                    getChangeTable() + " does not have format version " + FORMAT_VERSION));
  }

  CheckpointRow getRow(Move move) {
    return new CheckpointRow(getCheckpointTable(), "partition_id = " + move.newPartitionId());
  }

  /**
   * Empties a partition for a new copy, unless the shard has voted: its source may then be gone.
   */
  void resetPartition(Connection connection, Move move) throws SQLException {
    if (!Jdbc.queryOne(
        connection,
        "SELECT voted FROM " + getChangeTable() + " FOR SHARE",
        row -> row.getBoolean(1))) {
      TableIndexes.truncateAndDropIndexes(connection, getTable(move));
      getRow(move).writeCheckpoint(connection, BuildCheckpoint.INITIAL);
    }
  }

  /** Throws 55000 unless every partition is READY. Afterwards no new autovacuum delays the swap. */
  void recordVote(Connection connection, List<Move> moves) throws SQLException {
    setVoted(connection, moves, true);
    List<Long> readyIds =
        Jdbc.queryList(
            connection,
            "SELECT partition_id FROM " + getCheckpointTable() + " WHERE phase = 'READY'",
            row -> row.getLong(1));
    if (!moves.stream().map(Move::newPartitionId).allMatch(readyIds::contains)) {
      throw new SQLException(
          "an incoming partition is not ready", SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  void setVoted(Connection connection, List<Move> moves, boolean voted) throws SQLException {
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    Jdbc.update(connection, "UPDATE " + getChangeTable() + " SET voted = ?", voted);
    for (Move move : moves) {
      Jdbc.execute(connection, buildAutovacuumSetting(move, !voted));
    }
  }

  String buildAutovacuumSetting(Move move, boolean enabled) {
    return "ALTER TABLE %s SET (autovacuum_enabled = %s)".formatted(getTable(move), enabled);
  }

  /**
   * Throws 0A000 unless the swap can attach the partitions. It has no effect, and blocks no client.
   *
   * @param changeLayout that of the local change
   */
  void rehearseAttachment(
      Connection connection, List<Move> moves, ChangePlan plan, TableLayout changeLayout)
      throws SQLException {
    Jdbc.execute(connection, "SAVEPOINT attachment_rehearsal");
    try {
      String parentNamespace = changeLayout.liveNamespace();
      if (!plan.statements().isEmpty() && plan.strategy() == Strategy.COPY) {
        parentNamespace = changeLayout.shadowNamespace();
      } else if (!plan.statements().isEmpty()) {
        // No table has the result of an in-place change before its swap.
        parentNamespace = changeLayout.withScratchNamespace().shadowNamespace();
        new DependencyTable(changeLayout, plan, parentNamespace).createTable(connection);
      }
      new IncomingState(layout.withLiveNamespace(parentNamespace)).attachTables(connection, moves);
    } catch (SQLException failure) {
      throw SqlFailures.isTransient(failure)
          ? failure
          : SwapRehearsal.createRefusal(layout, failure);
    }
    Jdbc.execute(connection, "ROLLBACK TO attachment_rehearsal; RELEASE attachment_rehearsal");
  }

  /** Attaches the partitions to the live table, which must have the new schema. It reads no row. */
  void attachPartitions(Connection connection, List<Move> moves, long tableId) throws SQLException {
    for (Move move : moves) {
      CatalogRecords.insertPartition(connection, tableId, move.getMovedPartition());
    }
    attachTables(connection, moves);
  }

  private void attachTables(Connection connection, List<Move> moves) throws SQLException {
    MoveTemplate template = readTemplate(connection);
    List<String> unvalidatedConstraints =
        Jdbc.queryList(
            connection,
            "SELECT format('%I %s', conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE"
                + " conrelid = ?::regclass AND NOT convalidated",
            row -> DeparsedSql.preserveTree(row.getString(1)),
            layout.getLiveTable());
    List<String> statements = new ArrayList<>();
    for (Move move : moves) {
      String alterTable = "ALTER TABLE " + getTable(move);
      unvalidatedConstraints.forEach(
          constraint -> statements.add(alterTable + " ADD CONSTRAINT " + constraint));
      statements.add(
          "DO "
              + quoteLiteral(
                  RENAME_DUPLICATE_INDEXES.formatted(
                      quoteLiteral(getTable(move)), quoteLiteral(layout.liveNamespace()))));
      // SET SCHEMA fails if the truncated name of the array type is in use; RENAME selects another.
      String temporaryName = layout.getTemporaryName("partition");
      statements.add(
          "%s RENAME TO %s; ALTER TABLE %s SET SCHEMA %s; ALTER TABLE %s RENAME TO %s"
              .formatted(
                  alterTable,
                  quoteIdentifier(temporaryName),
                  layout.qualifyShadow(temporaryName),
                  quoteIdentifier(layout.liveNamespace()),
                  layout.qualifyLive(temporaryName),
                  quoteIdentifier(move.partition().name())));
      statements.addAll(
          template
              .getPartition(move)
              .buildAttachStatements(
                  layout.getLiveTable(), layout.qualifyLive(move.partition().name())));
    }
    VerbatimSql.executeAll(connection, statements);
  }

  /** Returns the quoted, qualified name of a partition before the swap. */
  String getTable(Move move) {
    return layout.qualifyShadow(move.partition().name());
  }

  private String getChangeTable() {
    return layout.qualifyWork(layout.getTemporaryName("change"));
  }

  private String getCheckpointTable() {
    return layout.qualifyWork(layout.getTemporaryName("checkpoints"));
  }
}
