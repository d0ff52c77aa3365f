package dev.lockstep.sql.route;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.key.KeyPrecision;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.tree.Node;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** An UPDATE's assignment to the partition key. A row can move only within its shard. */
record KeyAssignment(Table table, KeyExpression value) {
  /** Returns the assignment that can change the key of {@code source}, or null. */
  static @Nullable KeyAssignment findAssignment(Source source) {
    RelationReference reference = source.reference();
    Table table = source.relation().table();
    if (!reference.writeTarget()) {
      return null;
    }
    Node value = reference.block().findAssignedValues().get(table.keyColumn());
    return value == null
            || Expressions.isColumn(value, reference.getExposedName(), table.keyColumn())
        ? null
        : new KeyAssignment(table, new KeyExpression(value));
  }

  /**
   * Returns whether the UPDATE can run on all {@code shardIds}, as when an object-relational mapper
   * assigns a row's own key. PostgreSQL fails it on a shard that has a matching row but not the
   * destination, unless a partition that the catalog lacks accepts the row.
   */
  boolean isCheckedByShards(BitSet shardIds) {
    return value.isConstant() && shardIds.cardinality() > 1 && table.rejectedPartitions().isEmpty();
  }

  /** Refuses the UPDATE if a row on one of {@code shardIds} could move to another shard. */
  void checkDestination(BitSet shardIds, KeyEvaluator evaluator) {
    List<Partition> destinations = table.partitions();
    if (value.isConstant()) {
      OptionalLong key = evaluator.evaluateKey(value, table.keyType());
      destinations =
          key.isEmpty()
              ? List.of()
              : table.findPartition(KeyPrecision.roundKey(table, key.getAsLong())).stream()
                  .toList();
    }
    for (Partition destination : destinations) {
      if (shardIds.stream().anyMatch(shardId -> shardId != destination.shardId())) {
        throw SqlException.createUnsupported(
            "UPDATE of partition key \"%s\" could move a row of \"%s\" to another shard"
                .formatted(table.keyColumn(), table.name()),
            "Delete the row and insert it with the new key in one transaction.");
      }
    }
  }
}
