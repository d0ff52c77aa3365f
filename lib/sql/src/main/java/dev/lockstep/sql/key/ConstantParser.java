package dev.lockstep.sql.key;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.Token.Kind;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Words;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes {@link Constant} expressions. The grammar has only operators that bind more tightly
 * than a comparison, so in {@code key = constant} the whole constant is the right operand. Each
 * method returns null if its input is not a constant.
 */
final class ConstantParser {
  /** Bounds the depth of the expression tree. */
  private static final int MAX_TOKEN_COUNT = 200;

  private static final Constant OPAQUE = new Constant.Opaque();

  private static final Set<String> OTHER_TYPES =
      Words.parseSet("interval time timetz text varchar numeric decimal float4 float8 real");
  private static final Set<String> INTERVAL_FIELDS =
      Words.parseSet("year month day hour minute second to");
  private static final Set<String> DETERMINISTIC_FUNCTIONS =
      Words.parseSet(
          """
          abs ceil coalesce date date_bin date_trunc floor greatest least make_date make_interval
          make_timestamp make_timestamptz mod round timezone to_date to_timestamp trunc
          """);

  private final TokenCursor cursor;

  private ConstantParser(TokenRange tokens) {
    this.cursor = new TokenCursor(tokens);
  }

  static @Nullable Constant parseConstant(TokenRange tokens) {
    if (tokens.size() > MAX_TOKEN_COUNT) {
      return null;
    }
    ConstantParser parser = new ConstantParser(tokens);
    Constant constant = parser.parseOperations("+-");
    return parser.cursor.isAtEnd() ? constant : null;
  }

  private @Nullable Constant parseOperations(String operators) {
    boolean additive = operators.equals("+-");
    Constant left = additive ? parseOperations("*/%") : parseUnary();
    while (left != null && isOperator(cursor.peekToken(), operators)) {
      char operator = cursor.readToken().value().charAt(0);
      Constant right = additive ? parseOperations("*/%") : parseUnary();
      left = right == null ? null : new Constant.Arithmetic(operator, left, right);
    }
    return left;
  }

  private static boolean isOperator(Token token, String operators) {
    return token.kind() == Kind.SYMBOL
        && token.value().length() == 1
        && operators.contains(token.value());
  }

  private @Nullable Constant parseUnary() {
    if (isOperator(cursor.peekToken(), "+-")) {
      char sign = cursor.readToken().value().charAt(0);
      Constant operand = parseUnary();
      Constant zero = new Constant.Typed(KeyType.INTEGER, 0);
      return operand == null ? null : new Constant.Arithmetic(sign, zero, operand);
    }
    Constant value = parsePrimary();
    while (value != null && cursor.acceptSymbol("::")) {
      value = parseCastType(value);
    }
    if (value != null && cursor.acceptWords("at", "time", "zone")) {
      return parseUnary() == null ? null : OPAQUE;
    }
    return value;
  }

  private @Nullable Constant parsePrimary() {
    Token token = cursor.peekToken();
    return switch (token.kind()) {
      case STRING -> parseString();
      case NUMBER -> parseNumber(cursor.readToken().value());
      case PARAMETER -> new Constant.Placeholder(ParameterMapper.parseNumber(cursor.readToken()));
      case SYMBOL -> token.isSymbol("(") ? parseConstant(cursor.readGroup()) : null;
      case WORD -> parseWord();
      case QUOTED_IDENTIFIER, TYPED_STRING, END -> null;
    };
  }

  private @Nullable Constant parseString() {
    String text = cursor.readToken().value();
    return RelativeTime.containsKeyword(text) ? null : new Constant.Untyped(text);
  }

  private static Constant parseNumber(String text) {
    OptionalLong value = KeyCodec.decodeText(KeyType.BIGINT, text, "");
    return value.isPresent() ? new Constant.Typed(KeyType.BIGINT, value.getAsLong()) : OPAQUE;
  }

  private @Nullable Constant parseWord() {
    boolean isCall = cursor.getRemainder().get(1).isSymbol("(");
    if (cursor.acceptWords("null")) {
      return new Constant.Null();
    } else if (isCall && cursor.acceptWords("cast")) {
      ConstantParser content = new ConstantParser(cursor.readGroup());
      Constant operand = content.parseOperations("+-");
      Constant cast =
          operand != null && content.cursor.acceptWords("as")
              ? content.parseCastType(operand)
              : null;
      return content.cursor.isAtEnd() ? cast : null;
    } else if (isCall && cursor.peekToken().isAnyWord(DETERMINISTIC_FUNCTIONS)) {
      cursor.readToken();
      return cursor.readGroup().splitAtCommas().stream().allMatch(ConstantParser::isArgument)
          ? OPAQUE
          : null;
    }
    return parseTypedLiteral();
  }

  private static boolean isArgument(TokenRange argument) {
    return parseConstant(argument.sliceFrom(argument.get(1).isSymbol("=>") ? 2 : 0)) != null;
  }

  /** Parses {@code type 'text'}. */
  private @Nullable Constant parseTypedLiteral() {
    boolean isInterval = cursor.peekToken().isWord("interval");
    Constant target = parseCastType(OPAQUE);
    Constant text =
        target != null && cursor.peekToken().kind() == Kind.STRING ? parseString() : null;
    if (text == null) {
      return null;
    }
    while (isInterval && cursor.peekToken().isAnyWord(INTERVAL_FIELDS)) {
      cursor.readToken();
    }
    return target instanceof Constant.Cast cast ? new Constant.Cast(text, cast.type()) : OPAQUE;
  }

  private @Nullable Constant parseCastType(Constant operand) {
    if ((cursor.acceptWords("pg_catalog") && !cursor.acceptSymbol("."))
        || cursor.peekToken().kind() != Kind.WORD) {
      return null;
    }
    String name = cursor.readToken().value();
    boolean hasPrecision = cursor.peekToken().isSymbol("(");
    if (hasPrecision) {
      cursor.readGroup();
    }
    cursor.acceptWords("without", "time", "zone");
    KeyType type =
        KeyTypes.findByName(cursor.acceptWords("with", "time", "zone") ? name + "tz" : name);
    if (type == null) {
      return OTHER_TYPES.contains(name) ? OPAQUE : null;
    }
    return hasPrecision ? OPAQUE : new Constant.Cast(operand, type);
  }
}
