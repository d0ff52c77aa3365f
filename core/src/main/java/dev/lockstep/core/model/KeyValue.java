package dev.lockstep.core.model;

/**
 * A non-null value of a discrete key.
 *
 * @param text as PostgreSQL prints it
 * @param hash the unsigned number whose remainder selects a hash partition
 */
public record KeyValue(String text, long hash) {}
