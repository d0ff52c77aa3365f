package dev.lockstep.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A conjunct of a WHERE clause that restricts {@code column} to a list of names or OIDs. */
record NameCondition(TokenRange column, List<String> values) {
  private static final Set<Integer> TEXT_TYPE_OIDS = Set.of(19, 25, 1043);
  private static final TokenRange PSQL_MATCH = TokenRange.tokenize("OPERATOR(pg_catalog.~)");
  private static final Pattern PSQL_EXACT_PATTERN = Pattern.compile("\\^\\(([\\w ]+)\\)\\$");

  static List<NameCondition> findConditions(TokenRange filter, List<Parameter> parameters) {
    List<NameCondition> conditions = new ArrayList<>();
    for (TokenRange conjunct : Expressions.splitConjuncts(filter)) {
      int operatorIndex = conjunct.get(1).isSymbol(".") ? 3 : 1;
      List<String> values = readValues(conjunct.sliceFrom(operatorIndex), parameters);
      if (!values.isEmpty()) {
        conditions.add(new NameCondition(conjunct.slice(0, operatorIndex), values));
      }
    }
    return conditions;
  }

  /** Returns the relation name in a regclass input. */
  static String removeQualifiers(String value) {
    return value.substring(value.lastIndexOf('.') + 1).replace("\"", "");
  }

  /** Returns the relation name in a regclass input or in psql's pattern. */
  static String readRelationName(String value) {
    Matcher name = PSQL_EXACT_PATTERN.matcher(value);
    return name.matches() ? name.group(1) : removeQualifiers(value);
  }

  String getColumnName() {
    return column.get(column.size() - 1).value();
  }

  private static List<String> readValues(TokenRange predicate, List<Parameter> parameters) {
    if (predicate.slice(0, PSQL_MATCH.size()).hasSameTokens(PSQL_MATCH)) {
      Matcher name = PSQL_EXACT_PATTERN.matcher(predicate.get(PSQL_MATCH.size()).value());
      return name.matches() ? List.of(name.group(1)) : List.of();
    }
    TokenRange operand = predicate.sliceFrom(1);
    boolean isList = predicate.get(0).isWord("in") && operand.isParenthesized();
    if (!isList && !predicate.get(0).isSymbol("=")) {
      return List.of();
    }
    List<String> values = new ArrayList<>();
    for (TokenRange item : operand.stripParentheses().splitAtCommas()) {
      String text = readText(item.get(0), parameters);
      int castLength = !item.get(1).isSymbol("::") ? 0 : item.get(3).isSymbol(".") ? 4 : 2;
      if (text == null || item.size() != 1 + castLength) {
        return List.of();
      }
      values.add(text);
    }
    return values;
  }

  /** Returns the text of a literal or a parameter, or null for any other token. */
  static @Nullable String readText(Token token, List<Parameter> parameters) {
    if (token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.NUMBER) {
      return token.value();
    } else if (token.kind() != Token.Kind.PARAMETER) {
      return null;
    }
    Parameter parameter = parameters.get(ParameterMapper.parseNumber(token) - 1);
    byte[] value = parameter.value();
    return value == null || (parameter.binary() && !TEXT_TYPE_OIDS.contains(parameter.typeOid()))
        ? null
        : new String(value, UTF_8);
  }
}
