package dev.lockstep.gateway.execution;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.schema.SchemaExecutor;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.PostgresException;

/** Runs transaction control statements with PostgreSQL's warnings, errors and command tags. */
record TransactionExecutor(Session session) {
  String executeControl(Statement statement) {
    return switch (statement) {
      case Statement.Begin begin -> executeBegin(begin);
      case Statement.Commit commit -> {
        session.getTransaction().checkRecovered();
        yield endBlock(!session.getTransaction().isFailed(), commit.chain());
      }
      case Statement.Rollback rollback -> endBlock(false, rollback.chain());
      case Statement.Savepoint savepoint -> {
        getBlock("SAVEPOINT").createSavepoint(savepoint.name());
        yield "SAVEPOINT";
      }
      case Statement.ReleaseSavepoint release -> {
        getBlock("RELEASE SAVEPOINT").releaseSavepoint(release.name());
        yield "RELEASE";
      }
      case Statement.RollbackToSavepoint rollback -> {
        getBlock("ROLLBACK TO SAVEPOINT").rollBackToSavepoint(rollback.name());
        yield "ROLLBACK";
      }
      case Statement.SetTransaction set -> executeSetTransaction(set);
      default ->
          throw new IllegalArgumentException(
              "not a transaction control statement: " + statement.getClass().getSimpleName());
    };
  }

  void commitTransaction() {
    session.getTransaction().commit(new SchemaExecutor(session)::commitQueuedStatements);
  }

  private String executeBegin(Statement.Begin begin) {
    Transaction transaction = session.getTransaction();
    if (transaction.isExplicit()) {
      session.sendNotice(
          "WARNING", SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    transaction.beginBlock();
    if (!begin.modes().isEmpty()) {
      transaction.applyModes("SET TRANSACTION " + begin.modes());
    }
    return TokenRange.tokenize(begin.sql()).get(0).isWord("start") ? "START TRANSACTION" : "BEGIN";
  }

  private String executeSetTransaction(Statement.SetTransaction set) {
    boolean setsConstraints = TokenRange.tokenize(set.sql()).containsKeywords("constraints");
    if (session.getTransaction().isSingleStatement()) {
      session.sendNotice(
          "WARNING",
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "SET %s can only be used in transaction blocks"
              .formatted(setsConstraints ? "CONSTRAINTS" : "TRANSACTION"));
    } else {
      session.getTransaction().applyModes(set.sql());
    }
    return setsConstraints ? "SET CONSTRAINTS" : "SET";
  }

  private String endBlock(boolean commits, boolean chain) {
    String command = commits ? "COMMIT" : "ROLLBACK";
    Transaction transaction = chain ? getBlock(command + " AND CHAIN") : session.getTransaction();
    if (!transaction.isExplicit()) {
      session.sendNotice(
          "WARNING", SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    // A COMMIT with queued DDL lasts as long as its change.
    session
        .getRequestTimer()
        .markTransactionEnd(commits && transaction.getSchemaStatements().isEmpty());
    if (commits) {
      commitTransaction();
    } else {
      transaction.rollBack();
    }
    if (chain) {
      session.getTransaction().beginBlock();
      session
          .getTransaction()
          .applyModes(
              Transaction.formatModes(transaction.getIsolationLevel(), transaction.isReadOnly()));
    }
    return command;
  }

  private Transaction getBlock(String command) {
    if (!session.getTransaction().isExplicit()) {
      throw new PostgresException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
    return session.getTransaction();
  }
}
