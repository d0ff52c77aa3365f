package dev.lockstep.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import dev.lockstep.wire.PayloadWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** COPY's CSV format. */
final class CsvFormat extends LineFormat {
  private final byte quote;
  private final byte escape;
  private final List<Boolean> forcedQuotes;
  private final List<Boolean> forcedValues;
  private final List<Boolean> forcedNulls;

  private final boolean hasEndMarker;

  CsvFormat(Map<String, String> options, List<String> columnNames, boolean hasEndMarker) {
    super(options, ",", "");
    this.hasEndMarker = hasEndMarker;
    String quoteText = options.getOrDefault("quote", "\"");
    quote = quoteText.getBytes(UTF_8)[0];
    escape = options.getOrDefault("escape", quoteText).getBytes(UTF_8)[0];
    forcedQuotes = parseColumnFlags(options.get("force_quote"), columnNames);
    forcedValues = parseColumnFlags(options.get("force_not_null"), columnNames);
    forcedNulls = parseColumnFlags(options.get("force_null"), columnNames);
  }

  private static List<Boolean> parseColumnFlags(@Nullable String option, List<String> columnNames) {
    List<Token> tokens = Lexer.tokenize(option == null ? "" : option);
    return columnNames.stream()
        .map(
            name ->
                tokens.stream()
                    .anyMatch(
                        token ->
                            token.isSymbol("*")
                                || ((token.isIdentifier() || token.kind() == Token.Kind.STRING)
                                    && token.value().equals(name))))
        .toList();
  }

  @Override
  byte @Nullable [] decodeValue(byte[] field, int columnIndex) {
    byte[] value = super.decodeValue(field, columnIndex);
    if (value == null) {
      return forcedValues.get(columnIndex) ? nullMarker : null;
    }
    return forcedNulls.get(columnIndex) && Arrays.equals(value, nullMarker) ? null : value;
  }

  @Override
  public boolean isEndMarker(byte[] data, int start, int end) {
    return hasEndMarker && super.isEndMarker(data, start, end);
  }

  @Override
  int findSeparator(byte[] data, int start, int end, byte separator) {
    boolean quoted = false;
    for (int offset = start; offset < end; offset++) {
      if (quoted && isEscapeSequence(data, offset, end)) {
        offset++;
      } else if (data[offset] == quote) {
        quoted = !quoted;
      } else if (!quoted && (data[offset] == separator || isLineBreak(data[offset]))) {
        return offset;
      }
    }
    return end;
  }

  private boolean isEscapeSequence(byte[] data, int offset, int end) {
    return data[offset] == escape
        && offset + 1 < end
        && (data[offset + 1] == quote || data[offset + 1] == escape);
  }

  @Override
  byte[] unescapeField(byte[] field) {
    PayloadWriter value = new PayloadWriter(field.length);
    boolean quoted = false;
    for (int offset = 0; offset < field.length; offset++) {
      if (quoted && isEscapeSequence(field, offset, field.length)) {
        value.writeByte(field[++offset]);
      } else if (field[offset] == quote) {
        quoted = !quoted;
      } else {
        value.writeByte(field[offset]);
      }
    }
    return value.toByteArray();
  }

  @Override
  void escapeField(byte[] value, int columnIndex, PayloadWriter output) {
    if (!forcedQuotes.get(columnIndex) && !requiresQuotes(value)) {
      output.writeBytes(value);
      return;
    }
    output.writeByte(quote);
    for (byte current : value) {
      if (current == quote || current == escape) {
        output.writeByte(escape);
      }
      output.writeByte(current);
    }
    output.writeByte(quote);
  }

  private boolean requiresQuotes(byte[] value) {
    for (byte current : value) {
      if (current == delimiter || current == quote || isLineBreak(current)) {
        return true;
      }
    }
    return Arrays.equals(value, nullMarker)
        || (forcedQuotes.size() == 1 && super.isEndMarker(value, 0, value.length));
  }
}
