package dev.lockstep.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The content of a change's write-once decision slot.
 *
 * @param reason the cause of an ABORT; null for COMMIT
 * @param epoch the coordinator epoch when the slot was written
 * @param timestampMillis the writer's wall clock, for display only
 */
public record Decision(
    Outcome outcome, @Nullable String reason, long epoch, long timestampMillis) {}
