package dev.lockstep.sql.tree;

import dev.lockstep.sql.TokenRange;
import java.util.function.Function;

/**
 * Parses the queries and expressions of PostgreSQL 15 to 18 by recursive descent, without
 * backtracking. It accepts some invalid text, which PostgreSQL rejects later. Both methods throw
 * {@link dev.lockstep.sql.SqlException}: 42601 for a syntax error, 54001 for excessive depth.
 */
public final class Parser {
  private Parser() {}

  /** Parses SELECT, VALUES, TABLE, INSERT, UPDATE, DELETE or MERGE, or EXPLAIN of one of them. */
  public static Node parseStatement(TokenRange tokens) {
    return parseAll(tokens, cursor -> new QueryParser(cursor).parseExplainable());
  }

  public static Node parseExpression(TokenRange tokens) {
    return parseAll(tokens, cursor -> new ExpressionParser(cursor).parseExpression());
  }

  public static Node parseExpression(String sql) {
    return parseExpression(TokenRange.tokenize(sql));
  }

  private static Node parseAll(TokenRange tokens, Function<ParseCursor, Node> rule) {
    ParseCursor cursor = new ParseCursor(tokens);
    Node node = rule.apply(cursor);
    cursor.expectEnd();
    return node;
  }
}
