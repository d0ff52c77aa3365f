package dev.lockstep.shard.session;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionLease;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.transaction.DecisionStore;
import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.TransactionAction;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Commits, prepares and rolls back the transactions of one session link. Not thread-safe. */
final class TransactionFinisher implements AutoCloseable {
  private static final String UNDEFINED_OBJECT = "42704";

  private static final BoundStatement DISCARD_SEQUENCES =
      BoundStatement.ofReusableSql("DISCARD SEQUENCES");

  /** A routine may have selected a role that cannot store a receipt. */
  private static final BoundStatement RESTORE_ROLE =
      BoundStatement.ofReusableSql("SET LOCAL role TO DEFAULT");

  /**
   * Most nextval calls write no WAL and rely on another transaction's record, and a commit without
   * WAL waits for no standby. The value may be stored on another shard, so a failover of this one
   * must not repeat it. lastval fails unless the session has used a sequence.
   */
  private static final BoundStatement REPLICATE_SEQUENCES =
      BoundStatement.ofReusableSql(
          """
          DO $$BEGIN
            BEGIN
              PERFORM pg_catalog.lastval();
            EXCEPTION WHEN insufficient_privilege THEN NULL;
            END;
            PERFORM pg_catalog.pg_logical_emit_message(true, 'lockstep', '');
          EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN NULL;
          END$$
          """);

  /** PostgreSQL exempts the deferred checks of a COMMIT from statement_timeout. */
  private static final String RUN_DEFERRED_CHECKS =
      "SET LOCAL statement_timeout = 0; SET CONSTRAINTS ALL IMMEDIATE; SHOW transaction_read_only";

  private final ShardResources resources;
  private final GatedSession session;

  /** The transaction that this link may have prepared and has not finished. */
  private @Nullable String preparedId;

  /** The access mode after the latest deferred checks. A routine can change it after a write. */
  private boolean readOnly;

  TransactionFinisher(ShardResources resources, GatedSession session) {
    this.resources = resources;
    this.session = session;
  }

  boolean hasPreparedTransaction() {
    return preparedId != null;
  }

  /** Throws {@link PostgresException} for the error that rolled the transaction back. */
  void endTransaction(
      ConnectionLease lease,
      TransactionAction action,
      String argument,
      BitSet shardIds,
      @Nullable ReceiptKey receiptKey)
      throws IOException, InterruptedException {

    switch (action) {
      case ROLLBACK -> {
        lease.getConnection().runScript("ROLLBACK");
        lease.getConnection().recordRollback();
      }
      case COMMIT -> commitAlone(lease, receiptKey);
      case PREPARE -> prepareTransaction(lease, argument, shardIds);
      case COMMIT_WITH_DECISION -> decideTransaction(lease, argument, shardIds, receiptKey);
      case COMMIT_PREPARED -> {
        resources.getCommits().awaitBarriers(argument);
        finishPrepared(lease, "COMMIT", argument);
      }
      case ROLLBACK_PREPARED -> finishPrepared(lease, "ROLLBACK", argument);
    }
  }

  /** Takes one round trip, including the reset, if the statements had no other effects. */
  private void commitAlone(ConnectionLease lease, @Nullable ReceiptKey receiptKey)
      throws IOException {
    BackendConnection connection = lease.getConnection();
    SessionEffects.Level level = session.getEffects().confirmLevel();
    // Input in an idle transaction is the error of a terminated backend.
    if (level == SessionEffects.Level.ANY
        || session.mayLackWal()
        || connection.hasSetting("synchronous_commit")
        || connection.hasAvailableInput()) {
      commitTransaction(lease, () -> commitAfterChecks(lease, receiptKey));
    } else {
      List<BoundStatement> script = beginCommitScript(receiptKey);
      if (level != SessionEffects.Level.NONE) {
        script.add(DISCARD_SEQUENCES);
      }
      script.add(ConnectionLease.COMMIT);
      commitTransaction(lease, false, () -> connection.runStatements(script));
      session.getEffects().clear();
    }
  }

  private void commitAfterChecks(ConnectionLease lease, @Nullable ReceiptKey receiptKey)
      throws IOException {
    if (readOnly && receiptKey != null) {
      try {
        resources.getReceipts().waiveReceipt(receiptKey);
      } catch (SQLException failure) {
        lease.getConnection().runScript("ROLLBACK");
        throw new LinkException(
            LinkException.Kind.ABORTED,
            "shard %d cannot record a commit: %s"
                .formatted(resources.getShardId(), failure.getMessage()));
      }
    }
    List<BoundStatement> script = beginCommitScript(readOnly ? null : receiptKey);
    if (session.mayLackWal()) {
      script.add(REPLICATE_SEQUENCES);
    }
    runSynchronously(lease, script, ConnectionLease.COMMIT);
  }

  /** Returns a mutable list of the statements that store the receipt {@code receiptKey}. */
  private List<BoundStatement> beginCommitScript(@Nullable ReceiptKey receiptKey) {
    List<BoundStatement> script = new ArrayList<>();
    if (receiptKey != null) {
      if (session.getEffects().confirmLevel() == SessionEffects.Level.ANY) {
        script.add(RESTORE_ROLE);
      }
      script.add(resources.getReceipts().bindReceipt(receiptKey));
    }
    return script;
  }

  private void decideTransaction(
      ConnectionLease lease, String commitToken, BitSet shardIds, @Nullable ReceiptKey receiptKey)
      throws IOException, InterruptedException {
    String globalId = GlobalTransactionId.fromToken(resources.getShardId(), commitToken).toString();
    try {
      resources.getCommits().beginCommit(globalId, shardIds);
      commitTransaction(lease, () -> commitWithDecision(lease, commitToken, receiptKey));
    } finally {
      resources.getCommits().endCommit(globalId);
    }
  }

  /** Runs {@code script} and then {@code commit}. The deferred triggers must have run. */
  private void runSynchronously(
      ConnectionLease lease, List<BoundStatement> script, BoundStatement commit)
      throws IOException {
    List<BoundStatement> statements = new ArrayList<>(script);
    statements.add(ConnectionLease.ENABLE_SYNCHRONOUS_COMMIT);
    statements.add(commit);
    if (session.getEffects().confirmLevel() == SessionEffects.Level.ANY) {
      // A routine may have run DEALLOCATE.
      statements.replaceAll(TransactionFinisher::makeUnnamed);
    }
    lease.getConnection().runStatements(statements);
  }

  private static BoundStatement makeUnnamed(BoundStatement statement) {
    return new BoundStatement(
        BoundStatement.ofSql(statement.template().sql()).template(), statement.bindings());
  }

  /** The token is a parameter, because other clients can read the text of a running statement. */
  private void commitWithDecision(
      ConnectionLease lease, String commitToken, @Nullable ReceiptKey receiptKey)
      throws IOException {
    List<BoundStatement> script = beginCommitScript(receiptKey);
    script.addFirst(
        new BoundStatement(
            DecisionStore.RECORD_COMMIT,
            BoundStatement.encodeBindings(List.of(Parameter.ofText(commitToken)), Formats.TEXT)));
    try {
      runSynchronously(lease, script, ConnectionLease.COMMIT);
    } finally {
      resources.getDecisions().markRecordWritten();
    }
  }

  private void commitTransaction(ConnectionLease lease, ConnectionLease.CommitCommand command)
      throws IOException {
    commitTransaction(lease, true, command);
  }

  private void commitTransaction(
      ConnectionLease lease, boolean mayHaveDeferredChecks, ConnectionLease.CommitCommand command)
      throws IOException {
    long startNanos = System.nanoTime();
    checkTransactionOpen(lease.getConnection());
    try {
      session.beginRequest();
      if (mayHaveDeferredChecks) {
        // They can wait for locks, and a commit cannot be cancelled. This round trip also
        // makes a backend that was terminated while idle a rollback, not an unknown outcome.
        readOnly = lease.getConnection().queryValues(RUN_DEFERRED_CHECKS).contains("on");
      }
      lease.runCommit(command);
    } catch (PostgresException error) {
      if (lease.getConnection().isInTransaction()) {
        lease.getConnection().runScript("ROLLBACK");
      }
      if (error.getSqlState().equals(SqlState.INVALID_SQL_STATEMENT_NAME)) {
        throw new LinkException(
            LinkException.Kind.ABORTED, "a routine has deallocated the statement that commits");
      }
      GatedSession.LockWait wait = session.findCancelledWait();
      throw wait == null ? error : wait.createError();
    }
    if (session.hasWrittenTables()) {
      resources.getLatencyMonitor().recordWrite(System.nanoTime() - startNanos);
    }
  }

  private void prepareTransaction(ConnectionLease lease, String globalId, BitSet shardIds)
      throws IOException, InterruptedException {
    String command =
        "PREPARE TRANSACTION "
            + Sql.quoteLiteral(resources.getDecisions().getPreparedName(globalId));
    preparedId = globalId;
    resources.getResolver().addGatewayCheck(globalId, () -> !lease.isExpired());
    try {
      resources.getCommits().beginCommit(globalId, shardIds);
      commitTransaction(
          lease, () -> runSynchronously(lease, List.of(), BoundStatement.ofSql(command)));
    } catch (PostgresException error) {
      if (error.getSqlState().equals(SqlState.OUT_OF_MEMORY)) {
        // A shard has more sessions than max_prepared_transactions; a retry finds a free slot.
        throw new LinkException(
            LinkException.Kind.ABORTED,
            "shard " + resources.getShardId() + ": " + error.getMessage());
      }
      throw error;
    } finally {
      // The triggers and foreign keys of an adopted table can write any other.
      resources
          .getCommits()
          .markPrepared(
              globalId,
              resources.getAccessGuard() == null ? session.getWrittenTableIds() : Set.of());
      resources.getResolver().requestScan();
    }
  }

  private void checkTransactionOpen(BackendConnection connection) {
    if (!connection.isInTransaction() || connection.isTransactionFailed()) {
      throw new LinkException(
          LinkException.Kind.ABORTED,
          "the transaction on shard " + resources.getShardId() + " has failed");
    }
  }

  private void finishPrepared(ConnectionLease lease, String outcome, String globalId)
      throws IOException {
    String name = resources.getDecisions().getPreparedName(globalId);
    if (!name.equals(globalId) && !globalId.equals(preparedId) && isPrepared(lease, globalId)) {
      // An agent of release 0.2.0 has prepared it.
      name = globalId;
    }
    String command = outcome + " PREPARED " + Sql.quoteLiteral(name);
    try {
      lease.runUnpausedCommit(() -> lease.getConnection().runScript(command));
    } catch (PostgresException error) {
      if (!error.getSqlState().equals(UNDEFINED_OBJECT)) {
        throw new LinkException(
            LinkException.Kind.ABORTED, command + " failed: " + error.getMessage());
      }
      // The resolver has finished the transaction, possibly without replication so far.
      resources.getAdmission().recordUnreplicatedCommit();
      resources.getAdmission().checkServing();
    }
    resources.getCommits().endCommit(globalId);
    resources.getResolver().removeGatewayCheck(globalId);
    preparedId = null;
  }

  private static boolean isPrepared(ConnectionLease lease, String name) throws IOException {
    String query =
        "SELECT gid FROM pg_catalog.pg_prepared_xacts WHERE database ="
            + " pg_catalog.current_database() AND gid = ";
    return !lease.getConnection().queryValues(query + Sql.quoteLiteral(name)).isEmpty();
  }

  /** Passes a transaction that is still prepared to the resolver. */
  @Override
  public void close() {
    if (preparedId != null) {
      resources.getResolver().expireTransaction(preparedId);
    }
  }
}
