package dev.lockstep.coordinator.policy;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.policy.HostSurvey;
import java.time.Duration;
import java.util.function.Function;

/**
 * What the runners of all tables share.
 *
 * @param surveys returns a survey that is no older than its argument
 */
record PolicyServices(
    MetadataClient metadata,
    CatalogCache cache,
    ShardClient shards,
    Function<Duration, HostSurvey> surveys) {}
