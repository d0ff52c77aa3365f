package dev.lockstep.sql.query;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.function.BuiltInFunctions;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the expression forms that routing and merging depend on. */
public final class Expressions {
  public static final Set<String> SYSTEM_COLUMNS =
      Words.parseSet("tableoid ctid xmin xmax cmin cmax");

  public static final Set<String> COMPARISONS = Words.parseSet("= <> != < <= > >=");

  private Expressions() {}

  /** Returns the operands of AND at any depth, or only {@code condition} if it is not one. */
  public static List<Node> splitConjuncts(Node condition) {
    if (!condition.hasKind(NodeKind.AND)) {
      return List.of(condition);
    }
    List<Node> conjuncts = new ArrayList<>();
    for (Node operand : condition.getChildren()) {
      conjuncts.addAll(splitConjuncts(operand));
    }
    return conjuncts;
  }

  /** Parses and splits {@code condition}. An empty range has no conjuncts. */
  public static List<TokenRange> splitConjuncts(TokenRange condition) {
    return condition.isEmpty()
        ? List.of()
        : splitConjuncts(Parser.parseExpression(condition)).stream().map(Node::getTokens).toList();
  }

  /** Returns whether {@code expression} is {@code name} or {@code relation.name}. */
  public static boolean isColumnOf(Node expression, String relation) {
    List<String> names = expression.getNames();
    return expression.hasKind(NodeKind.COLUMN)
        && (names.size() == 1 || (names.size() == 2 && names.getFirst().equals(relation)));
  }

  public static boolean isColumn(Node expression, String relation, String column) {
    return isColumnOf(expression, relation) && expression.getName().equals(column);
  }

  /**
   * Returns the column name if {@code expression} is {@code column} or {@code relation.column}, and
   * otherwise null.
   */
  public static @Nullable String findColumnName(TokenRange expression, String relation) {
    try {
      Node node = Parser.parseExpression(expression);
      return isColumnOf(node, relation) ? node.getName() : null;
    } catch (SqlException notAnExpression) {
      return null;
    }
  }

  /** Returns the fields of a row constructor; none if it is not one or expands a wildcard. */
  public static List<Node> getRowFields(Node row) {
    return row.hasKind(NodeKind.ROW) && !row.hasChild(NodeKind.WILDCARD)
        ? row.getChildren()
        : List.of();
  }

  /** Returns the operator of an expression with one infix operator, or else an empty string. */
  public static String getBinaryOperator(Node expression) {
    return expression.hasKind(NodeKind.INFIX) && expression.getNames().size() == 1
        ? expression.getName()
        : "";
  }

  /** Returns the decoded text of a literal. */
  public static String getValue(Node literal) {
    return literal.getTokens().get(0).value();
  }

  /** Returns the name of a type or function, or an empty string if it is not in pg_catalog. */
  public static String getCatalogName(Node node) {
    List<String> names = node.getNames();
    return names.size() == 1 || names.get(names.size() - 2).equals("pg_catalog")
        ? node.getName()
        : "";
  }

  public static boolean isBuiltInType(Node type) {
    return BuiltInFunctions.isBuiltInType(getCatalogName(type));
  }

  public static boolean isSystemColumn(Node node) {
    return (node.hasKind(NodeKind.COLUMN) || node.hasKind(NodeKind.FIELD))
        && SYSTEM_COLUMNS.contains(node.getName());
  }

  /** Returns whether the token at {@code index} is a name followed by an argument list. */
  public static boolean isCall(TokenRange tokens, int index) {
    return tokens.get(index).isIdentifier() && tokens.get(index + 1).isSymbol("(");
  }
}
