package dev.lockstep.sql.merge;

import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/** A call of a built-in aggregate, with its FILTER clause. */
record AggregateCall(Node call) {
  private static final int INT8_OID = 20;
  private static final int FLOAT8_OID = 701;
  private static final int NUMERIC_OID = 1700;
  private static final Set<String> DECOMPOSABLE =
      Words.parseSet(
          "count sum avg min max bool_and bool_or every bit_and bit_or bit_xor any_value");

  boolean isDistinct() {
    return call.hasChild(NodeKind.DISTINCT);
  }

  /** Returns whether the result can be computed from one partial result per shard. */
  boolean isDecomposable() {
    // The sum and the count of an average would each evaluate the argument.
    return DECOMPOSABLE.contains(call.getName())
        && !isDistinct()
        && !call.hasChild(NodeKind.ORDER_BY)
        && !(call.getName().equals("avg") && Calls.containsVolatileCall(call));
  }

  /**
   * Returns the expression that combines the partial results.
   *
   * @param resultTypeOid supplies the type of this call
   * @param addPartial adds an aggregate to the shard query and returns its column name
   */
  String decomposeCall(IntSupplier resultTypeOid, UnaryOperator<String> addPartial) {
    String name = call.getName();
    if (name.equals("avg")) {
      return decomposeAverage(resultTypeOid.getAsInt(), addPartial);
    }
    String partial = addPartial.apply(call.toString());
    if (name.equals("count")) {
      return "COALESCE(pg_catalog.sum(" + partial + ")::int8, 0)";
    }
    // The sum of int8 partial sums has type numeric.
    boolean needsCast = name.equals("sum") && resultTypeOid.getAsInt() == INT8_OID;
    return "(pg_catalog." + name + "(" + partial + ")" + (needsCast ? "::int8)" : ")");
  }

  /** Divides in the same type as PostgreSQL's final functions, so the scale is the same. */
  private String decomposeAverage(int resultTypeOid, UnaryOperator<String> addPartial) {
    Node argument = call.getChild(0);
    String filter = Objects.toString(call.findChild(NodeKind.WHERE), "");
    String summand = "(" + argument + ")" + (resultTypeOid == FLOAT8_OID ? "::float8" : "");
    return "(pg_catalog.sum(%s) / NULLIF(pg_catalog.sum(%s), 0)::%s)"
        .formatted(
            addPartial.apply("pg_catalog.sum(" + summand + ") " + filter),
            addPartial.apply("pg_catalog.count(" + argument + ") " + filter),
            resultTypeOid == NUMERIC_OID ? "numeric" : "float8");
  }
}
