package dev.lockstep.gateway.session;

import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query that the gateway runs outside the client's transaction. Not thread-safe. */
record EvaluationQuery(ShardSession session, BoundStatement statement) {
  private static final String WRITE_LOCK_QUERY =
      """
      SELECT relation FROM pg_catalog.pg_locks
      WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'relation' AND mode <> 'AccessShareLock'
        AND relation NOT IN (SELECT seqrelid FROM pg_catalog.pg_sequence)
      """;

  /** Returns the first column of each row in text format. */
  List<@Nullable String> readValues() {
    Response response = session.executeStatement(statement);
    List<@Nullable String> values = new ArrayList<>();
    for (Message row = response.readRow(); row != null; row = response.readRow()) {
      values.add(DataRows.decodeText(row, 0));
    }
    response.awaitCompletion();
    return values;
  }

  /**
   * Like {@link #readValues}, for a query that can call a routine. The transaction is not READ ONLY
   * and commits, because {@code nextval} must work and be durable. After an exception the caller
   * must close {@code session}, which rolls back.
   *
   * @throws SqlException 0A000 if a routine has modified or locked a table
   */
  List<@Nullable String> readValuesWithoutWrites() {
    session.executeSql("BEGIN");
    List<@Nullable String> values = readValues();
    if (session.hasRunRoutine()
        && !new EvaluationQuery(session, BoundStatement.ofSql(WRITE_LOCK_QUERY))
            .readValues()
            .isEmpty()) {
      throw SqlException.createUnsupported(
          "a routine that computes a partition key cannot modify or lock a table",
          "Call the routine in a separate statement and insert its result.");
    }
    session.endTransaction(TransactionAction.COMMIT, "").awaitCompletion();
    return values;
  }
}
