package dev.lockstep.gateway.session;

import dev.lockstep.gateway.query.WriteLocks;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A query whose result the gateway itself needs. Not thread-safe. */
public record EvaluationQuery(ShardSession session, BoundStatement statement) {

  /** Returns the first column of each row in text format. */
  public List<@Nullable String> readValues() {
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
   * @return empty, after a rollback, if a routine has modified or locked a table
   */
  Optional<List<@Nullable String>> readValuesWithoutWrites() {
    session.executeSql("BEGIN");
    List<@Nullable String> values = readValues();
    boolean hasWritten = session.hasTransactionId() && WriteLocks.holdsWriteLock(session);
    session
        .endTransaction(hasWritten ? TransactionAction.ROLLBACK : TransactionAction.COMMIT, "")
        .awaitCompletion();
    return hasWritten ? Optional.empty() : Optional.of(values);
  }
}
