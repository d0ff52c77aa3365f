package dev.lockstep.cluster.membership;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterStatus;
import dev.lockstep.cluster.RepeatedChanges;
import dev.lockstep.cluster.ShardConnections;
import dev.lockstep.cluster.backup.SequencePositions;
import dev.lockstep.cluster.backup.StoredIds;
import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Advances the sequences of the shards that serve from old copies. Those have generated ids for
 * rows of other shards, of which only the rows remain.
 */
public record SequenceRepair(ClusterConnection cluster) {
  /**
   * Scans the tables with sequences on all shards.
   *
   * @return false, without any effect, while another shard awaits the acceptance of its loss
   */
  public boolean repairSequences() throws SQLException, IOException, InterruptedException {
    List<Integer> memberIds = cluster.config().listMemberIds();
    if (!Polling.waitUntil(
        MembershipEditor.STEP_TIMEOUT,
        MembershipEditor.POLL_INTERVAL,
        () -> memberIds.stream().allMatch(cluster::isShardServing) || hasUnacceptedLoss())) {
      throw new IOException("not every shard serves");
    } else if (hasUnacceptedLoss()) {
      return false;
    }
    List<TimelineEvent> events = cluster.metadata().query(new Query.GetTimeline()).events();
    List<Integer> acceptedIds =
        memberIds.stream()
            .filter(id -> events.stream().anyMatch(event -> event.isDataLossOf(id)))
            .toList();
    // A repeated change can replace or restart a sequence.
    List<Integer> laggingIds = new ArrayList<>();
    for (int shardId : acceptedIds) {
      if (!new RepeatedChanges(cluster, shardId).awaitChanges(Duration.ofSeconds(20))) {
        laggingIds.add(shardId);
      }
    }
    // This repeats the scan if a switchover of any shard interrupts it.
    var positionsByTableId = cluster.readFromPrimary(0, _ -> readPositions(memberIds));
    SequenceAllocator allocator = new SequenceAllocator(cluster, new MembershipEditor(cluster));
    for (int shardId : acceptedIds) {
      allocator.advanceSequences(shardId, positionsByTableId);
    }
    if (!laggingIds.isEmpty()) {
      throw new IOException(
          "shards %s have yet to repeat a change; see cluster status".formatted(laggingIds));
    }
    return true;
  }

  private Map<Long, Map<String, Long>> readPositions(List<Integer> memberIds)
      throws SQLException, InterruptedException {
    Map<Long, Map<String, Long>> positionsByTableId = new HashMap<>();
    try (ShardConnections connections = new ShardConnections(cluster, memberIds)) {
      List<Connection> shards = connections.getConnections();
      for (Table table : cluster.metadata().query(new Query.GetCatalog()).tables()) {
        positionsByTableId.put(
            table.tableId(),
            new StoredIds(shards, table, Long.MAX_VALUE)
                .extendPositions(SequencePositions.readPositions(shards, table)));
      }
    } catch (IOException failure) {
      throw new SQLException(
          failure.getMessage(),
          failure.getCause() instanceof SQLException cause ? cause.getSQLState() : null,
          failure);
    }
    return positionsByTableId;
  }

  private boolean hasUnacceptedLoss() throws IOException, InterruptedException {
    return !ClusterStatus.readStatus(cluster, false).listUnacceptedShardIds().isEmpty();
  }
}
