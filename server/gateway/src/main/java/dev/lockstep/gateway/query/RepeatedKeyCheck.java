package dev.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.route.InsertTarget;
import dev.lockstep.sql.route.Route;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Raises 21000 if a batch of {@code INSERT ... ON CONFLICT DO UPDATE} conflicts with a row of an
 * earlier batch. Each shard runs all batches in one subtransaction, whose id is therefore the xmin
 * of exactly the rows that the statement has written. Not thread-safe.
 */
final class RepeatedKeyCheck {
  private static final String ERROR_MARKER = "lockstep_repeated_key";

  /** Only pg_locks reports the id of a subtransaction. */
  private static final List<String> BEGIN_STATEMENTS =
      List.of(
          "SAVEPOINT lockstep_insert",
          WriteLocks.ASSIGN_TRANSACTION_ID,
          """
          SELECT pg_catalog.set_config('lockstep.insert_xid', (
            SELECT transactionid::text FROM pg_catalog.pg_locks
            WHERE locktype = 'transactionid' AND pid = pg_catalog.pg_backend_pid()
            ORDER BY pg_catalog.age(transactionid) LIMIT 1), true)
          """);

  private final QueryContext context;
  private final Set<Integer> shardIds = new TreeSet<>();

  RepeatedKeyCheck(QueryContext context) {
    this.context = context;
  }

  static boolean hasConflictUpdate(Route.InsertSelect route) {
    return route.target().insert().getConflictAction().equals("update");
  }

  /** Returns {@code route} with the check before the WHERE condition of its DO UPDATE. */
  static Route.InsertSelect addCondition(Route.InsertSelect route) {
    InsertStatement insert = route.target().insert();
    Node action = requireNonNull(insert.node().findChild(NodeKind.ON_CONFLICT));
    Node filter = action.findChild(NodeKind.WHERE);
    // An expression cannot raise an error of its choice, so the marker fails a cast.
    String condition =
        """
         CASE WHEN %1$s.xmin = pg_catalog.current_setting('lockstep.insert_xid')::xid
        THEN ('%2$s ' || %1$s.xmin::text)::boolean ELSE (%3$s) END
        """
            .formatted(
                Sql.quoteIdentifier(insert.getTarget().asList().getLast().value()),
                ERROR_MARKER,
                filter == null ? "true" : filter);
    SqlEditor editor = new SqlEditor(insert.node().getTokens());
    if (filter == null) {
      editor.insertAfter(action.getTokens(), " WHERE" + condition);
    } else {
      editor.replaceTokens(filter.getTokens(), condition);
    }
    InsertTarget target =
        new InsertTarget(
            InsertStatement.fromNode(Parser.parseStatement(editor.renderTokens())),
            route.target().relation());
    return new Route.InsertSelect(route.router(), route.statement(), target, route.source());
  }

  /** Passes {@code batch}, which has the added condition, to {@code batchWriter}. */
  void writeBatch(Route batch, Consumer<Route> batchWriter) {
    List<Integer> newShardIds =
        Route.getWriteStatements(batch).stream()
            .map(ShardStatement::shardId)
            .distinct()
            .filter(shardId -> !shardIds.contains(shardId))
            .toList();
    executeOnShards(newShardIds, BEGIN_STATEMENTS);
    shardIds.addAll(newShardIds);
    try {
      batchWriter.accept(batch);
    } catch (PostgresException error) {
      if (!"boolin".equals(error.getField(PostgresException.ROUTINE_FIELD))
          || !String.valueOf(error.getMessage()).contains(ERROR_MARKER)) {
        throw error;
      }
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "ON CONFLICT DO UPDATE command cannot affect row a second time",
          "Remove the rows with a repeated conflict key from the query's result.");
    }
  }

  /** Must follow the last batch. After an error, the client's rollback removes the savepoints. */
  void releaseSavepoints() {
    executeOnShards(List.copyOf(shardIds), List.of("RELEASE lockstep_insert"));
  }

  private void executeOnShards(List<Integer> targetShardIds, List<String> statements) {
    List<Response> responses = new ArrayList<>();
    for (ShardSession session : context.getSessions(targetShardIds, true)) {
      statements.forEach(sql -> responses.add(session.executeSql(sql)));
      session.flush();
    }
    responses.forEach(Response::awaitCompletion);
  }
}
