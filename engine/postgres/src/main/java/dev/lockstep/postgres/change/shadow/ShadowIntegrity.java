package dev.lockstep.postgres.change.shadow;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.ShadowGuard;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Checks that a finished shadow can replace the live table without the loss of a row. Every method
 * runs in the caller's transaction.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public record ShadowIntegrity(TableLayout layout) {
  /** The shadow may lack rows or partitions of the live table. */
  public static final class DamagedShadowException extends SQLException {
    private static final long serialVersionUID = 1;

    public DamagedShadowException(String problem, List<String> tableNames) {
      super(problem + ": " + String.join(", ", tableNames), SqlState.DATA_CORRUPTED);
    }
  }

  /** The fingerprints prove that the checkpoints are those of the live partitions. */
  private static final String QUERY_INCOMPLETE_PARTITIONS =
      """
      WITH shadow AS (
        SELECT relname::text AS name, pg_get_expr(relpartbound, 0) AS bound,
          NOT inhdetachpending AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = inhrelid AND NOT indisvalid) AS is_usable
        FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent = ?::regclass),
      live AS (
        SELECT name, phase, (SELECT pg_get_expr(relpartbound, 0) FROM pg_class WHERE oid = partition_oid::oid) AS bound
        FROM {checkpoints})
      SELECT name FROM live FULL JOIN shadow USING (name)
      WHERE (phase = 'READY' AND is_usable AND live.bound = shadow.bound) IS NOT TRUE ORDER BY name LIMIT 10
      """;

  private static final String INDEX_TABLE = "function_indexes";

  private static final String QUERY_FUNCTION_INDEXES =
      """
      SELECT indrelid, indexrelid, relname, relfilenode
      FROM pg_partition_tree(%s::regclass) JOIN pg_index ON indrelid = relid JOIN pg_class c ON c.oid = indexrelid
      WHERE indisvalid AND EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid
        AND refclassid = ANY ('{pg_proc,pg_operator}'::regclass[]))
      """;

  /** REINDEX CONCURRENTLY keeps only the name of an index. */
  private static final String QUERY_REBUILT_INDEXES =
      """
      SELECT live.relname FROM %s stored JOIN (%s) live USING (indrelid)
      WHERE (live.indexrelid = stored.indexrelid OR live.relname = stored.relname) AND live.relfilenode <> stored.relfilenode
      ORDER BY 1 LIMIT 10
      """;

  /**
   * Records the files of an adopted table's indexes that call a user-defined function. A direct
   * client rebuilds them after it replaces the function, which leaves the shadow's outdated.
   */
  void recordFunctionIndexes(Connection connection) throws SQLException {
    if (layout.sharesNamespace()) {
      VerbatimSql.executeAll(
          connection,
          List.of("CREATE TABLE " + layout.qualifyWork(INDEX_TABLE) + " AS " + buildIndexQuery()));
    }
  }

  private String buildIndexQuery() {
    return QUERY_FUNCTION_INDEXES.formatted(Sql.quoteLiteral(layout.getLiveTable()));
  }

  /**
   * Throws XX001 unless the shadow has a verified, unaltered and attached copy of each partition,
   * with valid indexes.
   */
  public void checkShadow(Connection connection) throws SQLException {
    // Format version 1 has no signatures.
    if (new Checkpoints(layout).readFormatVersion(connection) > 1) {
      checkEmpty(
          "a session outside Lockstep altered the verified copies of these tables",
          new ShadowGuard(layout).findAlteredTables(connection));
    }
    String indexTable = layout.qualifyWork(INDEX_TABLE);
    // A copy that release 0.2.0 began has no such table.
    if (layout.sharesNamespace()
        && Jdbc.queryOne(
            connection,
            "SELECT to_regclass(?) IS NOT NULL",
            row -> row.getBoolean(1),
            indexTable)) {
      checkEmpty(
          "a session outside Lockstep rebuilt these indexes, whose function it may have replaced",
          VerbatimSql.queryList(
              connection,
              QUERY_REBUILT_INDEXES.formatted(indexTable, buildIndexQuery()),
              row -> row.getString(1)));
    }
    checkEmpty(
        "the copies of these partitions are unfinished or not attached",
        Jdbc.queryList(
            connection,
            QUERY_INCOMPLETE_PARTITIONS.replace("{checkpoints}", layout.qualifyWork("partitions")),
            row -> row.getString(1),
            layout.getShadowTable()));
  }

  /**
   * Also checks the capture, and excludes DDL on the shadow until the transaction ends. The caller
   * must exclude DDL on the live table.
   */
  public void lockAndCheckShadow(Connection connection) throws SQLException {
    Jdbc.execute(connection, "LOCK TABLE " + layout.getShadowTable() + " IN ROW EXCLUSIVE MODE");
    checkEmpty(
        "a session outside Lockstep modified the capture triggers of these tables",
        CaptureTriggers.findModifiedCaptures(connection, layout));
    checkShadow(connection);
  }

  private static void checkEmpty(String problem, List<String> tableNames) throws SQLException {
    if (!tableNames.isEmpty()) {
      throw new DamagedShadowException(problem, tableNames);
    }
  }
}
