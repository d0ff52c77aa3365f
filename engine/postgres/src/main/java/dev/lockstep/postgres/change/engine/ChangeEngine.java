package dev.lockstep.postgres.change.engine;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.copy.CopyAndSwapChange;
import dev.lockstep.postgres.change.copy.NamespaceSwap;
import dev.lockstep.postgres.change.copy.RenameSwap;
import dev.lockstep.postgres.change.inplace.FallbackChange;
import dev.lockstep.postgres.change.inplace.InPlaceChange;
import dev.lockstep.postgres.change.inplace.StrategySelector;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import dev.lockstep.postgres.change.plan.ChangePlanner;
import dev.lockstep.postgres.change.plan.NewDependencies;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plans schema changes and opens them on one shard. Stateless and thread-safe. */
public final class ChangeEngine {
  private final ShardEnvironment environment;

  public ChangeEngine(ShardEnvironment environment) {
    this.environment = environment;
  }

  /**
   * Runs {@code statements} on an empty copy of the table and rolls back. One shard plans for all:
   * the plan holds constants that must be equal everywhere.
   *
   * @param layout only its live namespace and table name are used
   * @param settings the client's session settings; those that affect no value are ignored
   * @throws SQLException with PostgreSQL's state for invalid DDL, or 0A000 for unsafe DDL
   */
  public ChangePlan planChange(
      TableLayout layout, List<String> statements, Map<String, String> settings, Strategy strategy)
      throws SQLException {
    ChangePlan copyPlan = new ChangePlanner(environment).planChange(layout, statements, settings);
    return StrategySelector.selectStrategy(environment, layout, copyPlan, strategy);
  }

  /** Returns the size of the work on this shard, and the sessions that would delay it. */
  public ShardEstimate estimateChange(int shardId, TableLayout layout, ChangePlan plan)
      throws SQLException {
    NewDependencies.checkShard(environment, shardId, layout, plan);
    return ChangeEstimator.estimateChange(environment, shardId, layout, plan);
  }

  /** Returns the change that {@code intent} describes, without accessing the database. */
  public ChangeExecution openChange(Intent intent) {
    return openChange(intent, null);
  }

  /** Opens a change of a table that shares {@code adoptedNamespace}, unless that is null. */
  public ChangeExecution openChange(Intent intent, @Nullable String adoptedNamespace) {
    TableLayout layout =
        TableLayout.ofManagedTable(intent.tableId(), intent.tableName(), intent.targetVersion())
            .withLiveNamespace(Namespaces.getLive(intent.tableId(), adoptedNamespace));
    CopyAndSwapChange copy =
        new CopyAndSwapChange(
            environment,
            intent,
            layout,
            adoptedNamespace == null ? new NamespaceSwap() : new RenameSwap());
    if (intent.plan().strategy() == Strategy.COPY) {
      return copy;
    }
    InPlaceChange inPlace = new InPlaceChange(environment, intent, layout);
    // Direct DDL after the vote can leave an adopted table no other way to complete the change.
    return adoptedNamespace != null || StrategySelector.allowsFallback(intent.plan())
        ? new FallbackChange(environment, intent, inPlace, copy)
        : inPlace;
  }
}
