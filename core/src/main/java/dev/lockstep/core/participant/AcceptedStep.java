package dev.lockstep.core.participant;

import dev.lockstep.core.model.Step;

/**
 * A validated step whose operation has not ended.
 *
 * @param catalogVersion the version in the view that validated it
 */
record AcceptedStep(Step.ChangeStep step, ShardAction action, long catalogVersion) {}
