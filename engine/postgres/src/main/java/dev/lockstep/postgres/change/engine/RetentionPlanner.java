package dev.lockstep.postgres.change.engine;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.inverse.InverseDdlPlanner;
import dev.lockstep.postgres.change.retain.ReversePlanner;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;

/** Plans the reverse of a retained change. */
final class RetentionPlanner {
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  private RetentionPlanner() {}

  /**
   * Adds a retention to {@code plan}. Unless DDL alone can revert it, it becomes a copy whose old
   * tables are retained.
   *
   * @param durationText the text of an interval
   * @throws SQLException with state 0A000 and the reason if the change cannot be reverted
   */
  static ChangePlan planRetention(
      ShardEnvironment environment,
      TableLayout layout,
      ChangePlan plan,
      Strategy requested,
      String durationText)
      throws SQLException {
    long durationMillis;
    InverseDdlPlanner.Result inverse;
    try (Connection connection = environment.openConnection()) {
      durationMillis = parseDuration(connection, durationText);
      Jdbc.execute(
          connection,
          ClientSearchPath.confineSettings(new SessionSettings(plan.settings()), layout)
              .buildApplyStatement());
      inverse = InverseDdlPlanner.planInverse(connection, layout, plan);
    }
    if (inverse.obstacle() == null) {
      ChangePlan reversePlan =
          new ChangePlan(
              inverse.statements(),
              plan.settings(),
              Strategy.IN_PLACE,
              "DDL alone restores the table",
              Map.of(),
              TableSchema.EMPTY);
      return plan.withRetention(
          new Retention(
              durationMillis, reversePlan, inverse.addedColumns(), inverse.hiddenObjects(), 0));
    }
    String reason = "a revert needs the old tables, because " + inverse.obstacle();
    if (requested == Strategy.IN_PLACE) {
      throw SqlFailures.createRefusal("the change cannot be retained in place: " + reason);
    }
    ChangePlan copyPlan =
        plan.strategy() == Strategy.COPY ? plan : plan.withStrategy(Strategy.COPY, reason);
    ChangePlan reversePlan = ReversePlanner.planReverse(environment, layout, copyPlan);
    return copyPlan.withRetention(
        new Retention(durationMillis, reversePlan, inverse.addedColumns(), HiddenObjects.NONE, 0));
  }

  private static long parseDuration(Connection connection, String text) throws SQLException {
    double millis =
        Jdbc.queryOne(
            connection,
            "SELECT extract(epoch FROM ?::text::interval) * 1000",
            row -> row.getDouble(1),
            text);
    if (millis < 1 || millis > MAX_DURATION.toMillis()) {
      throw new SQLException(
          "%s must be positive and at most a year, but is \"%s\""
              .formatted(Retention.SETTING, text),
          SqlState.INVALID_PARAMETER_VALUE);
    }
    return (long) millis;
  }
}
