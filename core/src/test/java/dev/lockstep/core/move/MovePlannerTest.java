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
    List<Partition> partitions = createPartitions(6);

    List<Move> moves =
        createPlanner(54_000, 8, Strategy.COPY).planMoves(createTable(partitions), createLoads(6));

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

  @Test
  void partitionsAvoidHostsThatLoseTheirProcessors() {
    Map<Integer, Double> speeds = Map.of(3, 0.25, 6, 0.25, 7, 0.75, 8, 0.5);

    List<Move> moves =
        createPlanner(54_000, 8, Strategy.COPY, Long.MAX_VALUE, speeds)
            .planMoves(createTable(createPartitions(6)), createLoads(6));

    assertThat(moves).extracting(Move::targetShardId).startsWith(7).doesNotContain(3, 6);
  }

  @Test
  void busyShardKeepsItsPartitionsIfEveryLargeTargetIsSlow() {
    Map<Integer, Double> speeds = Map.of(6, 0.25, 7, 0.5, 8, 0.5);

    assertThat(createPlanner(54_000, 8, Strategy.COPY, Long.MAX_VALUE, speeds).listSourceShardIds())
        .isEmpty();
  }

  /** Each partition needs 200 bytes on all hosts of its target. */
  @Test
  void hostsReceiveOnlyThePartitionsThatFitTheirDisks() {
    Table table = createTable(createPartitions(6));

    List<Move> moves =
        createPlanner(54_000, 8, Strategy.COPY, 450).planMoves(table, createLoads(6));

    assertThat(moves).hasSize(6).filteredOn(move -> move.targetShardId() >= 6).hasSize(2);
  }

  /** The first and the last of 40 triples have 8 processors, the others 2. */
  @Test
  void quietPartitionsSpreadOverManySmallHosts() {
    MovePlanner planner =
        new MovePlanner(
            IntStream.range(0, 120)
                .mapToObj(
                    shardId ->
                        new ShardLoad(
                            shardId,
                            Set.of("triple-" + shardId / 3),
                            shardId < 3 || shardId >= 117 ? 8 : 2,
                            1,
                            shardId == 0 ? 54_000 : 10,
                            1_700,
                            Long.MAX_VALUE))
                .toList(),
            Relocation.AUTO,
            Strategy.COPY);

    List<Move> moves = planner.planMoves(createTable(createPartitions(51)), createLoads(51));

    assertThat(moves.getFirst().targetShardId()).isBetween(117, 119);
    assertThat(moves.subList(1, 51))
        .extracting(Move::targetShardId)
        .doesNotHaveDuplicates()
        .allMatch(shardId -> shardId >= 3 && shardId < 117);
  }

  private static List<Partition> createPartitions(int count) {
    return IntStream.range(0, count)
        .mapToObj(day -> new Partition(day, "day_" + day, day, day + 1L, 0))
        .toList();
  }

  private static Table createTable(List<Partition> partitions) {
    return new Table(
        1,
        new TableDefinition("events", "", Map.of(), "day", KeyType.DATE),
        1,
        TableSchema.EMPTY,
        List.of(),
        partitions);
  }

  /** The last partition has all the writes. */
  private static List<PartitionLoad> createLoads(int count) {
    return IntStream.range(0, count)
        .mapToObj(day -> new PartitionLoad(day, 100, day == count - 1 ? 54_000 : 0, Map.of()))
        .toList();
  }

  /** Three triples of hosts have 8, 2 and {@code lastProcessorCount} processors. */
  private static MovePlanner createPlanner(
      double firstShardWrites, int lastProcessorCount, Strategy strategy) {
    return createPlanner(firstShardWrites, lastProcessorCount, strategy, Long.MAX_VALUE);
  }

  private static MovePlanner createPlanner(
      double firstShardWrites, int lastProcessorCount, Strategy strategy, long lastAvailableBytes) {
    return createPlanner(
        firstShardWrites, lastProcessorCount, strategy, lastAvailableBytes, Map.of());
  }

  private static MovePlanner createPlanner(
      double firstShardWrites,
      int lastProcessorCount,
      Strategy strategy,
      long lastAvailableBytes,
      Map<Integer, Double> speeds) {
    List<Integer> processorCounts = List.of(8, 2, lastProcessorCount);
    return new MovePlanner(
        IntStream.range(0, 9)
            .mapToObj(
                shardId ->
                    new ShardLoad(
                        shardId,
                        Set.of("triple-" + shardId / 3),
                        processorCounts.get(shardId / 3),
                        speeds.getOrDefault(shardId, 1.0),
                        shardId == 0 ? firstShardWrites : 10,
                        600,
                        shardId < 6 ? Long.MAX_VALUE : lastAvailableBytes))
            .toList(),
        Relocation.AUTO,
        strategy);
  }
}
