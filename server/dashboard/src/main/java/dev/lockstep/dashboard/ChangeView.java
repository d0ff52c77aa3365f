package dev.lockstep.dashboard;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MoveSummary;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeProgress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One change as the dashboard displays it.
 *
 * @param partitions each table's current partitions in key order; for a plain move, its partition.
 *     The record of an ended change does not list them, so it has only those that it moved or
 *     failed on.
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
    ChangeStatus status = ChangeStatus.of(members, progress);
    ChangePeriod period = ChangePeriod.of(status, nowMillis);
    Map<String, Integer> targetsByName =
        status.moves().stream()
            .collect(Collectors.toMap(MoveSummary::partition, MoveSummary::targetShardId));
    boolean hasAllPartitions = !status.isFinal() && !status.statements().isEmpty();
    String reason = Objects.requireNonNullElse(status.reason(), "");
    return new ChangeView(
        status,
        status.getActivity(),
        status.isPercentKnown(),
        members.stream()
            .flatMap(member -> catalog.findTable(member.tableId()).stream())
            .flatMap(table -> table.partitions().stream())
            .filter(
                partition ->
                    hasAllPartitions
                        || targetsByName.containsKey(partition.name())
                        || reason.contains("partition " + partition.name() + ":"))
            .map(
                partition ->
                    new PartitionLabel(
                        partition.partitionId(),
                        partition.name(),
                        targetsByName.getOrDefault(partition.name(), partition.shardId())))
            .toList(),
        period.startMillis(),
        period.endMillis());
  }
}
