package dev.lockstep.gateway.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the written shards of a transaction. One shard commits directly. With more, all but the
 * first prepare; the first then commits its rows together with the decision record, and that commit
 * is the outcome. A missing record means abort. Shards resolve what a failed gateway leaves
 * prepared, so the gateway stores nothing.
 */
record AtomicCommit(Session session) {
  private static final Logger LOG = LoggerFactory.getLogger(AtomicCommit.class);

  void commitSessions(List<ShardSession> writers) {
    if (writers.size() == 1) {
      awaitDecision(writers.getFirst().endTransaction(TransactionAction.COMMIT, ""));
    } else if (writers.size() > 1) {
      commitInTwoPhases(
          writers.getFirst(),
          writers.subList(1, writers.size()),
          ShardSession.collectShardIds(writers));
    }
  }

  private void commitInTwoPhases(ShardSession decider, List<ShardSession> others, BitSet shardIds) {
    String commitToken = UUID.randomUUID().toString();
    GlobalTransactionId globalId = GlobalTransactionId.fromToken(decider.getShardId(), commitToken);
    try {
      sendToAll(others, TransactionAction.PREPARE, globalId, shardIds)
          .forEach(Response::awaitCompletion);
      awaitDecision(
          decider.endTransaction(TransactionAction.COMMIT_WITH_DECISION, commitToken, shardIds));
    } catch (LinkException failure) {
      rollBackPrepared(others, globalId);
      throw failure;
    } catch (PostgresException error) {
      if (!error.getSqlState().equals(SqlState.STATEMENT_COMPLETION_UNKNOWN)) {
        rollBackPrepared(others, globalId);
      }
      if ("lockstep_transaction".equals(error.getField(PostgresException.SCHEMA_FIELD))) {
        throw new LinkException(
            LinkException.Kind.ABORTED,
            "a shard aborted the transaction because its commit was delayed");
      }
      throw error;
    }
    long startNanos = System.nanoTime();
    List<Response> responses =
        sendToAll(others, TransactionAction.COMMIT_PREPARED, globalId, shardIds);
    for (int index = 0; index < others.size(); index++) {
      try {
        responses.get(index).awaitCompletion();
      } catch (LinkException failure) {
        retryCommitPrepared(
            others.get(index).getShardId(), globalId, new Backoff(startNanos, failure));
      }
    }
    decider.deleteDecision(globalId);
  }

  private static List<Response> sendToAll(
      List<ShardSession> sessions,
      TransactionAction action,
      GlobalTransactionId globalId,
      BitSet shardIds) {
    return sessions.stream()
        .map(shardSession -> shardSession.endTransaction(action, globalId.toString(), shardIds))
        .toList();
  }

  private static void awaitDecision(Response response) {
    try {
      response.awaitCompletion();
    } catch (LinkException failure) {
      throw ClientErrors.translateCommitFailure(failure);
    }
  }

  private static void rollBackPrepared(List<ShardSession> sessions, GlobalTransactionId globalId) {
    for (ShardSession shardSession : sessions) {
      try {
        shardSession.discardResponses();
        shardSession
            .endTransaction(TransactionAction.ROLLBACK_PREPARED, globalId.toString())
            .awaitCompletion();
      } catch (LinkException failure) {
        LOG.debug(
            "shard={} must resolve transaction {}", shardSession.getShardId(), globalId, failure);
      }
    }
  }

  /** The client's reply waits for every shard, so that any later read sees all the rows. */
  private void retryCommitPrepared(int shardId, GlobalTransactionId globalId, Backoff backoff) {
    do {
      try (ShardSession shardSession = session.openShardSession(shardId)) {
        shardSession
            .endTransaction(TransactionAction.COMMIT_PREPARED, globalId.toString())
            .awaitCompletion();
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
