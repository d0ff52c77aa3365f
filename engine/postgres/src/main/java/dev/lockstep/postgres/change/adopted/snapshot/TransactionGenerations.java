package dev.lockstep.postgres.change.adopted.snapshot;

import java.util.HashSet;
import java.util.Set;

/**
 * Selects the transactions that may have a stale snapshot while all snapshots have the same xmin:
 * those of the first scan, then those that can have imported a snapshot from them, then their
 * importers. Not thread-safe.
 */
final class TransactionGenerations {
  private static final int GENERATION_COUNT = 3;

  private final Set<String> memberIds = new HashSet<>();
  private String horizon = "";
  private int startedCount;

  /**
   * Returns the members of {@code runningIds} to wait for, and none after the last generation.
   *
   * @param currentHorizon the committed transaction that stale snapshots predate
   */
  Set<String> selectTransactions(String currentHorizon, Set<String> runningIds) {
    if (!currentHorizon.equals(horizon)) {
      horizon = currentHorizon;
      startedCount = 0;
      memberIds.clear();
    }
    // A scan is not atomic, so a generation starts one scan after its predecessor has ended.
    if (memberIds.isEmpty() && startedCount < GENERATION_COUNT) {
      startedCount++;
      memberIds.addAll(runningIds);
    }
    memberIds.retainAll(runningIds);
    return memberIds.isEmpty() && startedCount < GENERATION_COUNT
        ? runningIds
        : Set.copyOf(memberIds);
  }
}
