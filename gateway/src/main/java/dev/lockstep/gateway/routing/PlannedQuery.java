package dev.lockstep.gateway.routing;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.route.QueryPlan;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.Versions;
import java.util.List;

/** A query plan with the properties that all its shard requests share. */
public record PlannedQuery(QueryPlan plan, Versions versions, Access access) {
  public static Versions getVersions(Catalog catalog, List<Table> tables) {
    return new Versions(
        catalog.version(),
        tables.stream()
            .map(table -> new Versions.TableVersion(table.tableId(), table.schemaVersion()))
            .toList());
  }
}
