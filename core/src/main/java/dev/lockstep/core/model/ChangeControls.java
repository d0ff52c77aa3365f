package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a running change that an operator can modify.
 *
 * @param paused shards stop copying and the vote does not open
 * @param maxRowsPerSecond the copy rate limit per shard; 0 selects the adaptive throttle
 * @param postponed shards copy and stay caught up, but the vote waits for a cutover command
 * @param latencyBudget null if each shard derives a limit from its own writes
 */
public record ChangeControls(
    boolean paused,
    long maxRowsPerSecond,
    boolean postponed,
    @OptionalField @Nullable LatencyBudget latencyBudget) {
  public static final ChangeControls DEFAULT = new ChangeControls(false, 0, false);

  public ChangeControls(boolean paused, long maxRowsPerSecond, boolean postponed) {
    this(paused, maxRowsPerSecond, postponed, null);
  }

  public ChangeControls withLatencyBudget(@Nullable LatencyBudget budget) {
    return new ChangeControls(paused, maxRowsPerSecond, postponed, budget);
  }
}
