package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;

/** Chooses between the in-place strategy and copy-and-swap when a change is planned. */
public final class StrategySelector {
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
    try (Connection connection = openTransaction(source, layout, copyPlan)) {
      InPlacePlan plan =
          new InPlacePlanner(layout.withScratchNamespace(), copyPlan).planNewPartition(connection);
      if (plan.hasUniqueIndex() && requested != Strategy.IN_PLACE) {
        return copyPlan.withStrategy(
            Strategy.COPY,
            "a new index is unique; with --strategy in-place it would reject duplicates before the"
                + " change commits");
      }
      return copyPlan.withStrategy(
          Strategy.IN_PLACE,
          plan.enforcedRules().isEmpty()
              ? "no row is rewritten"
              : "no row is rewritten; before the commit, a write can already be rejected by "
                  + String.join(", ", plan.enforcedRules()));
    } catch (CopyRequiredException refusal) {
      if (requested == Strategy.IN_PLACE) {
        throw refusal;
      }
      return copyPlan.withStrategy(Strategy.COPY, refusal.getReason());
    }
  }

  /**
   * Throws 0A000 if {@code plan} is in place and this shard's partitions require a copy. They can
   * differ from the new partition for which the strategy was selected, for example by a constraint
   * that is not validated.
   */
  public static void checkPartitions(ConnectionSource source, TableLayout layout, ChangePlan plan)
      throws SQLException {
    if (plan.strategy() == Strategy.IN_PLACE) {
      try (Connection connection = openTransaction(source, layout, plan)) {
        new InPlacePlanner(layout.withScratchNamespace(), plan).checkPartitions(connection);
      }
    }
    Retention retention = plan.retention();
    if (retention != null && !plan.retainsTables()) {
      try (Connection connection = openTransaction(source, layout, plan)) {
        new InPlacePlanner(layout.withScratchNamespace(), retention.reversePlan())
            .checkLockCapacity(connection);
      }
    }
  }

  private static Connection openTransaction(
      ConnectionSource source, TableLayout layout, ChangePlan plan) throws SQLException {
    Connection connection = source.openConnection();
    try {
      connection.setAutoCommit(false);
      Jdbc.execute(
          connection,
          "SET jit = off; "
              + ClientSearchPath.confineSettings(new SessionSettings(plan.settings()), layout)
                  .buildApplyStatement());
      return connection;
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }
}
