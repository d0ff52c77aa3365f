package dev.lockstep.core.model;

import org.jspecify.annotations.Nullable;

/**
 * What a change does to one column, constraint or index.
 *
 * @param before the old definition; null if the change adds the object
 * @param after the new definition; null if the change drops the object
 * @param destroys the stored data that the commit loses, if any
 */
public record ObjectDifference(
    String kind, @Nullable String before, @Nullable String after, @Nullable String destroys) {}
