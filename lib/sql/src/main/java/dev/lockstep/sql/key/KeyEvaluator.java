package dev.lockstep.sql.key;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates key expressions for one execution of a statement: in Java where the result is certain,
 * and otherwise in PostgreSQL. An empty result is SQL NULL.
 */
public final class KeyEvaluator {
  private static final KeyExpression FIRST_PARAMETER =
      new KeyExpression(Parser.parseExpression("$1"));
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

  /** Returns the key for one text or binary value, such as a COPY field. */
  public static OptionalLong evaluateValue(
      Parameter value, KeyType type, EvaluationContext context) {
    return new KeyEvaluator(List.of(value), context).evaluateKey(FIRST_PARAMETER, type);
  }

  /**
   * Returns the key for a partition bound. PostgreSQL always evaluates it, so that a value outside
   * the type's range is rejected before it reaches the catalog.
   */
  public static long evaluateBound(String expression, KeyType type, EvaluationContext context) {
    String sql = "SELECT " + formatHexEncoding(expression, type);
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
  public List<OptionalLong> evaluateKeys(List<KeyExpression> expressions, KeyType type) {
    List<OptionalLong> keys = new ArrayList<>(expressions.size());
    List<Integer> remoteIndexes = new ArrayList<>();
    for (KeyExpression expression : expressions) {
      Constant value = folder.foldAs(expression.getConstant(), type);
      if (value instanceof Constant.Opaque) {
        remoteIndexes.add(keys.size());
      }
      keys.add(
          value instanceof Constant.Typed typed
              ? OptionalLong.of(typed.value())
              : OptionalLong.empty());
    }
    if (!remoteIndexes.isEmpty()) {
      List<@Nullable String> values =
          evaluateRemotely(remoteIndexes.stream().map(expressions::get).toList(), type);
      for (int index = 0; index < remoteIndexes.size(); index++) {
        keys.set(remoteIndexes.get(index), decodeHex(type, values.get(index)));
      }
    }
    return keys;
  }

  private List<@Nullable String> evaluateRemotely(List<KeyExpression> expressions, KeyType type) {
    ParameterMapper mapper = new ParameterMapper(parameters);
    StringJoiner sql = new StringJoiner("), (", "VALUES (", ")");
    for (KeyExpression expression : expressions) {
      sql.add(formatHexEncoding(mapper.renderText(expression.getTokens()), type));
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
        case Constant.Typed typed ->
            hasOtherType |= typed.type() != type && !KeyTypes.isInteger(type);
        default -> hasOtherType |= !(item.getConstant() instanceof Constant.Null);
      }
    }
    return !hasUntypedItem || !hasOtherType;
  }

  /** Returns whether an untyped constant can have a time or a zone that {@code type} discards. */
  boolean dependsOnColumnType(KeyExpression expression, KeyType type) {
    if (type != KeyType.DATE && type != KeyType.TIMESTAMP) {
      return false;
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
    ParameterMapper mapper = new ParameterMapper(parameters);
    String sql =
        """
        SELECT pg_catalog.unnest(ARRAY[%s, (pg_catalog.pg_typeof(v) = '%s'::regtype)::text])
        FROM (SELECT COALESCE(%s, NULL::%s)) AS comparand (v)\
        """
            .formatted(
                formatHexEncoding("v", type),
                KeyTypes.getTypeName(type),
                mapper.renderText(expression.getTokens()),
                KeyTypes.getTypeName(type));
    List<@Nullable String> values;
    try {
      values = context.evaluateQuery(sql, mapper.getParameters(), false);
    } catch (SqlException castFailure) {
      // The comparison can be valid although the cast is not. If not, the shards report the error.
      return KeyRange.ALL;
    }
    OptionalLong key = decodeHex(type, values.getFirst());
    if (key.isEmpty()) {
      return null;
    }
    long margin = "true".equals(values.get(1)) ? 0 : getCastMargin(type, key.getAsLong());
    return KeyRange.createAround(key.getAsLong(), margin);
  }

  /** Bounds the error of a cast from a wider type: rounding, or a time zone transition. */
  private static long getCastMargin(KeyType type, long key) {
    return switch (type) {
      case SMALLINT, INTEGER, BIGINT -> 1 + Math.abs(key >> 50);
      case DATE -> 1;
      case TIMESTAMP, TIMESTAMPTZ -> KeyCodec.MICROS_PER_DAY;
    };
  }

  /** The hexadecimal binary format does not depend on DateStyle or TimeZone. */
  private static String formatHexEncoding(String expression, KeyType type) {
    String typeName = KeyTypes.getTypeName(type);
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
