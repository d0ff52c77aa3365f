package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** Chooses between the in-place strategy and copy-and-swap when a change is planned. */
public final class StrategySelector {
  /** The key in {@link ChangePlan#constants} that lets a shard fall back to copy-and-swap. */
  private static final String FALLBACK_KEY = "copy-fallback";

  private StrategySelector() {}

  /**
   * Returns {@code copyPlan} with the strategy that {@code requested} resolves to.
   *
   * @throws SQLException with state 0A000 if IN_PLACE is requested for DDL that requires a copy
   */
  public static ChangePlan selectStrategy(
      ConnectionSource source, TableLayout layout, ChangePlan copyPlan, Strategy requested)
      throws SQLException {
    if (requested == Strategy.COPY) {
      return copyPlan;
    }
    Map<String, String> constants = new HashMap<>(copyPlan.constants());
    Strategy strategy = Strategy.IN_PLACE;
    String reason = "no row is rewritten or validated";
    try (Connection connection = source.openConnection()) {
      connection.setAutoCommit(false);
      Jdbc.execute(
          connection,
          "SET jit = off; "
              + ClientSearchPath.confineSettings(new SessionSettings(copyPlan.settings()), layout)
                  .buildApplyStatement());
      new InPlacePlanner(layout.withScratchNamespace(), copyPlan).checkEligibility(connection);
      constants.put(FALLBACK_KEY, String.valueOf(requested == Strategy.AUTO));
    } catch (CopyRequiredException refusal) {
      if (requested == Strategy.IN_PLACE) {
        throw refusal;
      }
      strategy = Strategy.COPY;
      reason = refusal.getReason();
    }
    return new ChangePlan(
        copyPlan.statements(),
        copyPlan.settings(),
        strategy,
        reason,
        Map.copyOf(constants),
        copyPlan.resultingSchema());
  }

  /** Returns whether a shard may apply the in-place plan {@code plan} by copy-and-swap instead. */
  public static boolean allowsFallback(ChangePlan plan) {
    return Boolean.parseBoolean(plan.constants().get(FALLBACK_KEY));
  }
}
