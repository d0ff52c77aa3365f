package dev.lockstep.gateway.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.wire.link.Access;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the existing row of a write that can share a transaction with other clients' writes.
 * Only a write of bounded cost qualifies: an INSERT of a VALUES list, or an UPDATE, DELETE or
 * upsert of one row by a unique key. Two hashes for one row cost a lock wait, never a wrong result.
 *
 * @param operands the constants and placeholders that give the key's values
 */
public record BatchKey(List<Token> operands) {
  private static final Set<Token.Kind> OPERAND_KINDS =
      Set.of(Token.Kind.PARAMETER, Token.Kind.NUMBER, Token.Kind.STRING);
  private static final int HASH_MULTIPLIER = 0x9e3779b1;
  private static final int UUID_BYTES = 16;

  /** Returns null if the statement needs a transaction of its own. */
  static @Nullable BatchKey analyzeWrite(TokenRange tokens, Access access, List<Table> tables) {
    if (access == Access.READ || tables.size() != 1 || Expressions.containsSubquery(tokens)) {
      return null;
    }
    Table table = tables.getFirst();
    if (tokens.get(0).isWord("insert")) {
      InsertStatement insert = InsertStatement.parseInsert(tokens);
      BatchKey noKey = new BatchKey(List.of());
      if (access == Access.APPEND) {
        return insert.rows().isEmpty() ? null : noKey;
      }
      return insert.rows().size() == 1
          ? findUniqueKey(table, readInsertedValues(insert, table)).orElse(noKey)
          : null;
    }
    boolean modifiesOneTable =
        (tokens.get(0).isWord("update") && !tokens.containsKeywords("from"))
            || (tokens.get(0).isWord("delete") && !tokens.containsKeywords("using"));
    return modifiesOneTable ? findUniqueKey(table, readEqualities(tokens)).orElse(null) : null;
  }

  private static Map<String, TokenRange> readInsertedValues(InsertStatement insert, Table table) {
    List<String> columns =
        insert.columns().isEmpty()
            ? table.schema().columns().stream().map(TableSchema.Column::name).toList()
            : readColumnNames(insert.columns());
    List<TokenRange> row = insert.rows().getFirst();
    Map<String, TokenRange> values = new HashMap<>();
    for (int index = 0; index < Math.min(columns.size(), row.size()); index++) {
      values.put(columns.get(index), row.get(index));
    }
    return values;
  }

  /** Returns the conjuncts of the WHERE clause that have the form {@code column = value}. */
  private static Map<String, TokenRange> readEqualities(TokenRange tokens) {
    TokenRange condition =
        tokens.slice(tokens.findKeywords("where") + 1, tokens.findKeywords("returning"));
    Map<String, TokenRange> values = new HashMap<>();
    for (TokenRange conjunct : Expressions.splitConjuncts(condition.stripParentheses())) {
      TokenRange equality = conjunct.stripParentheses();
      int columnIndex = 0;
      while (equality.get(columnIndex + 1).isSymbol(".")) {
        columnIndex += 2;
      }
      if (equality.get(columnIndex).isIdentifier()
          && equality.get(columnIndex + 1).isSymbol("=")
          && !equality.get(columnIndex + 2).isAnyWord(Set.of("any", "some"))) {
        values.put(equality.get(columnIndex).value(), equality.sliceFrom(columnIndex + 2));
      }
    }
    return values;
  }

  private static Optional<BatchKey> findUniqueKey(Table table, Map<String, TokenRange> values) {
    return table.schema().indexes().stream()
        .filter(index -> index.definition().startsWith("CREATE UNIQUE"))
        .map(index -> TokenRange.tokenize(index.definition()))
        .map(
            tokens ->
                tokens.getGroupContent(
                    tokens.findTopLevel(index -> tokens.get(index).isSymbol("("))))
        .map(BatchKey::readColumnNames)
        .filter(values.keySet()::containsAll)
        .findFirst()
        .map(columns -> collectOperands(columns, table.keyColumn(), values));
  }

  /** Omits the partition key if it can, because a date has many representations. */
  private static BatchKey collectOperands(
      List<String> columns, String partitionKey, Map<String, TokenRange> values) {
    return new BatchKey(
        columns.stream()
            .filter(column -> columns.size() == 1 || !column.equals(partitionKey))
            .flatMap(column -> requireNonNull(values.get(column)).asList().stream())
            .filter(token -> OPERAND_KINDS.contains(token.kind()))
            .toList());
  }

  private static List<String> readColumnNames(TokenRange list) {
    return list.splitAtCommas().stream().map(item -> item.get(0).value()).toList();
  }

  /**
   * Returns a hash that is equal for a constant and for a text or binary parameter of its value.
   */
  public int computeHash(List<Parameter> parameters) {
    int hash = 0;
    for (Token operand : operands) {
      String text =
          operand.kind() == Token.Kind.PARAMETER
              ? formatParameter(parameters.get(ParameterMapper.parseNumber(operand) - 1))
              : operand.value();
      // The sign of a constant is a separate token.
      hash = (hash + text.replace("-", "").hashCode()) * HASH_MULTIPLIER;
    }
    return hash >>> Byte.SIZE;
  }

  private static String formatParameter(Parameter parameter) {
    byte[] value = parameter.value();
    if (value == null || value.length == 0) {
      return "";
    } else if (parameter.binary() && value.length <= Long.BYTES) {
      return Long.toString(new BigInteger(value).longValue());
    } else if (parameter.binary() && value.length == UUID_BYTES) {
      return HexFormat.of().formatHex(value);
    }
    return new String(value, UTF_8);
  }
}
