package dev.lockstep.gateway.session;

import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.time.Duration;

/** Brings into the catalog the partitions that direct clients have created on adopted servers. */
public final class DirectPartitions {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private DirectPartitions() {}

  /**
   * Makes the agent of {@code partition} record which relation has its name now, so that a later
   * drop deletes that relation and no successor.
   *
   * @throws SqlException 40001 if the agent does not answer
   */
  public static void identifyPartition(Session session, Partition partition) {
    try {
      session.callShard(
          partition.shardId(),
          ShardMethods.FOLLOW_PARTITIONS,
          new ShardMethods.FollowRequest(partition.shardId()));
    } catch (RpcException failure) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "shard %d cannot identify partition \"%s\": %s"
              .formatted(partition.shardId(), partition.name(), failure.getMessage()),
          null);
    }
  }

  /**
   * Returns whether the metadata now has every partition of {@code table} that predates the call.
   */
  public static boolean followPartitions(GatewayServices services, Table table) {
    try {
      return !table.isAdopted()
          || !services
              .shardClient()
              .followPartitions(services.shards().listShardIds().size(), TIMEOUT)
              .contains(table.tableId());
    } catch (IOException unavailable) {
      return false;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
