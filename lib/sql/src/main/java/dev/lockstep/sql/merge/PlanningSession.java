package dev.lockstep.sql.merge;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL session that resolves names, types and collations for the planner. Placeholders have
 * the types of the client's statement. A failure throws {@link dev.lockstep.sql.SqlException} and
 * leaves the session and the client's transaction usable.
 */
public interface PlanningSession {
  /** A result column. */
  record Column(String name, int typeOid) {}

  /** Returns the result columns of {@code sql} without executing it. */
  List<Column> describeQuery(String sql);

  /** Executes a query and returns its first row in text format; no value if it has no row. */
  List<@Nullable String> evaluateRow(String sql);

  /** Executes a query that returns one boolean. */
  default boolean evaluateCondition(String sql) {
    return evaluateRow(sql).equals(List.of("t"));
  }
}
