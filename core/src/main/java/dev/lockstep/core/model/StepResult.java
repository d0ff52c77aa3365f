package dev.lockstep.core.model;

/** A shard's reply to a step. */
public sealed interface StepResult {
  /** The shard has stored the epoch of a Fence. */
  record Fenced(long epoch) implements StepResult {}

  /**
   * The step was valid, and {@code report} is the state after it. The reply to Prepare is a yes
   * vote if the phase is PREPARED and a no vote if it has a failure; otherwise the coordinator
   * retries.
   */
  record Applied(ShardReport report) implements StepResult {}

  /** The step had no effect because its epoch is below {@code currentEpoch}. */
  record StaleEpoch(long currentEpoch) implements StepResult {}

  /** The step had no effect for another reason; the coordinator plans again. */
  record Refused(String reason) implements StepResult {}
}
