package dev.lockstep.core.model;

import java.util.List;
import java.util.Map;

/**
 * The validated DDL of a change, with every input that must be equal on all shards.
 *
 * @param settings session settings (TimeZone, DateStyle and others) under which the DDL, the copy
 *     and the triggers run
 * @param strategy COPY or IN_PLACE
 * @param constants values evaluated once at planning time; the engine defines the keys
 */
public record ChangePlan(
    List<String> statements,
    Map<String, String> settings,
    Strategy strategy,
    String strategyReason,
    Map<String, String> constants,
    TableSchema resultingSchema) {
  /** The plan of a tombstone. */
  public static final ChangePlan EMPTY =
      new ChangePlan(List.of(), Map.of(), Strategy.COPY, "", Map.of(), TableSchema.EMPTY);

  public ChangePlan withStrategy(Strategy newStrategy, String reason) {
    return new ChangePlan(statements, settings, newStrategy, reason, constants, resultingSchema);
  }
}
