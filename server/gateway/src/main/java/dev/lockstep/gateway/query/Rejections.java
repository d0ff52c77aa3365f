package dev.lockstep.gateway.query;

import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.PostgresException;
import java.util.Set;

/**
 * Identifies the errors that a statement's text or values cause. The router and the planner can
 * recover from these, but not from others, such as a cancel request.
 */
public final class Rejections {
  private static final Set<String> SQLSTATE_CLASSES = Set.of("42", "22", "0A");

  private Rejections() {}

  public static boolean isRejection(PostgresException error) {
    return SQLSTATE_CLASSES.contains(error.getSqlState().substring(0, 2));
  }

  public static SqlException toSqlException(PostgresException error) {
    return new SqlException(
        error.getSqlState(),
        String.valueOf(error.getMessage()),
        error.getField(PostgresException.HINT_FIELD));
  }
}
