package dev.lockstep.core.model;

/**
 * The settings of a running change that an operator can modify.
 *
 * @param paused shards stop copying and the vote does not open
 * @param maxRowsPerSecond the copy rate limit per shard; 0 selects the adaptive throttle
 * @param postponed shards copy and stay caught up, but the vote waits for a cutover command
 */
public record ChangeControls(boolean paused, long maxRowsPerSecond, boolean postponed) {
  public static final ChangeControls DEFAULT = new ChangeControls(false, 0, false);
}
