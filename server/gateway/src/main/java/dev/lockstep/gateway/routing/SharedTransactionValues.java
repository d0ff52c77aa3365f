package dev.lockstep.gateway.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Words;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a write cannot observe the two values that the writes of a batch share. It must not
 * read the transaction id at all. It may store or return the transaction's start time, but that
 * time must not reach a <em>compared</em> expression: a condition, an arbiter index of ON CONFLICT,
 * or a computation with a stored value. Constraints need no proof, because a write that fails in a
 * batch is repeated at the start of a new transaction.
 */
final class SharedTransactionValues {
  private static final Set<String> SYSTEM_COLUMNS = Words.parseSet("xmin xmax cmin cmax");
  private static final Set<String> CLOCK_FUNCTIONS =
      Words.parseSet(
          """
          now transaction_timestamp statement_timestamp current_timestamp localtimestamp
          current_time localtime
          """);

  /** Functions of column defaults whose results do not depend on the transaction. */
  private static final Set<String> DEFAULT_FUNCTIONS =
      Words.parseSet("nextval timezone uuidv4 uuidv7 uuid_generate_v4");

  /** A unique index, or one whose access method is used for exclusion constraints. */
  private static final Pattern ARBITER_INDEX =
      Pattern.compile("^CREATE UNIQUE | USING (gist|spgist|hash) ");

  private static final Pattern NOW_INPUT =
      Pattern.compile("(?<![a-z])now(?![a-z])", Pattern.CASE_INSENSITIVE);

  private final TokenRange statement;
  private final Table table;
  private final List<TokenRange> comparedExpressions = new ArrayList<>();
  private final List<TokenRange> evaluatedDefaults = new ArrayList<>();

  SharedTransactionValues(TokenRange statement, Table table) {
    this.statement = statement;
    this.table = table;
    if (containsDefault(statement)) {
      table.schema().columns().forEach(this::addDefault);
    }
  }

  /** Adds an UPDATE, a DELETE or an ON CONFLICT clause. */
  void addModification(TokenRange clause) {
    TokenRange body = clause.slice(0, clause.findKeywords("returning"));
    int whereIndex = body.findKeywords("where");
    comparedExpressions.add(body.sliceFrom(whereIndex));
    for (TokenRange item : body.slice(body.findKeywords("set") + 1, whereIndex).splitAtCommas()) {
      TokenRange value = item.get(1).isSymbol("=") ? item.sliceFrom(2) : item;
      if (value.containsIndex(index -> readsStoredValue(value, index))) {
        comparedExpressions.add(value);
      }
    }
  }

  private boolean readsStoredValue(TokenRange value, int index) {
    String name = value.get(index).value();
    // The words before SET include the table's name and alias, which denote the whole row.
    TokenRange target = statement.slice(1, statement.findKeywords("set"));
    return value.get(index).isIdentifier()
        && !(value.get(index - 1).isSymbol(".") && value.get(index - 2).isWord("excluded"))
        && (table.schema().columns().stream().anyMatch(column -> column.name().equals(name))
            || target.findTopLevel(other -> target.get(other).value().equals(name))
                < target.size());
  }

  /** Adds a row of an INSERT without ON CONFLICT. */
  void addInsertedRow(Map<String, TokenRange> values) {
    table.schema().columns().stream()
        .filter(column -> !values.containsKey(column.name()))
        .forEach(this::addDefault);
  }

  void addUpsert(Map<String, TokenRange> values, TokenRange conflictClause) {
    addInsertedRow(values);
    addModification(conflictClause);
    boolean comparesWholeRow =
        comparedExpressions.stream().anyMatch(SharedTransactionValues::readsWholeExcludedRow);
    Set<String> comparedNames = findComparedNames();
    for (TableSchema.Column column : table.schema().columns()) {
      if (comparesWholeRow || comparedNames.contains(column.name())) {
        TokenRange value = values.get(column.name());
        comparedExpressions.add(
            value == null || containsDefault(value) ? tokenizeDefault(column) : value);
      }
    }
  }

  private static boolean readsWholeExcludedRow(TokenRange tokens) {
    return tokens.containsIndex(
        index ->
            tokens.get(index).value().equals("excluded")
                && !(tokens.get(index + 1).isSymbol(".") && tokens.get(index + 2).isIdentifier()));
  }

  private Set<String> findComparedNames() {
    List<TokenRange> expressions = new ArrayList<>(comparedExpressions);
    table.schema().indexes().stream()
        .map(TableSchema.Index::definition)
        .filter(ARBITER_INDEX.asPredicate())
        .forEach(definition -> expressions.add(TokenRange.tokenize(definition)));
    Set<String> names = new HashSet<>();
    expressions.forEach(tokens -> tokens.asList().forEach(token -> names.add(token.value())));
    for (TableSchema.Column column : table.schema().columns()) {
      if (column.generated() && names.contains(column.name())) {
        tokenizeDefault(column).asList().forEach(token -> names.add(token.value()));
      }
    }
    return names;
  }

  private void addDefault(TableSchema.Column column) {
    if (!column.generated()) {
      evaluatedDefaults.add(tokenizeDefault(column));
    }
  }

  private static TokenRange tokenizeDefault(TableSchema.Column column) {
    String expression = column.defaultExpression();
    return TokenRange.tokenize(expression == null ? "" : expression);
  }

  private static boolean containsDefault(TokenRange tokens) {
    return tokens.containsIndex(index -> tokens.get(index).isWord("default"));
  }

  /**
   * Returns the zero-based indexes of the parameters that must not satisfy {@link #mayReadClock},
   * or null if the write can observe a shared value with any parameters.
   */
  @Nullable List<Integer> findComparedParameters() {
    List<Token> compared =
        comparedExpressions.stream().flatMap(tokens -> tokens.asList().stream()).toList();
    if (compared.stream().anyMatch(SharedTransactionValues::isClockToken)
        || evaluatedDefaults.stream().anyMatch(SharedTransactionValues::callsUnknownFunction)
        || statement.asList().stream()
            .anyMatch(token -> token.isIdentifier() && SYSTEM_COLUMNS.contains(token.value()))) {
      return null;
    }
    return compared.stream()
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .map(token -> ParameterMapper.parseNumber(token) - 1)
        .distinct()
        .toList();
  }

  private static boolean callsUnknownFunction(TokenRange tokens) {
    return tokens.containsIndex(
        index ->
            StatementTraits.isUnknownCall(tokens, index)
                && !tokens.get(index).isAnyWord(DEFAULT_FUNCTIONS)
                && !tokens.get(index).isAnyWord(CLOCK_FUNCTIONS));
  }

  private static boolean isClockToken(Token token) {
    return token.isIdentifier()
        ? CLOCK_FUNCTIONS.contains(token.value())
        : NOW_INPUT.matcher(token.value()).find();
  }

  /** Returns whether PostgreSQL could read {@code parameter} as the timestamp input "now". */
  static boolean mayReadClock(Parameter parameter) {
    byte[] value = parameter.value();
    if (value != null) {
      for (byte character : value) {
        if (character == 'w' || character == 'W') {
          return NOW_INPUT.matcher(new String(value, UTF_8)).find();
        }
      }
    }
    return false;
  }
}
