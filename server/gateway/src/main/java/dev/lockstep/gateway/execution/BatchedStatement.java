package dev.lockstep.gateway.execution;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.routing.ShardDirectory;
import dev.lockstep.gateway.session.ContendedRows;
import dev.lockstep.gateway.session.OutcomeResolver;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.TypeTranslator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One autocommit write or point read that can share a transaction with those of other clients. */
record BatchedStatement(
    Session session,
    BoundStatement statement,
    int shardId,
    RowHint row,
    boolean deferrable,
    Map<String, String> settings) {
  private static final long CANCEL_POLL_MILLIS = 50;

  /** Bounds the wait behind another row that has the same hash. */
  private static final int MAX_POLL_COUNT = 10;

  /** Runs the statement in a batch, or by {@code sessionExecution} if the shard returns it. */
  Result execute(Supplier<Result> sessionExecution) {
    long startNanos = System.nanoTime();
    boolean isRead = statement.template().access() == Access.READ;
    ContendedRows contendedRows = session.getServices().contendedRows();
    TypeTranslator types = new TypeTranslator(session, shardId);
    BoundStatement translated = types.translateStatement(statement);
    while (true) {
      try {
        return BufferedResult.decodeReply(
            types.translateResult(executeInBatch(translated, startNanos)), session, !isRead);
      } catch (LinkException failure) {
        if (failure.getKind() == LinkException.Kind.UNBATCHABLE_TRIGGER) {
          session.getServices().unbatchableTriggers().recordRefusal(statement.template());
          return sessionExecution.get();
        } else if (failure.getKind() != LinkException.Kind.REQUIRES_SESSION) {
          throw failure;
        }
      }
      if (statement.template().access() != Access.WRITE) {
        return sessionExecution.get();
      }
      var rowKey = new ContendedRows.RowKey(shardId, row.rowHash());
      CountDownLatch release = contendedRows.claimRow(rowKey);
      if (release == null) {
        try {
          return sessionExecution.get();
        } finally {
          contendedRows.releaseRow(rowKey);
        }
      }
      awaitRelease(release, startNanos);
    }
  }

  /** Throws {@link LinkException} only if the statement has had no effect. */
  private List<Message> executeInBatch(BoundStatement translated, long startNanos) {
    ShardDirectory shards = session.getServices().shards();
    try {
      return shards.getLink(shardId).executeInBatch(translated, row, deferrable, settings);
    } catch (LinkException failure) {
      if (statement.template().access() == Access.READ) {
        throw failure;
      }
      return OutcomeResolver.resolveOutcome(shards, shardId, startNanos, failure).decodeReply();
    }
  }

  private void awaitRelease(CountDownLatch release, long startNanos) {
    boolean released = false;
    for (int pollCount = 0; pollCount < MAX_POLL_COUNT && !released; pollCount++) {
      try {
        released = release.await(CANCEL_POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new PostgresException(SqlState.QUERY_CANCELED, "the gateway is stopping");
      }
      session.getCancellation().checkNotRequested();
      checkTimeout("lock_timeout", SqlState.LOCK_NOT_AVAILABLE, startNanos);
      checkTimeout("statement_timeout", SqlState.QUERY_CANCELED, startNanos);
    }
  }

  private void checkTimeout(String settingName, String sqlState, long startNanos) {
    Duration timeout = session.getSessionSettings().getTimeout(settingName);
    if (!timeout.isZero() && System.nanoTime() - startNanos > timeout.toNanos()) {
      throw new PostgresException(
          sqlState, "canceling statement due to " + settingName.replace('_', ' '));
    }
  }
}
