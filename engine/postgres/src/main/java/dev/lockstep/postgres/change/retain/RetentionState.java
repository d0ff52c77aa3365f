package dev.lockstep.postgres.change.retain;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.common.Json;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The durable state of a reverse change: tables in its work namespace. Every method runs in the
 * caller's transaction.
 *
 * @param layout that of the reverse change, whose shadow is the retained hierarchy
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record RetentionState(TableLayout layout) {
  /** The last step that took effect. The retained change runs the first three. */
  enum Stage {
    /** Its Begin has created the work tables. */
    CREATED,
    /** Its swap has started the capture. */
    CAPTURING,
    /** Its cleanup has disabled the triggers of the retained tables, so the replay may run. */
    REPLAYING,
    SWAPPED,
    ABORTED
  }

  /**
   * A partition whose live table, retained table or both are on this shard.
   *
   * @param liveOid 0 if the live table is on another shard
   */
  record PartitionRecord(String name, long liveOid, boolean hasRetainedTable) {}

  private static final int FORMAT_VERSION = 1;

  private static final String CREATE_TABLES =
      """
      CREATE SCHEMA %s;
      CREATE TABLE %s (format_version integer, stage text, mapping json);
      CREATE TABLE %s (name text PRIMARY KEY, live_oid bigint, has_retained_table boolean,
        applied_positions int8multirange DEFAULT '{}')
      """;

  private static final String RECORD_PARTITIONS =
      """
      WITH partition AS (
        SELECT inhparent, relname::text AS name, oid::bigint FROM pg_inherits JOIN pg_class ON oid = inhrelid)
      INSERT INTO %s SELECT name, coalesce(live.oid, 0), retained.oid IS NOT NULL
      FROM (SELECT * FROM partition WHERE inhparent = ?::regclass) live
        FULL JOIN (SELECT * FROM partition WHERE inhparent = ?::regclass) retained USING (name)
      """;

  void createTables(Connection connection, ReverseMapping mapping) throws SQLException {
    Jdbc.execute(
        connection,
        CREATE_TABLES.formatted(
            quoteIdentifier(layout.workNamespace()), getChangeTable(), getPartitionTable()));
    Jdbc.update(
        connection,
        "INSERT INTO " + getChangeTable() + " VALUES (?, ?, ?::json)",
        FORMAT_VERSION,
        Stage.CREATED.name(),
        Json.toText(mapping));
  }

  ReverseMapping readMapping(Connection connection) throws SQLException {
    return Jdbc.queryOptional(
            connection,
            "SELECT mapping FROM " + getChangeTable() + " WHERE format_version = ?",
            row -> Json.fromText(row.getString(1), ReverseMapping.class),
            FORMAT_VERSION)
        .orElseThrow(
            () ->
                SqlFailures.createRefusal(
                    getChangeTable() + " does not have format version " + FORMAT_VERSION));
  }

  /** Returns the stage, or nothing after the cleanup. */
  Optional<Stage> findStage(Connection connection) throws SQLException {
    return Jdbc.queryOne(
            connection,
            "SELECT to_regclass(?) IS NOT NULL",
            row -> row.getBoolean(1),
            getChangeTable())
        ? Jdbc.queryOptional(
            connection,
            "SELECT stage FROM " + getChangeTable(),
            row -> Stage.valueOf(row.getString(1)))
        : Optional.empty();
  }

  /** Excludes other steps and other DDL on the retained tables. */
  void lockChange(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        WriterLocks.SET_LONG_LOCK_TIMEOUT + "; SELECT FROM " + getChangeTable() + " FOR UPDATE");
  }

  /** Throws 55000 unless the stage is one of {@code expected}. */
  void advanceStage(Connection connection, Set<Stage> expected, Stage next) throws SQLException {
    long rowCount =
        Jdbc.update(
            connection,
            "UPDATE " + getChangeTable() + " SET stage = ? WHERE stage = ANY (?)",
            next.name(),
            expected.stream().map(Stage::name).toArray(String[]::new));
    if (rowCount != 1) {
      throw new SQLException(
          "the stage of %s is not one of %s".formatted(layout.workNamespace(), expected),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  /** Records the partitions of the live and of the retained table. */
  void recordPartitions(Connection connection) throws SQLException {
    Jdbc.update(
        connection,
        RECORD_PARTITIONS.formatted(getPartitionTable()),
        layout.getLiveTable(),
        layout.getShadowTable());
  }

  void addLocalPartition(Connection connection, String name) throws SQLException {
    Jdbc.update(
        connection,
        "INSERT INTO " + getPartitionTable() + " VALUES (?, ?::regclass::bigint, true)",
        name,
        layout.qualifyLive(name));
  }

  /** Waits for a running round of the partition, and prevents later ones. */
  Optional<PartitionRecord> removePartition(Connection connection, String name)
      throws SQLException {
    Optional<PartitionRecord> removed =
        Jdbc.queryOptional(
            connection,
            "DELETE FROM " + getPartitionTable() + " WHERE name = ? RETURNING *",
            RetentionState::mapPartition,
            name);
    Jdbc.update(connection, "DELETE FROM " + getPendingTable() + " WHERE partition_name = ?", name);
    return removed;
  }

  List<PartitionRecord> readPartitions(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection, "SELECT * FROM " + getPartitionTable(), RetentionState::mapPartition);
  }

  /**
   * Excludes other rounds of {@code partition}, and returns the log positions of its last remote
   * round as an int8multirange. Returns nothing if it was dropped.
   */
  Optional<String> lockPartition(Connection connection, PartitionRecord partition)
      throws SQLException {
    return Jdbc.queryOptional(
        connection,
        "SELECT applied_positions FROM "
            + getPartitionTable()
            + " WHERE name = ? AND live_oid = ? FOR UPDATE",
        row -> row.getString(1),
        partition.name(),
        partition.liveOid());
  }

  void recordAppliedPositions(Connection connection, String name, String positions)
      throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE "
            + getPartitionTable()
            + " SET applied_positions = ?::int8multirange WHERE name = ?",
        positions,
        name);
  }

  private static PartitionRecord mapPartition(ResultSet row) throws SQLException {
    return new PartitionRecord(row.getString(1), row.getLong(2), row.getBoolean(3));
  }

  /** Returns the log of the writes to the live partitions of this shard. */
  String getLogTable() {
    return layout.qualifyWork("log");
  }

  String getPositionSequence() {
    return layout.qualifyWork("log_position");
  }

  /** Returns the table of the rows that the retained partitions of this shard lack. */
  String getPendingTable() {
    return layout.qualifyWork("pending_rows");
  }

  String getPartitionTable() {
    return layout.qualifyWork("partitions");
  }

  private String getChangeTable() {
    return layout.qualifyWork("retention");
  }
}
