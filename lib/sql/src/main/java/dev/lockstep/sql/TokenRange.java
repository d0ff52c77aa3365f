package dev.lockstep.sql;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Token.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * An immutable view of consecutive tokens of one statement. Indexes are relative to the view.
 *
 * <p>A <em>group</em> is a pair of parentheses, a pair of brackets or {@code CASE ... END}, with
 * its content. A token is at the <em>top level</em> if no group inside the view encloses it.
 */
public final class TokenRange {
  /** Bounds the recursion depth of all code that descends into groups. */
  public static final int MAX_NESTING_DEPTH = 200;

  private static final Token END = new Token(Kind.END, "", 0, 0);

  private final String sql;
  private final List<Token> tokens;
  private final int[] groupLengths;
  private final int from;
  private final int to;

  private TokenRange(String sql, List<Token> tokens, int[] groupLengths, int from, int to) {
    this.sql = sql;
    this.tokens = tokens;
    this.groupLengths = groupLengths;
    this.from = from;
    this.to = to;
  }

  /**
   * Returns all tokens of {@code sql} except trailing semicolons.
   *
   * @throws SqlException if the text has a lexical error, or unbalanced or too deeply nested groups
   */
  public static TokenRange tokenize(String sql) {
    List<Token> tokens = Lexer.tokenize(sql);
    int end = tokens.size();
    while (end > 0 && tokens.get(end - 1).isSymbol(";")) {
      end--;
    }
    TokenRange range = new TokenRange(sql, tokens, new int[end], 0, end);
    range.matchGroups();
    return range;
  }

  private void matchGroups() {
    Deque<Integer> open = new ArrayDeque<>();
    for (int index = 0; index < to; index++) {
      Token token = get(index);
      if (token.isSymbol("(") || token.isSymbol("[") || isKeyword(index, "case")) {
        open.push(index);
        if (open.size() > MAX_NESTING_DEPTH) {
          throw new SqlException(
              SqlState.STATEMENT_TOO_COMPLEX,
              "statement nesting depth exceeds the limit of " + MAX_NESTING_DEPTH,
              null);
        }
      } else if (token.isSymbol(")") || token.isSymbol("]")) {
        discardCaseLabels(open);
        if (open.isEmpty() || get(open.element()).isSymbol("(") != token.isSymbol(")")) {
          throw createSyntaxError(index);
        }
        closeGroup(open.pop(), index);
      } else if (isKeyword(index, "end") && !open.isEmpty() && get(open.element()).isWord("case")) {
        closeGroup(open.pop(), index);
      }
    }
    discardCaseLabels(open);
    if (!open.isEmpty()) {
      throw createSyntaxError(to);
    }
  }

  private void closeGroup(int openIndex, int closeIndex) {
    groupLengths[openIndex] = closeIndex - openIndex;
  }

  /** A CASE without END is a column label. */
  private void discardCaseLabels(Deque<Integer> open) {
    while (!open.isEmpty() && get(open.element()).isWord("case")) {
      open.pop();
    }
  }

  public int size() {
    return to - from;
  }

  public boolean isEmpty() {
    return to == from;
  }

  /** Returns the token at {@code index}, or a token of kind END outside the view. */
  public Token get(int index) {
    return index >= 0 && index < size() ? tokens.get(from + index) : END;
  }

  public List<Token> asList() {
    return tokens.subList(from, to);
  }

  /** Returns the tokens from {@code start} to {@code end}, exclusive, clamped to this view. */
  public TokenRange slice(int start, int end) {
    int first = Math.clamp(start, 0, size());
    return new TokenRange(
        sql, tokens, groupLengths, from + first, from + Math.clamp(end, first, size()));
  }

  public TokenRange sliceFrom(int start) {
    return slice(start, size());
  }

  /** Returns the tokens of this view that precede {@code part}, a view of the same statement. */
  public TokenRange sliceBefore(TokenRange part) {
    return slice(0, part.from - from);
  }

  /** Returns the tokens of this view that follow {@code part}, a view of the same statement. */
  public TokenRange sliceAfter(TokenRange part) {
    return sliceFrom(part.to - from);
  }

  /** Returns the index after the group that opens at {@code index}, or else {@code index + 1}. */
  public int skipGroup(int index) {
    return index + 1 + (index >= 0 && index < size() ? groupLengths[from + index] : 0);
  }

  /** Returns the content of the group that opens at {@code index}. */
  public TokenRange getGroupContent(int index) {
    return slice(index + 1, skipGroup(index) - 1);
  }

  /** Returns whether the view is exactly one parenthesized group. */
  public boolean isParenthesized() {
    return get(0).isSymbol("(") && skipGroup(0) == size();
  }

  /** Returns the view without the parentheses that enclose all of it. */
  public TokenRange stripParentheses() {
    return isParenthesized() ? getGroupContent(0).stripParentheses() : this;
  }

  /** Returns whether the token is {@code word} and is neither a field name nor an AS label. */
  public boolean isKeyword(int index, String word) {
    return get(index).isWord(word) && !isLabel(index);
  }

  /** Returns whether the token follows a dot or AS, where a reserved word is an identifier. */
  public boolean isLabel(int index) {
    boolean followsAsKeyword =
        get(index - 1).isWord("as")
            && !get(index - 2).isSymbol(".")
            && !get(index - 2).isWord("as");
    return followsAsKeyword || get(index - 1).isSymbol(".");
  }

  /** Returns whether the unquoted {@code words} occur consecutively from {@code index}. */
  public boolean matchesWords(int index, String... words) {
    for (int offset = 0; offset < words.length; offset++) {
      if (!get(index + offset).isWord(words[offset])) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first top-level index that satisfies {@code predicate}, or {@link #size}. */
  public int findTopLevel(IntPredicate predicate) {
    for (int index = 0; index < size(); index = skipGroup(index)) {
      if (predicate.test(index)) {
        return index;
      }
    }
    return size();
  }

  /** Returns the first top-level index of the keyword sequence, or {@link #size}. */
  public int findKeywords(String... words) {
    return findTopLevel(index -> matchesWords(index, words) && !isLabel(index));
  }

  /** Returns whether the keyword sequence occurs at the top level. */
  public boolean containsKeywords(String... words) {
    return findKeywords(words) < size();
  }

  /** Returns whether an index at any depth satisfies {@code predicate}. */
  public boolean containsIndex(IntPredicate predicate) {
    for (int index = 0; index < size(); index++) {
      if (predicate.test(index)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code token}, a token of the same statement, is inside this view. */
  public boolean containsToken(Token token) {
    return token.start() >= getStartOffset() && token.start() < getEndOffset();
  }

  /** Returns whether both views have the same sequence of token kinds and values. */
  public boolean hasSameTokens(TokenRange other) {
    return size() == other.size()
        && !containsIndex(
            index ->
                get(index).kind() != other.get(index).kind()
                    || !get(index).value().equals(other.get(index).value()));
  }

  /** Splits at top-level commas. An empty view has no items. */
  public List<TokenRange> splitAtCommas() {
    List<TokenRange> items = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < size(); index = skipGroup(index)) {
      if (get(index).isSymbol(",")) {
        items.add(slice(start, index));
        start = index + 1;
      }
    }
    if (!isEmpty()) {
      items.add(sliceFrom(start));
    }
    return items;
  }

  /** Returns the text of the whole statement, which token offsets refer to. */
  public String getSource() {
    return sql;
  }

  public int getStartOffset() {
    return get(0).start();
  }

  public int getEndOffset() {
    return get(size() - 1).end();
  }

  /** Returns the source text from the first token to the last. */
  public String getText() {
    return sql.substring(getStartOffset(), getEndOffset());
  }

  /** Returns a syntax error, in PostgreSQL's format, for the token at {@code index}. */
  public SqlException createSyntaxError(int index) {
    Token token = from + index < tokens.size() ? tokens.get(from + index) : null;
    return new SqlException(
        SqlState.SYNTAX_ERROR,
        token == null
            ? "syntax error at end of input"
            : "syntax error at or near \"" + sql.substring(token.start(), token.end()) + "\"",
        null,
        sql.codePointCount(0, token == null ? sql.length() : token.start()) + 1);
  }

  @Override
  public String toString() {
    return getText();
  }
}
