package dev.lockstep.core.model;

/**
 * The settings of a partition's column in which it can differ from a new partition of its table.
 *
 * @param statisticsTarget -1 for the default
 * @param compression "pglz", "lz4" or "default"
 */
public record ColumnSetting(String column, int statisticsTarget, String compression) {}
