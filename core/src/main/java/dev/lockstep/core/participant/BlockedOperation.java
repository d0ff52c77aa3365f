package dev.lockstep.core.participant;

import dev.lockstep.core.model.AbortReasons;

/**
 * A decided change that a shard has not finished applying.
 *
 * @param ageMillis the time since this primary first planned the operation
 * @param failed whether the last attempt ended with an error that does not pass by itself
 */
public record BlockedOperation(
    int shardId,
    String changeId,
    ShardAction action,
    long ageMillis,
    boolean failed,
    String reason) {
  /**
   * Replaces the message of an error, which can contain row values, for readers without
   * credentials.
   */
  public BlockedOperation redactFailure() {
    return failed
        ? new BlockedOperation(
            shardId,
            changeId,
            action,
            ageMillis,
            true,
            "an error with SQLSTATE " + AbortReasons.findSqlState(reason).orElse("unknown"))
        : this;
  }

  /** Returns one line such as "shard 1 BLOCKED for 12 s in SWAP of c: …". */
  public String formatText() {
    return "shard %d BLOCKED for %d s in %s of %s: %s"
        .formatted(shardId, ageMillis / 1_000, action, changeId, reason)
        .replaceAll("\\p{Cc}+", " ");
  }
}
