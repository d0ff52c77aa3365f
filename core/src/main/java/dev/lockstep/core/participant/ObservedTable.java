package dev.lockstep.core.participant;

/**
 * The local state of one table.
 *
 * @param schemaVersion 0 if the table does not exist
 * @param catalogVersion the newest catalog version whose partitions the table has
 */
public record ObservedTable(long schemaVersion, long catalogVersion) {}
