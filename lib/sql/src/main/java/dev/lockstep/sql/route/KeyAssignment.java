package dev.lockstep.sql.route;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.key.PartitionFilter;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.tree.Node;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE's assignments to partition key columns. A row can move only within its shard.
 *
 * @param values by column; not empty
 */
record KeyAssignment(Table table, Map<String, KeyExpression> values) {
  /** Returns the assignments that can change a key of {@code source}, or null. */
  static @Nullable KeyAssignment findAssignment(ResolvedQuery.Source source) {
    RelationReference reference = source.reference();
    Table table = source.relation().table();
    if (!reference.writeTarget()) {
      return null;
    }
    Map<String, KeyExpression> values = new LinkedHashMap<>();
    for (String column : table.listKeyColumns()) {
      Node value = reference.block().findAssignedValues().get(column);
      if (value != null && !Expressions.isColumn(value, reference.getExposedName(), column)) {
        values.put(column, new KeyExpression(value));
      }
    }
    return values.isEmpty() ? null : new KeyAssignment(table, values);
  }

  /**
   * Returns whether the UPDATE can run on all {@code shardIds}, as when an object-relational mapper
   * assigns a row's own key. PostgreSQL fails it on a shard that has a matching row but not the
   * destination, unless a partition that the catalog lacks accepts the row.
   */
  boolean isCheckedByShards(BitSet shardIds) {
    return values.values().stream().allMatch(KeyExpression::isConstant)
        && shardIds.cardinality() > 1
        && table.rejectedPartitions().isEmpty();
  }

  /** Throws 23514 for a constant key without a partition, which a dropped one could accept. */
  void checkDestinationExists(
      PartitionFilter filter, KeyEvaluator evaluator, RoutingContext context) {
    if (context.mayHavePendingDrop(table)
        && table.rejectedPartitions().isEmpty()
        && values.values().stream().allMatch(KeyExpression::isConstant)
        && filter.selectDestinations(values, evaluator).isEmpty()
        && context.confirmPendingDrop(table)) {
      throw new SqlException(
          SqlState.CHECK_VIOLATION,
          "no partition of relation \"%s\" found for row".formatted(table.name()),
          null);
    }
  }

  /** Refuses the UPDATE if a row on one of {@code shardIds} could move to another shard. */
  void checkDestination(BitSet shardIds, PartitionFilter filter, KeyEvaluator evaluator) {
    if (filter.selectDestinations(values, evaluator).stream()
        .anyMatch(destination -> shardIds.stream().anyMatch(shardId -> shardId != destination))) {
      throw SqlException.createUnsupported(
          "UPDATE of partition key %s could move a row of \"%s\" to another shard"
              .formatted(Sql.joinIdentifiers(values.keySet()), table.name()),
          "Delete the row and insert it with the new key in one transaction.");
    }
  }
}
