package dev.lockstep.sql.query;

import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the expression forms that routing and merging depend on. */
public final class Expressions {
  private Expressions() {}

  /** Splits at top-level OR, the operator with the lowest precedence. */
  public static List<TokenRange> splitDisjuncts(TokenRange condition) {
    return splitOperands(condition, "or");
  }

  /** Returns the operands of a top-level AND, or only {@code condition} if it is not one. */
  public static List<TokenRange> splitConjuncts(TokenRange condition) {
    return condition.containsKeywords("or") ? List.of(condition) : splitOperands(condition, "and");
  }

  private static List<TokenRange> splitOperands(TokenRange condition, String operator) {
    List<TokenRange> operands = new ArrayList<>();
    int start = 0;
    int openBetweenCount = 0;
    for (int index = 0; index < condition.size(); index = condition.skipGroup(index)) {
      if (condition.isKeyword(index, "between")) {
        openBetweenCount++;
      } else if (openBetweenCount > 0 && condition.isKeyword(index, "and")) {
        openBetweenCount--;
      } else if (condition.isKeyword(index, operator)) {
        operands.add(condition.slice(start, index));
        start = index + 1;
      }
    }
    operands.add(condition.sliceFrom(start));
    return operands;
  }

  /**
   * Returns the column name if {@code expression} is {@code column} or {@code relation.column}, and
   * otherwise null.
   */
  public static @Nullable String findColumnName(TokenRange expression, String relation) {
    TokenRange tokens = expression.stripParentheses();
    int size = tokens.size();
    boolean isQualified =
        size == 3
            && tokens.get(size - 2).isSymbol(".")
            && tokens.get(size - 3).isIdentifier()
            && tokens.get(size - 3).value().equals(relation);
    return (size == 1 || isQualified) && tokens.get(size - 1).isIdentifier()
        ? tokens.get(size - 1).value()
        : null;
  }

  /** Returns whether {@code content}, the inside of a pair of parentheses, is a query. */
  public static boolean isQuery(TokenRange content) {
    return content.get(0).isWord("select")
        || content.get(0).isWord("with")
        || content.get(0).isWord("table")
        || (content.get(0).isWord("values") && content.get(1).isSymbol("("))
        || (content.get(0).isSymbol("(") && isSetOperator(content, content.skipGroup(0)));
  }

  static boolean isSetOperator(TokenRange tokens, int index) {
    return tokens.isKeyword(index, "union")
        || tokens.isKeyword(index, "intersect")
        || tokens.isKeyword(index, "except");
  }

  public static boolean containsSubquery(TokenRange expression) {
    return expression.containsIndex(
        index -> expression.get(index).isSymbol("(") && isQuery(expression.getGroupContent(index)));
  }

  /** Returns whether the token at {@code index} is a name followed by an argument list. */
  public static boolean isCall(TokenRange tokens, int index) {
    return tokens.get(index).isIdentifier() && tokens.get(index + 1).isSymbol("(");
  }

  /**
   * Returns the index at which the built-in name at {@code index} starts, including a {@code
   * pg_catalog} qualifier, or -1 if the name has another qualifier.
   */
  public static int findBuiltInStart(TokenRange tokens, int index) {
    if (!tokens.get(index - 1).isSymbol(".")) {
      return index;
    }
    return tokens.get(index - 2).value().equals("pg_catalog") ? index - 2 : -1;
  }
}
