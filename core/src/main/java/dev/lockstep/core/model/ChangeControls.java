package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import org.jspecify.annotations.Nullable;

/**
 * The settings that start, stop and pace the work of a running change.
 *
 * @param paused shards stop copying and the vote does not open
 * @param maxRowsPerSecond the copy rate limit per shard; 0 selects the adaptive throttle
 * @param postponed shards copy and stay caught up, but the vote waits for a cutover command
 * @param latencyBudget null if each shard derives a limit from its own writes
 * @param window null if the change may run at any time
 */
public record ChangeControls(
    boolean paused,
    long maxRowsPerSecond,
    boolean postponed,
    @OptionalField @Nullable LatencyBudget latencyBudget,
    @OptionalField @Nullable ChangeWindow window) {
  public static final ChangeControls DEFAULT = new ChangeControls(false, 0, false);

  public ChangeControls(boolean paused, long maxRowsPerSecond, boolean postponed) {
    this(paused, maxRowsPerSecond, postponed, null);
  }

  public ChangeControls(
      boolean paused, long maxRowsPerSecond, boolean postponed, @Nullable LatencyBudget budget) {
    this(paused, maxRowsPerSecond, postponed, budget, null);
  }

  /** Returns whether the change is outside the hours of its window. */
  public boolean waitsForWindow() {
    return window != null && window.closed();
  }

  /** Returns whether the operator or the window stops the bulk work and the vote. */
  public boolean suspendsWork() {
    return paused || waitsForWindow();
  }

  public ChangeControls withPaused(boolean newPaused) {
    return new ChangeControls(newPaused, maxRowsPerSecond, postponed, latencyBudget, window);
  }

  public ChangeControls withMaxRowsPerSecond(long rate) {
    return new ChangeControls(paused, rate, postponed, latencyBudget, window);
  }

  public ChangeControls withPostponed(boolean newPostponed) {
    return new ChangeControls(paused, maxRowsPerSecond, newPostponed, latencyBudget, window);
  }

  public ChangeControls withLatencyBudget(@Nullable LatencyBudget budget) {
    return new ChangeControls(paused, maxRowsPerSecond, postponed, budget, window);
  }

  public ChangeControls withWindow(@Nullable ChangeWindow newWindow) {
    return new ChangeControls(paused, maxRowsPerSecond, postponed, latencyBudget, newWindow);
  }
}
