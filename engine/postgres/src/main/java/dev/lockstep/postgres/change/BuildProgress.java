package dev.lockstep.postgres.change;

import dev.lockstep.core.model.PartitionPhase;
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
  public record PartitionState(PartitionPhase phase, long copiedRows, long totalRows) {}
}
