package dev.lockstep.postgres.definition;

import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * Corrects the two forms that PostgreSQL parses into another tree than the one that it deparsed.
 * The parser moves the cast of {@code (ARRAY[a, b])::text[]} to the elements, and flattens {@code
 * ((a AND b) AND c)}. The first results from {@code varchar_column IN (...)}, the second from
 * BETWEEN. An instance edits one text.
 */
public final class DeparsedSql {
  private static final Set<String> JUNCTIONS = Set.of("and", "or");

  /** The keywords after which a name with a parenthesis is a relation or an alias. */
  private static final Set<String> RELATION_PREFIXES = Set.of("as", "ordinality", "table");

  private static final Token END = new Token(Token.Kind.END, "", 0, 0);

  private final List<Token> tokens;

  /** The text of each token with the white space before it, and then the rest of the text. */
  private final String[] parts;

  /** The index of the closing token for each opening one; otherwise the token's own index. */
  private final int[] groupEnds;

  private DeparsedSql(String sql) {
    tokens = Lexer.tokenize(sql);
    parts = new String[tokens.size() + 1];
    groupEnds = new int[tokens.size()];
    Deque<Integer> openIndexes = new ArrayDeque<>();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      parts[index] = sql.substring(getToken(index - 1).end(), token.end());
      groupEnds[index] = index;
      if (token.isSymbol("(") || token.isSymbol("[")) {
        openIndexes.push(index);
      } else if ((token.isSymbol(")") || token.isSymbol("]")) && !openIndexes.isEmpty()) {
        groupEnds[openIndexes.pop()] = index;
      }
    }
    parts[tokens.size()] = sql.substring(getToken(tokens.size() - 1).end());
  }

  /**
   * Returns a text that parses into the tree from which {@code sql} was deparsed. ATTACH PARTITION
   * matches constraints and indexes only if their trees are equal. The parser discards the added
   * casts, because they change no type. The cast of an array without a constant still moves.
   */
  public static String preserveTree(String sql) {
    DeparsedSql text = new DeparsedSql(sql);
    for (int index = 0; index < text.tokens.size(); index++) {
      if (text.isNestedJunction(index)) {
        text.parts[text.groupEnds[index]] += "::boolean";
      } else if (text.isParenthesizedArray(index)
          && text.hasUnconstrainedElement(index + 2)
          && text.findArrayCastEnd(text.groupEnds[index] + 1) >= 0) {
        text.parts[text.groupEnds[index]] += "::pg_catalog.anyarray";
      }
    }
    return String.join("", text.parts);
  }

  /**
   * Returns what PostgreSQL deparses after it has parsed {@code sql}, so that a definition equals
   * its copy from a dump.
   */
  public static String normalizeText(String sql) {
    DeparsedSql text = new DeparsedSql(sql);
    for (int index = text.tokens.size() - 1; index >= 0; index--) {
      if (text.isNestedJunction(index)) {
        text.removeParentheses(index);
      } else if (text.getToken(index).isWord("array") && text.getToken(index + 1).isSymbol("[")) {
        text.moveCastToElements(index);
      }
    }
    return String.join("", text.parts);
  }

  /** Qualifies the unqualified functions and operators in {@code names} with pg_catalog. */
  static String qualifyBuiltins(String sql, Set<String> names) {
    DeparsedSql text = new DeparsedSql(sql);
    for (int index = 0; index < text.tokens.size(); index++) {
      Token token = text.tokens.get(index);
      if (names.contains(token.value()) && !text.getToken(index - 1).isSymbol(".")) {
        String space = sql.substring(text.getToken(index - 1).end(), token.start());
        String name = sql.substring(token.start(), token.end());
        if (token.kind() == Token.Kind.SYMBOL) {
          text.parts[index] = space + "OPERATOR(pg_catalog." + name + ")";
        } else if (text.isFunctionCall(index)) {
          text.parts[index] = space + "pg_catalog." + name;
        }
      }
    }
    return String.join("", text.parts);
  }

  /** An alias and a common table expression can also be followed by a parenthesis. */
  private boolean isFunctionCall(int index) {
    if (!getToken(index).isIdentifier() || isKeyword(index) || !getToken(index + 1).isSymbol("(")) {
      return false;
    }
    int nextIndex = groupEnds[index + 1] + 1;
    if (getToken(nextIndex).isWord("as")
        && isKeyword(nextIndex)
        && (getToken(nextIndex + 1).isSymbol("(") || isKeyword(nextIndex + 1))) {
      return false;
    }
    Token previous = getToken(index - 1);
    if (previous.isSymbol(")")) {
      int openIndex = index - 2;
      while (openIndex > 0 && groupEnds[openIndex] != index - 1) {
        openIndex--;
      }
      return (getToken(openIndex - 1).isWord("operator") && isKeyword(openIndex - 1))
          || (getToken(openIndex - 1).isWord("on") && getToken(openIndex - 2).isWord("distinct"));
    }
    return !previous.isIdentifier()
        || (isKeyword(index - 1) && !previous.isAnyWord(RELATION_PREFIXES));
  }

  /** PostgreSQL prints keywords in upper case, and quotes a name that has such a letter. */
  private boolean isKeyword(int index) {
    return getToken(index).kind() == Token.Kind.WORD
        && !parts[index].endsWith(getToken(index).value());
  }

  /** The pretty output format has no parentheses around the operand of a cast. */
  private void moveCastToElements(int arrayIndex) {
    int closeIndex = groupEnds[arrayIndex + 1];
    boolean isParenthesized =
        isParenthesizedArray(arrayIndex - 1) && !getToken(arrayIndex - 2).isIdentifier();
    int castIndex = closeIndex + (isParenthesized ? 2 : 1);
    int castEnd = findArrayCastEnd(castIndex);
    if (castEnd < 0
        || closeIndex == arrayIndex + 2
        || (getToken(arrayIndex + 2).isWord("array") && getToken(arrayIndex + 3).isSymbol("["))) {
      return;
    }
    String cast = String.join("", List.of(parts).subList(castIndex, castEnd - 2));
    int start = arrayIndex + 2;
    List<Integer> separators = new ArrayList<>(listTopLevel(arrayIndex + 1));
    separators.removeIf(index -> !getToken(index).isSymbol(","));
    separators.add(closeIndex);
    for (int separator : separators) {
      if (isParenthesized) {
        parts[start] = parts[start].replaceFirst("^\\s*", "$0(");
        parts[separator - 1] += ")";
      }
      parts[separator - 1] += cast;
      start = separator + 1;
    }
    for (int index = castIndex; index < castEnd; index++) {
      parts[index] = "";
    }
    if (isParenthesized) {
      removeParentheses(arrayIndex - 1);
    }
  }

  private void removeParentheses(int openIndex) {
    parts[openIndex] = parts[openIndex].replaceFirst("[(]", "");
    parts[groupEnds[openIndex]] = parts[groupEnds[openIndex]].replaceFirst("[)]", "");
  }

  /** Returns whether {@code index} opens an AND or OR that is the first operand of the same. */
  private boolean isNestedJunction(int index) {
    Token successor = getToken(groupEnds[index] + 1);
    return getToken(index).isSymbol("(")
        && getToken(index - 1).isSymbol("(")
        && successor.isAnyWord(JUNCTIONS)
        && listTopLevel(index).stream()
            .anyMatch(inner -> getToken(inner).isWord(successor.value()));
  }

  /**
   * Returns whether an element is a constant without a type modifier. If all elements have the same
   * modifier, PostgreSQL does not discard a cast of the array to anyarray.
   */
  private boolean hasUnconstrainedElement(int bracketIndex) {
    boolean isConstant = false;
    for (int index : listTopLevel(bracketIndex)) {
      Token token = getToken(index);
      if (index == bracketIndex + 1 || getToken(index - 1).isSymbol(",")) {
        isConstant = token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.NUMBER;
      } else if (token.isSymbol("(")) {
        isConstant = false;
      } else if (token.isSymbol(",") && isConstant) {
        return true;
      }
    }
    return isConstant;
  }

  private boolean isParenthesizedArray(int index) {
    return getToken(index).isSymbol("(")
        && getToken(index + 1).isWord("array")
        && getToken(index + 2).isSymbol("[")
        && groupEnds[index + 2] + 1 == groupEnds[index];
  }

  /** Returns the index after the cast to an array type that starts at {@code castIndex}, or -1. */
  private int findArrayCastEnd(int castIndex) {
    if (!getToken(castIndex).isSymbol("::")) {
      return -1;
    }
    int index = castIndex + 1;
    while (getToken(index).isIdentifier()
        || getToken(index).isSymbol(".")
        || getToken(index).isSymbol("(")) {
      index = groupEnds[index] + 1;
    }
    return getToken(index).isSymbol("[") && getToken(index + 1).isSymbol("]") ? index + 2 : -1;
  }

  private List<Integer> listTopLevel(int openIndex) {
    List<Integer> indexes = new ArrayList<>();
    for (int index = openIndex + 1; index < groupEnds[openIndex]; index = groupEnds[index] + 1) {
      indexes.add(index);
    }
    return indexes;
  }

  private Token getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : END;
  }
}
