package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ParsedQuery;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A call on a relation's OID or transaction id, which the relation's shard evaluates.
 *
 * @param oid the expression that identifies the relation in the client's query
 * @param expression the same call on the pg_class row {@code c}
 */
record RemoteCall(String oid, String expression, String resultType) {
  static final Set<String> OID_COLUMNS =
      Words.parseSet(
          "oid relid inhrelid attrelid indexrelid indrelid conrelid adrelid reltoastrelid");

  private static final Set<String> AGE_FUNCTIONS = Words.parseSet("age mxid_age");
  private static final Set<String> AGE_COLUMNS = Words.parseSet("relfrozenxid relminmxid");
  private static final Set<String> USER_KEYWORDS =
      Words.parseSet("current_user session_user current_role user");
  private static final Map<Pattern, String> RESULT_TYPES =
      Map.of(
          Pattern.compile(
                  "pg_(relation|table|indexes|total_relation)_size|pg_stat_get_(numscans|(xact_)?tuples_\\w+|\\w+_tuples|blocks_\\w+|\\w+_since_\\w+|(auto)?(vacuum|analyze)_count)"),
              "int8",
          Pattern.compile("pg_stat_get_last(scan|_\\w+_time)"), "timestamptz",
          Pattern.compile(
                  "has_(table|any_column|column)_privilege|row_security_active|pg_relation_is_publishable"),
              "bool",
          Pattern.compile("pg_relation_filenode"), "oid",
          Pattern.compile("pg_relation_filepath|obj_description|pg_get_partition_constraintdef"),
              "text");

  /** Returns the call whose name is the token at {@code index}, or null if it has another form. */
  static @Nullable RemoteCall parseCall(TokenRange tokens, int index) {
    if (!Expressions.isCall(tokens, index) || describesOtherCatalog(tokens, index)) {
      return null;
    } else if (tokens.get(index).isAnyWord(AGE_FUNCTIONS)) {
      return parseAge(tokens, index);
    }
    String resultType = findResultType(tokens.get(index).value());
    if (resultType == null) {
      return null;
    }
    List<TokenRange> arguments = tokens.getGroupContent(index + 1).splitAtCommas();
    List<TokenRange> variables =
        arguments.stream().filter(argument -> !isConstant(argument)).toList();
    if (variables.size() != 1
        || (resultType.equals("bool")
            && !containsOidColumn(
                arguments.get(getRelationIndex(tokens.get(index), arguments.size()))))) {
      return null;
    }
    return new RemoteCall(
        variables.getFirst().getText(),
        arguments.stream()
            .map(argument -> isConstant(argument) ? argument.getText() : "c.oid")
            .collect(
                Collectors.joining(", ", "pg_catalog." + tokens.get(index).value() + "(", ")")),
        resultType);
  }

  /**
   * Returns the distinct expressions that shards must evaluate.
   *
   * @throws SqlException 0A000 for a call that would be evaluated on the wrong shard
   */
  static List<String> findExpressions(StoredColumns columns) {
    TokenRange tokens = columns.query().tokens();
    Set<String> expressions = new TreeSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      Token name = tokens.get(index);
      RemoteCall call = parseCall(tokens, index);
      if (call != null) {
        expressions.add(call.expression());
      } else if (Expressions.isCall(tokens, index)
          && !describesOtherCatalog(tokens, index)
          && (name.isAnyWord(AGE_FUNCTIONS)
              ? AGE_COLUMNS.stream().anyMatch(column -> columns.readsColumn("pg_class", column))
              : findResultType(name.value()) != null
                  && containsOidColumn(tokens.getGroupContent(index + 1)))) {
        throw SqlException.createUnsupported(
            "this call of "
                + name.value()
                + " cannot be evaluated for the partitions of other shards",
            "Pass one column of pg_class and otherwise only constants, or select one partition by"
                + " relname.");
      }
    }
    return List.copyOf(expressions);
  }

  static boolean isRemoteFunction(String name) {
    return AGE_FUNCTIONS.contains(name) || findResultType(name) != null;
  }

  private static boolean describesOtherCatalog(TokenRange tokens, int index) {
    TokenRange arguments = tokens.getGroupContent(index + 1);
    return tokens.get(index).isWord("obj_description")
        && arguments.splitAtCommas().stream()
            .skip(1)
            .anyMatch(
                name ->
                    name.get(0).kind() == Token.Kind.STRING
                        && !name.get(0).value().equals("pg_class"));
  }

  /** Each shard has its own transaction counter. */
  private static @Nullable RemoteCall parseAge(TokenRange tokens, int index) {
    TokenRange argument = tokens.getGroupContent(index + 1);
    if (!argument.get(argument.size() - 1).isAnyWord(AGE_COLUMNS)) {
      return null;
    }
    return ParsedQuery.parseQuery(tokens).relations().stream()
        .filter(
            reference ->
                reference.name().name().equals("pg_class")
                    && reference.block().tokens().containsToken(tokens.get(index))
                    && Expressions.findColumnName(argument, reference.getExposedName()) != null)
        .min(Comparator.comparingInt(reference -> reference.block().tokens().size()))
        .map(
            reference ->
                new RemoteCall(
                    Sql.quoteIdentifier(reference.getExposedName()) + ".oid",
                    "pg_catalog.%s(c.%s)"
                        .formatted(
                            tokens.get(index).value(), argument.get(argument.size() - 1).value()),
                    "int4"))
        .orElse(null);
  }

  private static @Nullable String findResultType(String name) {
    return RESULT_TYPES.entrySet().stream()
        .filter(entry -> entry.getKey().matcher(name).matches())
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** A privilege function can have a role before the relation. */
  private static int getRelationIndex(Token name, int argumentCount) {
    return Math.max(0, argumentCount - (name.isWord("has_column_privilege") ? 3 : 2));
  }

  private static boolean isConstant(TokenRange argument) {
    return (argument.size() == 1
            || (argument.size() == 3
                && argument.get(1).isSymbol("::")
                && (argument.get(2).isWord("name") || argument.get(2).isWord("text"))))
        && (argument.get(0).kind() == Token.Kind.STRING
            || argument.get(0).isAnyWord(USER_KEYWORDS));
  }

  private static boolean containsOidColumn(TokenRange tokens) {
    return tokens.containsIndex(index -> tokens.get(index).isAnyWord(OID_COLUMNS));
  }
}
