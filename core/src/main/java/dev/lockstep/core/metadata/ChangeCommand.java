package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.TypeName;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commands on a change that require no coordinator epoch. The result is ChangeResult or Rejected. A
 * command on one member of a group applies to all.
 */
public sealed interface ChangeCommand extends Command {
  String changeId();

  long timestampMillis();

  /** Takes the table's change slot; {@code plan} was computed against {@code sourceVersion}. */
  @TypeName("Submit")
  record Submit(
      String changeId,
      long tableId,
      long sourceVersion,
      ChangePlan plan,
      ChangeOptions options,
      long timestampMillis)
      implements ChangeCommand {}

  /**
   * Takes the change slots of all members, or of none.
   *
   * @param statements those of all tables in the submitted order
   * @param catalogEdit what the COMMIT also creates and drops
   */
  @TypeName("SubmitGroup")
  record SubmitGroup(
      String changeId,
      List<String> statements,
      List<Member> members,
      ChangeOptions options,
      long timestampMillis,
      @OptionalField @Nullable CatalogEdit catalogEdit)
      implements ChangeCommand {
    public record Member(long tableId, long sourceVersion, ChangePlan plan) {}
  }

  /** Returns the change, after writing an ABORTED tombstone if the id is unknown. */
  @TypeName("ResolveStatus")
  record ResolveStatus(String changeId, long timestampMillis) implements ChangeCommand {}

  /** Writes ABORT if the decision slot is empty. The result shows what the slot holds. */
  @TypeName("Cancel")
  record Cancel(String changeId, String reason, long timestampMillis) implements ChangeCommand {}

  /** Pauses or resumes the copy. */
  @TypeName("SetPaused")
  record SetPaused(String changeId, boolean paused, long timestampMillis)
      implements ChangeCommand {}

  /** Sets the copy rate limit per shard; 0 selects the adaptive throttle. */
  @TypeName("SetThrottle")
  record SetThrottle(String changeId, long maxRowsPerSecond, long timestampMillis)
      implements ChangeCommand {}

  /** Permits the vote of a postponed change. */
  @TypeName("Cutover")
  record Cutover(String changeId, long timestampMillis) implements ChangeCommand {}

  /**
   * Ends a decided change. The sender must have seen every shard apply the decision, or have waited
   * {@code SERVING_LEASE_EXPIRY_MILLIS} since it read the decision. Neither fact depends on an
   * epoch, so a client may send this when no coordinator is alive.
   */
  @TypeName("Finish")
  record Finish(String changeId, long timestampMillis) implements ChangeCommand {}
}
