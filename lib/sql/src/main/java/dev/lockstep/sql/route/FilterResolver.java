package dev.lockstep.sql.route;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.query.ResolvedQuery;
import java.util.BitSet;
import java.util.List;

/** Routes SELECT, UPDATE and DELETE by the partition key conditions of their WHERE clauses. */
final class FilterResolver implements RouteResolver {
  private final String sql;
  private final boolean write;
  private final SourceFilters filters;
  private final ResolvedQuery query;

  FilterResolver(ResolvedQuery query) {
    this.sql = query.syntax().tokens().getSource();
    this.write = query.syntax().isWrite();
    this.filters = new SourceFilters(query, query.sources());
    this.query = query;
  }

  @Override
  public Route resolveRoute(List<Parameter> parameters, RoutingContext context) {
    KeyEvaluator evaluator = new KeyEvaluator(parameters, context);
    List<BitSet> shardIdsBySource = filters.findShards(evaluator, context);
    BitSet shardIds = filters.combineShards(shardIdsBySource);
    if (shardIds.cardinality() <= 1) {
      int shardId = Math.max(0, shardIds.nextSetBit(0));
      return new Route.SingleShard(new ShardStatement(shardId, sql, parameters));
    } else if (!write) {
      return new Route.CrossShard(
          query, filters.toShardLists(shardIdsBySource), parameters, evaluator);
    }
    SplitWriteChecker.checkWrite(query, shardIds, context);
    return new Route.MultiShardWrite(
        shardIds.stream()
            .mapToObj(shardId -> new ShardStatement(shardId, sql, parameters))
            .toList(),
        List.of(),
        query.syntax().tokens().containsKeywords("where", "current", "of")
            ? null
            : new FilteredWrite(query, parameters),
        null);
  }
}
