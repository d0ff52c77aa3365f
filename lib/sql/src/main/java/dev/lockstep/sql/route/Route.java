package dev.lockstep.sql.route;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.ResolvedQuery;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where and how one execution of a query runs. */
public sealed interface Route {
  /** Returns the statements of a {@link SingleShard} or a {@link MultiShardWrite}. */
  static List<ShardStatement> getWriteStatements(Route route) {
    return route instanceof SingleShard single
        ? List.of(single.statement())
        : ((MultiShardWrite) route).statements();
  }

  /** One shard produces the complete result. */
  record SingleShard(ShardStatement statement) implements Route {}

  /**
   * Statements that must commit atomically. The row count is their sum, and RETURNING rows are
   * concatenated in list order. A shard can occur more than once.
   *
   * @param rowIndexes for each VALUES row of the statements, its index in the client's statement
   * @param filteredWrite null for an INSERT, and for a write through a cursor
   * @param splitInsert null for any other write
   */
  record MultiShardWrite(
      List<ShardStatement> statements,
      List<Integer> rowIndexes,
      @Nullable FilteredWrite filteredWrite,
      @Nullable SplitInsert splitInsert)
      implements Route {
    /** After a shard has found no partition for a row, throws 0A000 if another shard has it. */
    public void checkKeyAssignment(RoutingContext context) {
      KeyAssignment assignment =
          filteredWrite == null
              ? null
              : KeyAssignment.findAssignment(filteredWrite.query().sources().getFirst());
      if (filteredWrite != null && assignment != null) {
        BitSet shardIds = new BitSet();
        statements.forEach(statement -> shardIds.set(statement.shardId()));
        ResolvedQuery query = filteredWrite.query();
        assignment.checkDestination(
            shardIds,
            SourceFilters.analyzeCondition(
                query, query.sources().getFirst(), SourceFilters.findRepeatedParameters(query)),
            new KeyEvaluator(filteredWrite.parameters(), context));
      }
    }

    /** Puts the concatenated RETURNING rows in the client's order, if each VALUES row has one. */
    public <T> void restoreRowOrder(List<T> rows) {
      if (rows.size() == rowIndexes.size()) {
        List<T> concatenated = List.copyOf(rows);
        for (int index = 0; index < concatenated.size(); index++) {
          rows.set(rowIndexes.get(index), concatenated.get(index));
        }
      }
    }
  }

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
    public QueryPlan planBatch(int rowCount, List<String> castSuffixes) {
      String sql = target.renderBatch(rowCount, castSuffixes, source.parameters().size() + 1);
      return router.planBatch(ParsedQuery.parseQuery(sql));
    }
  }
}
