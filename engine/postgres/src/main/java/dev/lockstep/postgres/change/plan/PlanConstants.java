package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Values that plain PostgreSQL would compute once for a whole statement, such as a default of
 * {@code now()}. Planning evaluates them; every shard then reads them from the plan. Not
 * thread-safe.
 */
public final class PlanConstants {
  private static final Set<String> TIME_FUNCTIONS =
      Set.of("now", "transaction_timestamp", "statement_timestamp");
  private static final Map<String, String> TYPES_BY_TIME_KEYWORD =
      Map.of(
          "current_timestamp",
          "timestamptz",
          "localtimestamp",
          "timestamp",
          "current_date",
          "date",
          "current_time",
          "timetz",
          "localtime",
          "time");

  private static final Set<String> ROLE_KEYWORDS =
      Set.of("current_user", "current_role", "session_user", "user");
  private static final String ROUTINES_KEY = "routines";

  private final Map<String, String> literals;
  private final boolean planning;
  private final @Nullable String timestamp;

  private PlanConstants(
      Map<String, String> literals, boolean planning, @Nullable String timestamp) {
    this.literals = literals;
    this.planning = planning;
    this.timestamp = timestamp;
  }

  /** Returns an instance that evaluates and records each constant. */
  public static PlanConstants createForPlanning() {
    return createForPlanning(null);
  }

  /** {@code timestamp} replaces the transaction's time, unless it is null. */
  static PlanConstants createForPlanning(@Nullable String timestamp) {
    return new PlanConstants(new HashMap<>(), true, timestamp);
  }

  /** Returns the constants that {@code plan} recorded. */
  public static PlanConstants readFromPlan(ChangePlan plan) {
    return new PlanConstants(plan.constants(), false, null);
  }

  /** Returns each constant as an SQL literal, by key. */
  public Map<String, String> getLiterals() {
    return Map.copyOf(literals);
  }

  /**
   * Returns the literal that existing rows receive in a new column with a default, or nothing if
   * the default is volatile and must be evaluated for each row.
   */
  Optional<String> resolveDefault(
      Connection connection, TableLayout layout, int statementIndex, ColumnDefinition column)
      throws SQLException {
    String key = getDefaultKey(statementIndex, column.name());
    String expression = requireNonNull(column.expression());
    if (planning
        && !ClientSearchPath.callWithPath(
            connection, layout, _ -> isVolatile(connection, layout, expression))) {
      String frozen =
          timestamp == null ? expression : freezeTime(connection, TokenRange.tokenize(expression));
      String literal =
          ClientSearchPath.callWithPath(
              connection,
              layout,
              _ ->
                  evaluateLiteral(
                      connection, column.buildAssignmentCast(freezeRole(layout, frozen))));
      ConstantRoundTrip.checkNullElements(connection, literal);
      literals.put(key, literal);
    }
    return findDefault(statementIndex, column.name());
  }

  /** Returns the literal that {@link #resolveDefault} has recorded. */
  public Optional<String> findDefault(int statementIndex, String columnName) {
    return Optional.ofNullable(literals.get(getDefaultKey(statementIndex, columnName)));
  }

  private static String getDefaultKey(int statementIndex, String columnName) {
    return ChangePlan.DEFAULT_PREFIX + statementIndex + ":" + columnName;
  }

  /**
   * Returns {@code expression} with each reference to the transaction's time replaced by a
   * constant. A plan of release 0.2.0 has none for a volatile default.
   */
  String freezeTime(Connection connection, TokenRange expression) throws SQLException {
    if (!planning && !literals.containsKey(ChangePlan.TIME_KEY)) {
      return expression.getText();
    }
    StringBuilder result = new StringBuilder();
    int copiedOffset = expression.getStartOffset();
    for (int index = 0; index < expression.size(); index++) {
      Token token = expression.get(index);
      boolean hasArguments = expression.get(index + 1).isSymbol("(");
      boolean inCatalog =
          expression.get(index - 1).isSymbol(".") && expression.get(index - 2).isWord("pg_catalog");
      boolean isFunction = token.isAnyWord(TIME_FUNCTIONS) && hasArguments;
      if ((isFunction || token.isAnyWord(TYPES_BY_TIME_KEYWORD.keySet()))
          && (inCatalog || !expression.isLabel(index))) {
        TokenRange call =
            expression.slice(
                inCatalog ? index - 2 : index,
                hasArguments ? expression.skipGroup(index + 1) : index + 1);
        String precision =
            hasArguments && !isFunction
                ? "(" + expression.getGroupContent(index + 1).getText() + ")"
                : "";
        result
            .append(expression.getSource(), copiedOffset, call.getStartOffset())
            .append(
                "(%s::timestamptz::%s%s)"
                    .formatted(
                        resolveTime(connection),
                        TYPES_BY_TIME_KEYWORD.getOrDefault(token.value(), "timestamptz"),
                        precision));
        copiedOffset = call.getEndOffset();
      }
    }
    return result
        .append(expression.getSource(), copiedOffset, expression.getEndOffset())
        .toString();
  }

  /** Replaces each reference to the current role: the agent runs the DDL of the operator. */
  static String freezeRole(TableLayout layout, String expression) {
    if (layout.sharesNamespace()) {
      return expression;
    }
    TokenRange tokens = TokenRange.tokenize(expression);
    StringBuilder result = new StringBuilder(expression);
    for (int index = tokens.size() - 1; index >= 0; index--) {
      Token token = tokens.get(index);
      if (token.isAnyWord(ROLE_KEYWORDS) && !tokens.isLabel(index)) {
        result.replace(token.start(), token.end(), "('operator'::pg_catalog.name)");
      }
    }
    return result.toString();
  }

  /** Returns the conditions that the functions of {@code expressions} are those of the planning. */
  List<String> resolveRoutineAssertions(Connection connection, List<String> expressions)
      throws SQLException {
    if (planning) {
      String assertion =
          UserRoutines.readRoutines(connection, String.join(", ", expressions)).buildAssertion();
      if (!assertion.isEmpty()) {
        literals.put(ROUTINES_KEY, assertion);
      }
    }
    return Stream.ofNullable(literals.get(ROUTINES_KEY)).toList();
  }

  boolean isPlanning() {
    return planning;
  }

  private String resolveTime(Connection connection) throws SQLException {
    if (planning) {
      literals.put(
          ChangePlan.TIME_KEY,
          evaluateLiteral(
              connection,
              timestamp == null ? "now()" : quoteLiteral(timestamp) + "::pg_catalog.timestamptz"));
    }
    return requireNonNull(literals.get(ChangePlan.TIME_KEY));
  }

  /** Lets PostgreSQL decide: it stores a missing value exactly when a default is not volatile. */
  private static boolean isVolatile(Connection connection, TableLayout layout, String expression)
      throws SQLException {
    String probe = layout.qualifyShadow("lockstep_volatility_probe");
    return VerbatimSql.queryOne(
        connection,
        """
        SAVEPOINT volatility_probe;
        CREATE TABLE %1$s ();
        ALTER TABLE %1$s ADD COLUMN probe integer DEFAULT pg_catalog.num_nulls(%2$s);
        SET LOCAL search_path = pg_catalog, pg_temp;
        SELECT NOT atthasmissing FROM pg_attribute WHERE attrelid = %3$s::regclass AND attnum = 1;
        ROLLBACK TO volatility_probe;
        RELEASE volatility_probe
        """
            .formatted(probe, expression, quoteLiteral(probe)),
        row -> row.getBoolean(1));
  }

  /** Evaluates {@code expression} under the client's settings, and then prints it exactly. */
  private static String evaluateLiteral(Connection connection, String expression)
      throws SQLException {
    return VerbatimSql.queryOne(
        connection,
        """
        SAVEPOINT exact_output;
        SELECT CASE WHEN pg_catalog.set_config('extra_float_digits', '3', true) IS NOT NULL
          THEN pg_catalog.format('%%L', value) END
        FROM (SELECT %s AS value OFFSET 0) constant;
        ROLLBACK TO exact_output;
        RELEASE exact_output
        """
            .formatted(expression),
        row -> row.getString(1));
  }
}
