package dev.lockstep.core.participant;

/** One attempt of {@code action}. */
public record Operation(String changeId, long tableId, ShardAction action) {
  /** Returns whether nothing else may modify the table meanwhile. A cleanup leaves it available. */
  boolean occupiesTable() {
    return action != ShardAction.CLEAN_UP;
  }
}
