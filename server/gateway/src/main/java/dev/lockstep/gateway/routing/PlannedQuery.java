package dev.lockstep.gateway.routing;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.route.QueryPlan;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query plan with the properties that all its shard requests share.
 *
 * @param batchKey null unless the query is a write or a point read that can be batched
 */
public record PlannedQuery(
    QueryPlan plan, Versions versions, Access access, @Nullable BatchKey batchKey) {
  /**
   * Returns whether the query writes a table with triggers, which only its shard can check. The
   * shard of an adopted table checks every write.
   */
  public boolean requiresTriggerCheck() {
    if (access != Access.READ) {
      for (Table table : plan.getTables()) {
        if (table.schema().hasTriggers() && !table.isAdopted()) {
          return true;
        }
      }
    }
    return false;
  }

  public static Versions getVersions(Catalog catalog, List<Table> tables) {
    return new Versions(
        catalog.version(),
        tables.stream()
            .map(table -> new Versions.TableVersion(table.tableId(), table.schemaVersion()))
            .toList());
  }
}
