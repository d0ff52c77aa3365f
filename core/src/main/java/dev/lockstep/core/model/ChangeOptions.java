package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import org.jspecify.annotations.Nullable;

/**
 * The options of a submitted change.
 *
 * @param strategy the requested strategy; the plan holds the selected one
 * @param shardTimeoutMillis how long a shard may have no reachable primary before the change aborts
 * @param controls the initial operator controls
 * @param notification null unless the change posts its transitions
 */
public record ChangeOptions(
    Strategy strategy,
    RecoveryPolicy recovery,
    long shardTimeoutMillis,
    ChangeControls controls,
    @OptionalField @Nullable Notification notification) {
  public static final ChangeOptions DEFAULT =
      new ChangeOptions(Strategy.AUTO, RecoveryPolicy.RESUME, 45_000, ChangeControls.DEFAULT);

  public ChangeOptions(
      Strategy strategy,
      RecoveryPolicy recovery,
      long shardTimeoutMillis,
      ChangeControls controls) {
    this(strategy, recovery, shardTimeoutMillis, controls, null);
  }

  /** Returns whether a node of an earlier release would ignore one of the options. */
  public boolean requiresCurrentRelease() {
    return notification != null || controls.window() != null;
  }

  public ChangeOptions withControls(ChangeControls newControls) {
    return new ChangeOptions(strategy, recovery, shardTimeoutMillis, newControls, notification);
  }

  public ChangeOptions withNotification(@Nullable Notification newNotification) {
    return new ChangeOptions(strategy, recovery, shardTimeoutMillis, controls, newNotification);
  }

  public ChangeOptions withLatencyBudget(@Nullable LatencyBudget budget) {
    return withControls(controls.withLatencyBudget(budget));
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
