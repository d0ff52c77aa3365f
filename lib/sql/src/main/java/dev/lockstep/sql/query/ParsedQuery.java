package dev.lockstep.sql.query;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.List;
import java.util.Set;

/**
 * The structure of a query, independent of the catalog.
 *
 * @param relations every table or view reference at any depth; WITH query names are excluded
 */
public record ParsedQuery(Node tree, List<RelationReference> relations) {
  private static final Set<String> QUERY_COMMANDS =
      Words.parseSet("select values table with insert update delete merge explain");

  /** Returns whether the statement that starts with {@code firstToken} is a query. */
  public static boolean startsQuery(Token firstToken) {
    return firstToken.isAnyWord(QUERY_COMMANDS) || firstToken.isSymbol("(");
  }

  /** Parses the tokens of a {@code Statement.Query}. */
  public static ParsedQuery parseQuery(TokenRange tokens) {
    Node tree = Parser.parseStatement(tokens);
    return new ParsedQuery(tree, RelationScanner.findReferences(tree));
  }

  public static ParsedQuery parseQuery(String sql) {
    return parseQuery(TokenRange.tokenize(sql));
  }

  public TokenRange tokens() {
    return tree.getTokens();
  }

  /** Returns the statement without EXPLAIN. */
  public Node getStatement() {
    return isExplain() ? tree.getChild(0) : tree;
  }

  public Command getCommand() {
    return Command.fromStatement(getStatement());
  }

  /** Returns whether any query block has a FOR UPDATE or FOR SHARE clause. */
  public boolean locksRows() {
    return tree.containsKind(NodeKind.LOCKING);
  }

  public boolean isExplain() {
    return tree.hasKind(NodeKind.EXPLAIN);
  }

  /** Returns whether the statement or one of its WITH queries modifies a table. */
  public boolean isWrite() {
    return tree.containsKind(NodeKind.INSERT)
        || tree.containsKind(NodeKind.UPDATE)
        || tree.containsKind(NodeKind.DELETE)
        || tree.containsKind(NodeKind.MERGE);
  }
}
