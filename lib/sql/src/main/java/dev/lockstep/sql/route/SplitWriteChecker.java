package dev.lockstep.sql.route;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Command;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Refuses a write unless running a part of it on each shard has the effect of running it once. */
public final class SplitWriteChecker {
  private static final String VOLATILE_OVERLOAD_QUERY =
      """
      SELECT proname FROM pg_catalog.pg_proc
      WHERE proname = ANY ($1::pg_catalog.text::pg_catalog.name[]) AND oid >= 16384 AND provolatile = 'v'
        AND prokind = 'f' AND pg_catalog.pg_function_is_visible(oid)
      """;

  private SplitWriteChecker() {}

  static void checkWrite(ResolvedQuery query, BitSet shardIds, RoutingContext context) {
    ParsedQuery syntax = query.syntax();
    Node write = syntax.tree();
    if (syntax.isExplain()
        || write.hasChild(NodeKind.WITH)
        || syntax.relations().size() > 1
        || syntax.getCommand() == Command.SELECT
        || syntax.getCommand() == Command.MERGE) {
      throw SqlException.createUnsupported(
          "a write on %d shards cannot read another table or use WITH, MERGE or EXPLAIN"
              .formatted(shardIds.cardinality()),
          "Restrict each partitioned table to one partition key value, or read the rows first and"
              + " write them in a second statement. Unpartitioned tables are on shard 0.");
    }
    checkServerFunctions(write);
    ManagedRelation target = query.sources().getFirst().relation();
    checkAssignedDefaults(target, write);
    if (write.hasKind(NodeKind.INSERT)) {
      InsertStatement insert = InsertStatement.fromNode(write);
      if (!insert.rows().isEmpty()) {
        checkInsertedDefaults(new InsertTarget(insert, target), insert.rows().getFirst().size());
      }
    }
    String targetName = syntax.relations().getFirst().getExposedName();
    List<Node> subqueries = new ArrayList<>();
    // Each row of VALUES is evaluated on only one shard.
    for (Node clause :
        write.hasKind(NodeKind.INSERT)
            ? InsertStatement.fromNode(write).getSuffixClauses()
            : write.getChildren()) {
      subqueries.addAll(findUncorrelatedNodes(clause, targetName));
    }
    if (subqueries.stream().anyMatch(Calls::containsVolatileCall)) {
      throw SqlException.createUnsupported(
          "a write on several shards cannot call a volatile or user-defined function in FROM,"
              + " USING or an uncorrelated subquery",
          "Pass its value as a parameter, or qualify its references to the table's columns.");
    }
    checkOverloads(subqueries, shardIds.nextSetBit(0), context);
  }

  /** The result is not cached, because no version changes when a routine is created. */
  private static void checkOverloads(List<Node> subqueries, int shardId, RoutingContext context) {
    List<String> names =
        subqueries.stream()
            .flatMap(subquery -> subquery.findNodes(NodeKind.CALL).stream())
            .filter(call -> call.getNames().size() == 1)
            .map(Node::getName)
            .distinct()
            .toList();
    if (names.isEmpty()) {
      return;
    }
    var overloads =
        context.evaluateOnShard(
            shardId, VOLATILE_OVERLOAD_QUERY, List.of(Parameter.ofText(Sql.formatArray(names))));
    if (!overloads.isEmpty()) {
      throw SqlException.createUnsupported(
          "a write on several shards cannot call %s, which has a volatile overload, in FROM, USING or an uncorrelated subquery"
              .formatted(overloads.getFirst()),
          "Qualify the call with pg_catalog, declare the overload STABLE or IMMUTABLE, or pass its"
              + " value as a parameter.");
    }
  }

  /** Checks the defaults that SET assigns, in an UPDATE or in ON CONFLICT. */
  static void checkAssignedDefaults(ManagedRelation target, Node write) {
    new QueryBlock(write)
        .findAssignedValues()
        .forEach(
            (column, value) -> {
              if (value.hasKind(NodeKind.DEFAULT)) {
                checkDefault(target, column);
              }
            });
  }

  /** Checks the defaults that source rows of {@code valueCount} values receive. */
  static void checkInsertedDefaults(InsertTarget target, int valueCount) {
    List<String> listedColumns = target.getColumnNames(valueCount);
    for (TableSchema.Column column : target.getTable().schema().columns()) {
      int index = listedColumns.indexOf(column.name());
      if (column.defaultExpression() != null
          && (index < 0
              || target.insert().rows().stream()
                  .anyMatch(row -> row.get(index).hasKind(NodeKind.DEFAULT)))) {
        checkDefault(target.relation(), column.name());
      }
    }
  }

  /** Throws 0A000 if the default of {@code columnName} has another value on each shard. */
  public static void checkDefault(ManagedRelation target, String columnName) {
    String expression = target.findDefault(columnName);
    if (expression != null
        && Calls.containsDependency(Parser.parseExpression(expression), Calls.Dependency.SERVER)) {
      throw SqlException.createUnsupported(
          "a write on several shards cannot use the default %s of column \"%s\", whose result depends on the shard"
              .formatted(expression, columnName),
          "Give the column a value, or write to one partition.");
    }
  }

  static void checkServerFunctions(Node tree) {
    for (Node call : Calls.findCalls(tree)) {
      if (Calls.getDependency(call) == Calls.Dependency.SERVER) {
        throw SqlException.createUnsupported(
            "a write on several shards cannot call %s, whose result depends on the shard"
                .formatted(call.getName()),
            "Read its value first and pass it as a parameter.");
      }
    }
  }

  /** Returns the parts of {@code clause} that PostgreSQL may evaluate once for all rows. */
  private static List<Node> findUncorrelatedNodes(Node clause, String targetName) {
    boolean targetHidden =
        clause.findNodes(NodeKind.ALIAS, NodeKind.WITH_QUERY).stream()
            .anyMatch(alias -> alias.getNames().getFirst().equals(targetName));
    return clause.findNodes(NodeKind.FROM, NodeKind.WITH, NodeKind.SUBQUERY).stream()
        .filter(node -> targetHidden || !isCorrelatedSelect(node, targetName))
        .toList();
  }

  private static boolean isCorrelatedSelect(Node node, String targetName) {
    return node.hasKind(NodeKind.SUBQUERY)
        && node.getChild(0).hasKind(NodeKind.SELECT)
        && node.containsNode(
            column -> column.getNames().size() == 2 && Expressions.isColumnOf(column, targetName));
  }
}
