package dev.lockstep.shard.batch;

import dev.lockstep.core.SqlState;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes statements in a new transaction with one round trip. Not thread-safe. */
final class WritePipeline {
  private static final int MAX_RESULT_BYTES = 32 << 10;

  /** A deferred check would let one client's write repair or fail another's. */
  private static final List<BoundStatement> PROLOGUE =
      List.of(
          createReusableStatement("BEGIN"),
          createReusableStatement("SET CONSTRAINTS ALL IMMEDIATE"));

  /** Why a statement did not complete. */
  sealed interface Failure {
    /** It timed out on a table lock, for which every other write to the table would wait too. */
    record TableLocked() implements Failure {}

    /**
     * It timed out on a row lock.
     *
     * @param certain false if it may instead have waited for another backend to extend a relation
     */
    record RowLocked(boolean certain) implements Failure {}

    /** Its duration or its result exceeds a limit. */
    record LimitExceeded() implements Failure {}

    /** PostgreSQL rejected it. */
    record Rejected(Message error) implements Failure {}
  }

  /**
   * The responses to a pipeline.
   *
   * @param results the messages of each completed statement, ending in CommandComplete
   * @param failure the failure of the next statement, after which the transaction was rolled back;
   *     null if the transaction is open
   */
  record Responses(List<List<Message>> results, @Nullable Failure failure) {}

  private WritePipeline() {}

  private static BoundStatement createReusableStatement(String sql) {
    return new BoundStatement(
        new StatementTemplate(sql, List.of(), Versions.NONE, Access.READ, true),
        BoundStatement.encodeBindings(List.of(), Formats.TEXT));
  }

  static Responses executeStatements(
      BackendConnection connection, List<BoundStatement> statements, long ddlGeneration)
      throws IOException {
    List<BoundStatement> pipeline = new ArrayList<>(PROLOGUE);
    pipeline.addAll(statements);
    for (BoundStatement statement : pipeline) {
      connection.sendBind(statement.template(), ddlGeneration, "", statement.bindings());
      connection.sendDescribe(FrontendType.TARGET_PORTAL, "");
      connection.sendExecute("", 0);
    }
    connection.sendFlush();
    List<List<Message>> results = new ArrayList<>(pipeline.size());
    Failure failure = null;
    while (failure == null && results.size() < pipeline.size()) {
      failure = readResult(connection, pipeline.get(results.size()), results);
    }
    if (results.size() < PROLOGUE.size()) {
      throw new IOException("the transaction of a batch did not start");
    } else if (failure != null) {
      connection.rollBackPipeline();
    }
    return new Responses(results.subList(PROLOGUE.size(), results.size()), failure);
  }

  private static @Nullable Failure readResult(
      BackendConnection connection, BoundStatement statement, List<List<Message>> results)
      throws IOException {
    List<Message> result = new ArrayList<>(1);
    boolean bound = false;
    for (int resultBytes = 0; resultBytes <= MAX_RESULT_BYTES; ) {
      Message message = connection.readMessage();
      resultBytes += message.body().length;
      switch (message.type()) {
        case BackendType.BIND_COMPLETE -> bound = true;
        case BackendType.ROW_DESCRIPTION, BackendType.DATA_ROW, BackendType.NOTICE_RESPONSE ->
            result.add(message);
        case BackendType.COMMAND_COMPLETE -> {
          result.add(message);
          results.add(result);
          return null;
        }
        case BackendType.ERROR_RESPONSE -> {
          return classifyError(message, statement.template().access(), bound);
        }
        default -> {}
      }
    }
    return new Failure.LimitExceeded();
  }

  private static Failure classifyError(Message message, Access access, boolean bound) {
    PostgresException error = PostgresException.decode(message);
    // Bind takes the table locks, except that an INSERT locks its partition when it executes. Its
    // wait for another transaction's row has a context, and its wait for the partition has none.
    boolean hasContext = error.getField(PostgresException.CONTEXT_FIELD) != null;
    boolean awaitedTable = !bound || (access == Access.APPEND && !hasContext);
    return switch (error.getSqlState()) {
      case SqlState.LOCK_NOT_AVAILABLE, SqlState.DEADLOCK_DETECTED ->
          awaitedTable ? new Failure.TableLocked() : new Failure.RowLocked(hasContext);
      case SqlState.QUERY_CANCELED -> new Failure.LimitExceeded();
      default -> new Failure.Rejected(message);
    };
  }
}
