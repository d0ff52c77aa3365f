package dev.lockstep.gateway.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of a transaction that {@code sessions} prepare under the name {@code globalId}.
 *
 * @param shardIds all shards that the transaction has written
 */
public record PreparedWrites(
    IntFunction<ShardSession> sessionOpener,
    List<ShardSession> sessions,
    String globalId,
    BitSet shardIds) {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedWrites.class);

  /** Prepares every part, or rolls all of them back. */
  public void prepareParts() {
    try {
      sendToAll(TransactionAction.PREPARE).forEach(Response::awaitCompletion);
    } catch (LinkException | PostgresException failure) {
      rollBackParts();
      throw failure;
    }
  }

  /** Waits for every shard, so that any later read sees all the rows; throws 40003 on a timeout. */
  public void commitParts() {
    long startNanos = System.nanoTime();
    List<Response> responses = sendToAll(TransactionAction.COMMIT_PREPARED);
    for (int index = 0; index < sessions.size(); index++) {
      try {
        responses.get(index).awaitCompletion();
      } catch (LinkException failure) {
        retryCommit(sessions.get(index).getShardId(), new Backoff(startNanos, failure));
      }
    }
  }

  public void rollBackParts() {
    for (ShardSession shardSession : sessions) {
      try {
        shardSession.discardResponses();
        shardSession
            .endTransaction(TransactionAction.ROLLBACK_PREPARED, globalId)
            .awaitCompletion();
      } catch (LinkException failure) {
        LOG.debug(
            "shard={} must resolve transaction {}", shardSession.getShardId(), globalId, failure);
      }
    }
  }

  private List<Response> sendToAll(TransactionAction action) {
    return sessions.stream()
        .map(shardSession -> shardSession.endTransaction(action, globalId, shardIds))
        .toList();
  }

  private void retryCommit(int shardId, Backoff backoff) {
    do {
      try (ShardSession shardSession = sessionOpener.apply(shardId)) {
        shardSession.endTransaction(TransactionAction.COMMIT_PREPARED, globalId).awaitCompletion();
        return;
      } catch (LinkException failure) {
        LOG.debug("shard={} has not committed transaction {}", shardId, globalId, failure);
      }
    } while (backoff.awaitRetry());
    throw new PostgresException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "the transaction has committed, but its rows on shard %d are not visible until that shard is available"
            .formatted(shardId));
  }
}
