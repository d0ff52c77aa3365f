package dev.lockstep.dashboard;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.TimelineEvent;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One change as the dashboard displays it.
 *
 * @param partitions the table's current partitions in key order
 * @param events the events of the change and the shard failovers during it, oldest first
 * @param endMillis the time of the last event, or the current time if the change is running
 */
record ChangeView(
    ChangeStatus status,
    List<PartitionLabel> partitions,
    List<TimelineEvent> events,
    long startMillis,
    long endMillis) {
  record PartitionLabel(long partitionId, String name, int shardId) {}

  static ChangeView of(
      Change change,
      @Nullable ChangeProgress progress,
      Catalog catalog,
      List<TimelineEvent> clusterEvents,
      long nowMillis) {
    // The timestamps come from the clocks of several hosts, so they are not monotonic.
    var times =
        change.events().stream().mapToLong(TimelineEvent::timestampMillis).summaryStatistics();
    long startMillis = times.getMin();
    long endMillis =
        change.state() == ChangeState.RUNNING
            ? Math.max(nowMillis, times.getMax())
            : times.getMax();
    Stream<TimelineEvent> failovers =
        clusterEvents.stream()
            .filter(event -> event.kind() == TimelineEvent.Kind.FAILOVER)
            .filter(event -> event.timestampMillis() >= startMillis)
            .filter(event -> event.timestampMillis() <= endMillis);
    return new ChangeView(
        ChangeStatus.of(change, progress),
        catalog.findTable(change.tableId()).stream()
            .flatMap(table -> table.partitions().stream())
            .map(
                partition ->
                    new PartitionLabel(
                        partition.partitionId(), partition.name(), partition.shardId()))
            .toList(),
        Stream.concat(change.events().stream(), failovers)
            .sorted(Comparator.comparingLong(TimelineEvent::timestampMillis))
            .toList(),
        startMillis,
        endMillis);
  }
}
