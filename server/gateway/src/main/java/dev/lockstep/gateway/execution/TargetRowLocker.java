package dev.lockstep.gateway.execution;

import static java.util.Objects.requireNonNull;

import dev.lockstep.gateway.query.QueryContext;
import dev.lockstep.gateway.session.MemoryBudget;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.Command;
import dev.lockstep.sql.route.FilteredWrite;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Selects the rows of a READ COMMITTED multi-shard UPDATE or DELETE as one server would: from
 * snapshots that agree on every cross-shard transaction, with a recheck of each row's newest
 * version. Shards lock their rows in turn, so that equal statements do not deadlock.
 */
record TargetRowLocker(
    FilteredWrite write,
    List<Integer> shardIds,
    QueryContext context,
    MemoryBudget.Account memory) {
  private static final int BATCH_ROW_COUNT = 10_000;

  /** Bounds the ctids in one statement on a table with a deferrable constraint: 16 MB of text. */
  private static final int MAX_PENDING_ROW_COUNT = 1_000_000;

  /** unique_violation and exclusion_violation. */
  private static final Set<String> CONFLICT_SQLSTATES = Set.of("23505", "23P01");

  private static final AtomicLong LAST_PORTAL_ID = new AtomicLong();

  /** A locking query is subject to the privileges and policies of UPDATE, even for a DELETE. */
  private static final String CAPABILITY_QUERY =
      """
      SELECT pg_catalog.current_setting('max_prepared_transactions') <> '0',
        pg_catalog.has_table_privilege($1::pg_catalog.text, 'SELECT')
        AND pg_catalog.has_any_column_privilege($1, 'UPDATE') AND NOT pg_catalog.row_security_active($1)
      """;

  private static final String DEFERRABLE_CONSTRAINT_QUERY =
      """
      SELECT FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_inherits ON inhrelid = conrelid
      WHERE inhparent = $1::pg_catalog.regclass AND condeferrable AND contype IN ('p', 'u', 'x') LIMIT 1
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
      anyCanPrepare |= "t".equals(DataRows.decodeText(row, 0));
      allCanLock &= "t".equals(DataRows.decodeText(row, 1));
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
      hasRows |= writeShardRows(session, portalName, writer);
    }
    sendToAll(session -> session.closePortal(portalName)).forEach(Response::awaitCompletion);
    if (!hasRows) {
      // PostgreSQL must still check the statement and describe its RETURNING list.
      writer.accept(write.buildWrite(shardIds.getFirst(), 0, null, "{}"));
    }
  }

  /**
   * Returns whether the shard has any row. PostgreSQL checks a deferrable constraint after each
   * statement, so the rows of such a partition must be written together.
   */
  private boolean writeShardRows(
      ShardSession session, String portalName, Consumer<ShardStatement> writer) {
    try (LockedRows rows = new LockedRows(write, session.getShardId(), memory)) {
      boolean suspended = rows.addBatch(session.fetchRows(portalName, BATCH_ROW_COUNT));
      boolean hasRows = rows.getRowCount() > 0;
      boolean deferrable = suspended && hasDeferrableConstraint(session);
      while (suspended) {
        if (!deferrable) {
          rows.writeAllPartitions(writer);
        }
        while (rows.getRowCount() > MAX_PENDING_ROW_COUNT) {
          writeFirstPartition(rows, writer);
        }
        suspended = rows.addBatch(session.fetchRows(portalName, BATCH_ROW_COUNT));
      }
      rows.writeAllPartitions(writer);
      return hasRows;
    }
  }

  private boolean hasDeferrableConstraint(ShardSession session) {
    List<Parameter> name = List.of(Parameter.ofText(write.getTarget().getParentName()));
    return write.query().syntax().getCommand() == Command.UPDATE
        && session
            .executeStatement(bindQuery(DEFERRABLE_CONSTRAINT_QUERY, name))
            .awaitCompletion()
            .equals("SELECT 1");
  }

  /** Rows that have not been fetched yet could resolve a conflict. */
  private static void writeFirstPartition(LockedRows rows, Consumer<ShardStatement> writer) {
    try {
      rows.writeFirstPartition(writer);
    } catch (PostgresException error) {
      throw CONFLICT_SQLSTATES.contains(error.getSqlState())
          ? SqlException.createUnsupported(
              "in READ COMMITTED, an UPDATE on several shards checks deferrable constraints after every %d rows: %s"
                  .formatted(MAX_PENDING_ROW_COUNT, error.getMessage()),
              "Use REPEATABLE READ, or restrict the write to one partition key value.")
          : error;
    }
  }

  /** After a lost barrier, a cached plan shortens the Bind of the next attempt. */
  private BoundStatement bindQuery(String sql, List<Parameter> parameters) {
    return new BoundStatement(
        new StatementTemplate(
            sql,
            BoundStatement.getTypes(parameters),
            context.getVersions(),
            Access.WRITE,
            context.hasLostSnapshot()),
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
