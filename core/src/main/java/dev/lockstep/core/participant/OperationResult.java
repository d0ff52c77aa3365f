package dev.lockstep.core.participant;

/** How an {@link Operation} ended. The stored state, not the result, selects the next operation. */
public sealed interface OperationResult {
  /** An attempt without effect. */
  sealed interface Unfinished extends OperationResult {
    String reason();
  }

  /** The operation took effect. */
  record Done() implements OperationResult {}

  /** A transient error, such as a lost connection. */
  record Retry(String reason) implements Unfinished {}

  /**
   * The operation waits for another session or for background work. The reason has no row values.
   */
  record Blocked(String reason) implements Unfinished {}

  /** Before the vote this is a no; after it, an operator must remove the cause. */
  record Failed(String reason) implements Unfinished {}
}
