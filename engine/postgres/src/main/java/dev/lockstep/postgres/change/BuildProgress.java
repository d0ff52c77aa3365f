package dev.lockstep.postgres.change;

import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.PartitionPhase;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of a change's background work on one shard.
 *
 * @param ready whether {@link ChangeExecution#prepare} may be called
 * @param failure if not null, the reason why the change cannot commit; it never reverts to null
 * @param waitingFor the condition that currently delays the work
 * @param partitions the progress of each partition, by name
 */
public record BuildProgress(
    boolean ready,
    @Nullable Failure failure,
    @Nullable String waitingFor,
    Map<String, PartitionState> partitions) {
  /** A permanent failure. The message names the partition and, for a rejected row, its key. */
  public record Failure(String sqlState, String message) {}

  /** The progress of one partition; {@code totalRows} is an estimate until its copy ends. */
  public record PartitionState(
      PartitionPhase phase, long copiedRows, long totalRows, List<InvalidRow> invalidRows) {
    public PartitionState(PartitionPhase phase, long copiedRows, long totalRows) {
      this(phase, copiedRows, totalRows, List.of());
    }

    public PartitionState withInvalidRows(List<InvalidRow> rows) {
      return new PartitionState(phase, copiedRows, totalRows, rows);
    }
  }

  /** Returns the first rows whose correction the change awaits, by partition name. */
  public List<InvalidRow> listInvalidRows() {
    return partitions.values().stream()
        .flatMap(state -> state.invalidRows().stream())
        .sorted(Comparator.comparing(InvalidRow::partition))
        .limit(InvalidRow.MAX_LISTED_COUNT)
        .toList();
  }
}
