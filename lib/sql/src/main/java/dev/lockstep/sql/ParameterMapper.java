package dev.lockstep.sql;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Token.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Renumbers placeholders for a statement that is assembled from parts of another. PostgreSQL
 * rejects an untyped parameter that the statement does not use. Not thread-safe.
 */
public final class ParameterMapper {
  /** The protocol's limit on the parameters of one statement. */
  public static final int MAX_PARAMETER_COUNT = 65_535;

  private final List<Parameter> sourceParameters;
  private final List<Parameter> usedParameters = new ArrayList<>();
  private final Map<Integer, Integer> numbers = new LinkedHashMap<>();

  public ParameterMapper(List<Parameter> sourceParameters) {
    this.sourceParameters = sourceParameters;
  }

  /** Returns the highest placeholder number in {@code tokens}, or 0. */
  public static int countParameters(TokenRange tokens) {
    int count = 0;
    for (Token token : tokens.asList()) {
      if (token.kind() == Kind.PARAMETER) {
        count = Math.max(count, parseNumber(token));
      }
    }
    return count;
  }

  /** Returns the 1-based number of a placeholder token. */
  public static int parseNumber(Token placeholder) {
    int number = placeholder.value().length() > 9 ? 0 : Integer.parseInt(placeholder.value());
    if (number < 1 || number > MAX_PARAMETER_COUNT) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + placeholder.value(), null);
    }
    return number;
  }

  /** Returns the text of {@code range} with placeholders that index {@link #getParameters}. */
  public String renderText(TokenRange range) {
    SqlEditor editor = new SqlEditor(range);
    for (Token token : range.asList()) {
      if (token.kind() == Kind.PARAMETER) {
        int number = numbers.computeIfAbsent(parseNumber(token), this::addParameter);
        editor.replaceToken(token, "$" + number);
      }
    }
    return editor.renderText();
  }

  private int addParameter(int sourceNumber) {
    usedParameters.add(sourceParameters.get(sourceNumber - 1));
    return usedParameters.size();
  }

  /** Returns the index in the source parameters of each of {@link #getParameters}. */
  public List<Integer> getSourceIndexes() {
    return numbers.keySet().stream().map(number -> number - 1).toList();
  }

  public List<Parameter> getParameters() {
    return List.copyOf(usedParameters);
  }
}
