package dev.lockstep.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MovePlannerTest {
  @Test
  void rewriteLeavesTheBusyHostsAndAnIndexBuildOnlyTheBusyShard() {
    assertThat(createPlanner(54_000, 8, Strategy.COPY).listSourceShardIds())
        .containsExactly(0, 1, 2);
    assertThat(createPlanner(54_000, 8, Strategy.IN_PLACE).listSourceShardIds()).containsExactly(0);
  }

  @Test
  void nothingMovesFromHostsWithCapacityOrToHostsWithoutIt() {
    assertThat(createPlanner(10_000, 8, Strategy.COPY).listSourceShardIds()).isEmpty();
    assertThat(createPlanner(54_000, 4, Strategy.COPY).listSourceShardIds()).isEmpty();
  }

  @Test
  void busyPartitionHasALargeTargetToItself() {
    List<Partition> partitions =
        IntStream.range(0, 6)
            .mapToObj(day -> new Partition(day, "day_" + day, day, day + 1L, 0))
            .toList();
    Table table =
        new Table(
            1,
            new TableDefinition("events", "", Map.of(), "day", KeyType.DATE),
            1,
            TableSchema.EMPTY,
            List.of(),
            partitions);
    List<PartitionLoad> loads =
        IntStream.range(0, 6)
            .mapToObj(day -> new PartitionLoad(day, 100, day == 5 ? 54_000 : 0, Map.of()))
            .toList();

    List<Move> moves = createPlanner(54_000, 8, Strategy.COPY).planMoves(table, loads);

    assertThat(moves)
        .extracting(Move::partition)
        .containsExactlyInAnyOrderElementsOf(partitions)
        .startsWith(partitions.getLast());
    assertThat(moves.getFirst().targetShardId()).isBetween(6, 8);
    assertThat(moves)
        .extracting(Move::targetShardId)
        .containsOnlyOnce(moves.getFirst().targetShardId())
        .doesNotContain(0, 1, 2);
  }

  /** Three triples of hosts have 8, 2 and {@code lastProcessorCount} processors. */
  private static MovePlanner createPlanner(
      double firstShardWrites, int lastProcessorCount, Strategy strategy) {
    List<Integer> processorCounts = List.of(8, 2, lastProcessorCount);
    return new MovePlanner(
        IntStream.range(0, 9)
            .mapToObj(
                shardId ->
                    new ShardLoad(
                        shardId,
                        Set.of("triple-" + shardId / 3),
                        processorCounts.get(shardId / 3),
                        shardId == 0 ? firstShardWrites : 10,
                        600))
            .toList(),
        Relocation.AUTO,
        strategy);
  }
}
