package dev.lockstep.sql.key;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.KeyValue;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates key expressions for one execution of a statement: in Java where the result is certain,
 * and otherwise in PostgreSQL. An empty result is SQL NULL.
 */
public final class KeyEvaluator {
  private static final Pattern LOCAL_TIMESTAMP =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T][\\d:.]+)?");
  private static final Pattern INTEGER_OR_DATE =
      Pattern.compile("-?\\d{1,15}|\\d{4}-\\d\\d-\\d\\d");

  private final List<Parameter> parameters;
  private final EvaluationContext context;
  private final ConstantFolder folder;

  public KeyEvaluator(List<Parameter> parameters, EvaluationContext context) {
    this.parameters = parameters;
    this.context = context;
    this.folder = new ConstantFolder(parameters, context.getTimeZone());
  }

  /**
   * Returns the key for a partition bound. PostgreSQL always evaluates it, so that a value outside
   * the type's range is rejected before it reaches the catalog.
   */
  static long evaluateBound(String expression, KeyType type, EvaluationContext context) {
    String sql = "SELECT " + formatEncoding(expression, type);
    return decodeHex(type, context.evaluateQuery(sql, List.of(), false).getFirst())
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "cannot specify NULL in range bound",
                    null));
  }

  public OptionalLong evaluateKey(KeyExpression expression, KeyType type) {
    return evaluateKeys(List.of(expression), type).getFirst();
  }

  /** Returns each expression cast to {@code type}, with at most one round trip. */
  List<OptionalLong> evaluateKeys(List<KeyExpression> expressions, KeyType type) {
    List<OptionalLong> keys = new ArrayList<>(expressions.size());
    for (Constant value : evaluateConstants(expressions, type)) {
      keys.add(
          value instanceof Constant.Typed typed
              ? OptionalLong.of(typed.value())
              : OptionalLong.empty());
    }
    return keys;
  }

  /** Like {@link #evaluateKeys}, for a discrete key. An element is null for SQL NULL. */
  List<@Nullable KeyValue> evaluateValues(List<KeyExpression> expressions, KeyType type) {
    List<@Nullable KeyValue> values = new ArrayList<>(expressions.size());
    evaluateConstants(expressions, type).forEach(value -> values.add(toKeyValue(value)));
    return values;
  }

  private static @Nullable KeyValue toKeyValue(Constant value) {
    return switch (value) {
      case Constant.Typed integer -> PartitionHash.hashInteger(integer.value());
      case Constant.TypedString string -> string.value();
      default -> null;
    };
  }

  private List<Constant> evaluateConstants(List<KeyExpression> expressions, KeyType type) {
    List<Constant> constants = new ArrayList<>(expressions.size());
    List<Integer> remoteIndexes = new ArrayList<>();
    for (KeyExpression expression : expressions) {
      Constant value = folder.foldAs(expression.getConstant(), type);
      if (value instanceof Constant.Opaque) {
        remoteIndexes.add(constants.size());
      }
      constants.add(value);
    }
    if (!remoteIndexes.isEmpty()) {
      List<@Nullable String> values =
          evaluateRemotely(remoteIndexes.stream().map(expressions::get).toList(), type);
      for (int index = 0; index < remoteIndexes.size(); index++) {
        constants.set(remoteIndexes.get(index), decodeResult(type, values.get(index)));
      }
    }
    return constants;
  }

  /** Has PostgreSQL evaluate the values of a list bound, so that it rejects invalid ones. */
  static List<@Nullable KeyValue> evaluateListBound(
      List<String> expressions, KeyType type, EvaluationContext context) {
    KeyEvaluator evaluator = new KeyEvaluator(List.of(), context);
    String sql =
        expressions.stream()
            .map(expression -> formatEncoding(expression, type))
            .collect(Collectors.joining("), (", "VALUES (", ")"));
    List<@Nullable KeyValue> values = new ArrayList<>();
    context
        .evaluateQuery(sql, List.of(), false)
        .forEach(result -> values.add(toKeyValue(evaluator.decodeResult(type, result))));
    return values;
  }

  /**
   * Returns the values of a discrete key that can equal a constant: at most one, or null if they
   * are unknown.
   */
  @Nullable Set<KeyValue> findEqualValues(
      KeyExpression expression, KeyType type, Set<Integer> repeatedParameters) {
    if (!KeyTypes.isString(type)) {
      KeyRange range = evaluateComparand(expression, type, repeatedParameters);
      if (range == null) {
        return Set.of();
      }
      return range.minimum() == range.maximum()
          ? Set.of(PartitionHash.hashInteger(range.minimum()))
          : null;
    } else if (type == KeyType.TEXT && mayCompareInexactly(expression, repeatedParameters)) {
      return null;
    }
    Constant value = folder.foldAs(expression.getConstant(), type);
    if (value instanceof Constant.Opaque) {
      List<@Nullable String> result = queryComparand(expression, type);
      if (result == null || !"true".equals(result.get(1))) {
        return null;
      }
      value = decodeResult(type, result.getFirst());
    }
    return value instanceof Constant.TypedString string ? Set.of(string.value()) : Set.of();
  }

  /**
   * A collation can be nondeterministic, and another occurrence can give a parameter the type
   * character, which ignores trailing spaces.
   */
  private boolean mayCompareInexactly(KeyExpression expression, Set<Integer> repeatedParameters) {
    for (Token token : expression.getTokens().asList()) {
      if (token.isWord("collate")) {
        return true;
      } else if (token.kind() == Token.Kind.PARAMETER) {
        int number = ParameterMapper.parseNumber(token);
        if (parameters.get(number - 1).typeOid() == 0 && repeatedParameters.contains(number)) {
          return true;
        }
      }
    }
    return false;
  }

  private Constant decodeResult(KeyType type, @Nullable String result) {
    if (result == null) {
      return new Constant.Null();
    }
    return KeyTypes.isString(type)
        ? folder.decodeText(type, result)
        : new Constant.Typed(type, decodeHex(type, result).orElseThrow());
  }

  private List<@Nullable String> evaluateRemotely(List<KeyExpression> expressions, KeyType type) {
    ParameterMapper mapper = new ParameterMapper(parameters);
    StringJoiner sql = new StringJoiner("), (", "VALUES (", ")");
    for (KeyExpression expression : expressions) {
      sql.add(formatEncoding(mapper.renderText(expression.getTokens()), type));
    }
    return expressions.stream().allMatch(KeyExpression::isConstant)
        ? context.evaluateQuery(sql.toString(), mapper.getParameters(), false)
        : context.evaluateVolatileQuery(sql.toString(), mapper.getParameters());
  }

  /**
   * Returns bounds on the position of a constant among the keys of {@code type}, or null if the
   * constant is NULL. The bounds are equal if the constant is exactly one key.
   *
   * @param repeatedParameters numbers of the placeholders that occur more than once
   */
  @Nullable KeyRange evaluateComparand(
      KeyExpression expression, KeyType type, Set<Integer> repeatedParameters) {
    if (hasUncertainParameter(expression, repeatedParameters)) {
      return KeyRange.ALL;
    }
    Constant source = folder.foldConstant(expression.getConstant());
    return switch (folder.foldAs(source, type)) {
      case Constant.Null _ -> null;
      case Constant.Typed key -> {
        boolean truncated =
            type == KeyType.DATE
                && source instanceof Constant.Typed typed
                && typed.type() != type
                && typed.value() % KeyCodec.MICROS_PER_DAY != 0;
        yield new KeyRange(key.value(), key.value() + (truncated ? 1 : 0));
      }
      default -> evaluateComparandRemotely(expression, type);
    };
  }

  /**
   * A parameter is uncertain if its text depends on the clock, or if PostgreSQL may infer its type
   * from another occurrence and the type affects its value.
   */
  private boolean hasUncertainParameter(KeyExpression expression, Set<Integer> repeatedParameters) {
    for (Token token : expression.getTokens().asList()) {
      if (token.kind() != Token.Kind.PARAMETER) {
        continue;
      }
      int number = ParameterMapper.parseNumber(token);
      Parameter parameter = parameters.get(number - 1);
      byte[] value = parameter.value();
      String text = value == null ? "0" : new String(value, UTF_8);
      boolean typeUncertain = parameter.typeOid() == 0 && repeatedParameters.contains(number);
      if (RelativeTime.containsKeyword(text)
          || (typeUncertain && !isTypeIndependent(expression, parameter, text))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether each item of a list has the value that it has when compared with a key alone.
   * PostgreSQL gives the untyped items the common type of the list, which can differ from {@code
   * type}.
   */
  boolean hasIndependentItems(List<KeyExpression> items, KeyType type) {
    boolean hasUntypedItem = false;
    boolean hasOtherType = false;
    for (KeyExpression item : items) {
      switch (folder.foldConstant(item.getConstant())) {
        case Constant.Untyped _, Constant.Placeholder _ -> hasUntypedItem = true;
        case Constant.TypedString string -> hasOtherType |= string.type() != type;
        case Constant.Typed typed ->
            hasOtherType |= typed.type() != type && !KeyTypes.isInteger(type);
        default -> hasOtherType |= !(item.getConstant() instanceof Constant.Null);
      }
    }
    return !hasUntypedItem || !hasOtherType;
  }

  /**
   * Returns whether a comparison can depend on a time, a zone, a padding or a collation that {@code
   * type} lacks.
   */
  boolean dependsOnColumnType(KeyExpression expression, KeyType type) {
    if (type != KeyType.DATE && type != KeyType.TIMESTAMP) {
      return type == KeyType.TEXT;
    }
    Pattern exactText = type == KeyType.DATE ? INTEGER_OR_DATE : LOCAL_TIMESTAMP;
    return switch (folder.foldConstant(expression.getConstant())) {
      case Constant.Untyped(String text) -> !exactText.matcher(text).matches();
      case Constant.Placeholder(int number) -> {
        Parameter parameter = parameters.get(number - 1);
        byte[] value = parameter.value();
        yield value != null
            && (parameter.binary() || !exactText.matcher(new String(value, UTF_8)).matches());
      }
      default -> false;
    };
  }

  private static boolean isTypeIndependent(KeyExpression expression, Parameter value, String text) {
    Constant operand =
        expression.getConstant() instanceof Constant.Cast cast
            ? cast.operand()
            : expression.getConstant();
    return operand instanceof Constant.Placeholder
        && !value.binary()
        && INTEGER_OR_DATE.matcher(text).matches();
  }

  private @Nullable KeyRange evaluateComparandRemotely(KeyExpression expression, KeyType type) {
    List<@Nullable String> values = queryComparand(expression, type);
    if (values == null || values.get(1) == null) {
      return KeyRange.ALL;
    }
    OptionalLong key = decodeHex(type, values.getFirst());
    if (key.isEmpty()) {
      return null;
    }
    long margin = "true".equals(values.get(1)) ? 0 : getCastMargin(type, key.getAsLong());
    return KeyRange.createAround(key.getAsLong(), margin);
  }

  /**
   * Returns the constant cast to {@code type}, and whether it has that type; null after an error.
   * The second value is null if the cast need not preserve the comparison: an oid is unsigned, and
   * a user-defined operator can have any meaning.
   */
  private @Nullable List<@Nullable String> queryComparand(KeyExpression expression, KeyType type) {
    ParameterMapper mapper = new ParameterMapper(parameters);
    String sql =
        """
        SELECT pg_catalog.unnest(ARRAY[%1$s, CASE WHEN t = '%2$s'::regtype THEN 'true'
          WHEN t::oid <> 'oid'::regtype AND t::text NOT LIKE 'reg%%' AND NOT EXISTS (
            SELECT FROM pg_catalog.pg_operator
            WHERE oid >= 16384 AND oprname IN ('=', '<', '<=', '>', '>=')
              AND ARRAY[oprleft, oprright] @> ARRAY[t::oid, '%2$s'::regtype::oid])
          THEN 'false' END])
        FROM (SELECT COALESCE(%3$s, NULL::%2$s)) AS comparand (v), pg_catalog.pg_typeof(v) AS t\
        """
            .formatted(
                formatEncoding("v", type),
                KeyTypes.getTypeName(type),
                mapper.renderText(expression.getTokens()));
    try {
      return context.evaluateQuery(sql, mapper.getParameters(), false);
    } catch (SqlException castFailure) {
      // The comparison can be valid although the cast is not. If not, the shards report the error.
      return null;
    }
  }

  /** Bounds the error of a cast from a wider type: rounding, or a time zone transition. */
  private static long getCastMargin(KeyType type, long key) {
    return switch (type) {
      case SMALLINT, INTEGER, BIGINT -> 1 + Math.abs(key >> 50);
      case DATE -> 1;
      case TIMESTAMP, TIMESTAMPTZ -> KeyCodec.MICROS_PER_DAY;
      case TEXT, UUID ->
          throw new IllegalArgumentException("type " + type + " is no range key type");
    };
  }

  /**
   * Encodes a long in the hexadecimal binary format, which depends on no setting, and a string as
   * text.
   */
  private static String formatEncoding(String expression, KeyType type) {
    String typeName = KeyTypes.getTypeName(type);
    if (KeyTypes.isString(type)) {
      return "CAST((%s) AS pg_catalog.%s)::pg_catalog.text".formatted(expression, typeName);
    }
    String sendFunction = typeName + (KeyTypes.isInteger(type) ? "send" : "_send");
    return "pg_catalog.encode(pg_catalog.%s(CAST((%s) AS pg_catalog.%s)), 'hex')"
        .formatted(sendFunction, expression, typeName);
  }

  private static OptionalLong decodeHex(KeyType type, @Nullable String hex) {
    return hex == null
        ? OptionalLong.empty()
        : KeyCodec.decodeBinary(type, HexFormat.of().parseHex(hex));
  }
}
