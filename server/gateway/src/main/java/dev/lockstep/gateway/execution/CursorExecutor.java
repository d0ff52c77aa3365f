package dev.lockstep.gateway.execution;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the DECLARE, FETCH, MOVE and CLOSE statements of one session. Not thread-safe. */
public final class CursorExecutor implements AutoCloseable {
  private static final int MAX_CURSOR_COUNT = 100;

  private final Session session;
  private final Map<String, SqlCursor> cursors = new HashMap<>();
  private final Set<String> transactionCursorNames = new HashSet<>();

  CursorExecutor(Session session) {
    this.session = session;
  }

  Result declareCursor(
      Statement.DeclareCursor declare, List<Parameter> parameters, StatementExecutor executor) {
    Transaction transaction = session.getTransaction();
    checkDeclaration(declare, transaction);
    Result result =
        requireNonNull(
            executor.executeStatement(
                new Execution(
                    session.getServices().statements().analyzeStatement(declare.query()),
                    parameters,
                    Formats.TEXT,
                    declare.hold() ? 0 : SqlCursor.FIRST_BATCH_ROW_COUNT,
                    false,
                    Execution.NOT_DESCRIBED,
                    false)));
    if (declare.hold()) {
      try (result) {
        cursors.put(declare.name(), new SqlCursor(SpooledResult.spoolRows(result)));
      }
    } else {
      cursors.put(declare.name(), new SqlCursor(result));
      transactionCursorNames.add(declare.name());
      transaction.addEndListener(
          () -> List.copyOf(transactionCursorNames).forEach(this::releaseCursor));
    }
    return BufferedResult.ofTag("DECLARE CURSOR");
  }

  private void checkDeclaration(Statement.DeclareCursor declare, Transaction transaction) {
    ParsedQuery query = ParsedQuery.parseQuery(declare.query());
    if (query.isWrite() || query.isExplain() || query.locksRows()) {
      throw SqlException.createUnsupported(
          "the query of a cursor must be a SELECT that neither writes nor locks rows",
          "Run the statement without a cursor.");
    }
    if (declare.hold() && transaction.isExplicit()) {
      throw SqlException.createUnsupported(
          "a WITH HOLD cursor cannot be declared in a transaction block",
          "Omit WITH HOLD, or declare it outside the block.");
    } else if (!declare.hold() && transaction.isSingleStatement()) {
      throw new PostgresException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "DECLARE CURSOR can only be used in transaction blocks");
    } else if (cursors.containsKey(declare.name())) {
      throw new PostgresException(
          SqlState.DUPLICATE_CURSOR, "cursor \"" + declare.name() + "\" already exists");
    } else if (cursors.size() >= MAX_CURSOR_COUNT) {
      throw new PostgresException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection is limited to " + MAX_CURSOR_COUNT + " declared cursors");
    }
  }

  Result fetchRows(Statement.FetchCursor fetch, Formats formats) {
    SqlCursor cursor = getCursor(fetch.name());
    if (fetch.move()) {
      return BufferedResult.ofTag("MOVE " + cursor.readRows(fetch.rowCount(), _ -> {}));
    } else if (formats.binaryFlags().contains(true)) {
      throw SqlException.createUnsupported(
          "FETCH cannot return binary values", "Request the text format.");
    }
    return cursor.fetchRows(fetch.rowCount());
  }

  /** Closes the cursor {@code name}, or all cursors if it is null. */
  Result closeCursor(@Nullable String name) {
    for (String closedName : name == null ? List.copyOf(cursors.keySet()) : List.of(name)) {
      getCursor(closedName).getSource().discardRows();
      releaseCursor(closedName);
    }
    return BufferedResult.ofTag(name == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
  }

  /** Returns null if no cursor is called {@code name}. */
  public @Nullable Message findRowDescription(String name) {
    SqlCursor cursor = cursors.get(name);
    return cursor == null ? null : cursor.getSource().getRowDescription();
  }

  private SqlCursor getCursor(String name) {
    SqlCursor cursor = cursors.get(name);
    if (cursor == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME,
          "cursor \"" + name + "\" does not exist",
          "A gateway has only the cursors of DECLARE, not those that routines open.");
    }
    return cursor;
  }

  private void releaseCursor(String name) {
    transactionCursorNames.remove(name);
    requireNonNull(cursors.remove(name)).getSource().close();
  }

  @Override
  public void close() {
    List.copyOf(cursors.keySet()).forEach(this::releaseCursor);
  }
}
