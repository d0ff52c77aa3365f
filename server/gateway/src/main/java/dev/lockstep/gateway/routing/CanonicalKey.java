package dev.lockstep.gateway.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Proves that every other canonical spelling of a row's key has the same {@link BatchKey} hash. */
record CanonicalKey(List<Operand> operands) {
  /** {@code textForm} matches the canonical texts of the column's type. */
  record Operand(Token token, Pattern textForm) {}

  private static final Pattern INTEGER_FORM = Pattern.compile("-?[0-9]+");
  private static final Pattern UUID_FORM = Pattern.compile("[-0-9a-fA-F]+");

  /**
   * A nondeterministic collation can ignore accents; the hash ignores only case and punctuation.
   */
  private static final Pattern TEXT_FORM = Pattern.compile("\\p{ASCII}*");

  private static final Pattern EXACT_CAST =
      Pattern.compile("(small|big)?int(eger|[248])?|uuid|text|varchar");

  /** The OIDs of int8, int2, int4 and uuid. */
  private static final Set<Integer> BINARY_TYPE_OIDS = Set.of(20, 21, 23, 2950);

  /**
   * Returns null unless each of {@code columns} has a plain constant or parameter in {@code
   * values}.
   */
  static @Nullable CanonicalKey analyzeKey(
      List<String> columns, Map<String, Node> values, TableSchema schema) {
    List<Operand> operands = new ArrayList<>();
    for (TableSchema.Column column : schema.columns()) {
      Node value = columns.contains(column.name()) ? values.get(column.name()) : null;
      if (value == null) {
        continue;
      }
      TokenRange tokens = value.getTokens().stripParentheses();
      tokens = tokens.sliceFrom(tokens.get(0).isSymbol("-") ? 1 : 0);
      boolean hasExactCast =
          tokens.size() == 3
              && tokens.get(1).isSymbol("::")
              && EXACT_CAST.matcher(tokens.get(2).value()).matches();
      Pattern form =
          switch (column.type().replaceFirst("\\(.*", "")) {
            case "smallint", "integer", "bigint" -> INTEGER_FORM;
            case "uuid" -> UUID_FORM;
            case "text", "character varying", "character" -> TEXT_FORM;
            default -> null;
          };
      if (form == null || tokens.get(0).isIdentifier() || (tokens.size() > 1 && !hasExactCast)) {
        return null;
      }
      operands.add(new Operand(tokens.get(0), form));
    }
    return new CanonicalKey(operands);
  }

  boolean acceptsParameters(List<Parameter> parameters) {
    return operands.stream().allMatch(operand -> isCanonical(operand, parameters));
  }

  private static boolean isCanonical(Operand operand, List<Parameter> parameters) {
    if (operand.token().kind() != Token.Kind.PARAMETER) {
      return operand.textForm().matcher(operand.token().value()).matches();
    }
    Parameter parameter = parameters.get(ParameterMapper.parseNumber(operand.token()) - 1);
    byte[] value = parameter.value();
    if (value == null) {
      return true;
    } else if (parameter.binary() && !BatchKey.TEXT_TYPE_OIDS.contains(parameter.typeOid())) {
      return !operand.textForm().equals(TEXT_FORM)
          && (parameter.typeOid() == 0 || BINARY_TYPE_OIDS.contains(parameter.typeOid()));
    }
    return operand.textForm().matcher(new String(value, UTF_8)).matches();
  }
}
