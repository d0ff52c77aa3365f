package dev.lockstep.shard.replica;

import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import org.jspecify.annotations.Nullable;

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
    PrimaryLifecycle lifecycle) {

  /** Combines the state of a role with the current state of the replica's disk. */
  ReplicaStatus createStatus(
      long term,
      ReplicaState state,
      @Nullable WalPosition position,
      boolean caughtUp,
      long queryDelayMillis,
      long commitDelayMillis,
      @Nullable String problem) {
    return new ReplicaStatus(
        shardId,
        term,
        state,
        server.hasData(),
        position,
        caughtUp,
        queryDelayMillis,
        commitDelayMillis,
        problem,
        new ReplicaStatus.Disk(server.getFreeDiskBytes(), fingerprint.isVerified()));
  }
}
