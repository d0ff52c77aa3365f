package dev.lockstep.shard.policy;

import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.shard.primary.PrimaryContext;

/** The services of a primary that its part of a partition policy requires. */
public record PolicyHost(
    String clusterId,
    PrimaryContext primary,
    HostScheduler scheduler,
    BackendIsolation isolation) {}
