package dev.lockstep.gateway.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lockstep.wire.PayloadWriter;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** COPY's text format, in which a backslash escapes the next byte. */
final class TextFormat extends LineFormat {
  /** The letters that denote the control characters from backspace to carriage return. */
  private static final String CONTROL_LETTERS = "btnvfr";

  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(.))", Pattern.DOTALL);

  TextFormat(Map<String, String> options) {
    super(options, "\t", "\\N");
  }

  @Override
  int findSeparator(byte[] data, int start, int end, byte separator) {
    int offset = start;
    while (offset < end && data[offset] != separator && !isLineBreak(data[offset])) {
      offset += data[offset] == '\\' ? 2 : 1;
    }
    return Math.min(offset, end);
  }

  /** PostgreSQL 18 rejects such a row; earlier versions accept it and ignore all later input. */
  @Override
  public boolean hasTrailingEndMarker(byte[] data, int start, int end) {
    return findContentEnd(data, start, end) < end;
  }

  @Override
  int findContentEnd(byte[] data, int start, int end) {

    int last = end - 1;
    while (last > start && isLineBreak(data[last])) {
      last--;
    }
    int first = last;
    while (first > start && data[first - 1] == '\\') {
      first--;
    }
    return data[last] == '.' && (last - first) % 2 == 1 ? last - 1 : end;
  }

  /** An escape denotes one byte, which can be a part of a character. */
  @Override
  byte[] unescapeField(byte[] field) {
    for (byte value : field) {
      if (value == '\\') {
        return ESCAPE
            .matcher(new String(field, ISO_8859_1))
            .replaceAll(match -> Matcher.quoteReplacement(decodeEscape(match)))
            .getBytes(ISO_8859_1);
      }
    }
    return field;
  }

  private static String decodeEscape(MatchResult match) {
    if (match.group(1) != null) {
      return Character.toString(Integer.parseInt(match.group(1), 8) & 0xff);
    } else if (match.group(2) != null) {
      return Character.toString(Integer.parseInt(match.group(2), 16));
    }
    int controlIndex = CONTROL_LETTERS.indexOf(match.group(3));
    return controlIndex < 0 ? match.group(3) : Character.toString('\b' + controlIndex);
  }

  @Override
  void escapeField(byte[] value, int columnIndex, PayloadWriter output) {
    int start = 0;
    for (int offset = 0; offset < value.length; offset++) {
      byte current = value[offset];
      boolean isControl = current >= '\b' && current <= '\r';
      if (isControl || current == '\\' || current == delimiter) {
        output.writeBytes(value, start, offset - start).writeByte('\\');
        output.writeByte(isControl ? CONTROL_LETTERS.charAt(current - '\b') : current);
        start = offset + 1;
      }
    }
    output.writeBytes(value, start, value.length - start);
  }
}
