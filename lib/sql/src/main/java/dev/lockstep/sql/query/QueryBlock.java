package dev.lockstep.sql.query;

import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One statement or subquery, whose clauses share one set of relations. */
public record QueryBlock(Node node) {
  /** Returns whether {@code node} is a query or a write, at any level. */
  public static boolean isStatement(Node node) {
    return switch (node.getKind()) {
      case SELECT, TABLE, VALUES, SET_OPERATION, NESTED_QUERY, INSERT, UPDATE, DELETE, MERGE ->
          true;
      default -> false;
    };
  }

  public TokenRange tokens() {
    return node.getTokens();
  }

  public Command getCommand() {
    return Command.fromStatement(node);
  }

  /** Returns whether USING or NATURAL can merge the column {@code name} with another one. */
  public boolean isJoinColumn(String name) {
    return node.containsKind(NodeKind.JOIN_COLUMNS)
        && node.findNodes(NodeKind.JOIN_COLUMNS).stream()
            .anyMatch(columns -> columns.getNames().isEmpty() || columns.getNames().contains(name));
  }

  /**
   * Returns the values of SET, in an UPDATE or in ON CONFLICT, by column. The columns that one
   * subquery sets all map to it.
   */
  public Map<String, Node> findAssignedValues() {
    Node conflictClause = node.findChild(NodeKind.ON_CONFLICT);
    Map<String, Node> values = new LinkedHashMap<>();
    for (Node assignment :
        (conflictClause == null ? node : conflictClause).getChildren(NodeKind.ASSIGNMENT)) {
      List<Node> columns = assignment.getChildren(NodeKind.TARGET_COLUMN);
      Node value = assignment.getChildren().getLast();
      List<Node> fields =
          assignment.getNames().isEmpty() ? List.of() : Expressions.getRowFields(value);
      for (int index = 0; index < columns.size(); index++) {
        values.put(
            columns.get(index).getName(),
            fields.size() == columns.size() ? fields.get(index) : value);
      }
    }
    return values;
  }

  /** Returns the tokens of a clause, or an empty range if the block does not have it. */
  public TokenRange getClause(NodeKind kind) {
    Node clause = node.findChild(kind);
    return clause == null ? tokens().slice(0, 0) : clause.getTokens();
  }
}
