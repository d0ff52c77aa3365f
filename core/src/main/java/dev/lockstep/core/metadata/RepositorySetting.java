package dev.lockstep.core.metadata;

import org.jspecify.annotations.Nullable;

/** The repository to which the cluster archives; {@code location} is null without one. */
public record RepositorySetting(@Nullable String location) {}
