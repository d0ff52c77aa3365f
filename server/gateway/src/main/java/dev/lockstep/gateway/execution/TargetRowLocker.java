package dev.lockstep.gateway.execution;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.Partition;
import dev.lockstep.gateway.query.QueryContext;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.route.FilteredWrite;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Selects the rows of a READ COMMITTED multi-shard UPDATE or DELETE as one server would: from
 * snapshots that agree on every cross-shard transaction, with a recheck of each row's newest
 * version. Shards lock their rows in turn, so that equal statements do not deadlock.
 */
record TargetRowLocker(FilteredWrite write, List<Integer> shardIds, QueryContext context) {
  private static final int BATCH_ROW_COUNT = 10_000;
  private static final AtomicLong LAST_PORTAL_ID = new AtomicLong();

  /** A locking query is subject to the privileges and policies of UPDATE, even for a DELETE. */
  private static final String CAPABILITY_QUERY =
      """
      SELECT pg_catalog.current_setting('max_prepared_transactions') <> '0',
        pg_catalog.has_table_privilege($1::pg_catalog.text, 'SELECT')
        AND pg_catalog.has_any_column_privilege($1, 'UPDATE') AND NOT pg_catalog.row_security_active($1)
      """;

  /** Returns false if no transaction can write two of the shards, because none can prepare. */
  boolean isRequired() {
    if (!write.getTarget().table().isAdopted()) {
      return true;
    }
    List<Parameter> name = List.of(Parameter.ofText(write.getTarget().getParentName()));
    BoundStatement query = bindQuery(CAPABILITY_QUERY, name);
    boolean anyCanPrepare = false;
    boolean allCanLock = true;
    for (Response response : sendToAll(session -> session.executeStatement(query))) {
      Message row = requireNonNull(response.readRow());
      response.awaitCompletion();
      anyCanPrepare |= decodeText(row, 0).equals("t");
      allCanLock &= decodeText(row, 1).equals("t");
    }
    if (anyCanPrepare && !allCanLock) {
      throw SqlException.createUnsupported(
          "in READ COMMITTED, an UPDATE or DELETE on several shards requires the SELECT and UPDATE"
              + " privileges and a table without row security",
          "Use REPEATABLE READ, or restrict the write to one partition key value.");
    }
    return anyCanPrepare;
  }

  /** Passes at least one statement to {@code writer}, which must complete it before returning. */
  void lockRows(Consumer<ShardStatement> writer) {
    ShardStatement locking = write.buildLockingQuery(shardIds.getFirst());
    BoundStatement query = bindQuery(locking.sql(), locking.parameters());
    String portalName = "lockstep_target_" + LAST_PORTAL_ID.incrementAndGet();
    context.synchronizeSnapshots(shardIds, List.of());
    sendToAll(session -> session.openPortal(query, portalName, LinkProtocol.BIND_ONLY))
        .forEach(Response::awaitCompletion);
    boolean hasRows = false;
    for (ShardSession session : context.getSessions(shardIds, true)) {
      Response batch;
      do {
        batch = session.fetchRows(portalName, BATCH_ROW_COUNT);
        List<ShardStatement> statements = buildWrites(session.getShardId(), batch);
        hasRows |= !statements.isEmpty();
        statements.forEach(writer);
      } while (batch.isSuspended());
    }
    sendToAll(session -> session.closePortal(portalName)).forEach(Response::awaitCompletion);
    if (!hasRows) {
      // PostgreSQL must still check the statement and describe its RETURNING list.
      writer.accept(write.buildWrite(shardIds.getFirst(), 0, null, List.of()));
    }
  }

  private List<ShardStatement> buildWrites(int shardId, Response batch) {
    Map<String, List<Message>> rowsByPartitionOid = new LinkedHashMap<>();
    for (Message row = batch.readRow(); row != null; row = batch.readRow()) {
      rowsByPartitionOid.computeIfAbsent(decodeText(row, 0), _ -> new ArrayList<>()).add(row);
    }
    List<ShardStatement> statements = new ArrayList<>();
    rowsByPartitionOid.forEach(
        (oid, rows) -> {
          String name = Lexer.tokenize(decodeText(rows.getFirst(), 1)).getLast().value();
          Partition partition = write.getTarget().table().findPartitionByName(name).orElse(null);
          List<String> tupleIds = rows.stream().map(row -> decodeText(row, 2)).toList();
          statements.add(write.buildWrite(shardId, Long.parseLong(oid), partition, tupleIds));
        });
    return statements;
  }

  private static String decodeText(Message row, int columnIndex) {
    return requireNonNull(DataRows.decodeText(row, columnIndex));
  }

  private BoundStatement bindQuery(String sql, List<Parameter> parameters) {
    return new BoundStatement(
        new StatementTemplate(
            sql, BoundStatement.getTypes(parameters), context.getVersions(), Access.WRITE, false),
        BoundStatement.encodeBindings(parameters, Formats.TEXT));
  }

  private List<Response> sendToAll(Function<ShardSession, Response> request) {
    List<Response> responses = new ArrayList<>();
    for (ShardSession session : context.getSessions(shardIds, true)) {
      responses.add(request.apply(session));
      session.flush();
    }
    return responses;
  }
}
