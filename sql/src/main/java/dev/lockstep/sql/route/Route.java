package dev.lockstep.sql.route;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.query.ResolvedQuery;
import java.util.List;

/** Where and how one execution of a query runs. */
public sealed interface Route {
  /** One shard produces the complete result. */
  record SingleShard(ShardStatement statement) implements Route {}

  /**
   * Statements that must commit atomically. The row count is their sum, and RETURNING rows are
   * concatenated in list order. A shard can occur more than once.
   */
  record MultiShardWrite(List<ShardStatement> statements) implements Route {}

  /**
   * A read that combines rows of several shards.
   *
   * @param shardIdsBySource for each source of the query, the shards to read; none is empty
   */
  record CrossShard(
      ResolvedQuery query,
      List<List<Integer>> shardIdsBySource,
      List<Parameter> parameters,
      KeyEvaluator evaluator)
      implements Route {
    /** Returns the distinct ids of all shards to read, in ascending order. */
    public List<Integer> getShardIds() {
      return shardIdsBySource.stream().flatMap(List::stream).distinct().sorted().toList();
    }

    /** Returns the shard whose PostgreSQL plans the query and combines the rows. */
    public int getMergeShardId() {
      return query.hasUnmanagedRelations() || shardIdsBySource.isEmpty()
          ? 0
          : shardIdsBySource.getFirst().getFirst();
    }
  }

  /**
   * {@code INSERT ... SELECT}: the rows are computed first and then routed by their keys.
   *
   * @param statement the whole INSERT
   * @param source its query, which can have no managed source
   */
  record InsertSelect(
      Router router, ResolvedQuery statement, InsertTarget target, CrossShard source)
      implements Route {
    /** Plans the INSERT with a VALUES list of placeholders, numbered after the client's. */
    public QueryPlan planBatch(int rowCount, int columnCount) {
      String sql = target.renderBatch(rowCount, columnCount, source.parameters().size() + 1);
      return router.planQuery(new Statement.Query(sql, TokenRange.tokenize(sql)));
    }
  }
}
