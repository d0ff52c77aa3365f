package dev.lockstep.core.model;

import java.util.List;

/**
 * Identifies a reverse change. It has no Begin step: a shard starts it in the transaction that
 * swaps the retained change. The other components are those of the {@link Retention}.
 *
 * @param retainedPlan the committed plan, with its final moves and without its retention
 */
public record Reversal(
    String retainedChangeId,
    ChangePlan retainedPlan,
    long durationMillis,
    List<String> addedColumns) {
  public static final ChangeControls INITIAL_CONTROLS = new ChangeControls(false, 0, true);
}
