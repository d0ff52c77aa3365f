package dev.lockstep.sql.route;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Command;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;

/** Refuses a write unless running a part of it on each shard has the effect of running it once. */
final class SplitWriteChecker {
  private SplitWriteChecker() {}

  static void checkWrite(ResolvedQuery query, int shardCount) {
    ParsedQuery syntax = query.syntax();
    Node write = syntax.tree();
    if (syntax.isExplain()
        || write.hasChild(NodeKind.WITH)
        || syntax.relations().size() > 1
        || syntax.getCommand() == Command.SELECT
        || syntax.getCommand() == Command.MERGE) {
      throw SqlException.createUnsupported(
          "a write on %d shards cannot read another table or use WITH, MERGE or EXPLAIN"
              .formatted(shardCount),
          "Restrict each partitioned table to one partition key value, or read the rows first and"
              + " write them in a second statement. Unpartitioned tables are on shard 0.");
    }
    checkServerFunctions(write);
    String targetName = syntax.relations().getFirst().getExposedName();
    // Each row of VALUES is evaluated on only one shard.
    for (Node clause :
        write.hasKind(NodeKind.INSERT)
            ? InsertStatement.fromNode(write).getSuffixClauses()
            : write.getChildren()) {
      if (mayEvaluateVolatileCallOnce(clause, targetName)) {
        throw SqlException.createUnsupported(
            "a write on several shards cannot call a volatile or user-defined function in FROM,"
                + " USING or an uncorrelated subquery",
            "Pass its value as a parameter, or qualify its references to the table's columns.");
      }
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

  private static boolean mayEvaluateVolatileCallOnce(Node clause, String targetName) {
    boolean targetHidden =
        clause.findNodes(NodeKind.ALIAS, NodeKind.WITH_QUERY).stream()
            .anyMatch(alias -> alias.getNames().getFirst().equals(targetName));
    return clause.findNodes(NodeKind.FROM, NodeKind.WITH, NodeKind.SUBQUERY).stream()
        .filter(Calls::containsVolatileCall)
        .anyMatch(node -> targetHidden || !isCorrelatedSelect(node, targetName));
  }

  private static boolean isCorrelatedSelect(Node node, String targetName) {
    return node.hasKind(NodeKind.SUBQUERY)
        && node.getChild(0).hasKind(NodeKind.SELECT)
        && node.containsNode(
            column -> column.getNames().size() == 2 && Expressions.isColumnOf(column, targetName));
  }
}
