package dev.lockstep.postgres.change.copy;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Builds the triggers that follow client writes to a live partition.
 *
 * <p>A partition has one trigger function. Replacing its body, which requires no table lock, moves
 * it from logging keys to mirroring rows, and finally to doing nothing or to refusing writes.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
final class CaptureTriggers {
  /** The log column that holds an entry's effect on the partition's row count: 1, 0 or -1. */
  static final String DELTA = "lockstep_row_count_delta";

  /** The log column that holds the ctid of the row version that the write created, if any. */
  static final String LOCATION = "lockstep_row_location";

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
        ELSIF pg_catalog.record_image_eq(ROW(%2$s), ROW(%3$s)) THEN
          INSERT INTO %1$s VALUES (%2$s, 0, NEW.ctid);
        ELSE
          INSERT INTO %1$s VALUES (%2$s, -1, NULL), (%3$s, 1, NEW.ctid);
        END IF;
        RETURN NULL;
      END
      """;

  /** A writer whose snapshot predates Prepare may not see the shadow copy of a row that it sees. */
  private static final String MIRROR_BODY =
      """
      #variable_conflict use_column
      DECLARE
        lockstep_deleted_count bigint;
      BEGIN
        IF TG_OP = 'TRUNCATE' THEN
          %3$s
        END IF;
        IF TG_OP <> 'INSERT' THEN
          %1$s;
          GET DIAGNOSTICS lockstep_deleted_count = ROW_COUNT;
          IF lockstep_deleted_count <> 1 THEN
            %4$s
          END IF;
        END IF;
        IF TG_OP <> 'DELETE' THEN
          %5$s
          %2$s;
        END IF;
        RETURN NULL;
      END
      """;

  /**
   * Each row is mirrored by its own statement. An immediate check of a deferrable constraint would
   * therefore see only a part of the client's statement.
   */
  private static final String DEFER_CONSTRAINTS =
      """
      EXECUTE (SELECT coalesce(string_agg(
          format('SET CONSTRAINTS %%s.%%I DEFERRED', connamespace::regnamespace, conname), ';'), '')
        FROM pg_catalog.pg_constraint WHERE conrelid = %s::regclass AND condeferrable);
      """;

  private static final String QUERY_HAS_DEFERRABLE_CONSTRAINT =
      "SELECT EXISTS (SELECT FROM pg_constraint WHERE connamespace = ?::regnamespace AND"
          + " condeferrable)";

  private static final String REFUSE_TRUNCATE =
      "RAISE EXCEPTION 'cannot truncate \"%\" during a schema change', TG_TABLE_NAME USING ERRCODE"
          + " = '55006';";
  private static final String RAISE_SERIALIZATION_FAILURE =
      "RAISE EXCEPTION 'could not serialize access due to a concurrent schema change' USING ERRCODE"
          + " = '40001';";

  private CaptureTriggers() {}

  /** Returns the statements that create the log and the logging function. They block no client. */
  static List<String> buildLogStatements(PartitionTables partition, RowMapping mapping) {
    return List.of(
        """
        CREATE TABLE %s WITH (autovacuum_enabled = false) AS
        SELECT %s, 0 AS %s, ctid AS %s FROM %s WITH NO DATA
        """
            .formatted(
                partition.getLogTable(),
                Sql.joinIdentifiers(mapping.loggedColumns()),
                DELTA,
                LOCATION,
                partition.getLiveTable()),
        buildLogFunction(partition, mapping, partition.getLogTable()));
  }

  /**
   * Returns the statements that start the capture. They fire under any session_replication_role.
   */
  static List<String> buildTriggerStatements(PartitionTables partition) {
    String rowTrigger = quoteIdentifier(partition.layout().getTemporaryName("rows"));
    String truncateTrigger = quoteIdentifier(partition.layout().getTemporaryName("truncate"));
    String table = partition.getLiveTable();
    String function = partition.getTriggerFunction();
    return List.of(
        "CREATE TRIGGER %s AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION %s()"
            .formatted(rowTrigger, table, function),
        "CREATE TRIGGER %s BEFORE TRUNCATE ON %s EXECUTE FUNCTION %s()"
            .formatted(truncateTrigger, table, function),
        "ALTER TABLE %s ENABLE ALWAYS TRIGGER %s, ENABLE ALWAYS TRIGGER %s"
            .formatted(table, rowTrigger, truncateTrigger));
  }

  static String buildLogFunction(PartitionTables partition, RowMapping mapping, String logSegment) {
    return buildFunction(
        partition.getTriggerFunction(),
        "SECURITY DEFINER",
        LOG_BODY.formatted(
            logSegment, listFields("OLD", mapping), listFields("NEW", mapping), REFUSE_TRUNCATE));
  }

  /** Returns the statements that make the triggers of {@code partitions} mirror each write. */
  static List<String> buildMirrorFunctions(
      Connection connection,
      TableLayout layout,
      RowMapping mapping,
      List<PartitionTables> partitions)
      throws SQLException {
    String keyMatch = new NameBinder(connection, layout).bindKeyMatch(mapping);
    // Direct DDL can give an adopted table such a constraint later.
    boolean defersConstraints =
        layout.sharesNamespace()
            || Jdbc.queryOne(
                connection,
                QUERY_HAS_DEFERRABLE_CONSTRAINT,
                row -> row.getBoolean(1),
                quoteIdentifier(layout.shadowNamespace()));
    return partitions.stream()
        .map(partition -> buildMirrorFunction(partition, mapping, keyMatch, defersConstraints))
        .toList();
  }

  private static String buildMirrorFunction(
      PartitionTables partition, RowMapping mapping, String keyMatch, boolean defersConstraints) {
    String delete =
        "DELETE FROM %s shadow USING (%s) locator WHERE %s"
            .formatted(
                partition.getShadowTable(), mapping.locator().applyTo("SELECT OLD.*"), keyMatch);
    return buildFunction(
        partition.getTriggerFunction(),
        "SECURITY DEFINER SET enable_seqscan = off SET jit = off "
            + SessionSettings.buildFunctionClauses()
            + (partition.layout().sharesNamespace()
                ? " SET search_path = " + NameBinder.SEARCH_PATH
                : ""),
        MIRROR_BODY.formatted(
            delete,
            mapping.buildInsert(partition.getShadowTable(), "SELECT NEW.*"),
            REFUSE_TRUNCATE,
            RAISE_SERIALIZATION_FAILURE,
            defersConstraints
                ? DEFER_CONSTRAINTS.formatted(quoteLiteral(partition.getShadowTable()))
                : ""));
  }

  /** Makes every trigger of the change do nothing. */
  static void disableFunctions(Connection connection, TableLayout layout) throws SQLException {
    replaceFunctions(connection, layout, "BEGIN RETURN NULL; END");
  }

  /**
   * Makes every trigger of the change refuse writes, so that none can reach only a retired table.
   */
  static void retireFunctions(Connection connection, TableLayout layout) throws SQLException {
    replaceFunctions(connection, layout, "BEGIN " + RAISE_SERIALIZATION_FAILURE + " END");
  }

  /** Returns the qualified names of the change's trigger functions. */
  static List<String> readFunctions(Connection connection, TableLayout layout) throws SQLException {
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
            .map(function -> buildFunction(function, "", body))
            .toList());
  }

  private static String buildFunction(String function, String clauses, String body) {
    return "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql %s AS %s"
        .formatted(function, clauses, quoteLiteral(body));
  }

  private static String listFields(String row, RowMapping mapping) {
    return mapping.loggedColumns().stream()
        .map(column -> row + "." + quoteIdentifier(column))
        .collect(joining(", "));
  }
}
