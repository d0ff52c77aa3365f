package dev.lockstep.sql.key;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.key.Constant.Typed;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Evaluates the common forms of a key without a round trip: literals, parameters, casts between key
 * types, integer arithmetic and date plus or minus days. Any other constant folds to {@link
 * Constant.Opaque}. Type and range errors are left to the shard, which receives the same text.
 */
record ConstantFolder(List<Parameter> parameters, String timeZone) {
  private static final Constant OPAQUE = new Constant.Opaque();
  private static final int UUID_BYTES = 16;
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}");

  /** Returns {@code constant} cast to {@code type}: a value, Null or Opaque. */
  Constant foldAs(Constant constant, KeyType type) {
    return switch (foldConstant(constant)) {
      case Typed typed -> KeyTypes.isString(type) ? OPAQUE : convertValue(typed, type);
      case Constant.TypedString string ->
          string.type() == type
              ? string
              : KeyTypes.isString(type) ? decodeText(type, string.value().text()) : OPAQUE;
      case Constant.Untyped(String text) -> decodeText(type, text);
      case Constant.Placeholder(int number) -> decodeParameter(parameters.get(number - 1), type);
      case Constant.Null value -> value;
      default -> OPAQUE;
    };
  }

  /** Evaluates casts and arithmetic. An untyped string or parameter is returned unchanged. */
  Constant foldConstant(Constant constant) {
    return switch (constant) {
      case Constant.Cast(Constant operand, KeyType type) -> foldAs(operand, type);
      case Constant.Arithmetic(char operator, Constant left, Constant right) ->
          foldConstant(left) instanceof Typed first && foldConstant(right) instanceof Typed second
              ? applyOperator(operator, first, second)
              : OPAQUE;
      case Constant.Placeholder(int number) when parameters.get(number - 1).typeOid() != 0 -> {
        Parameter parameter = parameters.get(number - 1);
        KeyType type = KeyTypes.findByOid(parameter.typeOid());
        yield type == null ? OPAQUE : decodeParameter(parameter, type);
      }
      default -> constant;
    };
  }

  private Constant decodeParameter(Parameter parameter, KeyType type) {
    byte[] value = parameter.value();
    if (value == null) {
      return new Constant.Null();
    }
    if (!parameter.binary() || type == KeyType.TEXT) {
      return decodeText(type, new String(value, UTF_8));
    }
    return type == KeyType.UUID && value.length == UUID_BYTES
        ? new Constant.TypedString(type, PartitionHash.hashUuid(value))
        : wrapValue(type, KeyCodec.decodeBinary(type, value));
  }

  Constant decodeText(KeyType type, String text) {
    return switch (type) {
      case TEXT -> new Constant.TypedString(type, PartitionHash.hashText(text));
      case UUID ->
          UUID_TEXT.matcher(text).matches()
              ? new Constant.TypedString(
                  type, PartitionHash.hashUuid(HexFormat.of().parseHex(text.replace("-", ""))))
              : OPAQUE;
      default -> wrapValue(type, KeyCodec.decodeText(type, text, timeZone));
    };
  }

  private static Constant wrapValue(KeyType type, OptionalLong value) {
    return value.isPresent() ? new Typed(type, value.getAsLong()) : OPAQUE;
  }

  private Constant convertValue(Typed source, KeyType type) {
    boolean isInteger = KeyTypes.isInteger(source.type());
    if (source.type() == type || (isInteger && KeyTypes.isInteger(type))) {
      return new Typed(type, source.value());
    }
    boolean needsZoneRules =
        (source.type() == KeyType.TIMESTAMPTZ || type == KeyType.TIMESTAMPTZ)
            && !KeyCodec.isUtc(timeZone);
    if (isInteger || KeyTypes.isInteger(type) || needsZoneRules || isNearInfinity(source)) {
      return OPAQUE;
    } else if (type == KeyType.DATE) {
      return new Typed(type, Math.floorDiv(source.value(), KeyCodec.MICROS_PER_DAY));
    }
    return new Typed(
        type, source.value() * (source.type() == KeyType.DATE ? KeyCodec.MICROS_PER_DAY : 1));
  }

  /** Returns whether a date or timestamp is infinite or could overflow in a conversion. */
  private static boolean isNearInfinity(Typed time) {
    long days = time.value() / (time.type() == KeyType.DATE ? 1 : KeyCodec.MICROS_PER_DAY);
    return days > 100_000_000 || days < -100_000_000;
  }

  private static Constant applyOperator(char operator, Typed left, Typed right) {
    boolean addsDays =
        left.type() == KeyType.DATE
            && (operator == '+' || operator == '-')
            && !isNearInfinity(left);
    if (!KeyTypes.isInteger(right.type()) || !(addsDays || KeyTypes.isInteger(left.type()))) {
      return OPAQUE;
    }
    try {
      return new Typed(
          left.type(),
          switch (operator) {
            case '+' -> Math.addExact(left.value(), right.value());
            case '-' -> Math.subtractExact(left.value(), right.value());
            case '*' -> Math.multiplyExact(left.value(), right.value());
            case '/' -> Math.divideExact(left.value(), right.value());
            default -> left.value() % right.value();
          });
    } catch (ArithmeticException overflowOrDivisionByZero) {
      return OPAQUE;
    }
  }
}
