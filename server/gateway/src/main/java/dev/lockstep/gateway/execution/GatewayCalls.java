package dev.lockstep.gateway.execution;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;

/** Runs a query whose only output is a function that the gateway must evaluate itself. */
record GatewayCalls(Session session, QueryExecutor queries, String functionName) {
  private static final int MAX_CALL_COUNT = 10_000;
  private static final int MAX_ARGUMENT_BYTES = 512;

  /**
   * {@code call} maps each row of {@code argumentQuery} to an array element of {@code resultType}.
   */
  Result evaluateCalls(
      String argumentQuery,
      Execution execution,
      String resultType,
      Function<Message, String> call) {
    session.getTransaction().markMultiStatement();
    StringJoiner results = new StringJoiner(",", "{", "}");
    queryRows(argumentQuery, execution.parameters()).forEach(row -> results.add(call.apply(row)));
    return startQuery(
        "SELECT pg_catalog.unnest($1::%s[]) AS %s".formatted(resultType, functionName),
        List.of(Parameter.ofText(results.toString())),
        execution.resultFormats(),
        execution.rowLimit());
  }

  List<Message> queryRows(String sql, List<Parameter> parameters) {
    List<Message> rows = new ArrayList<>();
    try (Result result = startQuery(sql, parameters, Formats.TEXT, 0)) {
      result.readRows(
          0,
          row -> {
            if (rows.size() == MAX_CALL_COUNT || row.body().length > MAX_ARGUMENT_BYTES) {
              throw new SqlException(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  "a query is limited to %d calls of %s, with %d bytes of arguments each"
                      .formatted(MAX_CALL_COUNT, functionName, MAX_ARGUMENT_BYTES),
                  null);
            }
            rows.add(row);
          });
    }
    return rows;
  }

  private Result startQuery(String sql, List<Parameter> parameters, Formats formats, int rowLimit) {
    return requireNonNull(
        queries.executeQuery(
            new Execution(
                session.getServices().statements().analyzeStatement(sql),
                parameters,
                formats,
                rowLimit,
                false,
                Execution.NOT_DESCRIBED,
                false)));
  }
}
