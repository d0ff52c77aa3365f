package dev.lockstep.sql.key;

import dev.lockstep.sql.Parameter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The client session, as far as the value of a partition key depends on it. */
public interface EvaluationContext {
  /** Returns the session's TimeZone setting. */
  String getTimeZone();

  /**
   * Runs {@code sql} with the session's settings, outside the client's transaction, and returns the
   * first column of each row in text format.
   *
   * @param requiresShardZero whether the query reads unpartitioned objects; if false, any shard
   *     gives the same result
   * @throws dev.lockstep.sql.SqlException with PostgreSQL's SQLSTATE if the query fails
   */
  List<@Nullable String> evaluateQuery(
      String sql, List<Parameter> parameters, boolean requiresShardZero);

  /**
   * Like {@link #evaluateQuery}, for a query that may use a sequence or a user-defined function. It
   * sees the writes of the client's transaction, and its own writes become part of it.
   */
  default List<@Nullable String> evaluateVolatileQuery(String sql, List<Parameter> parameters) {
    return evaluateQuery(sql, parameters, true);
  }
}
