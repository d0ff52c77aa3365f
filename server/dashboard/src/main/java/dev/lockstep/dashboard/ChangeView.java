package dev.lockstep.dashboard;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MoveSummary;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.TimelineEvent;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One change as the dashboard displays it.
 *
 * @param partitions each table's current partitions in key order; for a plain move, its partition
 * @param endMillis the time of the last event, or the current time if the change is running
 */
record ChangeView(
    ChangeStatus status,
    String activity,
    boolean percentKnown,
    List<PartitionLabel> partitions,
    long startMillis,
    long endMillis) {
  /** A moving partition has its target shard, which reports its progress. */
  record PartitionLabel(long partitionId, String name, int shardId) {}

  static ChangeView of(
      List<Change> members, @Nullable ChangeProgress progress, Catalog catalog, long nowMillis) {
    Change change = members.getFirst();
    // The timestamps come from the clocks of several hosts, so they are not monotonic.
    var times =
        change.events().stream().mapToLong(TimelineEvent::timestampMillis).summaryStatistics();
    long startMillis = times.getMin();
    long endMillis =
        change.state() == ChangeState.RUNNING
            ? Math.max(nowMillis, times.getMax())
            : times.getMax();
    ChangeStatus status = ChangeStatus.of(members, progress);
    Map<String, Integer> targetsByName =
        status.moves().stream()
            .collect(Collectors.toMap(MoveSummary::partition, MoveSummary::targetShardId));
    boolean isPlainMove = status.statements().isEmpty();
    return new ChangeView(
        status,
        status.getActivity(),
        status.isPercentKnown(),
        members.stream()
            .flatMap(member -> catalog.findTable(member.tableId()).stream())
            .flatMap(table -> table.partitions().stream())
            .filter(partition -> !isPlainMove || targetsByName.containsKey(partition.name()))
            .map(
                partition ->
                    new PartitionLabel(
                        partition.partitionId(),
                        partition.name(),
                        targetsByName.getOrDefault(partition.name(), partition.shardId())))
            .toList(),
        startMillis,
        endMillis);
  }
}
