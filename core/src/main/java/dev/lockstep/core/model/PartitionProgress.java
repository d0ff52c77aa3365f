package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one partition.
 *
 * @param totalRows an estimate until its copy ends
 * @param name null unless its build is running
 */
public record PartitionProgress(
    long partitionId,
    PartitionPhase phase,
    long copiedRows,
    long totalRows,
    @OptionalField @Nullable String name) {
  public PartitionProgress(
      long partitionId, PartitionPhase phase, long copiedRows, long totalRows) {
    this(partitionId, phase, copiedRows, totalRows, null);
  }
}
