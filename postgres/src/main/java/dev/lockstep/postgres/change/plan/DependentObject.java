package dev.lockstep.postgres.change.plan;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A view, trigger or statistics object that a direct client created on an adopted table during a
 * copy, and that the swap can define again on the new table.
 *
 * @param description the result of pg_describe_object
 * @param script defines the object after the tables are exchanged; empty for an inherited trigger
 */
public record DependentObject(String description, String script) {
  /** An object qualifies only if its columns keep their names and types in the shadow. */
  private static final String QUERY =
      """
      WITH dependent AS MATERIALIZED (
        SELECT classid, objid, EXISTS (
          SELECT FROM pg_description WHERE objoid = objid AND classoid = classid) AS has_comment
        FROM to_regclass(?) shadow, pg_depend
        WHERE refclassid = 'pg_class'::regclass
          AND refobjid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass)))
          AND classid = ANY ('{pg_rewrite,pg_trigger,pg_statistic_ext}'::regclass[])
        GROUP BY 1, 2 HAVING bool_and(shadow IS NULL OR refobjsubid = 0 OR EXISTS (
          SELECT FROM pg_attribute source JOIN pg_attribute target USING (attname, atttypid, atttypmod, attcollation)
          WHERE source.attrelid = refobjid AND source.attnum = refobjsubid AND target.attrelid = shadow)))
      SELECT pg_describe_object(classid, objid, 0), script FROM dependent, LATERAL (
        SELECT format('CREATE OR REPLACE VIEW %s %s AS %s', ev_class::regclass,
          'WITH (' || array_to_string(reloptions, ', ') || ')', pg_get_viewdef(ev_class))
        FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
        WHERE (r.tableoid, r.oid) = (classid, objid) AND ev_type = '1' AND relkind = 'v' AND relpersistence = 'p'
          AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'CREATE')
        UNION ALL SELECT CASE tgparentid WHEN 0 THEN pg_get_triggerdef(oid) ELSE '' END FROM pg_trigger
        WHERE (tableoid, oid) = (classid, objid) AND tgenabled = 'O' AND tgconstraint = 0 AND tgname !~ ?
          AND NOT has_comment AND has_function_privilege(tgfoid, 'EXECUTE')
        UNION ALL SELECT format('DROP STATISTICS %1$s.%2$I; %3$s; ALTER STATISTICS %1$s.%2$I OWNER TO %4$s',
          stxnamespace::regnamespace, stxname, pg_get_statisticsobjdef(oid), stxowner::regrole)
        FROM pg_statistic_ext
        WHERE (tableoid, oid) = (classid, objid) AND coalesce(stxstattarget, -1) = -1 AND NOT has_comment
          AND pg_has_role(stxowner, 'USAGE') AND has_schema_privilege(stxowner, stxnamespace, 'CREATE')) object(script)
      ORDER BY objid
      """;

  /** Reads the objects that depend on the live hierarchy of {@code layout}, if it is adopted. */
  public static List<DependentObject> readObjects(Connection connection, TableLayout layout)
      throws SQLException {
    return layout.sharesNamespace()
        ? Jdbc.queryList(
            connection,
            QUERY,
            row -> new DependentObject(row.getString(1), row.getString(2)),
            layout.getShadowTable(),
            layout.getLiveTable(),
            TableLayout.TEMPORARY_NAME_PATTERN)
        : List.of();
  }
}
