package dev.lockstep.sql.query;

import dev.lockstep.sql.TokenRange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * One SELECT, TABLE, UPDATE or DELETE, without WITH and set operations, divided into clauses.
 *
 * @param clauses the tokens after each clause's first keyword, by that keyword; the BY of GROUP BY
 *     and ORDER BY is omitted
 */
public record QueryBlock(TokenRange tokens, Map<String, TokenRange> clauses) {
  private static final Set<String> RESERVED_CLAUSE_KEYWORDS =
      Words.parseSet(
          "select table into from where group having window order limit offset fetch for"
              + " returning");

  /** Divides {@code tokens} at its top-level clause keywords. */
  public static QueryBlock parseBlock(TokenRange tokens) {
    Map<String, TokenRange> clauses = new LinkedHashMap<>();
    int start = 0;
    for (int index = tokens.skipGroup(0); index < tokens.size(); index = tokens.skipGroup(index)) {
      String current = tokens.get(start).value();
      if (startsClause(tokens, index, current)
          && !tokens.get(index).isWord(current)
          && !clauses.containsKey(tokens.get(index).value())) {
        clauses.put(current, sliceClause(tokens, start, index));
        start = index;
      }
    }
    clauses.put(tokens.get(start).value(), sliceClause(tokens, start, tokens.size()));
    return new QueryBlock(tokens, clauses);
  }

  private static TokenRange sliceClause(TokenRange tokens, int start, int end) {
    boolean hasBy = tokens.get(start).isWord("group") || tokens.get(start).isWord("order");
    return tokens.slice(start + (hasBy ? 2 : 1), end);
  }

  private static boolean startsClause(TokenRange tokens, int index, String currentClause) {
    if (tokens.isKeyword(index, "set")) {
      return currentClause.equals("update") && index > 1;
    } else if (tokens.isKeyword(index, "using")) {
      return tokens.get(0).isWord("delete") && currentClause.equals("from");
    } else if (!tokens.get(index).isAnyWord(RESERVED_CLAUSE_KEYWORDS) || tokens.isLabel(index)) {
      return false;
    }
    return switch (tokens.get(index).value()) {
      case "from" ->
          !tokens.matchesWords(index - 2, "is", "distinct")
              && !tokens.matchesWords(index - 3, "is", "not", "distinct");
      case "group", "order" -> tokens.get(index + 1).isWord("by");
      case "for" -> !tokens.get(index - 1).isWord("collation");
      case "select", "table" -> false;
      default -> true;
    };
  }

  public Command getCommand() {
    return Command.fromToken(tokens.get(0));
  }

  /**
   * Returns whether USING or NATURAL can merge the column {@code name} with one of another
   * relation.
   */
  public boolean isJoinColumn(String name) {
    return tokens.containsIndex(
        index ->
            tokens.isKeyword(index, "natural")
                || (tokens.isKeyword(index, "using")
                    && tokens.get(index + 1).isSymbol("(")
                    && tokens.getGroupContent(index + 1).asList().stream()
                        .anyMatch(token -> token.value().equals(name))));
  }

  public boolean hasClause(String keyword) {
    return clauses.containsKey(keyword);
  }

  /** Returns the content of a clause, or an empty range if the block does not have it. */
  public TokenRange getClause(String keyword) {
    TokenRange clause = clauses.get(keyword);
    return clause == null ? tokens.slice(0, 0) : clause;
  }
}
