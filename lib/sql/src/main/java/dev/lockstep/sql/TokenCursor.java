package dev.lockstep.sql;

import java.util.ArrayList;
import java.util.List;

/** Reads a {@link TokenRange} from left to right. Not thread-safe. */
public class TokenCursor {
  private final TokenRange tokens;
  private int index;

  public TokenCursor(TokenRange tokens) {
    this.tokens = tokens;
  }

  public boolean isAtEnd() {
    return index >= tokens.size();
  }

  public int getIndex() {
    return index;
  }

  public Token peekToken() {
    return tokens.get(index);
  }

  public TokenRange getRemainder() {
    return tokens.sliceFrom(index);
  }

  /** Consumes one token. */
  public Token readToken() {
    if (isAtEnd()) {
      throw createSyntaxError();
    }
    return tokens.get(index++);
  }

  /** Consumes {@code words} if all of them are next, and returns whether they were. */
  public boolean acceptWords(String... words) {
    boolean matches = tokens.matchesWords(index, words);
    index += matches ? words.length : 0;
    return matches;
  }

  /** Consumes {@code symbol} if it is next, and returns whether it was. */
  public boolean acceptSymbol(String symbol) {
    boolean matches = peekToken().isSymbol(symbol);
    index += matches ? 1 : 0;
    return matches;
  }

  public void expectWords(String... words) {
    for (String word : words) {
      if (!acceptWords(word)) {
        throw createSyntaxError();
      }
    }
  }

  public void expectEnd() {
    if (!isAtEnd()) {
      throw createSyntaxError();
    }
  }

  public String readIdentifier() {
    if (!peekToken().isIdentifier()) {
      throw createSyntaxError();
    }
    return readToken().value();
  }

  /** Reads {@code [[database.]schema.]name}. The database is not retained. */
  public QualifiedName readName() {
    int start = peekToken().start();
    String schema = null;
    String name = readIdentifier();
    while (acceptSymbol(".")) {
      schema = name;
      name = readIdentifier();
    }
    return new QualifiedName(schema, name, start, tokens.get(index - 1).end());
  }

  /** Reads a comma-separated list of names. */
  public List<QualifiedName> readNames() {
    List<QualifiedName> names = new ArrayList<>();
    do {
      names.add(readName());
    } while (acceptSymbol(","));
    return List.copyOf(names);
  }

  /** Consumes a parenthesized group and returns its content. */
  public TokenRange readGroup() {
    if (!peekToken().isSymbol("(")) {
      throw createSyntaxError();
    }
    TokenRange content = tokens.getGroupContent(index);
    index = tokens.skipGroup(index);
    return content;
  }

  public SqlException createSyntaxError() {
    return tokens.createSyntaxError(index);
  }
}
