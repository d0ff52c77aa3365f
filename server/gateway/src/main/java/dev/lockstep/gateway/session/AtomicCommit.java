package dev.lockstep.gateway.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.routing.ShardDirectory;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * Commits the written shards of a transaction. One shard commits directly. With more, all but the
 * first prepare; the first then commits its rows together with the decision record, and that commit
 * is the outcome. A missing record means abort. Shards resolve what a failed gateway leaves
 * prepared, so the gateway stores nothing.
 *
 * @param sessionOpener opens another session on a shard whose link has failed
 */
public record AtomicCommit(ShardDirectory shards, IntFunction<ShardSession> sessionOpener) {

  /** Commits a transaction that cannot store a receipt, because it is read-only. */
  static void commitReadOnly(ShardSession shardSession) {
    try {
      shardSession.endTransaction(TransactionAction.COMMIT, "").awaitCompletion();
    } catch (LinkException failure) {
      throw ClientErrors.translateCommitFailure(failure);
    }
  }

  public void commitSessions(List<ShardSession> writers) {
    if (writers.size() == 1) {
      commitDecision(writers.getFirst(), TransactionAction.COMMIT, "", new BitSet());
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
    PreparedWrites prepared =
        new PreparedWrites(sessionOpener, others, globalId.toString(), shardIds);
    prepared.prepareParts();
    try {
      commitDecision(decider, TransactionAction.COMMIT_WITH_DECISION, commitToken, shardIds);
    } catch (LinkException failure) {
      prepared.rollBackParts();
      throw failure;
    } catch (PostgresException error) {
      if (!error.getSqlState().equals(SqlState.STATEMENT_COMPLETION_UNKNOWN)) {
        prepared.rollBackParts();
      }
      if ("lockstep_transaction".equals(error.getField(PostgresException.SCHEMA_FIELD))) {
        throw new LinkException(
            LinkException.Kind.ABORTED,
            "a shard aborted the transaction because its commit was delayed");
      }
      throw error;
    }
    prepared.commitParts();
    decider.deleteDecision(globalId);
  }

  private void commitDecision(
      ShardSession decider, TransactionAction action, String argument, BitSet shardIds) {
    long startNanos = System.nanoTime();
    try {
      decider.commitWithReceipt(action, argument, shardIds);
    } catch (LinkException failure) {
      OutcomeResolver.resolveOutcome(shards, decider.getShardId(), startNanos, failure);
    }
  }
}
