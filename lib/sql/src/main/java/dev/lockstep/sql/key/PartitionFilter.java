package dev.lockstep.sql.key;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The constraints that a WHERE condition puts on a partition key. The selected partitions are a
 * superset of those with matching rows: a condition that is not recognized selects all. Every
 * recognized condition rejects a NULL key, so the result also holds below an outer join. Immutable.
 */
public final class PartitionFilter {
  /**
   * The result of pruning.
   *
   * @param includesGap whether the condition can match keys that no known partition contains
   * @param overlapped a selected partition for which {@link Table#findOverlap} has a result
   */
  public record Selection(BitSet shardIds, boolean includesGap, @Nullable Partition overlapped) {}

  private sealed interface Condition {}

  private record Comparison(String operator, KeyExpression comparand) implements Condition {}

  private record Conjunction(List<Condition> operands) implements Condition {}

  private record Disjunction(List<Condition> operands) implements Condition {}

  private record ValueList(List<KeyExpression> items, Disjunction equalities)
      implements Condition {}

  private static final Condition UNCONSTRAINED = new Conjunction(List.of());
  private static final Map<String, String> COMMUTATORS =
      Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  private final Table table;
  private final String relationName;
  private final Set<Integer> repeatedParameters;
  private final boolean keyMayWiden;
  private final Condition root;

  /** The servers with a DEFAULT partition, which accepts the keys of all other servers. */
  private final BitSet defaultShardIds = new BitSet();

  /**
   * Analyzes the {@code conjuncts} of a condition.
   *
   * @param relationName the name or alias that qualifies the table's columns
   * @param repeatedParameters numbers of the placeholders that the statement has more than once
   * @param keyMayWiden whether a join can give the key column another type
   */
  public PartitionFilter(
      Table table,
      String relationName,
      List<Node> conjuncts,
      Set<Integer> repeatedParameters,
      boolean keyMayWiden) {
    this.keyMayWiden = keyMayWiden;
    List<Partition> boundedRejections = new ArrayList<>(table.rejectedPartitions());
    for (Partition partition : table.listDefaultPartitions()) {
      defaultShardIds.set(partition.shardId());
      boundedRejections.remove(partition);
    }
    this.table = table.withRejectedPartitions(boundedRejections);
    this.relationName = relationName;
    this.repeatedParameters = repeatedParameters;
    this.root = new Conjunction(parseConditions(conjuncts));
  }

  /** Returns the shards that can have matching rows. */
  public Selection selectShards(KeyEvaluator evaluator) {
    BitSet segments = findSegments(root, evaluator);
    BitSet shardIds = (BitSet) defaultShardIds.clone();
    boolean includesGap = false;
    Partition overlapped = null;
    for (int index = segments.nextSetBit(0); index >= 0; index = segments.nextSetBit(index + 1)) {
      if (index % 2 == 1) {
        Partition partition = table.partitions().get(index / 2);
        shardIds.set(partition.shardId());
        if (!table.rejectedPartitions().isEmpty() && table.findOverlap(partition).isPresent()) {
          overlapped = partition;
        }
      } else {
        includesGap |= hasGapBefore(index / 2);
      }
    }
    return new Selection(shardIds, includesGap, overlapped);
  }

  private boolean hasGapBefore(int index) {
    List<Partition> partitions = table.partitions();
    long start = index == 0 ? Long.MIN_VALUE : partitions.get(index - 1).upperBound();
    long end = index == partitions.size() ? Long.MAX_VALUE : partitions.get(index).lowerBound();
    return start < end;
  }

  private BitSet findSegments(Condition condition, KeyEvaluator evaluator) {
    BitSet indexes = new BitSet();
    switch (condition) {
      case Comparison(String operator, KeyExpression comparand) -> {
        KeyRange value =
            keyMayWiden && evaluator.dependsOnColumnType(comparand, table.keyType())
                ? KeyRange.ALL
                : evaluator.evaluateComparand(comparand, table.keyType(), repeatedParameters);
        if (value != null) {
          return value.applyComparison(operator).findSegments(table.partitions());
        }
      }
      case ValueList(List<KeyExpression> items, Disjunction equalities) -> {
        return findSegments(
            evaluator.hasIndependentItems(items, table.keyType()) ? equalities : UNCONSTRAINED,
            evaluator);
      }
      case Conjunction(List<Condition> operands) -> {
        indexes.set(0, 2 * table.partitions().size() + 1);
        operands.forEach(operand -> indexes.and(findSegments(operand, evaluator)));
      }
      case Disjunction(List<Condition> operands) ->
          operands.forEach(operand -> indexes.or(findSegments(operand, evaluator)));
    }
    return indexes;
  }

  private List<Condition> parseConditions(List<Node> nodes) {
    List<Condition> conditions = new ArrayList<>(nodes.size());
    for (Node node : nodes) {
      conditions.add(parseCondition(node));
    }
    return conditions;
  }

  private Condition parseCondition(Node node) {
    List<Node> operands = node.getChildren();
    return switch (node.getKind()) {
      case AND -> new Conjunction(parseConditions(operands));
      case OR -> new Disjunction(parseConditions(operands));
      case INFIX ->
          parseOperator(operands.get(0), Expressions.getBinaryOperator(node), operands.get(1));
      case BETWEEN ->
          new Conjunction(
              List.of(
                  parseComparison(operands.get(0), ">=", operands.get(1)),
                  parseComparison(operands.get(0), "<=", operands.get(2))));
      case IN_LIST -> parseList(operands.get(0), operands.subList(1, operands.size()));
      case ANY ->
          node.getName().equals("=")
                  && isKeyColumn(operands.get(0))
                  && operands.get(1).hasKind(NodeKind.ARRAY)
              ? parseList(operands.get(0), operands.get(1).getChildren())
              : UNCONSTRAINED;
      default -> UNCONSTRAINED;
    };
  }

  private Condition parseOperator(Node left, String operator, Node right) {
    String commutator = COMMUTATORS.get(operator);
    if (commutator == null) {
      return UNCONSTRAINED;
    }
    return isKeyColumn(right)
        ? parseComparison(right, commutator, left)
        : parseComparison(left, operator, right);
  }

  private Condition parseList(Node left, List<Node> items) {
    Disjunction equalities =
        new Disjunction(items.stream().map(item -> parseComparison(left, "in", item)).toList());
    return isKeyColumn(left)
        ? new ValueList(items.stream().map(KeyExpression::new).toList(), equalities)
        : equalities;
  }

  private Condition parseComparison(Node left, String operator, Node right) {
    if (isKeyColumn(left)) {
      KeyExpression comparand = new KeyExpression(right);
      // With transform_null_equals this is IS NULL, which holds for an outer join's unmatched rows.
      boolean mayTestForNull = operator.equals("=") && right.hasKind(NodeKind.NULL);
      return comparand.isConstant() && !mayTestForNull
          ? new Comparison(operator, comparand)
          : UNCONSTRAINED;
    }
    List<Node> leftFields = Expressions.getRowFields(left);
    List<Node> rightFields = Expressions.getRowFields(right);
    if ((operator.equals("=") || operator.equals("in"))
        && leftFields.size() == rightFields.size()) {
      for (int index = 0; index < leftFields.size(); index++) {
        if (isKeyColumn(leftFields.get(index))) {
          return parseComparison(leftFields.get(index), "in", rightFields.get(index));
        }
      }
    }
    return UNCONSTRAINED;
  }

  private boolean isKeyColumn(Node expression) {
    return Expressions.isColumn(expression, relationName, table.keyColumn());
  }
}
