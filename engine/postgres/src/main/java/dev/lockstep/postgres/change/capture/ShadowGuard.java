package dev.lockstep.postgres.change.capture;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Protects a shadow between its verification and the swap. A statement trigger refuses every write
 * that comes from neither the change's connections nor its mirror. DDL can bypass a trigger, so a
 * signature of the catalog rows is stored with it, and the vote and the swap compare that. Every
 * method runs in the caller's transaction.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public record ShadowGuard(TableLayout layout) {
  /** Bounds the work of the swap. The cleanup drops the remaining triggers. */
  private static final int MAX_SWAP_REMOVAL_COUNT = 32;

  private static final String GUARD_BODY =
      """
      BEGIN
        IF CURRENT_USER OPERATOR(pg_catalog.<>) %s OR pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.=) 1
            AND pg_catalog.current_setting('application_name') OPERATOR(pg_catalog.<>) %s THEN
          RAISE EXCEPTION 'cannot write to "%%"."%%": it is the verified copy of a schema change',
            TG_TABLE_SCHEMA, TG_TABLE_NAME USING ERRCODE = '55006';
        END IF;
        RETURN NULL;
      END
      """;

  /** Changes if the trigger or its function is altered, or the table rewritten or detached. */
  private static final String SIGNATURE =
      """
      (SELECT concat_ws(' ', t.xmin, (SELECT xmin FROM pg_proc WHERE oid = tgfoid), relfilenode, relnatts,
         (SELECT xmin FROM pg_inherits WHERE inhrelid = tgrelid),
         ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = tgrelid AND attnum > 0 ORDER BY attnum))
       FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid
       WHERE tgrelid = to_regclass(format('%%I.%%I', %s, %s)) AND tgname = %s)
      """;

  /** Skips a table that a vacuum or a direct reader has locked. */
  private static final String REMOVE_TRIGGERS =
      """
      DECLARE
        shadow_table text;
      BEGIN
        FOR shadow_table IN SELECT %1$s UNION ALL (SELECT format('%%I.%%I', %2$s, name) FROM %3$s
            ORDER BY mirror_order DESC LIMIT %4$d) LOOP
          BEGIN
            EXECUTE format('LOCK TABLE ONLY %%1$s NOWAIT; DROP TRIGGER IF EXISTS %%2$I ON %%1$s', shadow_table, %5$s);
          EXCEPTION WHEN lock_not_available THEN
          END;
        END LOOP;
      END
      """;

  /** Creates the trigger function, and guards the statements that name the parent. */
  void guardParent(Connection connection) throws SQLException {
    String user = Jdbc.queryOne(connection, "SELECT CURRENT_USER", row -> row.getString(1));
    VerbatimSql.executeAll(
        connection,
        List.of(
            CaptureTriggers.buildFunction(
                getFunction(),
                "",
                GUARD_BODY.formatted(quoteLiteral(user), quoteLiteral(layout.workNamespace()))),
            buildTrigger(layout.getShadowTable()),
            "UPDATE %s SET shadow_signature = %s"
                .formatted(
                    layout.qualifyWork("change"),
                    buildSignature(quoteLiteral(layout.tableName())))));
  }

  /** Excludes other writers until {@link #guardPartitions}. It must precede the snapshot. */
  public static void lockPartition(Connection connection, PartitionTables partition)
      throws SQLException {
    Jdbc.execute(
        connection, "LOCK TABLE " + partition.getShadowTable() + " IN SHARE ROW EXCLUSIVE MODE");
  }

  /** Guards {@code partitions}, whose checkpoints must exist. */
  public void guardPartitions(Connection connection, List<PartitionTables> partitions)
      throws SQLException {
    // ALTER TABLE refuses a table on which the caller's writes have left deferred checks.
    Jdbc.execute(connection, "SET CONSTRAINTS ALL IMMEDIATE");
    VerbatimSql.executeAll(
        connection,
        partitions.stream().map(partition -> buildTrigger(partition.getShadowTable())).toList());
    Jdbc.update(
        connection,
        "UPDATE %s SET shadow_signature = %s WHERE partition_oid = ANY (?)"
            .formatted(layout.qualifyWork("partitions"), buildSignature("name")),
        (Object) partitions.stream().mapToLong(PartitionTables::oid).toArray());
  }

  /** Returns up to ten guarded tables whose rows DDL outside the change may have altered. */
  public List<String> findAlteredTables(Connection connection) throws SQLException {
    return VerbatimSql.queryList(
        connection,
        """
        SELECT name FROM (SELECT name, shadow_signature FROM %s UNION ALL SELECT %s, shadow_signature FROM %s) guarded
        WHERE shadow_signature <> coalesce(%s, '') ORDER BY 1 LIMIT 10
        """
            .formatted(
                layout.qualifyWork("partitions"),
                quoteLiteral(layout.tableName()),
                layout.qualifyWork("change"),
                buildSignature("name")),
        row -> row.getString(1));
  }

  /**
   * Permits all writes. The swap calls it under its lock, where it can drop the triggers of the
   * busiest tables without waiting for their clients.
   */
  void removeGuards(Connection connection) throws SQLException {
    String removal =
        REMOVE_TRIGGERS.formatted(
            quoteLiteral(layout.getShadowTable()),
            quoteLiteral(layout.shadowNamespace()),
            layout.qualifyWork("partitions"),
            MAX_SWAP_REMOVAL_COUNT,
            quoteLiteral(getTriggerName()));
    VerbatimSql.executeAll(
        connection,
        List.of(
            CaptureTriggers.buildFunction(getFunction(), "", CaptureTriggers.EMPTY_BODY),
            "DO " + quoteLiteral(removal)));
  }

  private String buildTrigger(String table) {
    return buildTrigger(layout, table, getFunction());
  }

  /** Returns the statements that make {@code function} guard the writes to {@code table}. */
  public static String buildTrigger(TableLayout layout, String table, String function) {
    return """
    CREATE OR REPLACE TRIGGER %1$s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %2$s EXECUTE FUNCTION %3$s();
    ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER %1$s
    """
        .formatted(quoteIdentifier(new ShadowGuard(layout).getTriggerName()), table, function);
  }

  private String buildSignature(String nameExpression) {
    return SIGNATURE.formatted(
        quoteLiteral(layout.shadowNamespace()), nameExpression, quoteLiteral(getTriggerName()));
  }

  private String getTriggerName() {
    return layout.getTemporaryName("guard");
  }

  private String getFunction() {
    return layout.qualifyWork("guard_shadow");
  }
}
