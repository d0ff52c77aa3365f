package dev.lockstep.sql.query;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import java.util.List;
import java.util.Map;

/**
 * Replaces the functions that return the transaction start time by one parameter. Without this, the
 * router and a shard could evaluate {@code current_date} on different sides of midnight.
 */
public final class ClockFunctions {
  private static final Map<String, String> KEYWORD_TYPES =
      Map.of(
          "current_date", "date",
          "current_timestamp", "timestamptz",
          "localtimestamp", "timestamp",
          "current_time", "timetz",
          "localtime", "time");

  private ClockFunctions() {}

  public static boolean containsCall(TokenRange tokens) {
    return tokens.containsIndex(index -> isClockCall(tokens, index));
  }

  private static boolean isClockCall(TokenRange tokens, int index) {
    Token token = tokens.get(index);
    if (token.isWord("now") || token.isWord("transaction_timestamp")) {
      return Expressions.isCall(tokens, index)
          && tokens.get(index + 2).isSymbol(")")
          && Expressions.findBuiltInStart(tokens, index) >= 0;
    }
    return token.isAnyWord(KEYWORD_TYPES.keySet()) && !tokens.isLabel(index);
  }

  /**
   * Returns {@code tokens} with each call replaced by a cast of a timestamptz parameter.
   *
   * @param unnamedRanges ranges in which an expression cannot determine an output column name;
   *     elsewhere the cast is wrapped in a scalar subquery that has the function's name
   */
  public static TokenRange replaceCalls(
      TokenRange tokens, int parameterNumber, List<TokenRange> unnamedRanges) {
    SqlEditor editor = new SqlEditor(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      if (!isClockCall(tokens, index)) {
        continue;
      }
      Token name = tokens.get(index);
      int end = Expressions.isCall(tokens, index) ? tokens.skipGroup(index + 1) : index + 1;
      String type = KEYWORD_TYPES.get(name.value());
      String precision = tokens.slice(index + 1, end).getText();
      String value =
          "$" + parameterNumber + "::timestamptz" + (type == null ? "" : "::" + type + precision);
      boolean isUnnamed = unnamedRanges.stream().anyMatch(range -> range.containsToken(name));
      editor.replaceTokens(
          tokens.slice(Expressions.findBuiltInStart(tokens, index), end),
          isUnnamed
              ? "(" + value + ")"
              : "(SELECT " + value + " AS " + Sql.quoteIdentifier(name.value()) + ")");
    }
    return editor.renderTokens();
  }
}
