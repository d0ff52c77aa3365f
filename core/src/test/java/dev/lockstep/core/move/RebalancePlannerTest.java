package dev.lockstep.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.core.move.RebalancePlanner.Shard;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RebalancePlannerTest {
  @Test
  void bytesFollowTheProcessorCounts() {
    List<Shard> shards =
        List.of(createShard(0, 4, createLoads(0, 12, 0)), createShard(1, 8, List.of()));
    assertThat(planMoves(shards).values()).hasSize(8).containsOnly(1);
  }

  @Test
  void busyPartitionsSeparateAlthoughBytesAreEqual() {
    List<Shard> shards =
        List.of(
            createShard(0, 4, createLoads(0, 4, 5_000)), createShard(1, 4, createLoads(4, 8, 0)));
    Map<Long, Integer> moves = planMoves(shards);
    assertThat(moves.keySet()).filteredOn(id -> id < 4).hasSize(2);
    assertThat(moves.keySet()).filteredOn(id -> id >= 4).hasSize(2);
  }

  @Test
  void leafDoesNotJoinItsSibling() {
    var range =
        new PartitionedRange(
            9, "day", 0, 1, new PartitionKey(PartitionMethod.HASH, "id", KeyType.BIGINT));
    List<Partition> leaves =
        List.of(
            new Partition(0, "first", 0, 1, 0, new DiscreteBound.Hash(2, 0), range),
            new Partition(4, "second", 0, 1, 1, new DiscreteBound.Hash(2, 1), range));
    Table table =
        new Table(
            8,
            new TableDefinition("events", "", Map.of(), "day", KeyType.DATE),
            1,
            TableSchema.EMPTY,
            List.of(),
            leaves);
    List<Shard> shards =
        List.of(createShard(0, 4, createLoads(0, 4, 0)), createShard(1, 4, createLoads(4, 5, 0)));
    RebalancePlanner planner = new RebalancePlanner(shards, List.of(), Set.of());
    planner.separateSiblings(table.withPartitionedRanges(List.of(range)));

    assertThat(planMoves(shards)).isEqualTo(Map.of(0L, 1));
    assertThat(planner.planMoves()).isEqualTo(Map.of(1L, 1));
  }

  @Test
  void pinnedPartitionsStay() {
    List<Shard> shards =
        List.of(createShard(0, 4, createLoads(0, 4, 0)), createShard(1, 4, List.of()));
    assertThat(new RebalancePlanner(shards, List.of(), Set.of(0L, 1L, 2L)).planMoves())
        .isEqualTo(Map.of(3L, 1));
  }

  @Test
  void evacuationFillsTheEmptierShard() {
    List<Shard> shards =
        List.of(createShard(0, 4, createLoads(0, 4, 0)), createShard(2, 4, List.of()));
    Map<Long, Integer> moves =
        new RebalancePlanner(shards, createLoads(4, 10, 0), Set.of()).planEvacuation();
    assertThat(moves).containsOnlyKeys(4L, 5L, 6L, 7L, 8L, 9L);
    assertThat(moves.values()).containsOnlyOnce(0);
  }

  @Test
  void secondPlanIsEmpty() {
    Random random = new Random(1);
    List<PartitionLoad> loads =
        LongStream.range(0, 200)
            .mapToObj(
                id ->
                    new PartitionLoad(
                        id,
                        random.nextLong(1 << 30),
                        id % 20 == 0 ? random.nextInt(9_000) : 0,
                        Map.of()))
            .toList();
    Map<Long, Integer> moves = planMoves(assignLoads(loads, Map.of()));
    assertThat(moves.values()).contains(4, 5, 6, 7);
    assertThat(planMoves(assignLoads(loads, moves))).isEmpty();
  }

  /** Of eight shards, the first four own the partitions that {@code moves} omits. */
  private static List<Shard> assignLoads(List<PartitionLoad> loads, Map<Long, Integer> moves) {
    return IntStream.range(0, 8)
        .mapToObj(
            shardId ->
                createShard(
                    shardId,
                    4,
                    loads.stream()
                        .filter(
                            load ->
                                moves.getOrDefault(load.partitionId(), (int) load.partitionId() % 4)
                                    == shardId)
                        .toList()))
        .toList();
  }

  private static Map<Long, Integer> planMoves(List<Shard> shards) {
    return new RebalancePlanner(shards, List.of(), Set.of()).planMoves();
  }

  private static Shard createShard(int shardId, int processorCount, List<PartitionLoad> loads) {
    return new Shard(shardId, Map.of("host" + shardId, processorCount), loads);
  }

  private static List<PartitionLoad> createLoads(long firstId, long endId, double writesPerSecond) {
    return LongStream.range(firstId, endId)
        .mapToObj(id -> new PartitionLoad(id, 1 << 20, writesPerSecond, Map.of()))
        .toList();
  }
}
