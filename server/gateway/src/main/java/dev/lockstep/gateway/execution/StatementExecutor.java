package dev.lockstep.gateway.execution;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.copy.CopyIn;
import dev.lockstep.gateway.routing.AnalyzedStatement;
import dev.lockstep.gateway.schema.SchemaExecutor;
import dev.lockstep.gateway.schema.SharedObjectExecutor;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.catalog.BackendSignal;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Dispatches the statements of one session by kind. Not thread-safe. */
public final class StatementExecutor {
  private final Session session;
  private final QueryExecutor queries;
  private final CursorExecutor cursors;

  public StatementExecutor(Session session) {
    this.session = session;
    this.queries = new QueryExecutor(session);
    this.cursors = new CursorExecutor(session);
  }

  public CursorExecutor getCursors() {
    return cursors;
  }

  /** Throws 25P02 unless {@code statement} is valid in the state of the transaction. */
  public void checkTransactionState(Statement statement) {
    if (session.getTransaction().isFailed()
        && !(statement instanceof Statement.Commit
            || statement instanceof Statement.Rollback
            || statement instanceof Statement.RollbackToSavepoint
            || statement instanceof Statement.Empty)) {
      if (isDdlOrUtility(statement)) {
        checkSyntaxBeforeState(statement.sql());
      }
      throw new PostgresException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** PostgreSQL parses a statement first, and the gateway's parser accepts more than it does. */
  private void checkSyntaxBeforeState(String sql) {
    try {
      checkSyntax(sql);
    } catch (PostgresException error) {
      if (error.getSqlState().equals("42601")) {
        throw error;
      }
    }
  }

  /** Starts a statement; returns null if its completion was deferred on the client's channel. */
  public @Nullable Result executeStatement(Execution execution) {
    checkTransactionState(execution.statement().getStatement());
    LoginPrivileges.checkStatement(session.getLogin(), execution.statement().getStatement());
    SearchPathResolver resolver = new SearchPathResolver(session);
    return dispatchStatement(
        resolver.qualifyParameters(
            execution.withStatement(resolver.qualifyNames(execution.statement()))));
  }

  private @Nullable Result dispatchStatement(Execution execution) {
    Statement statement = execution.statement().getStatement();
    if (!isTableDdl(statement) && !(statement instanceof Statement.Utility)) {
      new SharedObjectExecutor(session).prepareForStatement(statement);
    }
    if (statement instanceof Statement.Query query) {
      new SchemaExecutor(session).prepareForDataAccess(statement);
      Optional<BackendSignal> signal = BackendSignal.findSignal(query.tokens());
      if (signal.isPresent()) {
        return new SignalExecutor(session, queries).executeSignal(signal.get(), execution);
      }
      return SequenceExecutor.findSetvalArguments(query.tokens()) < 0
          ? queries.executeQuery(execution)
          : new SequenceExecutor(session, queries).executeSetval(execution, query.tokens());
    }
    session.getTransaction().getParticipants().completeDeferredWrites();
    if (isDdlOrUtility(statement) || statement instanceof Statement.RollbackToSavepoint) {
      queries.getRoutineGuard().clearCache();
    }
    return switch (statement) {
      case Statement.DeclareCursor declare ->
          cursors.declareCursor(declare, execution.parameters(), this);
      case Statement.FetchCursor fetch -> cursors.fetchRows(fetch, execution.resultFormats());
      case Statement.CloseCursor close -> cursors.closeCursor(close.name());
      case Statement.ShowSetting show -> new SettingExecutor(session).executeShow(show, execution);
      case Statement _ when isTableDdl(statement) ->
          new SchemaExecutor(session)
              .enqueueIfManaged(statement)
              .map(BufferedResult::ofTag)
              .orElseGet(() -> new UtilityExecutor(session).executeUtility(execution));
      case Statement.Utility utility ->
          new SequenceExecutor(session, queries)
              .executeIfSharded(utility)
              .orElseGet(() -> new UtilityExecutor(session).executeUtility(execution));
      case Statement.Truncate _ -> {
        session.getTransaction().markTruncated();
        yield new UtilityExecutor(session).executeUtility(execution);
      }
      default -> BufferedResult.ofTag(executeCommand(statement));
    };
  }

  private String executeCommand(Statement statement) {
    return switch (statement) {
      case Statement.Empty _ -> "";
      case Statement.SetSetting set -> new SettingExecutor(session).executeSet(set);
      case Statement.ResetSetting reset -> new SettingExecutor(session).executeReset(reset);
      case Statement.Deallocate deallocate ->
          deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
      case Statement.Discard discard -> executeDiscard(discard);
      case Statement.CopyFrom copy -> {
        new SchemaExecutor(session).prepareForDataAccess(copy);
        yield CopyIn.executeCopy(session, copy);
      }
      case Statement.CopyTo copy -> {
        new SchemaExecutor(session).prepareForDataAccess(copy);
        yield new CopyOut(session, queries, copy).executeCopy();
      }
      default -> new TransactionExecutor(session).executeControl(statement);
    };
  }

  private String executeDiscard(Statement.Discard discard) {
    if (discard.target().equals("all")) {
      if (session.getTransaction().isExplicit()
          || !session.getTransaction().getParticipants().isEmpty()) {
        throw new PostgresException(
            SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
      }
      session.setSessionSettings(session.getSessionSettings().withStartupValues());
      session.closePinnedSession();
      cursors.close();
    }
    return "DISCARD " + discard.target().toUpperCase(Locale.ROOT);
  }

  public Description describeStatement(AnalyzedStatement analyzed, List<Integer> parameterTypes) {
    Statement statement = analyzed.getStatement();
    if (statement instanceof Statement.FetchCursor fetch && !fetch.move()) {
      Message columns = cursors.findRowDescription(fetch.name());
      return new Description(
          parameterTypes, columns == null ? null : Field.decodeRowDescription(columns));
    } else if (statement instanceof Statement.DeclareCursor declare && parameterTypes.contains(0)) {
      AnalyzedStatement query =
          new AnalyzedStatement(
              new Statement.Query(declare.query(), TokenRange.tokenize(declare.query())));
      return new Description(describeStatement(query, parameterTypes).parameterTypes(), null);
    }
    boolean isCall =
        statement instanceof Statement.Utility utility && utility.tokens().get(0).isWord("call");
    if (!(statement instanceof Statement.Query
        || statement instanceof Statement.ShowSetting
        || isCall)) {
      return new Description(parameterTypes, null);
    }
    checkTransactionState(statement);
    Transaction transaction = session.getTransaction();
    transaction.getParticipants().completeDeferredWrites();
    if (statement instanceof Statement.Query) {
      new SchemaExecutor(session).prepareForDataAccess(statement);
      return Description.decodeResponse(
          queries.describeQuery(
              new SearchPathResolver(session).qualifyNames(analyzed), parameterTypes));
    }
    StatementTemplate template =
        new StatementTemplate(statement.sql(), parameterTypes, Versions.NONE, Access.READ, false);
    return Description.decodeResponse(
        session.runWithRetry(_ -> queries.describeOnShard(Session.HOME_SHARD_ID, template)));
  }

  /**
   * PostgreSQL parses a whole script before it runs any statement. This reports a syntax error just
   * as early if a rollback could not undo one of the statements.
   */
  public void checkScriptSyntax(String script, List<AnalyzedStatement> statements) {
    if (statements.stream()
        .limit(statements.size() - 1L)
        .map(AnalyzedStatement::getStatement)
        .noneMatch(StatementExecutor::canCommit)) {
      if (session.getTransaction().isFailed()
          && statements.stream().anyMatch(analyzed -> isDdlOrUtility(analyzed.getStatement()))) {
        checkSyntaxBeforeState(script);
      }
      return;
    }
    checkSyntax(script);
  }

  private void checkSyntax(String script) {
    // Parse refuses several statements, but only after it has parsed all of them.
    String prefix = "SELECT;";
    try {
      session.evaluateQuery(prefix + script.replaceFirst("^\uFEFF", " "), List.of(), false);
    } catch (PostgresException error) {
      if (!"exec_parse_message".equals(error.getField(PostgresException.ROUTINE_FIELD))) {
        throw error.shiftPosition(-prefix.length());
      }
    }
  }

  private static boolean isDdlOrUtility(Statement statement) {
    return isTableDdl(statement) || statement instanceof Statement.Utility;
  }

  private static boolean canCommit(Statement statement) {
    return statement instanceof Statement.Commit || isTableDdl(statement);
  }

  static boolean isTableDdl(Statement statement) {
    return switch (statement) {
      case Statement.CreatePartitionedTable _,
          Statement.CreatePartition _,
          Statement.AlterTable _,
          Statement.CreateIndex _,
          Statement.AlterIndex _,
          Statement.DropIndex _,
          Statement.Comment _,
          Statement.TriggerDdl _,
          Statement.DropTable _ ->
          true;
      default -> false;
    };
  }

  /** Commits the current transaction unless it is an explicit block. */
  public void commitImplicitTransaction() {
    if (session.hasTransaction() && !session.getTransaction().isExplicit()) {
      new TransactionExecutor(session).commitTransaction();
    }
  }
}
