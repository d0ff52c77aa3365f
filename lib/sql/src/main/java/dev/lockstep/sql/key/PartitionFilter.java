package dev.lockstep.sql.key;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
   */
  public record Selection(BitSet shardIds, boolean includesGap) {}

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

  /**
   * Analyzes {@code condition}.
   *
   * @param relationName the name or alias that qualifies the table's columns
   * @param repeatedParameters numbers of the placeholders that the statement has more than once
   * @param keyMayWiden whether a join can give the key column another type
   */
  public PartitionFilter(
      Table table,
      String relationName,
      TokenRange condition,
      Set<Integer> repeatedParameters,
      boolean keyMayWiden) {
    this.keyMayWiden = keyMayWiden;
    this.table = table;
    this.relationName = relationName;
    this.repeatedParameters = repeatedParameters;
    this.root = parseCondition(condition);
  }

  /** Returns the shards that can have matching rows. */
  public Selection selectShards(KeyEvaluator evaluator) {
    BitSet segments = findSegments(root, evaluator);
    BitSet shardIds = new BitSet();
    boolean includesGap = false;
    for (int index = segments.nextSetBit(0); index >= 0; index = segments.nextSetBit(index + 1)) {
      if (index % 2 == 1) {
        shardIds.set(table.partitions().get(index / 2).shardId());
      } else {
        includesGap |= hasGapBefore(index / 2);
      }
    }
    return new Selection(shardIds, includesGap);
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

  private Condition parseCondition(TokenRange condition) {
    TokenRange tokens = condition.stripParentheses();
    if (Expressions.isQuery(tokens)) {
      return UNCONSTRAINED;
    }
    List<TokenRange> disjuncts = Expressions.splitDisjuncts(tokens);
    if (disjuncts.size() > 1) {
      return new Disjunction(disjuncts.stream().map(this::parseCondition).toList());
    }
    List<TokenRange> conjuncts = Expressions.splitConjuncts(tokens);
    return conjuncts.size() > 1
        ? new Conjunction(conjuncts.stream().map(this::parseCondition).toList())
        : parsePredicate(tokens);
  }

  private Condition parsePredicate(TokenRange tokens) {
    int operatorIndex = tokens.findTopLevel(index -> isOperator(tokens, index));
    String operator = tokens.get(operatorIndex).value();
    TokenRange left = tokens.slice(0, operatorIndex);
    TokenRange right = tokens.sliceFrom(operatorIndex + 1);
    if (operator.equals("between")) {
      return parseBetween(left, right);
    } else if (operator.equals("in")) {
      return right.isParenthesized() ? parseList(left, right.getGroupContent(0)) : UNCONSTRAINED;
    } else if (operator.equals("=") && right.get(0).isWord("any")) {
      TokenRange array = right.sliceFrom(1).stripParentheses();
      boolean isConstructor = array.get(0).isWord("array") && array.skipGroup(1) == array.size();
      return isConstructor ? parseList(left, array.getGroupContent(1)) : UNCONSTRAINED;
    }
    String commutator = COMMUTATORS.get(operator);
    if (commutator == null) {
      return UNCONSTRAINED;
    }
    return isKeyColumn(right)
        ? parseComparison(right, commutator, left)
        : parseComparison(left, operator, right);
  }

  private static boolean isOperator(TokenRange tokens, int index) {
    Token token = tokens.get(index);
    return (token.kind() == Token.Kind.SYMBOL && COMMUTATORS.containsKey(token.value()))
        || tokens.isKeyword(index, "between")
        || tokens.isKeyword(index, "in");
  }

  /** Both bounds must be constants: other text could be SYMMETRIC or a trailing IS FALSE. */
  private Condition parseBetween(TokenRange left, TokenRange bounds) {
    int andIndex = bounds.findKeywords("and");
    Condition lower = parseComparison(left, ">=", bounds.slice(0, andIndex));
    Condition upper = parseComparison(left, "<=", bounds.sliceFrom(andIndex + 1));
    return lower instanceof Comparison && upper instanceof Comparison
        ? new Conjunction(List.of(lower, upper))
        : UNCONSTRAINED;
  }

  private Condition parseList(TokenRange left, TokenRange list) {
    if (Expressions.isQuery(list)) {
      return UNCONSTRAINED;
    }
    List<TokenRange> items = list.splitAtCommas();
    Disjunction equalities =
        new Disjunction(items.stream().map(item -> parseComparison(left, "=", item)).toList());
    return isKeyColumn(left)
        ? new ValueList(items.stream().map(KeyExpression::new).toList(), equalities)
        : equalities;
  }

  private Condition parseComparison(TokenRange left, String operator, TokenRange right) {
    if (isKeyColumn(left)) {
      KeyExpression comparand = new KeyExpression(right);
      return comparand.isConstant() ? new Comparison(operator, comparand) : UNCONSTRAINED;
    }
    List<TokenRange> leftFields = getRowFields(left);
    List<TokenRange> rightFields = getRowFields(right);
    if (operator.equals("=") && leftFields.size() == rightFields.size()) {
      for (int index = 0; index < leftFields.size(); index++) {
        if (isKeyColumn(leftFields.get(index))) {
          return parseComparison(leftFields.get(index), operator, rightFields.get(index));
        }
      }
    }
    return UNCONSTRAINED;
  }

  private static List<TokenRange> getRowFields(TokenRange row) {
    return row.isParenthesized() && !Expressions.containsSubquery(row)
        ? row.getGroupContent(0).splitAtCommas()
        : List.of();
  }

  private boolean isKeyColumn(TokenRange expression) {
    return table.keyColumn().equals(Expressions.findColumnName(expression, relationName));
  }
}
