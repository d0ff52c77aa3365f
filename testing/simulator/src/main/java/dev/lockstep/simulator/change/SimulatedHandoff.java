package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.HandoffCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardPhase;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The handoffs of one incarnation of a shard. */
final class SimulatedHandoff {
  private final SimulatedCluster cluster;
  private final SimulatedShard shard;
  private final int shardId;

  /** The changes that this incarnation has prepared and not handed off. */
  private final Set<String> servedChangeIds = new HashSet<>();

  private final Set<Long> closedTableIds = new HashSet<>();

  SimulatedHandoff(SimulatedCluster cluster, SimulatedShard shard, int shardId) {
    this.cluster = cluster;
    this.shard = shard;
    this.shardId = shardId;
  }

  void recordPreparation(String changeId) {
    servedChangeIds.add(changeId);
  }

  boolean isHandedOff(String changeId) {
    return shard.getData().getMarker(changeId).phase() == ShardPhase.PREPARED
        && cluster.checker.getChange(changeId).plan().isSource(shardId)
        && !servedChangeIds.contains(changeId);
  }

  boolean refusesStatements(long tableId) {
    return closedTableIds.contains(tableId)
        || shard.getData().findPreparedChangeId(tableId).filter(this::isHandedOff).isPresent();
  }

  void handOffPartitions(Change change, int voteAttempt, Runnable completion) {
    closedTableIds.add(change.tableId());
    BigInteger liveRows = shard.getData().getTable(change.tableId()).liveRows();
    shard.confirmReplication(
        () ->
            drainMoves(
                change,
                voteAttempt,
                change.plan().listMoves(shardId).iterator(),
                liveRows,
                drained -> {
                  closedTableIds.remove(change.tableId());
                  if (drained) {
                    servedChangeIds.remove(change.changeId());
                    sendCommand(
                        new HandoffCommand.CastHandoffVote(
                            change.changeId(), shardId, voteAttempt, 0),
                        () ->
                            shard.scheduleTimer(
                                ProtocolTimeouts.HANDOFF_DECISION_MILLIS, completion));
                  } else {
                    closeVote(change, voteAttempt, completion);
                  }
                }));
  }

  void closeVote(Change change, int voteAttempt, Runnable completion) {
    sendCommand(
        new HandoffCommand.CloseVote(change.changeId(), shardId, voteAttempt, 0), completion);
  }

  private void sendCommand(HandoffCommand command, Runnable completion) {
    cluster.metadata.executeCommand(shard, command, _ -> completion.run());
  }

  private void drainMoves(
      Change change,
      int voteAttempt,
      Iterator<Move> moves,
      BigInteger liveRows,
      Consumer<Boolean> callback) {
    if (!moves.hasNext()) {
      callback.accept(true);
      return;
    }
    Move move = moves.next();
    SimulatedShard target = cluster.shards.get(move.targetShardId());
    BigInteger rows =
        liveRows.and(cluster.checker.partitionRows.getRowIds(Stream.of(move.partition())));
    cluster.network.<Boolean>call(
        shard,
        target,
        ProtocolTimeouts.HANDOFF_DRAIN_MILLIS,
        reply -> {
          ShardData.Marker marker = target.getData().getMarker(change.changeId());
          if (marker.phase() == ShardPhase.PREPARED && marker.voteAttempt() == voteAttempt) {
            target.commitData(target.getData().addShadowRows(change.changeId(), rows));
            target.confirmReplication(() -> reply.accept(true));
          }
        },
        reply -> {
          if (reply.isPresent()) {
            drainMoves(change, voteAttempt, moves, liveRows, callback);
          } else {
            callback.accept(false);
          }
        });
  }
}
