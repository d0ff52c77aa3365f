package dev.lockstep.gateway.schema;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Topology;
import dev.lockstep.sql.SqlException;
import java.util.List;

/** Guards the statements whose effect every shard must have. */
public final class MembershipCheck {
  private MembershipCheck() {}

  /** Throws if a shard is JOINING, or if {@code shardIds} lack a member. */
  public static void checkComplete(MetadataClient metadata, List<Integer> shardIds) {
    Topology topology = metadata.query(new Query.GetTopology());
    List<Integer> joiningIds = topology.membership().listShardIds(ShardState.JOINING::equals);
    if (!joiningIds.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "cluster add-shards has not finished for shards " + joiningIds,
          "Wait, or run that command again if it was interrupted.");
    } else if (!shardIds.containsAll(topology.listMemberIds())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a shard was added during the statement",
          "Retry the transaction.");
    }
  }
}
