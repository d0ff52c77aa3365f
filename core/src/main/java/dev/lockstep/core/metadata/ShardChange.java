package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Reversal;
import java.util.Optional;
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

  /** Returns the record that a shard stores in the transaction that swaps this retained change. */
  public Optional<ShardChange> findReverseChange() {
    return Optional.ofNullable(intent)
        .filter(retained -> retained.plan().retention() != null)
        .map(Intent::createReverseIntent)
        .map(
            reverse ->
                new ShardChange(
                    reverse.changeId(),
                    reverse,
                    Reversal.INITIAL_CONTROLS,
                    ChangePhase.COPYING,
                    null));
  }

  public ShardChange withHandoffOpen(boolean open) {
    return new ShardChange(changeId, intent, controls, phase, decision, voteAttempt, open);
  }
}
