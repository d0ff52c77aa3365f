package dev.lockstep.gateway.schema;

import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.MoveMethods;
import dev.lockstep.common.Json;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.gateway.session.GatewayServices;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.key.BoundCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Renders {@code lockstep.partitions} as a constant query. A shard that does not answer has null
 * measurements.
 */
public final class PartitionsView {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final String COLUMNS =
      "table_name text, partition_name text, shard_id int4, bytes int8, writes_per_second float8,"
          + " parent_name text, bound text";

  private PartitionsView() {}

  public static String buildQuery(GatewayServices services) {
    try {
      List<Table> tables = services.metadata().query(new Query.GetCatalog()).tables();
      List<Integer> shardIds =
          tables.stream()
              .flatMap(table -> table.partitions().stream())
              .map(Partition::shardId)
              .distinct()
              .toList();
      Map<Long, PartitionLoad> loads =
          Parallel.map(shardIds, shardId -> measurePartitions(services, shardId)).stream()
              .flatMap(List::stream)
              .collect(Collectors.toMap(PartitionLoad::partitionId, Function.identity()));
      var rows = Json.MAPPER.createArrayNode();
      for (Table table : tables) {
        for (Partition partition : table.partitions()) {
          var row =
              rows.addObject()
                  .put("table_name", table.name())
                  .put("partition_name", partition.name())
                  .put("shard_id", partition.shardId())
                  .put(
                      "parent_name",
                      partition.parent() == null ? table.name() : partition.parent().name())
                  .put("bound", BoundCodec.formatDeclaredBound(table.keyType(), partition));
          Optional.ofNullable(loads.get(partition.partitionId()))
              .ifPresent(
                  load ->
                      row.put("bytes", load.bytes())
                          .put("writes_per_second", load.writesPerSecond()));
        }
      }
      return "SELECT * FROM pg_catalog.json_to_recordset(%s) AS partitions (%s)"
          .formatted(Sql.quoteLiteral(Json.toText(rows)), COLUMNS);
    } catch (MetadataUnavailableException | IOException failure) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW, "cannot list the partitions: " + failure.getMessage(), null);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.ADMIN_SHUTDOWN, "the gateway is stopping", null);
    }
  }

  private static List<PartitionLoad> measurePartitions(GatewayServices services, int shardId) {
    try {
      return services
          .shardClient()
          .call(shardId, MoveMethods.MEASURE_PARTITIONS, shardId, TIMEOUT)
          .partitions();
    } catch (RpcException _) {
      return List.of();
    }
  }
}
