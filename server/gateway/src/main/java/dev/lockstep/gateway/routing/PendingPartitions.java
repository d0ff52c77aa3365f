package dev.lockstep.gateway.routing;

import dev.lockstep.client.ShardClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.client.ShardMethods.SyncRequest;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.route.QueryPlan;
import dev.lockstep.sql.route.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the previous catalog while shards create many partitions. Until a shard has created all, it
 * serves their table only under older catalog versions, as it does for a gateway that has not read
 * the new one. Thread-safe.
 */
final class PendingPartitions {
  /** Fewer new partitions on a shard delay its statements by less than about 100 ms. */
  private static final int MIN_PARTITION_COUNT = 8;

  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(10);

  /** The newest catalog has at most added partitions to the tables {@code tableIds}. */
  private record Previous(Router router, Set<Long> tableIds, List<SyncRequest> requests) {}

  private final ShardClient shards;
  private volatile @Nullable Previous previous;

  PendingPartitions(ShardClient shards) {
    this.shards = shards;
  }

  /** Must precede the replacement of {@code replaced} by a router for {@code catalog}. */
  synchronized void observeCatalog(Router replaced, Catalog catalog) {
    Router router = previous == null ? replaced : previous.router();
    Set<Long> tableIds = new HashSet<>();
    List<SyncRequest> requests = new ArrayList<>();
    for (Table oldTable : router.getCatalog().tables()) {
      Table table = catalog.findTable(oldTable.tableId()).orElse(null);
      if (table == null || table.schemaVersion() != oldTable.schemaVersion()) {
        continue;
      }
      Set<Partition> added = new HashSet<>(table.partitions());
      if (oldTable.partitions().stream().allMatch(added::remove)) {
        tableIds.add(table.tableId());
        added.stream()
            .collect(Collectors.groupingBy(Partition::shardId, Collectors.counting()))
            .forEach(
                (shardId, addedCount) -> {
                  if (addedCount >= MIN_PARTITION_COUNT) {
                    requests.add(
                        new SyncRequest(shardId, catalog.version(), true, table.tableId()));
                  }
                });
      }
    }
    Previous candidate = new Previous(router, tableIds, requests);
    previous = requests.isEmpty() ? null : candidate;
    if (previous != null) {
      Thread.startVirtualThread(() -> discardWhenApplied(candidate));
    }
  }

  private void discardWhenApplied(Previous candidate) {
    List<SyncRequest> requests = candidate.requests();
    try {
      for (int index = 0; index < requests.size() && candidate.equals(previous); ) {
        SyncRequest request = requests.get(index);
        try {
          shards.call(request.shardId(), ShardMethods.SYNC_CATALOG, request, SYNC_TIMEOUT);
          index++;
        } catch (RpcException notApplied) {
          // The shard is unavailable or still creates partitions.
        }
      }
    } finally {
      synchronized (this) {
        if (candidate.equals(previous)) {
          previous = null;
        }
      }
    }
  }

  synchronized void markApplied(long tableId, long catalogVersion) {
    Previous current = previous;
    if (current != null
        && current.requests().stream()
            .allMatch(
                request ->
                    request.includesTable(tableId) && request.catalogVersion() <= catalogVersion)) {
      previous = null;
    }
  }

  /**
   * Returns the previous router if there is one that can route {@code query}, else {@code newest}.
   */
  Router selectRouter(AnalyzedStatement query, Router newest) {
    Previous current = previous;
    if (current == null) {
      return newest;
    }
    try {
      QueryPlan plan = query.planQuery(current.router()).plan();
      // The previous catalog would take a new partition for an unpartitioned table.
      boolean routable =
          !plan.hasUserRelation()
              && !plan.readsOnlyCatalog()
              && plan.getTables().stream()
                  .map(Table::tableId)
                  .allMatch(current.tableIds()::contains);
      return routable ? current.router() : newest;
    } catch (SqlException invalid) {
      return newest;
    }
  }
}
