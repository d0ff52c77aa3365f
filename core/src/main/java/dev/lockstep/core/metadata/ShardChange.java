package dev.lockstep.core.metadata;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Intent;
import org.jspecify.annotations.Nullable;

/**
 * One change as a shard sees it.
 *
 * @param intent null until the coordinator has recorded this shard's intent
 * @param phase Prepare is valid only in VOTING
 */
public record ShardChange(
    String changeId,
    @Nullable Intent intent,
    ChangeControls controls,
    ChangePhase phase,
    @Nullable Decision decision) {}
