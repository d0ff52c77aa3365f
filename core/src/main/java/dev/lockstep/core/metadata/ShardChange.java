package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Intent;
import org.jspecify.annotations.Nullable;

/**
 * One change as a shard sees it.
 *
 * @param intent null until the coordinator has recorded this shard's intent
 * @param phase Prepare is valid only in VOTING
 * @param voteAttempt the number of votes that were closed without a decision; a yes vote of a lower
 *     attempt is void
 * @param handoffOpen whether HandOff is valid; in the record that a shard stores, whether it has
 *     drained into its targets and stopped serving the table
 */
public record ShardChange(
    String changeId,
    @Nullable Intent intent,
    ChangeControls controls,
    ChangePhase phase,
    @Nullable Decision decision,
    @OptionalField int voteAttempt,
    @OptionalField boolean handoffOpen) {
  /** Creates a change in its first vote attempt. */
  public ShardChange(
      String changeId,
      @Nullable Intent intent,
      ChangeControls controls,
      ChangePhase phase,
      @Nullable Decision decision) {
    this(changeId, intent, controls, phase, decision, 0, false);
  }

  public ShardChange withHandoffOpen(boolean open) {
    return new ShardChange(changeId, intent, controls, phase, decision, voteAttempt, open);
  }
}
