package dev.lockstep.core.model;

/** The progress of one partition; {@code totalRows} is an estimate until its copy ends. */
public record PartitionProgress(
    long partitionId, PartitionPhase phase, long copiedRows, long totalRows) {}
