package dev.lockstep.sql.query;

import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds every relation reference of a parse tree, and the context of each. Single-use. */
final class RelationScanner {
  /**
   * The position of a node.
   *
   * @param withNames the visible WITH queries, which hide relations of the same name
   * @param renamed whether the alias of an enclosing join hides the node's names
   * @param nullable whether an enclosing outer join can replace the node's rows by NULLs
   */
  private record Scope(
      QueryBlock block, Predicate<String> withNames, boolean renamed, boolean nullable) {}

  private final List<RelationReference> references = new ArrayList<>();

  private RelationScanner() {}

  static List<RelationReference> findReferences(Node tree) {
    RelationScanner scanner = new RelationScanner();
    scanner.scanStatement(tree, _ -> false);
    return List.copyOf(scanner.references);
  }

  private void scanStatement(Node statement, Predicate<String> outerNames) {
    Scope scope = new Scope(new QueryBlock(statement), outerNames, false, false);
    for (Node clause : statement.getChildren()) {
      switch (clause.getKind()) {
        case WITH ->
            scope = new Scope(scope.block(), scanWithClause(clause, outerNames), false, false);
        case RELATION -> addReference(clause, scope, true);
        default -> scanNode(clause, scope);
      }
    }
  }

  /** Returns the names that are visible after the clause. */
  private Predicate<String> scanWithClause(Node clause, Predicate<String> outerNames) {
    Set<String> names = new HashSet<>();
    Predicate<String> visibleNames = outerNames.or(names::contains);
    if (clause.getName().equals("recursive")) {
      clause.getChildren().forEach(query -> names.add(query.getName()));
    }
    for (Node query : clause.getChildren()) {
      scanStatement(query, visibleNames);
      names.add(query.getName());
    }
    return visibleNames;
  }

  private void scanNode(Node node, Scope scope) {
    if (!node.containsKind(NodeKind.RELATION)) {
      return;
    }
    if (QueryBlock.isStatement(node)) {
      scanStatement(node, scope.withNames());
      return;
    } else if (node.hasKind(NodeKind.RELATION)) {
      addReference(node, scope, false);
    }
    boolean renamed =
        scope.renamed() || (node.hasKind(NodeKind.FROM_ITEM) && node.hasChild(NodeKind.ALIAS));
    for (int index = 0; index < node.getChildren().size(); index++) {
      boolean nullable = scope.nullable() || isNullableOperand(node, index);
      scanNode(
          node.getChild(index), new Scope(scope.block(), scope.withNames(), renamed, nullable));
    }
  }

  private static boolean isNullableOperand(Node node, int index) {
    return node.hasKind(NodeKind.JOIN)
        && (node.getName().equals("full") || node.getName().equals(index == 0 ? "right" : "left"));
  }

  private void addReference(Node relation, Scope scope, boolean writeTarget) {
    TokenRange tokens = relation.getChild(0).getTokens();
    TokenCursor cursor = new TokenCursor(tokens);
    cursor.acceptWords("only");
    cursor.acceptSymbol("(");
    QualifiedName name = cursor.readName();
    if (writeTarget || name.schema() != null || !scope.withNames().test(name.name())) {
      Node alias = relation.findChild(NodeKind.ALIAS);
      references.add(
          new RelationReference(
              name,
              tokens,
              alias == null ? null : alias.getNames().getFirst(),
              scope.renamed() || (alias != null && alias.getNames().size() > 1),
              scope.nullable(),
              writeTarget,
              scope.block()));
    }
  }
}
