package dev.lockstep.cluster.membership;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** Removes shards once their partitions have moved. A later run finishes an interrupted one. */
public final class ShardRemoval {
  /** Another shard can need a decision record, and a client's transaction can still write one. */
  private static final String QUERY_IS_IDLE =
      """
      SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'client backend'
          AND xact_start IS NOT NULL AND usename NOT IN ('lockstep_agent', 'lockstep_admin', 'lockstep_replication'))
        AND NOT EXISTS (SELECT FROM pg_prepared_xacts)
        AND NOT EXISTS (SELECT FROM lockstep_transaction.decision_v1)
      """;

  /** The source of a move keeps its marker, and its rows, until the target has swapped. */
  private static final String QUERY_IS_CLEAN =
      "SELECT NOT EXISTS (SELECT FROM lockstep.change_state WHERE marked AND phase = 'COMMITTED')";

  private final ClusterConnection cluster;
  private final MembershipEditor editor;
  private final List<Integer> shardIds;

  /** Throws unless {@code shardIds} can be removed. */
  public ShardRemoval(ClusterConnection cluster, List<Integer> shardIds) throws IOException {
    this.cluster = cluster;
    this.editor = new MembershipEditor(cluster);
    this.shardIds = shardIds.stream().distinct().toList();
    int idBound = editor.readMembership().shardCount();
    for (int shardId : shardIds) {
      if (shardId == 0) {
        throw new IllegalArgumentException(
            "shard 0 cannot be removed: it stores the unpartitioned tables");
      } else if (shardId < 0 || shardId >= idBound) {
        throw new IllegalArgumentException("shard " + shardId + " does not exist");
      }
    }
    editor.checkModifiable();
  }

  /** Returns those of the shards that can own partitions. */
  public List<Integer> listMemberIds() {
    return editor.readMembership().listShardIds(ShardState::isMember).stream()
        .filter(shardIds::contains)
        .toList();
  }

  /** Sets whether the shards are excluded from the placement of partitions. */
  public void setLeaving(boolean leaving) throws IOException, InterruptedException {
    editor.setStates(listMemberIds(), leaving ? ShardState.LEAVING : ShardState.ACTIVE);
  }

  /**
   * Removes the shards, which have no partition. Returns the nodes that are left without a shard.
   */
  public List<NodeConfig> removeShards() throws IOException, InterruptedException, SQLException {
    List<NodeConfig> earlierNodes = cluster.config().nodes();
    SequenceAllocator sequences = new SequenceAllocator(cluster, editor);
    if (!editor.selectShards(shardIds, ShardState.JOINING).isEmpty()) {
      var _ = editor.synchronizeCatalog(cluster.config().listMemberIds());
      sequences.widenStrides();
    }
    Parallel.forEach(
        editor.selectShards(shardIds, ShardState.LEAVING),
        shardId ->
            waitUntilTrue(
                shardId,
                QUERY_IS_CLEAN,
                "shard %d has not finished the cleanup of a change: see `lockstep cluster status`,"
                    + " and repeat the command"));
    editor.setStates(listMemberIds(), ShardState.DETACHED);
    List<Integer> detachedIds = editor.selectShards(shardIds, ShardState.DETACHED);
    editor.publishMembership(_ -> false);
    Parallel.forEach(
        detachedIds,
        shardId ->
            waitUntilTrue(
                shardId,
                QUERY_IS_IDLE,
                "transactions are open on shard %d: end them, and repeat the command"));
    // A later shard inherits a part of their values, and starts beyond the position of shard 0.
    Catalog catalog =
        editor.synchronizeCatalog(Stream.concat(Stream.of(0), detachedIds.stream()).toList());
    sequences.carryPositions(detachedIds, 0, catalog);
    editor.setStates(shardIds, ShardState.REMOVED);
    editor.publishMembership(_ -> false);
    List<NodeConfig> removedNodes =
        earlierNodes.stream().filter(node -> !cluster.config().nodes().contains(node)).toList();
    Parallel.forEach(removedNodes, node -> new LocalNode(cluster.directory(), node).stop());
    return removedNodes;
  }

  /** {@code errorFormat} has one parameter, the shard id. */
  private void waitUntilTrue(int shardId, String query, String errorFormat)
      throws IOException, InterruptedException, SQLException {
    if (!Polling.waitUntil(
        MembershipEditor.STEP_TIMEOUT,
        MembershipEditor.POLL_INTERVAL,
        () ->
            cluster.readFromPrimary(
                shardId, primary -> Jdbc.queryOne(primary, query, row -> row.getBoolean(1))))) {
      throw new IOException(errorFormat.formatted(shardId));
    }
  }
}
