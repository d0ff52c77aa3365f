package dev.lockstep.postgres.change.plan;

import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.ReferencedNames;
import dev.lockstep.sql.query.RoutineGraph;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The user-defined functions that some expressions can call, according to their {@link
 * RoutineGraph}.
 */
record UserRoutines(List<Routine> routines) {
  record Routine(String signature, String definition, long hash, String volatility) {}

  /** The graph ignores schemas, so this omits one that neither the code nor the path names. */
  private static final String QUERY =
      """
      WITH routine AS MATERIALIZED (
        SELECT p.*, nspname, pg_get_functiondef(p.oid) AS code FROM pg_proc p
          JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
        WHERE p.oid = ANY (?::oid[]) AND prokind = 'f' AND lanname NOT IN ('c', 'internal'))
      SELECT format('%s.%I(%s)', pronamespace::regnamespace, proname, oidvectortypes(proargtypes)), code,
        hashtextextended(code, 0), provolatile::text
      FROM routine r WHERE strpos(concat('public ', ?::text, current_setting(?, true),
        (SELECT string_agg(code, ' ') FROM routine WHERE nspname <> r.nspname)), nspname) > 0
        OR EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = ('pg_proc'::regclass, r.oid)
          AND classid IN ('pg_operator'::regclass, 'pg_cast'::regclass))
      ORDER BY 1
      """;

  private static final Pattern PARAMETER = Pattern.compile("\\$([0-9]+)");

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
    if (!expressions.contains("(")) {
      return new UserRoutines(List.of());
    }
    RoutineGraph graph =
        RoutineGraph.readGraph(
            ReferencedNames.scanCalls(TokenRange.tokenize(expressions)),
            List.of(),
            true,
            (sql, parameters) -> queryValues(connection, sql, parameters));
    return new UserRoutines(
        Jdbc.queryList(
            connection,
            QUERY,
            row ->
                new Routine(row.getString(1), row.getString(2), row.getLong(3), row.getString(4)),
            Sql.formatArray(
                graph
                    .streamVertices(RoutineGraph.Kind.ROUTINE)
                    .map(RoutineGraph.Vertex::body)
                    .toList()),
            expressions,
            ClientSearchPath.SAVED_SETTING));
  }

  /** JDBC has no numbered parameters. */
  private static List<String> queryValues(
      Connection connection, String sql, List<String> parameters) throws SQLException {
    return Jdbc.queryList(
        connection,
        PARAMETER.matcher(sql).replaceAll("?::text"),
        row -> row.getString(1),
        PARAMETER
            .matcher(sql)
            .results()
            .map(number -> parameters.get(Integer.parseInt(number.group(1)) - 1))
            .toArray());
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
