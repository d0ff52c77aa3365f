package dev.lockstep.gateway.schema;

import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;

/** Validates PARTITION BY HASH and LIST. */
final class DiscreteKeys {
  private DiscreteKeys() {}

  /** Returns the range, without an id, that has the name and bounds of {@code partition}. */
  static PartitionedRange defineRange(
      Session session,
      Table table,
      CatalogCommand.NewPartition partition,
      Statement.KeyClause clause) {
    if (table.isAdopted()
        || partition.discreteBound() != null
        || clause.method() == PartitionMethod.RANGE) {
      throw SqlException.createUnsupported(
          "partition \"%s\" cannot be partitioned by %s"
              .formatted(partition.name(), clause.method()),
          "Only a range partition of a table that is not adopted can be partitioned, by HASH or"
              + " LIST.");
    }
    PartitionKey key = table.findSubpartitionKey();
    if (key == null || key.method() != clause.method() || !key.column().equals(clause.column())) {
      checkReleases(session);
      key = validateKey(session, table, clause);
    }
    return new PartitionedRange(
        0, partition.name(), partition.lowerBound(), partition.upperBound(), key);
  }

  private static PartitionKey validateKey(
      Session session, Table table, Statement.KeyClause clause) {
    var request =
        new ShardMethods.KeyRequest(
            Session.HOME_SHARD_ID,
            table.tableId(),
            table.schemaVersion(),
            clause.method(),
            clause.column());
    return switch (session.callShard(request.shardId(), ShardMethods.VALIDATE_KEY, request)) {
      case ShardMethods.ValidKey(PartitionKey key) -> key;
      case ShardMethods.Refusal refusal ->
          throw new SqlException(refusal.sqlState(), refusal.message(), null);
    };
  }

  /** Throws 0A000 if a node would ignore the discrete bounds in the catalog. */
  static void checkReleases(Session session) {
    if (session.getServices().shardClient().hasOutdatedNode(NodeHealth::supportsMoves)) {
      throw SqlException.createUnsupported(
          "PARTITION BY HASH and LIST are not available while a node runs an earlier release",
          "Upgrade every node first.");
    }
  }
}
