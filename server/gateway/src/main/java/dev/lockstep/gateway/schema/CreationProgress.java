package dev.lockstep.gateway.schema;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.CommandTags;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.ShardSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Distinguishes a shard that is creating many partitions from one that is down or blocked. */
final class CreationProgress {
  private final Session session;
  private final Table oldTable;
  private final Map<Integer, Long> partitionCounts = new HashMap<>();

  /** {@code oldTable} has the partitions that existed before. */
  CreationProgress(Session session, Table oldTable) {
    this.session = session;
    this.oldTable = oldTable;
  }

  /** Returns whether a shard has created a partition since the last call, and still lacks one. */
  boolean pollProgress(List<Integer> shardIds) {
    Table table =
        session
            .getServices()
            .statements()
            .getRouter()
            .getCatalog()
            .findTable(oldTable.tableId())
            .orElse(oldTable);
    for (int shardId : shardIds) {
      long previousCount =
          partitionCounts.getOrDefault(
              shardId, (long) oldTable.getPartitionsOnShard(shardId).size());
      long count = countPartitions(shardId);
      if (count > previousCount && count < table.getPartitionsOnShard(shardId).size()) {
        partitionCounts.put(shardId, count);
        return true;
      }
    }
    return false;
  }

  private long countPartitions(int shardId) {
    String sql =
        "SELECT FROM pg_catalog.pg_inherits WHERE inhparent = pg_catalog.to_regclass(%s)"
            .formatted(Sql.quoteLiteral(Sql.qualifyName(oldTable.getNamespace(), oldTable.name())));
    try (ShardSession shardSession = session.openShardSession(shardId)) {
      return CommandTags.parseRowCount(shardSession.executeSql(sql).awaitCompletion());
    } catch (LinkException | PostgresException unavailable) {
      return 0;
    }
  }
}
