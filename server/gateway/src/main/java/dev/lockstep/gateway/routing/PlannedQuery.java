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
  public static Versions getVersions(Catalog catalog, List<Table> tables) {
    return new Versions(
        catalog.version(),
        tables.stream()
            .map(table -> new Versions.TableVersion(table.tableId(), table.schemaVersion()))
            .toList());
  }
}
