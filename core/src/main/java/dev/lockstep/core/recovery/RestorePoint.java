package dev.lockstep.core.recovery;

import dev.lockstep.core.model.WalPosition;
import java.util.Map;
import java.util.Set;

/**
 * A state that the cluster had. It is restorable once each position has a base backup and the WAL
 * in between.
 *
 * @param timeMillis the recorder's wall clock while the commits of all shards were paused
 * @param metadataId names the stored metadata, which consecutive points can share
 * @param positions by shard id, the end of the WAL that belongs to the state
 * @param committedIds the transactions that can be prepared at a position, and have committed
 */
public record RestorePoint(
    long timeMillis,
    String metadataId,
    Map<Integer, WalPosition> positions,
    Set<String> committedIds) {}
