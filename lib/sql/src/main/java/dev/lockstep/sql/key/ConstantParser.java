package dev.lockstep.sql.key;

import dev.lockstep.core.model.KeyType;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts the expressions that read only parameters and session settings to {@link Constant}. */
final class ConstantParser {
  /** Bounds the depth of a {@link Constant}. */
  private static final int MAX_TOKEN_COUNT = 200;

  private static final Constant OPAQUE = new Constant.Opaque();
  private static final Constant ZERO = new Constant.Typed(KeyType.INTEGER, 0);
  private static final Set<String> ARITHMETIC_OPERATORS = Words.parseSet("+ - * / %");

  private ConstantParser() {}

  /** Returns null if {@code expression} is not a constant. */
  static @Nullable Constant parseConstant(Node expression) {
    return expression.getTokens().size() > MAX_TOKEN_COUNT
            || expression.containsNode(node -> !isConstantNode(node))
        ? null
        : convertNode(expression);
  }

  private static boolean isConstantNode(Node node) {
    return switch (node.getKind()) {
      case NUMBER, NULL, PARAMETER, INFIX, PREFIX, CAST, OTHER -> true;
      case STRING -> !RelativeTime.containsKeyword(Expressions.getValue(node));
      // The values of regclass and its relatives differ between shards.
      case TYPE -> Expressions.isBuiltInType(node) && !node.getName().startsWith("reg");
      case CALL, KEYWORD_CALL ->
          Calls.getDependency(node) == Calls.Dependency.NONE
              && !Calls.isAggregate(node)
              && !Calls.returnsSet(node);
      default -> false;
    };
  }

  private static Constant convertNode(Node node) {
    return switch (node.getKind()) {
      case NULL -> new Constant.Null();
      case STRING -> new Constant.Untyped(Expressions.getValue(node));
      case NUMBER -> convertNumber(Expressions.getValue(node));
      case PARAMETER ->
          new Constant.Placeholder(ParameterMapper.parseNumber(node.getTokens().get(0)));
      case CAST -> convertCast(node.getChild(0), node.getChild(1));
      case INFIX, PREFIX ->
          ARITHMETIC_OPERATORS.containsAll(node.getNames()) ? convertArithmetic(node) : OPAQUE;
      default -> OPAQUE;
    };
  }

  private static Constant convertNumber(String text) {
    OptionalLong value = KeyCodec.decodeText(KeyType.BIGINT, text, "");
    return value.isPresent() ? new Constant.Typed(KeyType.BIGINT, value.getAsLong()) : OPAQUE;
  }

  private static Constant convertCast(Node operand, Node type) {
    KeyType keyType = KeyTypes.findByName(type.getName());
    return keyType == null || !type.getChildren().isEmpty()
        ? OPAQUE
        : new Constant.Cast(convertNode(operand), keyType);
  }

  private static Constant convertArithmetic(Node node) {
    Constant value = convertNode(node.getChild(0));
    for (int index = 0; index < node.getNames().size(); index++) {
      char operator = node.getNames().get(index).charAt(0);
      value =
          node.hasKind(NodeKind.PREFIX)
              ? new Constant.Arithmetic(operator, ZERO, value)
              : new Constant.Arithmetic(operator, value, convertNode(node.getChild(index + 1)));
    }
    return value;
  }
}
