package dev.lockstep.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The options of a submitted change.
 *
 * @param strategy the requested strategy; the plan holds the selected one
 * @param shardTimeoutMillis how long a shard may have no reachable primary before the change aborts
 * @param controls the initial operator controls
 */
public record ChangeOptions(
    Strategy strategy, RecoveryPolicy recovery, long shardTimeoutMillis, ChangeControls controls) {
  public static final ChangeOptions DEFAULT =
      new ChangeOptions(Strategy.AUTO, RecoveryPolicy.RESUME, 45_000, ChangeControls.DEFAULT);

  public ChangeOptions withLatencyBudget(@Nullable LatencyBudget budget) {
    return new ChangeOptions(
        strategy, recovery, shardTimeoutMillis, controls.withLatencyBudget(budget));
  }

  /** Returns the default options with another strategy and rate limit. */
  public static ChangeOptions ofStrategy(Strategy strategy, long maxRowsPerSecond) {
    return new ChangeOptions(
        strategy,
        DEFAULT.recovery,
        DEFAULT.shardTimeoutMillis,
        new ChangeControls(false, maxRowsPerSecond, false));
  }
}
