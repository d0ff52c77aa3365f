package dev.lockstep.sql.key;

import dev.lockstep.core.model.KeyValue;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The constraints that a WHERE condition puts on one partition key. The selected keys are a
 * superset of those of matching rows: a condition that is not recognized selects all. Every
 * recognized condition rejects a NULL key, so the result also holds below an outer join. Immutable.
 */
final class KeyCondition {
  private sealed interface Condition {}

  private record Comparison(String operator, KeyExpression comparand) implements Condition {}

  private record Conjunction(List<Condition> operands) implements Condition {}

  private record Disjunction(List<Condition> operands) implements Condition {}

  private record ValueList(List<KeyExpression> items, Disjunction equalities)
      implements Condition {}

  private static final Condition UNCONSTRAINED = new Conjunction(List.of());
  private static final Map<String, String> COMMUTATORS =
      Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  private final PartitionKey key;
  private final String relationName;
  private final Set<Integer> repeatedParameters;
  private final boolean keyMayWiden;
  private final Condition root;

  /** The parameters are those of {@link PartitionFilter}. */
  KeyCondition(
      PartitionKey key,
      String relationName,
      List<Node> conjuncts,
      Set<Integer> repeatedParameters,
      boolean keyMayWiden) {
    this.key = key;
    this.relationName = relationName;
    this.repeatedParameters = repeatedParameters;
    this.keyMayWiden = keyMayWiden;
    this.root = new Conjunction(parseConditions(conjuncts));
  }

  /** Returns the {@linkplain KeyRange#findSegments segments} that a range key can be in. */
  BitSet findSegments(Table table, KeyEvaluator evaluator) {
    return findSegments(root, table, evaluator);
  }

  private BitSet findSegments(Condition condition, Table table, KeyEvaluator evaluator) {
    BitSet indexes = new BitSet();
    switch (condition) {
      case Comparison(String operator, KeyExpression comparand) -> {
        KeyRange value =
            dependsOnJoin(comparand, evaluator)
                ? KeyRange.ALL
                : evaluator.evaluateComparand(comparand, key.type(), repeatedParameters);
        if (value != null) {
          return value.applyComparison(operator).findSegments(table);
        }
      }
      case ValueList list -> {
        return findSegments(expandList(list, evaluator), table, evaluator);
      }
      case Conjunction(List<Condition> operands) -> {
        indexes.set(0, 2 * table.partitions().size() + 1);
        operands.forEach(operand -> indexes.and(findSegments(operand, table, evaluator)));
      }
      case Disjunction(List<Condition> operands) ->
          operands.forEach(operand -> indexes.or(findSegments(operand, table, evaluator)));
    }
    return indexes;
  }

  /** Returns the values that a discrete key can have, or null if it can have any. */
  @Nullable Set<KeyValue> findValues(KeyEvaluator evaluator) {
    return findValues(root, evaluator);
  }

  private @Nullable Set<KeyValue> findValues(Condition condition, KeyEvaluator evaluator) {
    return switch (condition) {
      case Comparison(String operator, KeyExpression comparand) ->
          isEquality(operator) && !dependsOnJoin(comparand, evaluator)
              ? evaluator.findEqualValues(comparand, key.type(), repeatedParameters)
              : null;
      case ValueList list -> findValues(expandList(list, evaluator), evaluator);
      case Conjunction(List<Condition> operands) -> intersectValues(operands, evaluator);
      case Disjunction(List<Condition> operands) -> uniteValues(operands, evaluator);
    };
  }

  private @Nullable Set<KeyValue> intersectValues(
      List<Condition> operands, KeyEvaluator evaluator) {
    Set<KeyValue> intersection = null;
    for (Condition operand : operands) {
      Set<KeyValue> values = findValues(operand, evaluator);
      if (values != null) {
        intersection =
            intersection == null
                ? values
                : intersection.stream().filter(values::contains).collect(Collectors.toSet());
      }
    }
    return intersection;
  }

  private @Nullable Set<KeyValue> uniteValues(List<Condition> operands, KeyEvaluator evaluator) {
    Set<KeyValue> union = new HashSet<>();
    for (Condition operand : operands) {
      Set<KeyValue> values = findValues(operand, evaluator);
      if (values == null) {
        return null;
      }
      union.addAll(values);
    }
    return union;
  }

  private boolean dependsOnJoin(KeyExpression comparand, KeyEvaluator evaluator) {
    return keyMayWiden && evaluator.dependsOnColumnType(comparand, key.type());
  }

  private Condition expandList(ValueList list, KeyEvaluator evaluator) {
    return evaluator.hasIndependentItems(list.items(), key.type())
        ? list.equalities()
        : UNCONSTRAINED;
  }

  private static boolean isEquality(String operator) {
    return operator.equals("=") || operator.equals("in");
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
    if (isEquality(operator) && leftFields.size() == rightFields.size()) {
      for (int index = 0; index < leftFields.size(); index++) {
        if (isKeyColumn(leftFields.get(index))) {
          return parseComparison(leftFields.get(index), "in", rightFields.get(index));
        }
      }
    }
    return UNCONSTRAINED;
  }

  private boolean isKeyColumn(Node expression) {
    return Expressions.isColumn(expression, relationName, key.column());
  }
}
