package dev.lockstep.postgres.change.capture;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Builds the triggers that follow client writes to a live partition.
 *
 * <p>A partition has one trigger function. Replacing its body, which requires no table lock, moves
 * it from logging keys to {@linkplain MirrorFunctions mirroring rows}, or to doing nothing.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public record CaptureTriggers(List<String> loggedColumns) {
  /**
   * The log column that holds an entry's effect on the partition's row count: 1, 0 or -1. It is
   * null instead of 0 for an update that changed no out-of-line value.
   */
  public static final String DELTA = "lockstep_row_count_delta";

  /** The log column that holds the ctid of the row version that the write created, if any. */
  public static final String LOCATION = "lockstep_row_location";

  /** Every name is qualified, because a SET search_path clause would slow each client write. */
  private static final String LOG_BODY =
      """
      BEGIN
        IF TG_OP OPERATOR(pg_catalog.=) 'INSERT' THEN
          INSERT INTO %1$s VALUES (%3$s, 1, NEW.ctid);
        ELSIF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
          INSERT INTO %1$s VALUES (%2$s, -1, NULL);
        ELSIF TG_OP OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
          %4$s
        ELSIF %5$s THEN
          INSERT INTO %1$s VALUES (%2$s, CASE WHEN %6$s THEN NULL ELSE 0 END, NEW.ctid);
        ELSE
          INSERT INTO %1$s VALUES (%2$s, -1, NULL), (%3$s, 1, NEW.ctid);
        END IF;
        RETURN NULL;
      END
      """;

  /**
   * Comparing OLD and NEW would read each large value twice. But a new row version can point only
   * to values that its own transaction stored or that the same column had before, and the backend
   * counts its inserts into the TOAST table. The count can include its earlier transactions.
   */
  private static final String TOAST_UNCHANGED =
      """
      (pg_catalog.pg_stat_get_xact_tuples_inserted(%d::pg_catalog.oid) OPERATOR(pg_catalog.=) 0
        AND pg_catalog.current_setting('track_counts') OPERATOR(pg_catalog.=) 'on')
      """;

  /**
   * Any DDL on a trigger replaces its catalog row, so an unmodified one has the xmin of the log's
   * row type. A capture of format version 1 has neither a watermark nor a trigger for inserts.
   */
  private static final String QUERY_MODIFIED_CAPTURES =
      """
      SELECT (SELECT relname FROM pg_class WHERE oid = inhrelid) FROM pg_inherits, LATERAL (
        SELECT xmin, typnamespace FROM pg_type
        WHERE typname = ('log_' || inhrelid)::name AND typnamespace = ?::regnamespace OFFSET 0) log
      WHERE inhparent = ?::regclass
        AND (SELECT count(*) FROM pg_trigger WHERE tgrelid = inhrelid AND xmin = log.xmin AND tgname = ANY (?::name[]))
          < (SELECT 2 + count(*) FROM pg_class
             WHERE relname = ('watermark_' || inhrelid)::name AND relnamespace = typnamespace)
      """;

  public static final String EMPTY_BODY = "BEGIN RETURN NULL; END";

  static final String REFUSE_TRUNCATE =
      "RAISE EXCEPTION 'cannot truncate \"%\" during a schema change', TG_TABLE_NAME USING ERRCODE"
          + " = '55006';";
  static final String RAISE_SERIALIZATION_FAILURE =
      "RAISE EXCEPTION 'could not serialize access due to a concurrent schema change' USING ERRCODE"
          + " = '40001';";

  /** Creates the log, the watermark and the logging function. It blocks no client. */
  public void createLog(Connection connection, PartitionTables partition) throws SQLException {
    Jdbc.execute(
        connection,
        """
        CREATE TABLE %s WITH (autovacuum_enabled = false) AS
        SELECT %s, 0 AS %s, ctid AS %s FROM %s WITH NO DATA
        """
            .formatted(
                partition.getLogTable(),
                Sql.joinIdentifiers(loggedColumns),
                DELTA,
                LOCATION,
                partition.getLiveTable()));
    new Watermark(partition).createSequence(connection);
    startLogging(connection, partition, partition.getLogTable());
  }

  /**
   * Returns the statements that start the capture, which must run in the same subtransaction as
   * {@link #createLog}. The triggers fire under any session_replication_role.
   */
  public static List<String> buildTriggerStatements(PartitionTables partition) {
    String rowTrigger = quoteIdentifier(partition.layout().getTemporaryName("rows"));
    String insertTrigger = quoteIdentifier(partition.layout().getTemporaryName("inserts"));
    String truncateTrigger = quoteIdentifier(partition.layout().getTemporaryName("truncate"));
    String table = partition.getLiveTable();
    String function = partition.getTriggerFunction();
    return List.of(
        "CREATE TRIGGER %s AFTER INSERT ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s()"
            .formatted(
                insertTrigger, table, new Watermark(partition).buildTriggerCondition(), function),
        "CREATE TRIGGER %s AFTER UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION %s()"
            .formatted(rowTrigger, table, function),
        "CREATE TRIGGER %s BEFORE TRUNCATE ON %s EXECUTE FUNCTION %s()"
            .formatted(truncateTrigger, table, function),
        "ALTER TABLE %s ENABLE ALWAYS TRIGGER %s, ENABLE ALWAYS TRIGGER %s, ENABLE ALWAYS TRIGGER %s"
            .formatted(table, insertTrigger, rowTrigger, truncateTrigger));
  }

  /**
   * Returns the names of the live partitions whose triggers were dropped, disabled or otherwise
   * altered at any time, so that writes can have bypassed the capture.
   */
  public static List<String> findModifiedCaptures(Connection connection, TableLayout layout)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_MODIFIED_CAPTURES,
        row -> row.getString(1),
        quoteIdentifier(layout.workNamespace()),
        layout.getLiveTable(),
        Stream.of("rows", "inserts", "truncate")
            .map(layout::getTemporaryName)
            .toArray(String[]::new));
  }

  /** Makes the triggers of {@code partition} write to {@code logSegment}. */
  public void startLogging(Connection connection, PartitionTables partition, String logSegment)
      throws SQLException {
    partition.enableRowSecurity(connection, logSegment);
    Jdbc.execute(
        connection,
        buildFunction(
            partition.getTriggerFunction(),
            "SECURITY DEFINER",
            LOG_BODY.formatted(
                logSegment,
                listFields("OLD"),
                listFields("NEW"),
                REFUSE_TRUNCATE,
                buildSameKeyCondition(),
                buildToastUnchangedCondition(connection, partition))));
  }

  /** Returns a condition, for a trigger, that an update changed none of the logged columns. */
  String buildSameKeyCondition() {
    return "pg_catalog.record_image_eq(ROW(%s), ROW(%s))"
        .formatted(listFields("OLD"), listFields("NEW"));
  }

  /**
   * Returns a condition, for a trigger, which implies that an update stored no out-of-line value.
   */
  static String buildToastUnchangedCondition(Connection connection, PartitionTables partition)
      throws SQLException {
    long toastOid =
        Jdbc.queryOne(
            connection,
            "SELECT reltoastrelid FROM pg_class WHERE oid = ?::regclass",
            row -> row.getLong(1),
            partition.getLiveTable());
    return toastOid == 0 ? "false" : TOAST_UNCHANGED.formatted(toastOid);
  }

  /** Makes every trigger of the change do nothing. */
  public static void disableFunctions(Connection connection, TableLayout layout)
      throws SQLException {
    replaceFunctions(connection, layout, EMPTY_BODY);
  }

  /** Makes the triggers of a change of format version 1 refuse writes, one partition at a time. */
  static void retireFunctions(Connection connection, TableLayout layout) throws SQLException {
    replaceFunctions(connection, layout, "BEGIN " + RAISE_SERIALIZATION_FAILURE + " END");
  }

  /** Returns the qualified names of the change's functions. */
  public static List<String> readFunctions(Connection connection, TableLayout layout)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        """
        SELECT objid::regproc::text FROM pg_depend
        WHERE refclassid = 'pg_namespace'::regclass AND refobjid = ?::regnamespace
          AND classid = 'pg_proc'::regclass
        """,
        row -> row.getString(1),
        quoteIdentifier(layout.workNamespace()));
  }

  private static void replaceFunctions(Connection connection, TableLayout layout, String body)
      throws SQLException {
    VerbatimSql.executeAll(
        connection,
        readFunctions(connection, layout).stream()
            .filter(function -> function.contains("." + PartitionTables.FUNCTION_PREFIX))
            .map(function -> buildFunction(function, "", body))
            .toList());
  }

  public static String buildFunction(String function, String clauses, String body) {
    return "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql %s AS %s"
        .formatted(function, clauses, quoteLiteral(body));
  }

  private String listFields(String row) {
    return loggedColumns.stream()
        .map(column -> row + "." + quoteIdentifier(column))
        .collect(joining(", "));
  }
}
