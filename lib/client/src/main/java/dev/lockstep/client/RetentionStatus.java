package dev.lockstep.client;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Reversal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Links a retained change and its reverse change.
 *
 * @param expiresAt an ISO 8601 instant; null except for a running reverse change
 * @param remainingSeconds the time until then, by the client's clock
 * @param discardedColumns the added columns, as {@code table.column}, which a revert discards
 */
public record RetentionStatus(
    String retainedId,
    String reverseId,
    long durationMillis,
    @Nullable String expiresAt,
    @Nullable Long remainingSeconds,
    List<String> discardedColumns) {
  /** Returns null unless the group {@code members} is a reverse change, or has or will have one. */
  static @Nullable RetentionStatus describeGroup(List<Change> members) {
    List<String> columns = new ArrayList<>();
    for (Change member : members) {
      listAddedColumns(member).forEach(column -> columns.add(member.tableName() + "." + column));
    }
    Change first = members.getFirst();
    Retention retention = first.plan().retention();
    Reversal reversal = first.plan().reversal();
    if (retention != null && !first.hasOutcome(Outcome.ABORT)) {
      String changeId = first.changeId();
      return new RetentionStatus(
          changeId,
          Retention.getReverseId(changeId),
          retention.durationMillis(),
          null,
          null,
          columns);
    } else if (reversal == null) {
      return null;
    }
    boolean isRunning = first.decision() == null;
    long remainingMillis = Math.max(0, first.getExpiryMillis() - System.currentTimeMillis());
    return new RetentionStatus(
        reversal.retainedChangeId(),
        first.changeId(),
        reversal.durationMillis(),
        isRunning ? Instant.ofEpochMilli(first.getExpiryMillis()).toString() : null,
        isRunning ? Long.valueOf(remainingMillis / 1_000) : null,
        columns);
  }

  private static List<String> listAddedColumns(Change change) {
    Retention retention = change.plan().retention();
    Reversal reversal = change.plan().reversal();
    if (retention != null) {
      return retention.addedColumns();
    }
    return reversal == null ? List.of() : reversal.addedColumns();
  }
}
