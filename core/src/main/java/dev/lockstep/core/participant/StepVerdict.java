package dev.lockstep.core.participant;

import dev.lockstep.core.model.StepResult;

/** What a shard does with a coordinator's step. */
public sealed interface StepVerdict {
  /** The step has no effect, and {@code result} is the reply. */
  record Reject(StepResult result) implements StepVerdict {}

  /** The step is valid and requires no transition: a Fence, a duplicate or an early Prepare. */
  record Acknowledge() implements StepVerdict {}

  /**
   * The shard applies {@code action} in a transaction that checks {@link Participant#isFenced} and
   * {@link ShardAction#isLegalFrom} again under the state row's lock.
   */
  record Perform(ShardAction action) implements StepVerdict {}
}
