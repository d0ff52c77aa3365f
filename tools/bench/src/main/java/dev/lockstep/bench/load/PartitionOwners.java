package dev.lockstep.bench.load;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.key.PartitionHash;
import java.time.Duration;
import java.util.List;

/** Tracks which shard owns each partition of an {@link EventTable}. Thread-safe. */
final class PartitionOwners implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final CatalogCache cache;
  private final String tableName;
  private final PeriodicTask poller;
  private final List<Long> rangeKeysByAge;
  private volatile Table catalogTable;

  PartitionOwners(ClusterConnection cluster, EventTable table) {
    cache = new CatalogCache(cluster.metadata());
    tableName = table.name();
    catalogTable = readTable();
    rangeKeysByAge =
        catalogTable.partitions().reversed().stream()
            .map(Partition::lowerBound)
            .distinct()
            .toList();
    poller =
        new PeriodicTask(
            "reading the partition owners", POLL_INTERVAL, () -> catalogTable = readTable());
    poller.start();
  }

  int getShardId(Event event) {
    return catalogTable
        .findPartition(
            rangeKeysByAge.get(event.age()), PartitionHash.hashInteger(event.getShipmentId()))
        .orElseThrow()
        .shardId();
  }

  private Table readTable() {
    return cache.refreshCatalog().findTable(tableName).orElseThrow();
  }

  @Override
  public void close() {
    poller.close();
  }
}
