package dev.lockstep.gateway.session;

import dev.lockstep.wire.link.BoundStatement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One client's INSERT on several shards, from its routing to its outcome.
 *
 * @param byteCount the size of the largest shard's statements; at most {@link
 *     MultiShardBatcher#MAX_BATCH_BYTES}
 * @param committed completes with false if the insert needs a transaction of its own
 */
public record PendingInsert(
    Map<Integer, List<BoundStatement>> statementsByShardId,
    int rowCount,
    int byteCount,
    CompletableFuture<Boolean> committed) {}
