package dev.lockstep.bench;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.List;

/**
 * Counters of a cluster, summed over its shards.
 *
 * @param diskBytes the bytes written to the disks of the shard hosts, for primaries and standbys
 * @param tableBytes the size of the benchmark's table and its indexes on the primaries
 */
record ResourceUsage(long walBytes, long diskBytes, long tableBytes) {
  private static final String DISK_METRIC = "lockstep_disk_written_bytes";

  static ResourceUsage readUsage(ClusterConnection cluster, Table table)
      throws IOException, InterruptedException {
    List<ResourceUsage> shards =
        Parallel.map(
            cluster.config().listMemberIds(),
            shardId ->
                cluster.readFromPrimary(
                    shardId,
                    primary ->
                        Jdbc.queryOne(
                            primary,
                            "SELECT pg_current_wal_lsn() - '0/0',"
                                + " sum(pg_total_relation_size(relid)) FROM"
                                + " pg_partition_tree(?::regclass)",
                            row -> new ResourceUsage(row.getLong(1), 0, row.getLong(2)),
                            Sql.qualifyName(table.getNamespace(), table.name()))));
    try (HttpClient client = HttpClient.newHttpClient()) {
      return new ResourceUsage(
          shards.stream().mapToLong(ResourceUsage::walBytes).sum(),
          Parallel.map(
                  NodeMetrics.selectOnePerHost(cluster.config().getNodes(NodeRole.SHARD)),
                  node -> (long) NodeMetrics.scrapeNode(client, node).getValue(DISK_METRIC))
              .stream()
              .mapToLong(Long::longValue)
              .sum(),
          shards.stream().mapToLong(ResourceUsage::tableBytes).sum());
    }
  }
}
