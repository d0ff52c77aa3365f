package dev.lockstep.sql.query;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.util.List;
import java.util.Set;

/**
 * The structure of a query, independent of the catalog.
 *
 * @param tokens the whole statement
 * @param body the main statement, after the EXPLAIN and WITH prefixes
 * @param relations every table or view reference at any depth; WITH query names are excluded
 */
public record ParsedQuery(TokenRange tokens, TokenRange body, List<RelationReference> relations) {
  private static final Set<String> EXPLAIN_OPTIONS = Set.of("analyze", "analyse", "verbose");

  private static final Set<String> UTILITY_COMMANDS =
      Set.of("create", "declare", "execute", "refresh");
  private static final Set<String> LOCK_STRENGTHS = Set.of("update", "share", "no", "key");

  private static final Set<String> QUERY_COMMANDS =
      Words.parseSet("select values table with insert update delete merge explain");

  /** Returns whether the statement that starts with {@code firstToken} is a query. */
  public static boolean startsQuery(Token firstToken) {
    return firstToken.isAnyWord(QUERY_COMMANDS) || firstToken.isSymbol("(");
  }

  /** Parses the tokens of a {@code Statement.Query}. */
  public static ParsedQuery parseQuery(TokenRange tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    if (cursor.acceptWords("explain")) {
      if (cursor.peekToken().isSymbol("(")
          && !Expressions.isQuery(tokens.getGroupContent(1).stripParentheses())) {
        cursor.readGroup();
      }
      while (cursor.peekToken().isAnyWord(EXPLAIN_OPTIONS)) {
        cursor.readToken();
      }
      if (cursor.peekToken().isAnyWord(UTILITY_COMMANDS)) {
        throw SqlException.createUnsupported(
            "EXPLAIN of a utility statement is not supported", "Explain its query instead.");
      }
    }
    RelationScanner scanner = new RelationScanner();
    TokenRange body = scanner.scanStatement(cursor.getRemainder(), Set.of());
    return new ParsedQuery(tokens, body, scanner.getReferences());
  }

  public Command getCommand() {
    return Command.fromToken(body.get(0));
  }

  /** Returns whether any query block has a FOR UPDATE or FOR SHARE clause. */
  public boolean locksRows() {
    return tokens.containsIndex(
        index -> tokens.isKeyword(index, "for") && tokens.get(index + 1).isAnyWord(LOCK_STRENGTHS));
  }

  public boolean isExplain() {
    return tokens.get(0).isWord("explain");
  }

  /** Returns whether the statement or one of its WITH queries modifies a table. */
  public boolean isWrite() {
    return relations.stream().anyMatch(RelationReference::writeTarget);
  }
}
