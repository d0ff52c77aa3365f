package dev.lockstep.client.policy;

import dev.lockstep.client.ShardClient;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.TableRange;
import dev.lockstep.sql.key.KeyTypes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds the key whose range a policy counts as the current one. Thread-safe. */
public record CurrentKeyReader(ShardClient shards, Duration timeout) {
  /**
   * Returns the key of {@code time}. For an integer key it returns the last one of the highest
   * range that has rows, or else of the first range.
   */
  public long readCurrentKey(Table table, PartitionPolicy policy, Instant time)
      throws IOException, InterruptedException {
    if (!KeyTypes.isInteger(table.keyType())) {
      return new CalendarGrid(table.name(), table.keyType(), policy.interval()).encodeInstant(time);
    }
    List<TableRange> highestFirst = TableRange.listRanges(table).reversed();
    if (highestFirst.isEmpty()) {
      return policy.interval().origin();
    }
    int likelyCount = Math.min(highestFirst.size(), policy.premakeCount() + 1);
    Optional<Partition> highest = findHighestLeaf(table, highestFirst.subList(0, likelyCount));
    if (highest.isEmpty()) {
      highest = findHighestLeaf(table, highestFirst.subList(likelyCount, highestFirst.size()));
    }
    return highest.map(Partition::upperBound).orElse(highestFirst.getLast().upperBound()) - 1;
  }

  private Optional<Partition> findHighestLeaf(Table table, List<TableRange> highestFirst)
      throws IOException, InterruptedException {
    Map<Integer, List<Partition>> leavesByShardId =
        highestFirst.stream()
            .flatMap(range -> range.leaves().stream())
            .collect(Collectors.groupingBy(Partition::shardId));
    return Parallel.map(leavesByShardId.values(), leaves -> findFirstLeaf(table, leaves)).stream()
        .flatMap(Optional::stream)
        .max(Comparator.comparingLong(Partition::upperBound));
  }

  private Optional<Partition> findFirstLeaf(Table table, List<Partition> leaves) {
    int shardId = leaves.getFirst().shardId();
    var request =
        new PolicyMethods.RowSearch(
            shardId, table.tableId(), leaves.stream().map(Partition::name).toList());
    int index = shards.call(shardId, PolicyMethods.FIND_ROWS, request, timeout);
    return index < 0 ? Optional.empty() : Optional.of(leaves.get(index));
  }
}
