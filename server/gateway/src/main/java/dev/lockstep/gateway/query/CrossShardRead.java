package dev.lockstep.gateway.query;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.sql.merge.ReadPlan;
import dev.lockstep.sql.merge.RowLimit.Window;
import dev.lockstep.sql.route.Route;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One execution of a {@link ReadPlan}. Each shard runs one statement, concurrently with the others.
 *
 * @param fetchSize the number of rows that the client requests at a time; 0 for all
 */
record CrossShardRead(
    Route.CrossShard route,
    QueryContext context,
    PreparedRead prepared,
    Formats formats,
    int fetchSize) {
  RowCursor openCursor() {
    if (!formats.isValidFor(prepared.fields().size())) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d result formats but query has %d columns"
              .formatted(formats.binaryFlags().size(), prepared.fields().size()),
          null);
    }
    ScratchTransactions scratch = new ScratchTransactions(context);
    try {
      return switch (prepared.plan()) {
        case ReadPlan.Stream stream -> openStream(stream, scratch);
        case ReadPlan.Merge merge -> new MergeRead(this, merge, scratch).openCursor();
      };
    } catch (RuntimeException failure) {
      scratch.close();
      throw failure;
    }
  }

  private RowCursor openStream(ReadPlan.Stream stream, ScratchTransactions scratch) {
    Window window = stream.shardQuery().rowLimit().evaluateWindow(route.evaluator());
    BoundStatement statement =
        bindShardQuery(
            window.limitQuery(stream.shardQuery().sql()), getFormats(stream.sortKeys().size()));
    List<Integer> shardIds = route.getShardIds();
    ShardAssignment assignment = assignShards(shardIds);
    scratch.synchronizeSnapshots(assignment.clientShardIds(), assignment.scratchShardIds());
    if (route.query().syntax().locksRows() && (window.end() < Long.MAX_VALUE || waitsForLocks())) {
      // A shard locks each row that it produces, so it must produce none beyond the limit. The
      // shards lock in turn, so that equal statements do not deadlock.
      List<ShardPortal> boundPortals =
          context.getSessions(shardIds, true).stream()
              .map(session -> ShardPortal.bindPortal(session, statement))
              .toList();
      RowCursor cursor =
          new RowCursor(getFields(), boundPortals, stream.sortKeys(), window, scratch, null);
      if (stream.sortKeys().isEmpty()) {
        cursor.disablePrefetch();
      } else {
        cursor.bufferLeadingPortals();
      }
      return cursor;
    }
    int batchSize = ShardPortal.getBatchSize(fetchSize, shardIds.size());
    List<ShardPortal> portals =
        shardIds.stream()
            .map(shardId -> openPortal(shardId, statement, batchSize, scratch))
            .toList();
    return new RowCursor(getFields(), portals, stream.sortKeys(), window, scratch, null);
  }

  private boolean waitsForLocks() {
    return route.query().syntax().tree().findNodes(NodeKind.LOCKING).stream()
        .map(clause -> clause.getTokens().asList().getLast())
        .anyMatch(token -> !token.isWord("nowait") && !token.isWord("locked"));
  }

  /** The shards to read in the client's transaction, and those to read in scratch transactions. */
  record ShardAssignment(List<Integer> clientShardIds, List<Integer> scratchShardIds) {}

  /**
   * PostgreSQL plans a statement before it takes its snapshot, which can outlast the barrier. After
   * that has happened, a scratch transaction takes the snapshot first, wherever it gives the same
   * result and effects as the client's transaction.
   */
  ShardAssignment assignShards(List<Integer> shardIds) {
    if (!context.hasLostSnapshot()
        || route.query().syntax().locksRows()
        || prepared.routineCalls().usesSessionState()
        || queryVolatility() == Volatility.VOLATILE) {
      return new ShardAssignment(shardIds, List.of());
    }
    return new ShardAssignment(
        shardIds.stream().filter(context::hasPrivateSnapshot).toList(),
        shardIds.stream().filter(shardId -> !context.hasPrivateSnapshot(shardId)).toList());
  }

  Volatility queryVolatility() {
    return prepared.routineCalls().queryVolatility(context, route.getMergeShardId());
  }

  List<Field> getFields() {
    List<Field> fields = new ArrayList<>();
    for (Field field : prepared.fields()) {
      fields.add(field.withBinary(formats.isBinary(fields.size())));
    }
    return fields;
  }

  Formats getFormats(int sortKeyCount) {
    int fieldCount = prepared.fields().size();
    return new Formats(
        IntStream.range(0, fieldCount + sortKeyCount)
            .mapToObj(index -> index >= fieldCount || formats.isBinary(index))
            .toList());
  }

  StatementBinder createBinder() {
    return new StatementBinder(context.getVersions(), route.parameters())
        .withParameterTypes(prepared.parameterTypes());
  }

  /** After a lost barrier, a cached plan shortens the Bind of the next attempt. */
  BoundStatement bindShardQuery(String sql, Formats resultFormats) {
    Access access = route.query().syntax().locksRows() ? Access.WRITE : Access.READ;
    boolean reusable = prepared.repeated() || context.hasLostSnapshot();
    StatementBinder binder = createBinder();
    return binder.bindTemplate(binder.createTemplate(sql, access, reusable), resultFormats);
  }

  ShardPortal openPortal(
      int shardId, BoundStatement statement, int batchSize, ScratchTransactions scratch) {
    ShardSession session = scratch.findSnapshotSession(shardId);
    if (session == null) {
      session = context.getSession(shardId, batchSize > 0);
    } else {
      session.executeSql("SET TRANSACTION READ ONLY");
    }
    return scratch.openPortal(session, statement, batchSize);
  }
}
