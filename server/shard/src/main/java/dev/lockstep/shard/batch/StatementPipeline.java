package dev.lockstep.shard.batch;

import dev.lockstep.core.SqlState;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes statements in a new transaction, without a round trip for each. Not thread-safe. */
final class StatementPipeline {
  private static final int MAX_RESULT_BYTES = 32 << 10;
  private static final int MAX_TOTAL_RESULT_BYTES = 4 << 20;

  /** Below the socket buffer size, because statements are sent before their results are read. */
  private static final int MAX_SENT_BYTES = 96 << 10;

  /** A deferred check would let one client's write repair or fail another's. */
  private static final List<BoundStatement> WRITE_PROLOGUE =
      List.of(
          BoundStatement.ofReusableSql("BEGIN"),
          BoundStatement.ofReusableSql("SET CONSTRAINTS ALL IMMEDIATE"));

  /** The settings end with the implicit transaction. {@link WriteBatch} explains the last two. */
  private static final List<BoundStatement> READ_PROLOGUE =
      List.of(
          BoundStatement.ofReusableSql(
              """
              SELECT pg_catalog.set_config('transaction_read_only', 'on', true),
                pg_catalog.set_config('lock_timeout', '20ms', true),
                pg_catalog.set_config('statement_timeout', '100ms', true),
                pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true),
                pg_catalog.set_config('enable_seqscan', 'off', true)
              """));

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

    /** The results before it exceed the memory of one batch. */
    record ResultsTooLarge() implements Failure {}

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

  private final BackendConnection connection;
  private final long ddlGeneration;
  private final List<List<Message>> results = new ArrayList<>();
  private int totalResultBytes;
  private boolean syncSent;

  private StatementPipeline(BackendConnection connection, long ddlGeneration) {
    this.connection = connection;
    this.ddlGeneration = ddlGeneration;
  }

  /** Leaves the transaction open, unless a statement fails. */
  static Responses executeWrites(
      BackendConnection connection, List<BoundStatement> writes, long ddlGeneration)
      throws IOException {
    Responses responses =
        new StatementPipeline(connection, ddlGeneration).execute(WRITE_PROLOGUE, writes, false);
    if (responses.failure() != null) {
      connection.rollBackPipeline();
    }
    return responses;
  }

  /** Returns the results of the reads before the first failure, and ends the transaction. */
  static List<List<Message>> executeReads(
      BackendConnection connection, List<BoundStatement> reads, long ddlGeneration)
      throws IOException {
    StatementPipeline pipeline = new StatementPipeline(connection, ddlGeneration);
    Responses responses = pipeline.execute(READ_PROLOGUE, reads, true);
    if (!pipeline.syncSent) {
      connection.sendSync();
    }
    while (connection.readMessage().type() != BackendType.READY_FOR_QUERY) {
      // Discards the responses that follow an exceeded limit.
    }
    return responses.results();
  }

  private Responses execute(
      List<BoundStatement> prologue, List<BoundStatement> statements, boolean endsWithSync)
      throws IOException {
    List<BoundStatement> pipeline = new ArrayList<>(prologue);
    pipeline.addAll(statements);
    Failure failure = null;
    int sentCount = 0;
    while (failure == null && results.size() < pipeline.size()) {
      if (totalResultBytes > MAX_TOTAL_RESULT_BYTES) {
        failure = new Failure.ResultsTooLarge();
      } else if (results.size() < sentCount) {
        failure = readResult(pipeline.get(results.size()));
      } else {
        sentCount += sendPrefix(pipeline.subList(sentCount, pipeline.size()));
        syncSent = endsWithSync && sentCount == pipeline.size();
        if (syncSent) {
          connection.sendSync();
        } else {
          connection.sendFlush();
        }
      }
    }
    if (results.size() < prologue.size()) {
      throw new IOException("the transaction of a batch did not start");
    }
    return new Responses(results.subList(prologue.size(), results.size()), failure);
  }

  /** Returns the number of {@code statements} that fit into one round trip. */
  private int sendPrefix(List<BoundStatement> statements) {
    int sentCount = 0;
    for (int byteCount = 0; sentCount < statements.size() && byteCount < MAX_SENT_BYTES; ) {
      BoundStatement statement = statements.get(sentCount++);
      byteCount += statement.getByteCount();
      connection.sendBind(statement.template(), ddlGeneration, "", statement.bindings());
      connection.sendDescribe(FrontendType.TARGET_PORTAL, "");
      connection.sendExecute("", 0);
    }
    return sentCount;
  }

  private @Nullable Failure readResult(BoundStatement statement) throws IOException {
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
          totalResultBytes += resultBytes;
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
