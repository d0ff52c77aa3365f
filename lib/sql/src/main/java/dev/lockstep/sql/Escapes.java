package dev.lockstep.sql;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the escape sequences of {@code E''} and {@code U&''} constants. */
final class Escapes {
  private static final Pattern BACKSLASH_SEQUENCE =
      Pattern.compile(
          "\\\\([0-7]{1,3}|x\\p{XDigit}{1,2}|u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)", Pattern.DOTALL);
  private static final Pattern UNICODE_SEQUENCE =
      Pattern.compile("\\\\(\\p{XDigit}{4}|\\+\\p{XDigit}{6}|\\\\)");

  private Escapes() {}

  /** Decodes an {@code E''} body. A byte escape above 0x7F becomes the code point of that value. */
  static String decodeBackslashes(String body) {
    return BACKSLASH_SEQUENCE
        .matcher(body)
        .replaceAll(match -> Matcher.quoteReplacement(decodeBackslashSequence(match)));
  }

  static String decodeUnicode(String body) {
    return UNICODE_SEQUENCE
        .matcher(body)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1).equals("\\") ? "\\" : decodeCodePoint(match.group(1), 16)));
  }

  private static String decodeBackslashSequence(MatchResult match) {
    String sequence = match.group(1);
    return switch (sequence.charAt(0)) {
      case 'b' -> "\b";
      case 'f' -> "\f";
      case 'n' -> "\n";
      case 'r' -> "\r";
      case 't' -> "\t";
      case '0', '1', '2', '3', '4', '5', '6', '7' -> decodeCodePoint(sequence, 8);
      case 'x', 'u', 'U' ->
          sequence.length() == 1 ? sequence : decodeCodePoint(sequence.substring(1), 16);
      default -> sequence;
    };
  }

  private static String decodeCodePoint(String digits, int radix) {
    long codePoint = Long.parseLong(digits, radix);
    if (codePoint > Character.MAX_CODE_POINT) {
      throw SqlException.createSyntaxError("invalid Unicode escape value " + digits);
    }
    return Character.toString((int) codePoint);
  }
}
