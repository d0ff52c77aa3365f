package dev.lockstep.postgres.change.plan;

import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The user-defined functions that some expressions can call, directly or through each other.
 * PostgreSQL records no dependency of a body, so they are found by their names and those of their
 * operators and cast types, which may overestimate.
 */
record UserRoutines(List<Routine> routines) {
  record Routine(String signature, String definition, long hash, String volatility) {}

  private static final String QUERY =
      """
      WITH RECURSIVE routine(oid, code) AS (
        SELECT 0::oid, ?::text COLLATE "C"
        UNION SELECT p.oid, pg_get_functiondef(p.oid)
        FROM routine, LATERAL (
            SELECT named.oid FROM regexp_matches(code, '(?:"((?:[^"]|"")+)"|([\\w$]+))\\s*[(]', 'g') name,
              pg_proc named JOIN pg_namespace n ON n.oid = pronamespace
            WHERE proname = coalesce(replace(name[1], '""', '"'), lower(name[2]))::name
              AND strpos(concat('public ', code, current_setting(?, true)), nspname) > 0
            UNION SELECT oprcode FROM pg_operator o WHERE routine.oid <> 0 AND o.oid >= 16384 AND strpos(code, oprname) > 0
            UNION SELECT castfunc FROM pg_cast JOIN pg_type t ON t.oid IN (castsource, casttarget)
            WHERE routine.oid <> 0 AND t.oid >= 16384 AND strpos(lower(code), lower(typname)) > 0) callee(oid)
          JOIN pg_proc p ON p.oid = callee.oid JOIN pg_language l ON l.oid = prolang
        WHERE p.oid >= 16384 AND prokind = 'f' AND lanname NOT IN ('c', 'internal'))
      SELECT format('%s.%I(%s)', pronamespace::regnamespace, proname, oidvectortypes(proargtypes)), code,
        hashtextextended(code, 0), provolatile::text
      FROM routine JOIN pg_proc USING (oid) ORDER BY 1
      """;

  private static final String QUERY_CALLS_OF_VIEW =
      """
      SELECT coalesce(string_agg(format(', %s.%I()', pronamespace::regnamespace, proname), ''), '')
      FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
        LEFT JOIN pg_operator o ON (refclassid, refobjid) = (o.tableoid, o.oid)
        JOIN pg_proc p ON p.oid = coalesce(oprcode::oid, CASE refclassid WHEN p.tableoid THEN refobjid END)
      WHERE ev_class = ?::regclass
      """;

  private static final Pattern TRANSACTION_TIME =
      Pattern.compile(
          "(?i)\\b((now|(transaction|statement)_timestamp)\\s*[(]|(current_(date|time|timestamp)"
              + "|localtime|localtimestamp)\\b)");

  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile("('[^']*')|--[^\\n]*|/\\*.*?\\*/", Pattern.DOTALL);

  static UserRoutines readRoutines(Connection connection, String expressions) throws SQLException {
    return new UserRoutines(
        expressions.contains("(")
            ? Jdbc.queryList(
                connection,
                QUERY,
                row ->
                    new Routine(
                        row.getString(1), row.getString(2), row.getLong(3), row.getString(4)),
                expressions,
                ClientSearchPath.SAVED_SETTING)
            : List.of());
  }

  /**
   * Returns {@code expression}, which reads {@code columns}, followed by the names of the functions
   * behind its operators and casts, as input for {@link #readRoutines}.
   */
  static String appendImplicitCalls(
      Connection connection, TableLayout layout, String expression, List<ColumnDefinition> columns)
      throws SQLException {
    String view = layout.qualifyShadow("lockstep_call_probe");
    Savepoint savepoint = connection.setSavepoint();
    try {
      ClientSearchPath.executeScript(
          connection,
          layout,
          "CREATE VIEW %s AS SELECT pg_catalog.num_nulls(%s) FROM (SELECT %s) AS %s"
              .formatted(
                  view,
                  expression,
                  columns.stream()
                      .map(
                          column ->
                              "NULL::%s AS %s"
                                  .formatted(
                                      column.getCollatedType(), Sql.quoteIdentifier(column.name())))
                      .collect(joining(", ")),
                  Sql.quoteIdentifier(layout.tableName())));
      return expression
          + Jdbc.queryOne(connection, QUERY_CALLS_OF_VIEW, row -> row.getString(1), view);
    } catch (SQLException failure) {
      // The planner refuses an expression that a copy cannot evaluate, such as a system column.
      if (!SqlFailures.getState(failure).startsWith("42")) {
        throw failure;
      }
      return expression;
    } finally {
      connection.rollback(savepoint);
      connection.releaseSavepoint(savepoint);
    }
  }

  boolean areImmutable() {
    return routines.stream().allMatch(routine -> routine.volatility().equals("i"));
  }

  /** Throws 0A000 if a function reads the time, which differs between a copy's batches. */
  void checkNoTransactionTime() throws SQLException {
    for (Routine routine : routines) {
      if (!routine.volatility().equals("i")
          && TRANSACTION_TIME
              .matcher(STRING_OR_COMMENT.matcher(routine.definition()).replaceAll("$1 "))
              .find()) {
        throw SqlFailures.createRefusal(
            "function %s reads the transaction's time, which differs between the rows of a copy: pass now() as an argument"
                .formatted(routine.signature()));
      }
    }
  }

  /**
   * Returns a condition that fails once a function has another definition; or "" for none. Under
   * the client's path, which only estimates and data checks use, definitions have another text.
   */
  String buildAssertion() {
    return routines.stream()
        .map(
            routine ->
                SqlFailures.buildAssertion(
                    "pg_catalog.hashtextextended(pg_catalog.pg_get_functiondef(%s::pg_catalog.regprocedure::pg_catalog.oid), 0) OPERATOR(pg_catalog.=) '%d' OR %s"
                        .formatted(
                            Sql.quoteLiteral(routine.signature()),
                            routine.hash(),
                            ClientSearchPath.IS_ACTIVE),
                    "function %s, which converts the rows, was replaced during the change or differs between shards"
                        .formatted(routine.signature())))
        .collect(joining(" AND "));
  }
}
