package dev.lockstep.gateway.schema;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.PreparedWrites;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives a transaction's writes the outcome of its last DDL command. They are prepared first, under
 * a name that identifies the command, so that their shards can finish them without the gateway.
 *
 * @param dropsOnly whether all DDL consists of drops, which end promptly after their vote
 */
record DdlCommit(Session session, DdlTransactionId transactionId, boolean dropsOnly) {
  private static final String PREPARE_DISABLED_QUERY =
      """
      SELECT WHERE pg_catalog.current_setting('max_prepared_transactions') = '0'
      """;

  /**
   * Runs {@code vote} while the writes can still roll back, and then {@code ddl} with the id that
   * its last command must have.
   */
  void commitWithWrites(Runnable vote, Consumer<String> ddl) {
    Participants participants = session.getTransaction().getParticipants();
    List<ShardSession> writers = participants.getWrittenSessions();
    writers.forEach(DdlCommit::checkPrepareEnabled);
    participants.releaseReaders();
    // A portal keeps its snapshot, for which the copy of an adopted table would wait.
    participants.broadcastSql("CLOSE ALL");
    vote.run();
    if (writers.isEmpty()) {
      ddl.accept(transactionId.decisionId());
    } else if (transactionId.isChange()) {
      commitWithPreparedWrites(ddl);
    } else {
      String requestId = transactionId.decisionId() + CatalogCommand.PERMANENT_ID_SUFFIX;
      new DdlCommit(session, new DdlTransactionId(false, requestId), dropsOnly)
          .commitWithPreparedWrites(ddl);
    }
  }

  private void commitWithPreparedWrites(Consumer<String> ddl) {
    Participants participants = session.getTransaction().getParticipants();
    PreparedWrites writes = participants.prepareWrites(transactionId, dropsOnly);
    try {
      ddl.accept(transactionId.decisionId());
    } catch (RuntimeException failure) {
      if (ClientErrors.isUnknownOutcome(failure)) {
        writes.sessions().forEach(ShardSession::disconnectLink);
      } else {
        finishWrites(writes, false);
      }
      throw failure;
    }
    if (!finishWrites(writes, true)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a shard aborted the transaction because its commit was delayed",
          "Retry the transaction.");
    }
  }

  private static void checkPrepareEnabled(ShardSession writer) {
    if (!writer.executeSql(PREPARE_DISABLED_QUERY).awaitCompletion().equals("SELECT 0")) {
      throw SqlException.createUnsupported(
          "writes cannot commit atomically with DDL on a sharded table, because"
              + " max_prepared_transactions is 0 on shard "
              + writer.getShardId(),
          "Raise max_prepared_transactions on that server and restart it, or run the DDL in a"
              + " separate transaction.");
    }
  }

  /**
   * Returns whether the writes have committed. Catalog DDL can succeed without a command, and fail
   * after one.
   */
  private boolean finishWrites(PreparedWrites writes, boolean ddlSucceeded) {
    boolean committed;
    try {
      committed =
          transactionId.isChange()
              ? ddlSucceeded
              : transactionId.decideRequest(session.getServices().metadata(), ddlSucceeded);
    } catch (MetadataUnavailableException failure) {
      writes.sessions().forEach(ShardSession::disconnectLink);
      throw ClientErrors.createUnknownOutcome(failure);
    }
    if (committed) {
      session.getTransaction().markDdlApplied();
      writes.commitParts();
    } else {
      writes.rollBackParts();
    }
    return committed;
  }
}
