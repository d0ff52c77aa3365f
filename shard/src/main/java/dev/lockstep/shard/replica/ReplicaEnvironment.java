package dev.lockstep.shard.replica;

import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.DiskFingerprint;
import dev.lockstep.shard.PrimaryLifecycle;

/**
 * The fixed surroundings of one local replica.
 *
 * @param host the address at which other nodes reach {@code server}
 */
public record ReplicaEnvironment(
    String nodeName,
    String host,
    int shardId,
    PostgresServer server,
    DiskFingerprint fingerprint,
    PostgresTuning tuning,
    ClusterAccess cluster,
    PrimaryLifecycle lifecycle) {}
