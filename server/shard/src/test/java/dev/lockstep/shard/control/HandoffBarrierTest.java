package dev.lockstep.shard.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.MoveMethods.HandoffSource;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandoffBarrierTest {
  private static final int TARGET_SHARD_ID = 9;

  @Test
  void allTablesOfAGroupFollowOneLeader() {
    Map<String, Intent> members =
        Map.of(
            "group", createMember("group"),
            "group#2", createMember("group#2", 2, 1, 2),
            "group#3", createMember("group#3", 2));

    for (Intent member : members.values()) {
      assertThat(HandoffBarrier.listSources(member, id -> Optional.ofNullable(members.get(id))))
          .containsExactly(
              new HandoffSource("group#2", 2),
              new HandoffSource("group#2", 1),
              new HandoffSource("group#3", 2));
    }
  }

  @Test
  void arrivalForOneTableDoesNotCountForAnother() throws InterruptedException {
    HandoffBarrier barrier = new HandoffBarrier();
    barrier.releaseSources();
    HandoffSource arrived = new HandoffSource("group", 1);

    assertThat(barrier.arriveAndAwait(arrived)).isTrue();

    assertThat(barrier.haveArrived(List.of(arrived))).isTrue();
    assertThat(barrier.haveArrived(List.of(arrived, new HandoffSource("group#2", 1)))).isFalse();
  }

  private static Intent createMember(String changeId, int... sourceShardIds) {
    List<Move> moves =
        IntStream.of(sourceShardIds)
            .mapToObj(shardId -> new Partition(1, "day", 0, 1, shardId))
            .map(partition -> new Move(partition, KeyType.INTEGER, Map.of(), TARGET_SHARD_ID))
            .toList();
    ChangeGroup group = new ChangeGroup(ChangeGroup.createChangeIds("group", 3), List.of(), null);
    return new Intent(
        changeId,
        2,
        1,
        "events",
        1,
        2,
        ChangePlan.EMPTY.withMoves(moves).withGroup(group),
        List.of());
  }
}
