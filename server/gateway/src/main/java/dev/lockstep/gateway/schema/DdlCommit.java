package dev.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.SubmittingTransaction;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.PreparedWrites;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Gives a transaction's writes the outcome of its last DDL command. They are prepared first, under
 * a name that identifies the command, so that their shards can finish them without the gateway.
 */
record DdlCommit(Session session, DdlTransactionId transactionId) {
  private static final String PREPARE_DISABLED_QUERY =
      """
      SELECT WHERE pg_catalog.current_setting('max_prepared_transactions') = '0'
      """;

  /** PostgreSQL 15 and 16 have no transaction_timeout. */
  private static final String DISABLE_TIMEOUTS =
      """
      SELECT pg_catalog.set_config(name, '0', true) FROM pg_catalog.pg_settings
      WHERE name IN ('idle_in_transaction_session_timeout', 'transaction_timeout')
      """;

  /** Runs {@code ddl} with the id that its last command must have. */
  void commitWithWrites(Consumer<String> ddl) {
    Participants participants = session.getTransaction().getParticipants();
    List<ShardSession> writers = participants.getWrittenSessions();
    boolean prepares = !writers.isEmpty() && writers.stream().allMatch(DdlCommit::supportsPrepare);
    String commandId =
        prepares || writers.isEmpty()
            ? transactionId.decisionId()
            : holdWritesOpen(participants, writers.getFirst());
    // A portal keeps its snapshot, for which the copy of an adopted table would wait.
    participants.broadcastSql("CLOSE ALL");
    if (!prepares) {
      ddl.accept(commandId);
      return;
    }
    PreparedWrites writes = participants.prepareWrites(transactionId.toString());
    try {
      ddl.accept(commandId);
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

  /**
   * Replaces PREPARE on an adopted server that has it disabled. Returns a command id with which a
   * change aborts if the transaction ends before the vote.
   */
  private String holdWritesOpen(Participants participants, ShardSession writer) {
    participants.broadcastSql("SET CONSTRAINTS ALL IMMEDIATE");
    participants.broadcastSql(DISABLE_TIMEOUTS);
    if (!transactionId.isChange()) {
      return transactionId.decisionId();
    }
    writer.executeSql("SET LOCAL application_name = " + SubmittingTransaction.APPLICATION_NAME);
    Response response = writer.executeSql("SELECT pg_catalog.pg_current_xact_id()");
    String xid = requireNonNull(DataRows.decodeText(requireNonNull(response.readRow()), 0));
    response.awaitCompletion();
    return new SubmittingTransaction(writer.getShardId(), Long.parseLong(xid))
        .formatChangeId(UUID.randomUUID());
  }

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
