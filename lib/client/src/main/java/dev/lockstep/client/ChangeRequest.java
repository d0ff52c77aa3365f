package dev.lockstep.client;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.RestoreSetting;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.sql.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * DDL statements to run as one change.
 *
 * @param changeId the idempotency key
 * @param settings the session settings under which the statements are evaluated
 * @param waitsOnInvalidRow implies a local copy, because no other build can wait for a correction
 */
public record ChangeRequest(
    String changeId,
    List<String> statements,
    Map<String, String> settings,
    ChangeOptions options,
    Relocation relocation,
    boolean waitsOnInvalidRow) {
  /** The statements are replicated in the plan and in the intent of every shard. */
  public static final int MAX_CHARACTER_COUNT = 64 << 10;

  public ChangeRequest {
    if (waitsOnInvalidRow) {
      if (options.strategy() == Strategy.IN_PLACE || relocation == Relocation.ALWAYS) {
        throw SqlException.createUnsupported(
            "only a local copy can wait for the correction of invalid rows",
            "Omit --strategy in-place and --relocate always, or correct the rows that --dry-run"
                + " --check-data lists.");
      }
      relocation = Relocation.NEVER;
    }
    long characterCount = statements.stream().mapToLong(String::length).sum();
    if (statements.isEmpty()) {
      throw SqlException.createSyntaxError("a change requires at least one statement");
    } else if (statements.stream().anyMatch(sql -> sql.contains("\0"))) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "a statement contains a NUL character (0x00), which PostgreSQL does not accept",
          "A file in UTF-16 requires a byte order mark.");
    } else if (characterCount > MAX_CHARACTER_COUNT && !RestoreSetting.isEnabled(settings)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statements have %d characters; the limit for one change is %d"
              .formatted(characterCount, MAX_CHARACTER_COUNT),
          null);
    }
  }

  public ChangeRequest(
      String changeId,
      List<String> statements,
      Map<String, String> settings,
      ChangeOptions options) {
    this(changeId, statements, settings, options, Relocation.AUTO);
  }

  public ChangeRequest(
      String changeId,
      List<String> statements,
      Map<String, String> settings,
      ChangeOptions options,
      Relocation relocation) {
    this(changeId, statements, settings, options, relocation, false);
  }

  ChangePlan applyInvalidRowPolicy(ChangePlan plan) {
    ChangePlan result = plan.withWaitOnInvalidRow(waitsOnInvalidRow);
    return waitsOnInvalidRow && plan.strategy() == Strategy.IN_PLACE
        ? result.withStrategy(
            Strategy.COPY, "only a copy can wait for the correction of invalid rows")
        : result;
  }

  public static String generateId() {
    return UUID.randomUUID().toString();
  }

  ChangeRequest withStatements(List<String> newStatements, Map<String, String> addedSettings) {
    Map<String, String> newSettings = new HashMap<>(settings);
    newSettings.putAll(addedSettings);
    return new ChangeRequest(
        changeId, newStatements, newSettings, options, relocation, waitsOnInvalidRow);
  }
}
