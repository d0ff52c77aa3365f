package dev.lockstep.bench.load;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.model.Partition;
import java.time.Duration;
import java.util.List;

/** Tracks which shard owns each partition of an {@link EventTable}. Thread-safe. */
final class PartitionOwners implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final CatalogCache cache;
  private final String tableName;
  private final PeriodicTask poller;
  private volatile List<Partition> partitionsByAge;

  PartitionOwners(ClusterConnection cluster, EventTable table) {
    cache = new CatalogCache(cluster.metadata());
    tableName = table.name();
    partitionsByAge = readPartitions();
    poller =
        new PeriodicTask(
            "reading the partition owners",
            POLL_INTERVAL,
            () -> partitionsByAge = readPartitions());
    poller.start();
  }

  int getShardId(int age) {
    return partitionsByAge.get(age).shardId();
  }

  private List<Partition> readPartitions() {
    return cache.refreshCatalog().findTable(tableName).orElseThrow().partitions().reversed();
  }

  @Override
  public void close() {
    poller.close();
  }
}
