package dev.lockstep.sql;

import dev.lockstep.sql.Token.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tokenizes SQL by PostgreSQL's lexical rules with {@code standard_conforming_strings = on}.
 * Whitespace and comments are dropped. Runs in linear time, without recursion.
 */
public final class Lexer {
  private static final int MAX_IDENTIFIER_BYTES = 63;
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

  private final String sql;
  private final Consumer<Token> consumer;
  private @Nullable Token lastToken;
  private int position;

  private Lexer(String sql, Consumer<Token> consumer) {
    this.sql = sql;
    this.consumer = consumer;
    this.position = sql.startsWith("\uFEFF") ? 1 : 0;
  }

  /**
   * Returns the tokens of {@code sql}. A leading byte order mark is skipped.
   *
   * @throws SqlException if a string, identifier or comment is unterminated
   */
  public static List<Token> tokenize(String sql) {
    List<Token> tokens = new ArrayList<>();
    scanTokens(sql, tokens::add);
    return tokens;
  }

  /** Passes the tokens of {@link #tokenize} to {@code consumer}, and retains none. */
  private static void scanTokens(String sql, Consumer<Token> consumer) {
    Lexer lexer = new Lexer(sql, consumer);
    while (lexer.skipToToken()) {
      lexer.readToken();
    }
  }

  /** Returns the identifiers of {@code sql} that satisfy {@code filter}. */
  public static Set<String> findIdentifiers(String sql, Predicate<String> filter) {
    Set<String> foundNames = new HashSet<>();
    scanTokens(
        sql,
        token -> {
          if (token.isIdentifier() && filter.test(token.value())) {
            foundNames.add(token.value());
          }
        });
    return foundNames;
  }

  /** Returns the number of tokens of {@code sql} before its end or its first lexical error. */
  public static int countTokens(String sql) {
    AtomicInteger tokenCount = new AtomicInteger();
    try {
      scanTokens(sql, _ -> tokenCount.incrementAndGet());
    } catch (SqlException lexicalError) {
      // The analysis of the statement reports it.
    }
    return tokenCount.get();
  }

  /** Returns the first token of {@code sql} that is not a semicolon, without reading further. */
  public static Token readFirstToken(String sql) {
    Lexer lexer = new Lexer(sql, _ -> {});
    while (lexer.skipToToken()) {
      lexer.readToken();
      if (lexer.lastToken != null && !lexer.lastToken.isSymbol(";")) {
        return lexer.lastToken;
      }
    }
    return new Token(Kind.END, "", sql.length(), sql.length());
  }

  private boolean skipToToken() {
    while (position < sql.length()) {
      if (isWhitespace(peekAt(0))) {
        position++;
      } else if (sql.startsWith("--", position)) {
        position = findLineEnd(position);
      } else if (sql.startsWith("/*", position)) {
        skipBlockComment();
      } else {
        return true;
      }
    }
    return false;
  }

  private int findLineEnd(int offset) {
    int end = offset;
    while (end < sql.length() && !isNewline(sql.charAt(end))) {
      end++;
    }
    return end;
  }

  private void skipBlockComment() {
    int depth = 0;
    do {
      if (position >= sql.length()) {
        throw SqlException.createSyntaxError("unterminated /* comment");
      } else if (sql.startsWith("/*", position)) {
        depth++;
        position += 2;
      } else if (sql.startsWith("*/", position)) {
        depth--;
        position += 2;
      } else {
        position++;
      }
    } while (depth > 0);
  }

  private void readToken() {
    int start = position;
    char first = foldCase(peekAt(0));
    if (first == '\'') {
      addToken(Kind.STRING, readQuoted(0, false), start);
    } else if (first == '"') {
      addQuotedIdentifier(readQuoted(0, false), start);
    } else if (first == 'e' && peekAt(1) == '\'') {
      addToken(Kind.STRING, Escapes.decodeBackslashes(readQuoted(1, true)), start);
    } else if ((first == 'b' || first == 'x' || first == 'n') && peekAt(1) == '\'') {
      addToken(Kind.TYPED_STRING, first + readQuoted(1, false), start);
    } else if (first == 'u' && peekAt(1) == '&' && peekAt(2) == '\'') {
      addToken(Kind.STRING, Escapes.decodeUnicode(readQuoted(2, false)), start);
    } else if (first == 'u' && peekAt(1) == '&' && peekAt(2) == '"') {
      addQuotedIdentifier(Escapes.decodeUnicode(readQuoted(2, false)), start);
    } else if (isIdentifierStart(first)) {
      addToken(Kind.WORD, readWord(), start);
    } else if (isDigit(first) || (first == '.' && isDigit(peekAt(1)))) {
      addToken(Kind.NUMBER, readNumber(), start);
    } else if (first == '$') {
      readDollarToken();
    } else if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
      readOperators();
    } else {
      position += first == ':' && (peekAt(1) == ':' || peekAt(1) == '=') ? 2 : 1;
      addToken(Kind.SYMBOL, sql.substring(start, position), start);
    }
  }

  private void addToken(Kind kind, String value, int start) {
    lastToken = new Token(kind, value, start, position);
    consumer.accept(lastToken);
  }

  private void addQuotedIdentifier(String name, int start) {
    if (name.isEmpty()) {
      throw SqlException.createSyntaxError("zero-length delimited identifier");
    }
    addToken(Kind.QUOTED_IDENTIFIER, truncateIdentifier(name), start);
  }

  /** Reads a quoted token and resolves doubled quotes. Backslash sequences are not decoded. */
  private String readQuoted(int prefixLength, boolean backslashEscapes) {
    char quote = peekAt(prefixLength);
    position += prefixLength + 1;
    StringBuilder value = new StringBuilder();
    while (position < sql.length()) {
      char current = sql.charAt(position++);
      if (backslashEscapes && current == '\\' && position < sql.length()) {
        value.append(current).append(sql.charAt(position++));
      } else if (current != quote) {
        value.append(current);
      } else if (peekAt(0) == quote) {
        value.append(sql.charAt(position++));
      } else if (quote == '"' || !skipStringContinuation()) {
        return value.toString();
      }
    }
    throw SqlException.createSyntaxError(
        quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string");
  }

  /** Two string constants separated by whitespace that contains a newline are one constant. */
  private boolean skipStringContinuation() {
    boolean newlineFound = false;
    int offset = position;
    while (offset < sql.length()) {
      if (isWhitespace(sql.charAt(offset))) {
        newlineFound |= isNewline(sql.charAt(offset++));
      } else if (sql.startsWith("--", offset)) {
        offset = findLineEnd(offset);
      } else if (newlineFound && sql.charAt(offset) == '\'') {
        position = offset + 1;
        return true;
      } else {
        break;
      }
    }
    return false;
  }

  private String readWord() {
    StringBuilder folded = new StringBuilder();
    while (isIdentifierStart(peekAt(0)) || isDigit(peekAt(0)) || peekAt(0) == '$') {
      folded.append(foldCase(sql.charAt(position++)));
    }
    String word = truncateIdentifier(folded.toString());
    if (word.equals("uescape")
        && lastToken != null
        && sql.regionMatches(true, lastToken.start(), "u&", 0, 2)) {
      throw SqlException.createUnsupported(
          "UESCAPE is not supported", "Use the default escape character, a backslash.");
    }
    return word;
  }

  private String readNumber() {
    int start = position;
    if (peekAt(0) == '0' && "xob".indexOf(foldCase(peekAt(1))) >= 0 && isRadixDigit(peekAt(2))) {
      position += 2;
      while (isRadixDigit(peekAt(0))) {
        position++;
      }
      return sql.substring(start, position);
    }
    skipDigits();
    if (peekAt(0) == '.' && peekAt(1) != '.') {
      position++;
      skipDigits();
    }
    int signLength = peekAt(1) == '+' || peekAt(1) == '-' ? 1 : 0;
    if (foldCase(peekAt(0)) == 'e' && isDigit(peekAt(1 + signLength))) {
      position += 1 + signLength;
      skipDigits();
    }
    return sql.substring(start, position);
  }

  private void skipDigits() {
    while (isDigit(peekAt(0)) || (peekAt(0) == '_' && isDigit(peekAt(1)))) {
      position++;
    }
  }

  private void readDollarToken() {
    int start = position++;
    if (isDigit(peekAt(0))) {
      while (isDigit(peekAt(0))) {
        position++;
      }
      addToken(Kind.PARAMETER, sql.substring(start + 1, position), start);
      return;
    }
    while (isIdentifierStart(peekAt(0)) || isDigit(peekAt(0))) {
      position++;
    }
    if (peekAt(0) != '$') {
      position = start + 1;
      addToken(Kind.SYMBOL, "$", start);
      return;
    }
    int bodyStart = position + 1;
    String delimiter = sql.substring(start, bodyStart);
    int bodyEnd = sql.indexOf(delimiter, bodyStart);
    if (bodyEnd < 0) {
      throw SqlException.createSyntaxError("unterminated dollar-quoted string");
    }
    position = bodyEnd + delimiter.length();
    addToken(Kind.STRING, sql.substring(bodyStart, bodyEnd), start);
  }

  /** Reads a run of operator characters. Signs after a standard operator are separate tokens. */
  private void readOperators() {
    int start = position;
    boolean nonStandard = false;
    while (OPERATOR_CHARACTERS.indexOf(peekAt(0)) >= 0
        && !sql.startsWith("--", position)
        && !sql.startsWith("/*", position)) {
      nonStandard |= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(sql.charAt(position++)) >= 0;
    }
    int end = position;
    while (!nonStandard && position > start + 1 && (peekAt(-1) == '+' || peekAt(-1) == '-')) {
      position--;
    }
    addToken(Kind.SYMBOL, sql.substring(start, position), start);
    while (position < end) {
      position++;
      addToken(Kind.SYMBOL, sql.substring(position - 1, position), position - 1);
    }
  }

  private char peekAt(int offset) {
    return position + offset < sql.length() ? sql.charAt(position + offset) : '\0';
  }

  private static String truncateIdentifier(String name) {
    int byteCount = 0;
    for (int index = 0; index < name.length(); index = name.offsetByCodePoints(index, 1)) {
      int codePoint = name.codePointAt(index);
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      if (byteCount > MAX_IDENTIFIER_BYTES) {
        return name.substring(0, index);
      }
    }
    return name;
  }

  private static char foldCase(char character) {
    return character >= 'A' && character <= 'Z' ? (char) (character + ('a' - 'A')) : character;
  }

  private static boolean isIdentifierStart(char character) {
    char folded = foldCase(character);
    return (folded >= 'a' && folded <= 'z') || folded == '_' || folded >= 0x80;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isRadixDigit(char character) {
    return HexFormat.isHexDigit(character) || character == '_';
  }

  private static boolean isNewline(char character) {
    return character == '\n' || character == '\r';
  }

  private static boolean isWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }
}
