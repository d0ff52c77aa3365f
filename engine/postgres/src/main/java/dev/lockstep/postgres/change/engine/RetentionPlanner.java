package dev.lockstep.postgres.change.engine;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.SQLException;

/** Plans the reverse of a retained change. */
final class RetentionPlanner {
  private RetentionPlanner() {}

  /** Returns the plan that swaps the retired tables of {@code plan} back, or throws 0A000. */
  static ChangePlan planRetiredTables(
      ShardEnvironment environment, TableLayout layout, ChangePlan plan) throws SQLException {
    throw SqlFailures.createRefusal("the old tables of a copy cannot be retained");
  }
}
