package dev.lockstep.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.BuildLoad;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.move.MoveScheduler.Proposal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four triples have 8, 2, 8 and 8 processors. Today's partition moves from shard 0 to shard 6. */
class MoveSchedulerTest {
  private static final Partition TODAY = new Partition(1, "today", 0, 1, 0);
  private static final int TARGET_SHARD_ID = 6;

  private List<Move> moves = List.of(createMove(TARGET_SHARD_ID));
  private PartitionPhase phase = PartitionPhase.CATCHING_UP;

  @Test
  void busyPartitionLeavesASlowTargetForTheFastestLargeShard() {
    assertThat(proposeTargets(Map.of(6, 0.8, 7, 0.8, 8, 0.8, 9, 0.4, 11, 0.3))).containsExactly(10);
  }

  @Test
  void anotherPrimaryOfTheSameHostsCanReplaceASlowTarget() {
    assertThat(proposeTargets(Map.of(6, 0.75, 7, 0.4, 9, 0.7, 10, 0.7, 11, 0.7)))
        .containsExactly(8);
  }

  @Test
  void busyPartitionStaysWithoutAMuchFasterShard() {
    assertThat(proposeTargets(Map.of(6, 0.4))).isEmpty();
    assertThat(proposeTargets(Map.of(6, 0.7, 7, 0.5, 8, 0.5, 9, 0.5, 10, 0.5, 11, 0.5))).isEmpty();
  }

  @Test
  void finishedBuildStaysOnASlowTarget() {
    phase = PartitionPhase.READY;

    assertThat(proposeTargets(Map.of(6, 0.8))).isEmpty();
  }

  @Test
  void busyPartitionRestartsAtMostTwice() {
    moves =
        List.of(
            createMove(7).withCancellation(),
            createMove(8).withCancellation(),
            createMove(TARGET_SHARD_ID));

    assertThat(proposeTargets(Map.of(6, 0.8))).isEmpty();
  }

  private static Move createMove(int targetShardId) {
    return new Move(TODAY, KeyType.DATE, Map.of(), targetShardId);
  }

  private List<Integer> proposeTargets(Map<Integer, Double> stolenShares) {
    ChangePlan plan = ChangePlan.EMPTY.withStrategy(Strategy.COPY, "").withMoves(moves, 1);
    List<ShardReport> reports =
        IntStream.range(0, 12)
            .mapToObj(shardId -> createReport(shardId, stolenShares.getOrDefault(shardId, 0.0)))
            .toList();
    return new MoveScheduler()
        .proposeMoves(0, plan, ChangeControls.DEFAULT, reports).stream()
            .map(Proposal::targetShardId)
            .toList();
  }

  private ShardReport createReport(int shardId, double stolenShare) {
    double writes = shardId == TODAY.shardId() ? 54_000 : 0;
    List<PartitionProgress> partitions =
        shardId == TARGET_SHARD_ID
            ? List.of(new PartitionProgress(TODAY.partitionId(), phase, 1_000, 1_000))
            : List.of();
    return new ShardReport(shardId, "change", ShardPhase.COPYING, null, null, partitions, false)
        .withLoad(
            1,
            new BuildLoad(
                Set.of("triple-" + shardId / 3),
                shardId / 3 == 1 ? 2 : 8,
                stolenShare,
                writes,
                writes == 0 ? Map.of() : Map.of(TODAY.partitionId(), writes),
                Long.MAX_VALUE,
                380,
                null));
  }
}
