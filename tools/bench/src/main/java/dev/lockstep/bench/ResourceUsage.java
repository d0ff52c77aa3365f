package dev.lockstep.bench;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counters of a cluster, summed over its shards.
 *
 * @param diskBytesByHost the bytes written to the disk of each shard host that answered
 * @param tableBytes the size of the benchmark's table and its indexes on the primaries
 */
record ResourceUsage(long walBytes, Map<String, Long> diskBytesByHost, long tableBytes) {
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
                            row -> new ResourceUsage(row.getLong(1), Map.of(), row.getLong(2)),
                            Sql.qualifyName(table.getNamespace(), table.name()))));
    return new ResourceUsage(
        shards.stream().mapToLong(ResourceUsage::walBytes).sum(),
        readDiskBytes(cluster.config().getNodes(NodeRole.SHARD)),
        shards.stream().mapToLong(ResourceUsage::tableBytes).sum());
  }

  /** Omits each host whose first node in {@code nodes} does not answer. */
  static Map<String, Long> readDiskBytes(List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    Map<String, Long> bytesByHost = new ConcurrentHashMap<>();
    try (HttpClient client = HttpClient.newHttpClient()) {
      Parallel.forEach(
          NodeMetrics.selectOnePerHost(nodes),
          node -> {
            try {
              bytesByHost.put(
                  node.host(), (long) NodeMetrics.scrapeNode(client, node).getValue(DISK_METRIC));
            } catch (IOException unavailable) {
              // The final verification reports the replicas of a node that is down.
            }
          });
    }
    return bytesByHost;
  }

  /** Counts the hosts of both readings, except those whose counter a reboot has lowered. */
  long sumDiskBytesSince(ResourceUsage earlier) {
    return diskBytesByHost.entrySet().stream()
        .mapToLong(
            host ->
                host.getValue()
                    - earlier.diskBytesByHost().getOrDefault(host.getKey(), host.getValue()))
        .filter(byteCount -> byteCount > 0)
        .sum();
  }
}
