package dev.lockstep.sql.merge;

import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.Words;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/**
 * A call of a built-in aggregate.
 *
 * @param tokens the whole call, with its qualifier and its FILTER clause
 */
record AggregateCall(TokenRange tokens, String name, TokenRange arguments, TokenRange filter) {
  private static final int INT8_OID = 20;
  private static final int FLOAT8_OID = 701;
  private static final int NUMERIC_OID = 1700;
  private static final Set<String> DECOMPOSABLE =
      Words.parseSet(
          "count sum avg min max bool_and bool_or every bit_and bit_or bit_xor any_value");

  /** Parses the call whose name is at {@code nameIndex}. */
  static AggregateCall parseCall(TokenRange expression, int nameIndex) {
    int filterIndex = expression.skipGroup(nameIndex + 1);
    boolean hasFilter =
        expression.get(filterIndex).isWord("filter") && Expressions.isCall(expression, filterIndex);
    int end = hasFilter ? expression.skipGroup(filterIndex + 1) : filterIndex;
    return new AggregateCall(
        expression.slice(nameIndex - (expression.get(nameIndex - 1).isSymbol(".") ? 2 : 0), end),
        expression.get(nameIndex).value(),
        expression.getGroupContent(nameIndex + 1),
        expression.slice(filterIndex, end));
  }

  boolean isDistinct() {
    return arguments.get(0).isWord("distinct");
  }

  /** Returns whether the result can be computed from one partial result per shard. */
  boolean isDecomposable() {
    return DECOMPOSABLE.contains(name) && !isDistinct() && !arguments.containsKeywords("order");
  }

  /**
   * Returns the expression that combines the partial results.
   *
   * @param resultTypeOid supplies the type of this call
   * @param addPartial adds an aggregate to the shard query and returns its column name
   */
  String decomposeCall(IntSupplier resultTypeOid, UnaryOperator<String> addPartial) {
    if (name.equals("avg")) {
      return decomposeAverage(resultTypeOid.getAsInt(), addPartial);
    }
    String partial = addPartial.apply(tokens.getText());
    if (name.equals("count")) {
      return "COALESCE(pg_catalog.sum(" + partial + ")::int8, 0)";
    }
    // The sum of int8 partial sums has type numeric.
    boolean needsCast = name.equals("sum") && resultTypeOid.getAsInt() == INT8_OID;
    return "(pg_catalog." + name + "(" + partial + ")" + (needsCast ? "::int8)" : ")");
  }

  /** Divides in the same type as PostgreSQL's final functions, so the scale is the same. */
  private String decomposeAverage(int resultTypeOid, UnaryOperator<String> addPartial) {
    TokenRange argument = arguments.sliceFrom(arguments.get(0).isWord("all") ? 1 : 0);
    String summand = "(" + argument + ")" + (resultTypeOid == FLOAT8_OID ? "::float8" : "");
    return "(pg_catalog.sum(%s) / NULLIF(pg_catalog.sum(%s), 0)::%s)"
        .formatted(
            addPartial.apply("pg_catalog.sum(" + summand + ") " + filter),
            addPartial.apply("pg_catalog.count(" + argument + ") " + filter),
            resultTypeOid == NUMERIC_OID ? "numeric" : "float8");
  }
}
