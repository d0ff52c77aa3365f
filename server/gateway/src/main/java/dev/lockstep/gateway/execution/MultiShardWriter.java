package dev.lockstep.gateway.execution;

import dev.lockstep.gateway.query.QueryContext;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.CommandTags;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.route.Route;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs the parts of one write in the client's transaction and combines their results. */
final class MultiShardWriter {
  private record PendingWrite(int shardId, Response response) {}

  private final Session session;
  private final Execution execution;
  private final PlannedQuery query;
  private final Participants participants;
  private final List<PendingWrite> pendingWrites = new ArrayList<>();
  private final List<Message> rows = new ArrayList<>();
  private @Nullable Message rowDescription;
  private long rowCount;
  private long reservedBytes;

  MultiShardWriter(Session session, Execution execution, PlannedQuery query) {
    this.session = session;
    this.execution = execution;
    this.query = query;
    this.participants = session.getTransaction().getParticipants();
  }

  /** Runs the whole write. RETURNING rows are buffered within the gateway's memory budget. */
  Result executeRoute(Route route, QueryContext context) {
    try {
      if (route instanceof Route.InsertSelect insert) {
        session
            .getServices()
            .crossShard()
            .executeInsert(
                insert,
                context,
                batch -> {
                  if (query.access() == Access.APPEND) {
                    participants.markAppendOnly();
                  }
                  executeBatch(batch);
                  participants.markAttemptApplied();
                });
      } else if (!executeOnLockedRows(route, context)) {
        executeBatch(route);
      }
    } catch (RuntimeException failure) {
      releaseRows();
      throw failure;
    }
    if (rowDescription == null
        && route instanceof Route.InsertSelect
        && execution.getTraits().returnsRows()) {
      rowDescription =
          new StatementExecutor(session)
              .describeStatement(
                  execution.statement(), BoundStatement.getTypes(execution.parameters()))
              .encodeRowDescription(execution.resultFormats());
    }
    String command = query.plan().getCommand().name();
    return new BufferedResult(
        rowDescription, rows, command + (command.equals("INSERT") ? " 0 " : " ") + rowCount) {
      @Override
      public void close() {
        releaseRows();
      }
    };
  }

  /** Returns false, without a write, if the shards' snapshots need no synchronization. */
  private boolean executeOnLockedRows(Route route, QueryContext context) {
    if (!(route instanceof Route.MultiShardWrite write)
        || write.filteredWrite() == null
        || !session.getTransaction().getIsolationLevel().startsWith("read ")) {
      return false;
    }
    List<Integer> shardIds = getShardIds(route);
    participants.joinForWrites(shardIds);
    TargetRowLocker locker =
        new TargetRowLocker(
            write.filteredWrite(), shardIds, context, session.getChannel().getMemory());
    if (!locker.isRequired()) {
      return false;
    }
    locker.lockRows(
        target -> {
          // A generic plan could search the array of tuple ids linearly for each row.
          sendWrite(target.shardId(), execution.bindStatement(query, target, false));
          collectResults();
        });
    return true;
  }

  private static List<Integer> getShardIds(Route route) {
    return Route.getWriteStatements(route).stream().map(ShardStatement::shardId).toList();
  }

  private void sendWrite(int shardId, BoundStatement statement) {
    ShardSession shardSession = participants.getWriteSession(shardId);
    pendingWrites.add(new PendingWrite(shardId, shardSession.executeStatement(statement)));
    shardSession.flush();
  }

  private void executeBatch(Route route) {
    participants.joinForWrites(getShardIds(route));
    int firstRowIndex = rows.size();
    Map<Integer, Integer> pendingBytes = new HashMap<>();
    for (ShardStatement target : Route.getWriteStatements(route)) {
      BoundStatement statement = execution.bindStatement(query, target);
      int size = statement.getByteCount();
      // Writes that lock existing rows run one by one, so that equal statements do not deadlock.
      if (query.access() == Access.WRITE
          || pendingBytes.getOrDefault(target.shardId(), -size) + size
              > ShardSession.MAX_PIPELINED_BYTES) {
        collectResults();
        pendingBytes.clear();
      }
      sendWrite(target.shardId(), statement);
      pendingBytes.merge(target.shardId(), size, Integer::sum);
    }
    collectResults();
    if (route instanceof Route.MultiShardWrite write) {
      write.restoreRowOrder(rows.subList(firstRowIndex, rows.size()));
    }
  }

  private void collectResults() {
    for (PendingWrite write : pendingWrites) {
      Response response = write.response();
      rowDescription = response.awaitRowDescription();
      for (Message row = response.readRow(); row != null; row = response.readRow()) {
        bufferRow(row);
      }
      long shardRowCount = CommandTags.parseRowCount(response.awaitCompletion());
      rowCount += shardRowCount;
      // The count does not cover the writes of a WITH query.
      if (shardRowCount > 0 || execution.getTraits().returnsRows()) {
        participants.markWritten(write.shardId());
      }
    }
    pendingWrites.clear();
  }

  private void bufferRow(Message row) {
    long size = row.body().length + 48L;
    session.getChannel().getMemory().reserveBytes(size);
    reservedBytes += size;
    rows.add(row);
  }

  private void releaseRows() {
    session.getChannel().getMemory().releaseBytes(reservedBytes);
    reservedBytes = 0;
  }
}
