package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Reversal;
import java.util.Map;
import java.util.Set;

/** The invariants of retained changes and their reverse changes. */
final class RetentionChecker {
  private static final Set<String> ABORT_REASONS = Set.of("cancelled", "the retention expired");

  private RetentionChecker() {}

  /** {@code changes} has all changes of one state of the metadata, by id. */
  static void checkChanges(Map<String, Change> changes) {
    for (Change change : changes.values()) {
      if (change.plan().retention() != null && change.hasOutcome(Outcome.COMMIT)) {
        Change reverse = changes.get(Retention.getReverseId(change.changeId()));
        checkInvariant(
            reverse != null
                && reverse.sourceVersion() == change.targetVersion()
                && reverse.targetVersion() > change.targetVersion(),
            "P8: no reverse change owns the objects of a retained change",
            change);
      }
      Reversal reversal = change.plan().reversal();
      if (reversal != null) {
        Change retained = changes.get(reversal.retainedChangeId());
        checkInvariant(
            retained != null && retained.hasOutcome(Outcome.COMMIT),
            "P1: a change without a COMMIT has a reverse change",
            change);
        checkInvariant(
            !change.hasOutcome(Outcome.COMMIT) || !change.controls().postponed(),
            "a change was reverted without a request",
            change);
        checkInvariant(
            change.reason() == null || ABORT_REASONS.contains(change.reason()),
            "P9: a fault ended a retention",
            change);
      }
    }
  }

  /** Returns whether {@code change} has passed its table's change slot to its reverse change. */
  static boolean hasPassedSlot(Change change) {
    return change.plan().retention() != null && change.hasOutcome(Outcome.COMMIT);
  }
}
