package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A view, trigger, statistics object, policy, row security setting or publication membership of an
 * adopted table, which the swap can define again on the new table.
 *
 * @param description the result of pg_describe_object
 * @param script defines the object after the tables are exchanged; empty for an inherited trigger
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
public record DependentObject(String description, String script) {
  /** An object qualifies only if its columns keep their types in the shadow. */
  private static final String QUERY =
      """
      WITH mapping AS MATERIALIZED ({mapping}),
      member AS MATERIALIZED (SELECT relid::oid FROM pg_partition_tree(?::regclass)),
      dependent AS MATERIALIZED (
        SELECT classid, objid, EXISTS (
          SELECT FROM pg_description WHERE objoid = objid AND classoid = classid) AS has_comment
        FROM pg_depend
        WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (ARRAY(TABLE member))
          AND classid = ANY ('{pg_rewrite,pg_trigger,pg_statistic_ext,pg_policy,pg_publication_rel}'::regclass[])
        GROUP BY 1, 2 HAVING bool_and(refobjsubid = 0 OR NOT EXISTS (
          SELECT FROM pg_attribute JOIN mapping ON source_name = attname
          WHERE attrelid = refobjid AND attnum = refobjsubid AND NOT keeps_type)))
      SELECT pg_describe_object(classid, objid, 0), script, objid, schemas, callees FROM dependent, LATERAL (
        SELECT string_agg(DISTINCT oprnamespace::regnamespace::text, ', ')
            FILTER (WHERE oprname IN ('=', '<', '<=', '>', '>=') AND oprnamespace <> 'pg_catalog'::regnamespace),
          array_agg(DISTINCT refobjid ORDER BY refobjid)::text
        FROM pg_depend d LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
        WHERE (d.classid, d.objid) = (dependent.classid, dependent.objid)
          AND refclassid = ANY ('{pg_proc,pg_operator}'::regclass[])) binding(schemas, callees), LATERAL (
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
          AND pg_has_role(stxowner, 'USAGE') AND has_schema_privilege(stxowner, stxnamespace, 'CREATE')
        UNION ALL SELECT format('ALTER PUBLICATION %1$I DROP TABLE ONLY %2$I.%3$I; ALTER PUBLICATION %1$I ADD TABLE ONLY %4$s %5$s %6$s',
          pubname, ?::text, relname, prrelid::regclass,
          (SELECT '(' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute
           WHERE attrelid = prrelid AND attnum = ANY (prattrs)),
          'WHERE (' || pg_get_expr(prqual, prrelid) || ')')
        FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid JOIN pg_class c ON c.oid = prrelid
        WHERE (r.tableoid, r.oid) = (classid, objid) AND pg_has_role(pubowner, 'USAGE')
        UNION ALL SELECT concat(
          format('DROP POLICY IF EXISTS %1$s; CREATE POLICY %1$s AS %2$s FOR %3$s TO ', target,
            CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
            CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE'
              WHEN 'd' THEN 'DELETE' WHEN '*' THEN 'ALL' END),
          (SELECT string_agg(coalesce(nullif(role, 0)::regrole::text, 'PUBLIC'), ', ') FROM unnest(polroles) role),
          ' USING (' || pg_get_expr(polqual, polrelid) || ')',
          ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')',
          '; COMMENT ON POLICY ' || target || ' IS ' || quote_literal(obj_description(p.oid, 'pg_policy')))
        FROM pg_policy p JOIN pg_class c ON c.oid = polrelid, format('%I ON %s', polname, polrelid::regclass) target
        WHERE (p.tableoid, p.oid) = (classid, objid) AND pg_has_role(relowner, 'USAGE')) object(script)
      UNION ALL SELECT format('row-level security on table %I', relname),
        format('ALTER TABLE %s %s ROW LEVEL SECURITY, %s ROW LEVEL SECURITY', oid::regclass,
          CASE WHEN relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END,
          CASE WHEN relforcerowsecurity THEN 'FORCE' ELSE 'NO FORCE' END), oid, NULL, NULL
      FROM pg_class WHERE oid = ANY (ARRAY(TABLE member)) AND (relrowsecurity OR relforcerowsecurity)
      ORDER BY objid
      """
          .replace("{mapping}", ColumnMapping.QUERY);

  /** Any role may be able to overload a name in the schemas that were added to the path. */
  private static final String CHECK_CALLEES =
      """
      BEGIN
        IF %2$s::oid[] <> ARRAY(SELECT DISTINCT refobjid FROM pg_depend
            WHERE refclassid = ANY ('{pg_proc,pg_operator}'::regclass[])
              AND classid = ANY ('{pg_rewrite,pg_trigger,pg_statistic_ext,pg_policy,pg_publication_rel}'::regclass[])
              AND pg_describe_object(classid, objid, 0) = %1$s ORDER BY 1) THEN
          RAISE feature_not_supported USING MESSAGE = %1$s || ' would use other functions or operators after a copy';
        END IF;
      END
      """;

  /** The parameters are those of {@link ColumnMapping#QUERY}, and then the shadow again. */
  private static final String QUERY_COLUMN_ACTIONS =
      """
      WITH mapping AS (%s)
      SELECT format('DROP IF EXISTS %%I CASCADE', source_name), 0 FROM mapping WHERE is_dropped
      UNION ALL SELECT format('ADD %%I integer', attname), attnum FROM pg_attribute
      WHERE attrelid = ?::regclass AND attnum > (SELECT count(*) FROM mapping) AND NOT attisdropped
      ORDER BY 2
      """
          .formatted(ColumnMapping.QUERY);

  /** Reads the objects that depend on the live hierarchy of {@code layout}, if it is adopted. */
  public static List<DependentObject> readObjects(Connection connection, TableLayout layout)
      throws SQLException {
    return layout.sharesNamespace()
        ? queryObjects(connection, layout, layout.getShadowTable())
        : List.of();
  }

  /**
   * Like {@link #readObjects}, but deparses queries for the column list of the shadow, because they
   * can refer to columns by position. The live columns must have their new names.
   */
  public static List<DependentObject> readForShadow(Connection connection, TableLayout layout)
      throws SQLException {
    List<DependentObject> objects = readObjects(connection, layout);
    if (objects.stream().noneMatch(object -> object.script().contains(" FROM "))) {
      return objects;
    }
    List<String> actions =
        Jdbc.queryList(
            connection,
            QUERY_COLUMN_ACTIONS,
            row -> row.getString(1),
            layout.getLiveTable(),
            layout.getShadowTable(),
            layout.getShadowTable());
    if (actions.isEmpty()) {
      return objects;
    }
    Jdbc.execute(
        connection,
        "SAVEPOINT new_columns; ALTER TABLE %s %s"
            .formatted(layout.getLiveTable(), String.join(", ", actions)));
    Map<String, DependentObject> deparsed = new HashMap<>();
    queryObjects(connection, layout, null)
        .forEach(object -> deparsed.put(object.description(), object));
    Jdbc.execute(connection, "ROLLBACK TO new_columns; RELEASE new_columns");
    return objects.stream()
        .map(object -> deparsed.getOrDefault(object.description(), object))
        .toList();
  }

  private static List<DependentObject> queryObjects(
      Connection connection, TableLayout layout, @Nullable String shadowTable) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        DependentObject::mapObject,
        layout.getLiveTable(),
        shadowTable,
        layout.getLiveTable(),
        TableLayout.TEMPORARY_NAME_PATTERN,
        layout.retiredNamespace());
  }

  /**
   * CASE x WHEN, NULLIF, IS DISTINCT FROM, JOIN USING and row comparisons cannot name the schema of
   * their operator, so it must be on the search_path.
   */
  private static DependentObject mapObject(ResultSet row) throws SQLException {
    String description = row.getString(1);
    String script = row.getString(2);
    String schemas = row.getString("schemas");
    if (schemas == null || script.isEmpty()) {
      return new DependentObject(description, script);
    }
    String check =
        CHECK_CALLEES.formatted(quoteLiteral(description), quoteLiteral(row.getString("callees")));
    return new DependentObject(
        description,
        "SET LOCAL search_path = pg_catalog, %s, pg_temp; %s; SET LOCAL search_path = %s; DO %s"
            .formatted(schemas, script, ClientSearchPath.CATALOG_PATH, quoteLiteral(check)));
  }
}
