package dev.lockstep.sql.merge;

import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Resolves column references against the columns of one source. */
final class ColumnReferences {
  private ColumnReferences() {}

  /** Returns whether {@code node}, in the source's own query block, is one of its columns. */
  static boolean isTableColumn(Node node, Source source) {
    return Expressions.isColumnOf(node, source.reference().getExposedName())
        && source.relation().findColumn(node.getName()) != null;
  }

  /** Returns whether {@code node} can denote a whole row of the source, or a call on one. */
  static boolean mayReadWholeRow(Node node, Source source) {
    return (node.hasKind(NodeKind.WILDCARD) || node.hasKind(NodeKind.COLUMN))
        && node.getNames().contains(source.reference().getExposedName())
        && !isTableColumn(node, source)
        && !Expressions.isSystemColumn(node);
  }

  /** The row of a table keeps its column names; that of a subquery takes the aliases. */
  static boolean readsRowWithColumnAliases(Source source, Node block) {
    List<String> aliases =
        block.findNodes(NodeKind.ALIAS).stream()
            .filter(alias -> alias.getNames().getFirst().equals(source.reference().alias()))
            .flatMap(alias -> alias.getNames().stream().skip(1))
            .toList();
    List<Node> outputs =
        block.findNodes(NodeKind.OUTPUT).stream().map(output -> output.getChild(0)).toList();
    return !aliases.isEmpty()
        && block.containsNode(
            node ->
                mayReadWholeRow(node, source)
                    && !(node.hasKind(NodeKind.WILDCARD)
                        ? outputs.contains(node)
                        : aliases.contains(node.getName())));
  }

  /** Returns the source's query block with the clauses that follow its parentheses. */
  static Node findScope(Source source, Node tree) {
    Node scope = source.reference().block().node();
    for (Node ancestor : tree.findPathFrom(scope).stream().skip(1).toList()) {
      if (!ancestor.hasKind(NodeKind.NESTED_QUERY)) {
        break;
      }
      scope = ancestor;
    }
    return scope;
  }

  /** Returns, in table order, a superset of the source's columns that {@code scope} reads. */
  static List<String> findColumns(Source source, Node scope) {
    QueryBlock block = source.reference().block();
    List<String> columns = source.relation().getColumnNames();
    if (source.reference().columnsRenamed()
        || block.node().hasKind(NodeKind.TABLE)
        || block.node().getClauseItems(NodeKind.OUTPUTS).stream()
            .anyMatch(output -> output.getTokens().get(0).isSymbol("*"))
        || scope.containsNode(node -> mayReadWholeRow(node, source))) {
      return columns;
    }
    Set<String> names =
        scope.findNodes(NodeKind.COLUMN).stream().map(Node::getName).collect(Collectors.toSet());
    return columns.stream()
        .filter(name -> names.contains(name) || block.isJoinColumn(name))
        .toList();
  }
}
