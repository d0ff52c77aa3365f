package dev.lockstep.cluster.membership;

import dev.lockstep.client.SequenceMethods;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ShardConnections;
import dev.lockstep.cluster.backup.SequencePositions;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.table.SequenceStride;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps generated values unique while shards join and leave. See journal/shard-membership.md. */
record SequenceAllocator(ClusterConnection cluster, MembershipEditor editor) {
  SequenceStride getStride(int shardId) {
    return new SequenceStride(shardId, cluster.config().membership().initialShardCount());
  }

  /** Makes every member release the values that belong to joining shards. */
  void widenStrides() throws IOException, InterruptedException {
    Parallel.forEach(
        cluster.config().listMemberIds(),
        shardId -> {
          if (!Polling.waitUntil(
              MembershipEditor.STEP_TIMEOUT,
              Duration.ofSeconds(1),
              () -> tryWidenStride(shardId))) {
            throw new IOException(
                "transactions on shard %d keep a sequence locked: end them, and repeat the command"
                    .formatted(shardId));
          }
        });
  }

  private boolean tryWidenStride(int shardId) throws SQLException, InterruptedException {
    int stride = cluster.config().membership().sequenceStride();
    try {
      return cluster.readFromPrimary(
          shardId,
          primary -> {
            Jdbc.runInTransaction(
                primary, transaction -> getStride(shardId).widenStride(transaction, stride));
            return true;
          });
    } catch (SQLException failure) {
      if (!SqlFailures.isLockFailure(failure)) {
        throw failure;
      }
      return false;
    }
  }

  /**
   * Returns by table id and name the most advanced value of each used sequence on {@code shardIds}.
   */
  Map<Long, Map<String, Long>> readPositions(List<Integer> shardIds, Catalog catalog)
      throws IOException, InterruptedException, SQLException {
    try (ShardConnections shards = new ShardConnections(cluster, shardIds)) {
      Map<Long, Map<String, Long>> positions = new HashMap<>();
      for (Table table : catalog.tables()) {
        positions.put(
            table.tableId(), SequencePositions.readPositions(shards.getConnections(), table));
      }
      return positions;
    }
  }

  /** Advances the sequences of the member {@code targetId} beyond those of {@code sourceIds}. */
  void carryPositions(List<Integer> sourceIds, int targetId, Catalog catalog)
      throws IOException, InterruptedException, SQLException {
    advanceSequences(targetId, readPositions(sourceIds, catalog));
  }

  /** Advances the sequences of the member {@code targetId} beyond {@code positionsByTableId}. */
  void advanceSequences(int targetId, Map<Long, Map<String, Long>> positionsByTableId)
      throws IOException, InterruptedException {
    ShardClient shards = editor.createShardClient();
    for (var table : positionsByTableId.entrySet()) {
      for (var position : table.getValue().entrySet()) {
        var name =
            new SequenceMethods.SequenceName(
                targetId, Namespaces.getLive(table.getKey()), position.getKey());
        var request = new SequenceMethods.AdvanceRequest(name, position.getValue(), true);
        long deadline = System.nanoTime() + MembershipEditor.STEP_TIMEOUT.toNanos();
        ShardMethods.Refusal refusal;
        while ((refusal =
                shards
                    .call(
                        targetId,
                        SequenceMethods.ADVANCE_SEQUENCE,
                        request,
                        MembershipEditor.CALL_TIMEOUT)
                    .refusal())
            != null) {
          // A shard that serves from an old copy can have yet to create the sequence.
          if (!Set.of(SqlState.LOCK_NOT_AVAILABLE, SqlState.UNDEFINED_TABLE)
                  .contains(refusal.sqlState())
              || System.nanoTime() - deadline > 0) {
            throw new IOException(
                "shard %d cannot advance sequence %s: %s"
                    .formatted(targetId, name.name(), refusal.message()));
          }
          Thread.sleep(Duration.ofSeconds(1));
        }
      }
    }
  }
}
