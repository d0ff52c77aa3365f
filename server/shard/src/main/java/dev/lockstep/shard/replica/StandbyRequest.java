package dev.lockstep.shard.replica;

import dev.lockstep.core.model.WalPosition;
import org.jspecify.annotations.Nullable;

/**
 * Asks the primary of {@code term} how a standby must join it.
 *
 * @param position the end of the standby's WAL, or null if it needs a new copy
 */
public record StandbyRequest(
    int shardId, long term, String nodeName, @Nullable WalPosition position) {}
