package dev.lockstep.gateway.schema;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.PreparedWrites;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;

/**
 * Gives a transaction's writes the outcome of its last DDL command. They are prepared first, under
 * a name that identifies the command, so that their shards can finish them without the gateway.
 */
record DdlCommit(Session session, DdlTransactionId transactionId) {
  private static final String PREPARE_DISABLED_QUERY =
      """
      SELECT pg_catalog.set_config('idle_in_transaction_session_timeout', '0', true)
      WHERE pg_catalog.current_setting('max_prepared_transactions') = '0'
      """;

  /** Runs {@code ddl}, whose last command must have the id of {@link #transactionId}. */
  void commitWithWrites(Runnable ddl) {
    Participants participants = session.getTransaction().getParticipants();
    List<ShardSession> writers = participants.getWrittenSessions();
    boolean prepares = !writers.isEmpty() && writers.stream().allMatch(DdlCommit::supportsPrepare);
    // A portal keeps its snapshot, for which the copy of an adopted table would wait.
    participants.broadcastSql("CLOSE ALL");
    if (!prepares) {
      ddl.run();
      return;
    }
    PreparedWrites writes = participants.prepareWrites(transactionId.toString());
    try {
      ddl.run();
    } catch (RuntimeException failure) {
      if (ClientErrors.isUnknownOutcome(failure)) {
        writers.forEach(ShardSession::disconnectLink);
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

  /** An adopted server that cannot prepare keeps the transaction open, without an idle timeout. */
  private static boolean supportsPrepare(ShardSession writer) {
    return writer.executeSql(PREPARE_DISABLED_QUERY).awaitCompletion().equals("SELECT 0");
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
