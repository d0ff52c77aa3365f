package dev.lockstep.sql;

import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Recognizes the date and time input that PostgreSQL resolves by reading the clock, such as {@code
 * 'now'} or {@code 'today 10:00'}. In a constant it does so once, during parse analysis.
 */
public final class RelativeTime {
  private static final Pattern KEYWORD =
      Pattern.compile(
          "(?<![a-z])(?:now|today|tomorrow|yesterday)(?![a-z])", Pattern.CASE_INSENSITIVE);

  private RelativeTime() {}

  /** Returns whether {@code text}, read as a date or time, could depend on the clock. */
  public static boolean containsKeyword(String text) {
    // ISO 8601 text has none of these characters, and skips the pattern.
    return text.chars()
            .anyMatch(character -> character > 'Z' || character == 'O' || character == 'Y')
        && KEYWORD.matcher(text).find();
  }

  /** Returns whether {@code token} is a string constant that contains a keyword. */
  public static boolean isConstant(Token token) {
    return token.kind() == Token.Kind.STRING && containsKeyword(token.value());
  }

  /** Returns whether any string constant of {@code sql} contains a keyword. */
  public static boolean containsConstant(String sql) {
    return containsKeyword(sql) && Lexer.tokenize(sql).stream().anyMatch(RelativeTime::isConstant);
  }

  public static String replaceKeywords(String text, String replacement) {
    return replaceKeywords(text, _ -> replacement);
  }

  /** Replaces each keyword, from left to right, by its result of {@code replacer}. */
  public static String replaceKeywords(String text, UnaryOperator<String> replacer) {
    return KEYWORD.matcher(text).replaceAll(match -> replacer.apply(match.group()));
  }
}
