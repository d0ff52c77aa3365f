package dev.lockstep.bench;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Counters of a cluster, summed over its shards.
 *
 * @param diskBytes the bytes written to the disks of the shard hosts, for primaries and standbys
 * @param tableBytes the size of the benchmark's table and its indexes on the primaries
 */
record ResourceUsage(long walBytes, long diskBytes, long tableBytes) {
  private static final String DISK_METRIC = "lockstep_disk_written_bytes ";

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
          Parallel.map(listOneNodePerHost(cluster), node -> readDiskBytes(client, node)).stream()
              .mapToLong(Long::longValue)
              .sum(),
          shards.stream().mapToLong(ResourceUsage::tableBytes).sum());
    }
  }

  private static Collection<NodeConfig> listOneNodePerHost(ClusterConnection cluster) {
    return cluster.config().getNodes(NodeRole.SHARD).stream()
        .collect(Collectors.toMap(NodeConfig::host, node -> node, (first, _) -> first))
        .values();
  }

  private static long readDiskBytes(HttpClient client, NodeConfig node)
      throws IOException, InterruptedException {
    URI uri = URI.create("http://" + node.host() + ":" + node.getHttpPort() + "/metrics");
    return client
        .send(
            HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(30)).build(),
            HttpResponse.BodyHandlers.ofString())
        .body()
        .lines()
        .filter(line -> line.startsWith(DISK_METRIC))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(DISK_METRIC.length())))
        .sum();
  }
}
