package dev.lockstep.sql;

import java.util.List;

/** The value of the setting search_path. */
public final class SearchPath {
  private SearchPath() {}

  /** Returns the schema names in order. PostgreSQL stores an empty name as two double quotes. */
  public static List<String> parseSchemas(String value) {
    return Lexer.tokenize(value.replaceAll("(^|,)\\s*\"\"\\s*(?=,|$)", "")).stream()
        .filter(Token::isIdentifier)
        .map(Token::value)
        .toList();
  }
}
