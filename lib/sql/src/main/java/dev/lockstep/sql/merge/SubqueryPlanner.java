package dev.lockstep.sql.merge;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.merge.PlanningSession.Column;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans an uncorrelated single-table subquery by itself, if the shards can reduce its rows. */
record SubqueryPlanner(Node tree, PlanningSession session) {
  /** Returns null unless the block of {@code source} is such a subquery. */
  ReadPlan.@Nullable Merge planSubquery(Source source) {
    Node block = source.reference().block().node();
    List<Node> ancestors =
        tree.findPathFrom(block).stream().skip(1).filter(node -> !isOnlyParentheses(node)).toList();
    if (ancestors.isEmpty() || !isIndependent(source, ancestors)) {
      return null;
    }
    List<Column> columns;
    try {
      columns =
          session.describeQuery(
              ResolvedQuery.renderWithParents(block.getTokens(), List.of(source)));
    } catch (SqlException correlated) {
      return null;
    }
    SimpleSelect select =
        SimpleSelect.parseSelect(source, columns.stream().map(Column::name).toList(), session);
    Node parent = ancestors.getFirst();
    if (select == null
        || (parent.hasKind(NodeKind.SET_OPERATION)
            && !select.isGrouped()
            && hasUntypedOutput(select))) {
      return null;
    }
    PlanValidator validator = new PlanValidator(session);
    if (parent.getName().equals("exists")
        && parent.hasKind(NodeKind.SUBQUERY)
        && !select.isGrouped()
        && select.rowLimit().equals(RowLimit.NONE)) {
      boolean needsOutputs =
          select.isDistinct()
              || block.hasChild(NodeKind.ORDER_BY)
              || select.containsOutput(Calls::returnsSet);
      int count = needsOutputs ? columns.size() : 0;
      return validator.planPushdown(
          new SimpleSelect(
              source,
              select.items().subList(0, count),
              select.names().subList(0, count),
              RowLimit.ONE_ROW),
          columns.subList(0, count));
    }
    return select.isGrouped() || select.isDistinct() || !select.rowLimit().equals(RowLimit.NONE)
        ? validator.planPushdown(select, columns)
        : null;
  }

  private static boolean isOnlyParentheses(Node node) {
    return node.hasKind(NodeKind.NESTED_QUERY) && node.getChildren().size() == 1;
  }

  /** Returns whether the block has the same meaning and the same errors outside its context. */
  private static boolean isIndependent(Source source, List<Node> ancestors) {
    Node block = source.reference().block().node();
    return !ancestors.getFirst().hasKind(NodeKind.NESTED_QUERY)
        && !block.containsKind(NodeKind.SUBQUERY)
        && !block.containsKind(NodeKind.COLLATE)
        // A column of an outer query takes precedence over a relation of the same name.
        && !block.containsNode(
            node -> node.hasKind(NodeKind.COLUMN) && ColumnReferences.mayReadWholeRow(node, source))
        && !(isConditional(ancestors) && block.containsNode(SubqueryPlanner::canFail));
  }

  /** Returns whether CASE or COALESCE can skip the subquery. */
  private static boolean isConditional(List<Node> ancestors) {
    for (int index = 1; index < ancestors.size(); index++) {
      Node node = ancestors.get(index);
      if ((node.hasKind(NodeKind.CASE) || Calls.getBuiltInName(node).equals("coalesce"))
          && !node.getChild(0).equals(ancestors.get(index - 1))) {
        return true;
      }
    }
    return false;
  }

  private static boolean canFail(Node node) {
    return node.containsKind(NodeKind.COLUMN)
        && switch (node.getKind()) {
          case INFIX -> !Expressions.COMPARISONS.contains(node.getName());
          case CALL, KEYWORD_CALL -> !Calls.isAggregate(node);
          case CAST, PREFIX -> true;
          default -> false;
        };
  }

  /** A set operation gives such an output the type of the other operands; a fragment has text. */
  private static boolean hasUntypedOutput(SimpleSelect select) {
    return select.items().stream()
        .anyMatch(item -> item.hasKind(NodeKind.STRING) || item.hasKind(NodeKind.NULL));
  }
}
