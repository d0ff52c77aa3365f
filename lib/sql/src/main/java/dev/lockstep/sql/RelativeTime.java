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

  private static final int LOWER_CASE_BIT = 0x20;

  private RelativeTime() {}

  /** Returns whether {@code text}, read as a date or time, could depend on the clock. */
  public static boolean containsKeyword(String text) {
    // Every keyword ends in "ow" or "ay", which is much cheaper to find than the pattern.
    for (int index = 1; index < text.length(); index++) {
      int first = text.charAt(index - 1) | LOWER_CASE_BIT;
      int second = text.charAt(index) | LOWER_CASE_BIT;
      if (((first == 'o' && second == 'w') || (first == 'a' && second == 'y'))
          && !isAsciiLetter(text, index + 1)) {
        return KEYWORD.matcher(text).find();
      }
    }
    return false;
  }

  private static boolean isAsciiLetter(String text, int index) {
    int character = index < text.length() ? text.charAt(index) | LOWER_CASE_BIT : 0;
    return character >= 'a' && character <= 'z';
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
