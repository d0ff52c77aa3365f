package dev.lockstep.sql.merge;

import java.util.List;
import java.util.function.Function;

/** How the rows of several shards become the result of one query. Immutable. */
public sealed interface ReadPlan {
  /**
   * The gateway forwards the shards' rows: by a k-way merge on {@code sortKeys}, or shard after
   * shard if there are none. The sort keys are additional trailing columns of the shard query.
   */
  record Stream(ShardQuery shardQuery, List<SortKey> sortKeys) implements ReadPlan {}

  /**
   * The gateway copies the fragments to one PostgreSQL, which evaluates the final query.
   *
   * @param finalQuery maps one table name or parenthesized subquery per fragment to the query text
   */
  record Merge(List<Fragment> fragments, Function<List<String>, String> finalQuery)
      implements ReadPlan {}

  /**
   * The rows that the shards of one source contribute.
   *
   * @param emptyQuery a query without rows, valid on every shard, that has the same column names,
   *     types and collations
   */
  record Fragment(ShardQuery shardQuery, String emptyQuery, List<Integer> typeOids) {}

  /** A query for each shard. A shard needs to return at most {@code offset + limit} rows. */
  record ShardQuery(String sql, RowLimit rowLimit) {}
}
