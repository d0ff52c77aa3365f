package dev.lockstep.sql.route;

import dev.lockstep.sql.key.EvaluationContext;
import java.time.Instant;

/** The client session, as far as routing depends on it. */
public interface RoutingContext extends EvaluationContext {
  /** Returns the start time of the client's transaction; in autocommit mode, the current time. */
  Instant getTransactionTime();

  /** Returns a SELECT without parameters that yields the rows of {@code lockstep.changes}. */
  String getChangesQuery();
}
