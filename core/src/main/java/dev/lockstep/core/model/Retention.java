package dev.lockstep.core.model;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the schema before a change revertible. The COMMIT of that change also records a postponed
 * reverse change, which owns the retained objects.
 *
 * @param durationMillis the time from the COMMIT to the expiry of the reverse change
 * @param reversePlan IN_PLACE runs inverse DDL; COPY swaps the retired tables back
 * @param addedColumns the names of the columns that a revert discards
 * @param hiddenObjects empty unless the change runs in place and without moves
 * @param reverseVersion the reverse change's target version, which the submission allocates
 */
public record Retention(
    long durationMillis,
    ChangePlan reversePlan,
    List<String> addedColumns,
    HiddenObjects hiddenObjects,
    long reverseVersion) {
  /** The client setting that requests a retention. */
  public static final String SETTING = "lockstep.retain";

  private static final String REVERSE_ID_SUFFIX = ".revert";

  /** Returns the duration that a client's {@code settings} request, as the text of an interval. */
  public static Optional<String> findSetting(Map<String, String> settings) {
    return Optional.ofNullable(settings.get(SETTING)).filter(text -> !text.matches("(?i)|0|off"));
  }

  /** Returns the id of the change that reverts the change or group member {@code changeId}. */
  public static String getReverseId(String changeId) {
    return changeId + REVERSE_ID_SUFFIX;
  }

  /**
   * Returns the plan that reverts the change {@code changeId}, whose {@code plan} has a retention.
   * The metadata derives it at the COMMIT, and each shard at its swap.
   */
  public static ChangePlan createReversePlan(String changeId, ChangePlan plan) {
    Retention retention = requireNonNull(plan.retention());
    ChangePlan reversePlan =
        retention.reversePlan.withReversal(
            new Reversal(
                changeId,
                plan.withRetention(null),
                retention.durationMillis,
                retention.addedColumns));
    if (reversePlan.restoresTables()) {
      // The old table of a moved partition is on its source.
      reversePlan =
          reversePlan.withMoves(
              plan.listActiveMoves().stream().map(Move::createReverseMove).toList());
    }
    ChangeGroup group = plan.group();
    return group == null
        ? reversePlan
        : reversePlan.withGroup(
            new ChangeGroup(
                group.changeIds().stream().map(Retention::getReverseId).toList(),
                describeStatements(group.statements()),
                null));
  }

  /** Returns the display text of the change that reverts {@code statements}. */
  static List<String> describeStatements(List<String> statements) {
    return statements.stream().map(statement -> "REVERT " + statement).toList();
  }
}
