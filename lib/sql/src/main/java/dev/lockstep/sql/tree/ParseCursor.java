package dev.lockstep.sql.tree;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The position that the parts of the grammar share. Not thread-safe. */
final class ParseCursor extends TokenCursor {
  /** Bounds the recursion of the parser and of all code that descends into a tree. */
  private static final int MAX_DEPTH = 1000;

  private static final Set<String> QUERY_CONTINUATIONS =
      Words.parseSet("union intersect except order limit offset fetch for");

  private final TokenRange tokens;
  private int depth;

  ParseCursor(TokenRange tokens) {
    super(tokens);
    this.tokens = tokens;
  }

  static int checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the depth of the statement's parse tree exceeds the limit of " + MAX_DEPTH,
          null);
    }
    return depth;
  }

  void enterRule() {
    depth = checkDepth(depth + 1);
  }

  void exitRule() {
    depth--;
  }

  Token peekAhead(int offset) {
    return tokens.get(getIndex() + offset);
  }

  boolean isAtWords(String... words) {
    return tokens.matchesWords(getIndex(), words);
  }

  boolean isAtSymbol(String symbol) {
    return peekToken().isSymbol(symbol);
  }

  /** Returns whether the next token opens parentheses that contain only a query. */
  boolean isAtSubquery() {
    return opensQuery(getIndex());
  }

  private boolean opensQuery(int index) {
    Token first = tokens.get(index + 1);
    if (!tokens.get(index).isSymbol("(")) {
      return false;
    } else if (first.isSymbol("(")) {
      Token next = tokens.get(tokens.skipGroup(index + 1));
      return (next.isSymbol(")") || next.isAnyWord(QUERY_CONTINUATIONS)) && opensQuery(index + 1);
    }
    return first.isWord("select")
        || first.isWord("with")
        || first.isWord("table")
        || (first.isWord("values") && tokens.get(index + 2).isSymbol("("));
  }

  /** Consumes the next token if it is one of {@code words}, and returns whether it was. */
  boolean acceptAnyWord(String... words) {
    for (String word : words) {
      if (acceptWords(word)) {
        return true;
      }
    }
    return false;
  }

  void expectSymbol(String symbol) {
    if (!acceptSymbol(symbol)) {
      throw createSyntaxError();
    }
  }

  String readColumnName() {
    if (!Keywords.isColumnName(peekToken())) {
      throw createSyntaxError();
    }
    return readToken().value();
  }

  /** Reads identifiers that are separated by dots. */
  List<String> readNameParts() {
    List<String> parts = new ArrayList<>(2);
    do {
      parts.add(readIdentifier());
    } while (peekAhead(1).isIdentifier() && acceptSymbol("."));
    return parts;
  }

  /** Parses one or more comma-separated items into a mutable list. */
  <T> List<T> parseList(Supplier<T> itemParser) {
    List<T> items = new ArrayList<>();
    do {
      items.add(itemParser.get());
    } while (acceptSymbol(","));
    return items;
  }

  <T> T parseParenthesized(Supplier<T> contentParser) {
    expectSymbol("(");
    T content = contentParser.get();
    expectSymbol(")");
    return content;
  }

  /** Returns a node for the tokens from {@code start} to the current position. */
  Node createNode(NodeKind kind, int start, List<String> names, List<Node> children) {
    return new Node(kind, tokens.slice(start, getIndex()), names, children);
  }

  Node createNode(NodeKind kind, int start, List<Node> children) {
    return createNode(kind, start, List.of(), children);
  }

  Node createNode(NodeKind kind, int start, Node... children) {
    return createNode(kind, start, List.of(), List.of(children));
  }

  /** Returns the names of a node that has {@code name} only if {@code present}. */
  static List<String> listFlag(boolean present, String name) {
    return present ? List.of(name) : List.of();
  }
}
