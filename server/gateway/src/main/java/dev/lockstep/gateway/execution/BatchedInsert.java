package dev.lockstep.gateway.execution;

import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.session.MultiShardBatcher;
import dev.lockstep.gateway.session.PendingInsert;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.route.Route;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.sql.route.SplitInsert;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.TypeTranslator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One autocommit INSERT on several shards that can share a commit with those of other clients. */
record BatchedInsert(
    Session session, Execution execution, PlannedQuery query, Map<String, String> settings) {
  /** A swap costs two attempts. Later ones must not fail for a shard that only others write. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Returns null, without an effect, if {@code write} needs a transaction of its own. */
  @Nullable Result tryExecuteWrite(Route.MultiShardWrite write) {
    SplitInsert insert = write.splitInsert();
    // An adopted table can have triggers, which could observe the shared transaction.
    if (insert == null
        || query.plan().getTables().getFirst().isAdopted()
        || session.getRetryCount() >= MAX_ATTEMPT_COUNT) {
      return null;
    }
    int rowCount = write.rowIndexes().size();
    Map<Integer, List<BoundStatement>> statements = new HashMap<>();
    Map<Integer, Integer> byteCounts = new HashMap<>();
    for (ShardStatement part : insert.parts().get()) {
      BoundStatement statement =
          new TypeTranslator(session, part.shardId())
              .translateStatement(execution.bindStatement(query, part));
      if (byteCounts.merge(part.shardId(), statement.getByteCount(), Integer::sum)
          > MultiShardBatcher.MAX_BATCH_BYTES) {
        return null;
      }
      statements.computeIfAbsent(part.shardId(), _ -> new ArrayList<>()).add(statement);
    }
    boolean committed =
        session
            .getServices()
            .multiShardBatcher()
            .tryCommitInsert(
                new MultiShardBatcher.QueueKey(query.versions(), insert.lowerBounds(), settings),
                new PendingInsert(
                    statements,
                    rowCount,
                    Collections.max(byteCounts.values()),
                    new CompletableFuture<>()));
    return committed ? new BufferedResult(null, List.of(), "INSERT 0 " + rowCount) : null;
  }
}
