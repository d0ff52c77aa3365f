package dev.lockstep.postgres.change.capture;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.Projection;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;

/**
 * Qualifies the names in the SQL that mirrors an adopted table, so that it runs under {@value
 * #SEARCH_PATH} and no client can overload them. PostgreSQL parses each query as a view and
 * deparses it. Every method runs in the caller's transaction and leaves no object behind.
 */
public record NameBinder(Connection connection, TableLayout layout) {
  static final String SEARCH_PATH = ClientSearchPath.CATALOG_PATH;

  /** Finds routines that shadow objects call and that resolve names by the caller's search_path. */
  private static final String QUERY_UNBOUND_ROUTINES =
      """
      WITH RECURSIVE relation AS (SELECT oid FROM pg_class WHERE relnamespace = ?::regnamespace),
      dependency(classid, objid) AS (
        SELECT tableoid, oid FROM pg_rewrite WHERE ev_class IN (TABLE relation)
        UNION SELECT tableoid, oid FROM pg_constraint WHERE conrelid IN (TABLE relation)
        UNION SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index
          WHERE indrelid IN (TABLE relation)
        UNION SELECT referenced.* FROM dependency parent, LATERAL (
          SELECT refclassid, refobjid FROM pg_depend
          WHERE classid = parent.classid AND objid = parent.objid
            AND refclassid = ANY ('{pg_proc,pg_operator,pg_type}'::regclass[])
          UNION ALL SELECT tableoid, oid FROM pg_constraint
          WHERE parent.classid = 'pg_type'::regclass AND contypid = parent.objid) referenced)
      SELECT p.oid::regprocedure::text
      FROM dependency JOIN pg_proc p ON p.tableoid = classid AND p.oid = objid
        JOIN pg_language l ON l.oid = prolang
      WHERE lanname NOT IN ('c', 'internal') AND prosqlbody IS NULL
        AND NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE setting ^@ 'search_path=')
      ORDER BY 1 LIMIT 10
      """;

  /**
   * Finds operators outside pg_catalog in IS DISTINCT FROM, NULLIF, CASE x WHEN and row
   * comparisons, whose deparsed text cannot name a schema.
   */
  private static final String QUERY_UNBOUND_OPERATORS =
      """
      WITH relation AS (SELECT oid FROM pg_class WHERE relnamespace = ?::regnamespace)
      SELECT DISTINCT o.oid::regoperator::text FROM (
          SELECT ev_action::text FROM pg_rewrite WHERE ev_class IN (TABLE relation)
          UNION SELECT conbin::text FROM pg_constraint WHERE conrelid IN (TABLE relation)
          UNION SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid IN (TABLE relation)) expression(tree),
        regexp_matches(tree, '[{](?:DISTINCT|NULLIF)EXPR :opno ([0-9]+)'
          '|[{]OPEXPR :opno ([0-9]+) (?:[^{}]*[{](?:RELABELTYPE|FUNCEXPR) )*[^{}]*[{]CASETESTEXPR'
          '|[{]ROWCOMPAREEXPR :[a-z]+ [0-9]+ :opnos [(]o ([0-9 ]+)', 'g') id,
        pg_operator o
      WHERE o.oid = ANY (string_to_array(coalesce(id[1], id[2], id[3]), ' ')::oid[])
        AND oprnamespace <> 'pg_catalog'::regnamespace
      """;

  /** Throws 0A000 if a write to the shadow calls a routine that depends on the search_path. */
  public RowMapping bindMapping(RowMapping mapping) throws SQLException {
    if (!layout.sharesNamespace()) {
      return mapping;
    }
    return new RowMapping(
        bindProjection(mapping.row()),
        bindProjection(mapping.locator()),
        bindProjection(mapping.verified()),
        mapping.rowHash(),
        mapping.sourceKey(),
        mapping.loggedColumns(),
        mapping.requiresLocatorIndex());
  }

  private Projection bindProjection(Projection projection) throws SQLException {
    String source = layout.shadowNamespace() + "." + Projection.SOURCE;
    Jdbc.execute(connection, "CREATE VIEW " + source + " AS TABLE " + layout.getLiveTable());
    String query =
        bindQuery(projection.query().replace("FROM " + Projection.SOURCE, "FROM " + source));
    Jdbc.execute(connection, "DROP VIEW " + source);
    return new Projection(projection.columns(), query.replace(source, Projection.SOURCE));
  }

  private String bindQuery(String query) throws SQLException {
    String view = layout.qualifyShadow(layout.getTemporaryName("query"));
    Savepoint savepoint = connection.setSavepoint();
    ClientSearchPath.executeScript(connection, layout, "CREATE VIEW " + view + " AS " + query);
    Jdbc.execute(connection, "SET LOCAL extra_float_digits = 3");
    checkRoutines();
    checkOperators();
    String definition =
        Jdbc.queryOne(
            connection,
            "SELECT rtrim(pg_get_viewdef(?::regclass), ';')",
            row -> row.getString(1),
            view);
    connection.rollback(savepoint);
    connection.releaseSavepoint(savepoint);
    return definition;
  }

  private void checkOperators() throws SQLException {
    List<String> operators =
        Jdbc.queryList(
            connection, QUERY_UNBOUND_OPERATORS, row -> row.getString(1), layout.shadowNamespace());
    if (!operators.isEmpty()) {
      throw SqlFailures.createRefusal(
          "a copy of adopted table \"%s\" cannot use CASE x WHEN, NULLIF, IS DISTINCT FROM or a row comparison with operator %s: compare single values with that operator"
              .formatted(layout.tableName(), String.join(", ", operators)));
    }
  }

  private void checkRoutines() throws SQLException {
    List<String> routines =
        Jdbc.queryList(
            connection, QUERY_UNBOUND_ROUTINES, row -> row.getString(1), layout.shadowNamespace());
    if (!routines.isEmpty()) {
      throw SqlFailures.createRefusal(
          "a copy of adopted table \"%s\" requires ALTER FUNCTION ... SET search_path for: %s"
              .formatted(layout.tableName(), String.join(", ", routines)));
    }
  }
}
