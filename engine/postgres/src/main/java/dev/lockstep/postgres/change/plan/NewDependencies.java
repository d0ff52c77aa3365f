package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.RestoreSetting;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The user-defined objects that a change makes its table depend on. Every shard must have them. */
public final class NewDependencies {
  private static final String KEY = "dependencies";

  private NewDependencies() {}

  /**
   * Returns {@code constants} with the definitions that the shadow needs and the live table does
   * not.
   */
  static Map<String, String> addTo(
      Map<String, String> constants, Connection connection, TableLayout layout)
      throws SQLException {
    List<String> definitions =
        new ArrayList<>(TableDependencies.readDefinitions(connection, layout.getShadowTable()));
    if (!definitions.isEmpty()) {
      definitions.removeAll(TableDependencies.readDefinitions(connection, layout.getLiveTable()));
    }
    Map<String, String> result = new HashMap<>(constants);
    if (!definitions.isEmpty()) {
      result.put(KEY, String.join("; ", definitions));
    }
    return Map.copyOf(result);
  }

  /**
   * Throws 0A000 unless the statements of {@code plan} resolve to the same definitions on this
   * shard.
   */
  public static void checkShard(
      ConnectionSource source, int shardId, TableLayout layout, ChangePlan plan)
      throws SQLException {
    String expected = plan.constants().get(KEY);
    if (expected == null) {
      return;
    }
    String actual;
    try {
      actual =
          new ChangePlanner(source)
              .planChange(layout, plan.statements(), RestoreSetting.getPlanningSettings(plan))
              .constants()
              .getOrDefault(KEY, "none");
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      }
      actual = SqlFailures.describeFailure(failure);
    }
    if (!actual.equals(expected)) {
      throw SqlFailures.createRefusal(
          "the change needs the same objects on every shard: expected %s; shard %d reports: %s"
              .formatted(expected, shardId, actual));
    }
  }
}
