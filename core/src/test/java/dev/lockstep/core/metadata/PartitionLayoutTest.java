package dev.lockstep.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ShardPlacement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionLayoutTest {
  @Test
  void placesConsecutivePartitionsOnDifferentHosts() {
    assertThat(placePartitions(true)).containsExactly(0, 3, 6, 1, 4, 7, 2, 5, 8, 0, 3, 6);
  }

  @Test
  void replaysEarlierLogEntriesWithTheirOriginalPlacement() {
    assertThat(placePartitions(false)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 0, 1, 2);
  }

  private static List<Integer> placePartitions(boolean considersHosts) {
    var layout =
        new PartitionLayout(
            List.of(),
            List.of(),
            List.of(),
            IntStream.range(0, 9)
                .mapToObj(
                    id ->
                        ShardPlacement.createUninitialized(
                            id, List.of("a" + id / 3, "b" + id / 3, "c" + id / 3)))
                .toList());
    for (int day = 0; day < 12; day++) {
      layout.addPartition(
          day,
          new CatalogCommand.NewPartition(
              "p" + day, day, day + 1L, null, considersHosts, null, null, false));
    }
    return layout.getPartitions().stream().map(Partition::shardId).toList();
  }
}
