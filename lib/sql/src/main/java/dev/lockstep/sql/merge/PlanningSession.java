package dev.lockstep.sql.merge;

import java.util.List;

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

  /** Executes a query that returns one boolean. */
  boolean evaluateCondition(String sql);
}
