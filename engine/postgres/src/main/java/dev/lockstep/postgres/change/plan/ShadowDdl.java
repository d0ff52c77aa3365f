package dev.lockstep.postgres.change.plan;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.RowPipeline.Kind;
import dev.lockstep.postgres.change.plan.RowPipeline.Term;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs a change's statements on the empty shadow, and derives their effect on rows from the catalog
 * before and after each. Only USING expressions, which the catalog does not retain, come from the
 * statement text. An instance is used once, by one thread.
 */
public final class ShadowDdl {
  /**
   * The effect of a change.
   *
   * @param swapStatements drop the columns that exist only to validate intermediate schemas, and
   *     alter sequences
   * @param newNames the relation names that the statements used, even temporarily
   */
  public record Result(RowMapping mapping, List<String> swapStatements, Set<String> newNames) {}

  private static final String QUERY_VOLATILE_FUNCTION =
      "SELECT EXISTS (SELECT FROM pg_proc WHERE proname = ANY (?::name[]) AND provolatile = 'v')";

  private static final String QUERY_COMPOSITE_RELATION =
      """
      WITH RECURSIVE chain(type) AS (
        SELECT ?::regtype::oid UNION SELECT typbasetype FROM chain JOIN pg_type ON oid = type)
      SELECT typrelid::regclass::text FROM chain JOIN pg_type ON oid = type WHERE typrelid <> 0
      """;

  private static final String QUERY_DEFAULTS_OF_SEQUENCE =
      """
      SELECT attname FROM pg_attrdef a JOIN pg_depend ON (classid, objid) = (a.tableoid, a.oid)
      JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
      WHERE adrelid = ?::regclass AND refclassid = 'pg_class'::regclass AND refobjid = to_regclass(?)
      """;

  private final Connection connection;
  private final TableLayout layout;
  private final PlanConstants constants;
  private final RowPipeline pipeline;
  private final IntermediateSchemas intermediateSchemas;

  /** The numbers of the columns that the statements add, convert or recompute. */
  private final Set<Integer> computedNumbers = new HashSet<>();

  /** The expressions that compute them for each row. */
  private final List<String> expressions = new ArrayList<>();

  private ShadowDdl(Connection connection, TableLayout layout, PlanConstants constants) {
    this.connection = connection;
    this.layout = layout;
    this.constants = constants;
    this.pipeline = new RowPipeline(layout.tableName());
    this.intermediateSchemas =
        new IntermediateSchemas(connection, layout.getShadowTable(), pipeline);
  }

  /**
   * Applies {@code statements} to the shadow of {@code layout}, inside the caller's transaction.
   */
  public static Result applyStatements(
      Connection connection,
      TableLayout layout,
      List<DdlStatement> statements,
      PlanConstants constants,
      ReservedNames reservedNames)
      throws SQLException {
    ReservedNames placeholders = reservedNames.findMissing(connection, layout.shadowNamespace());
    VerbatimSql.executeAll(
        connection, placeholders.buildCreateStatements(layout.shadowNamespace()));
    Result result = new ShadowDdl(connection, layout, constants).deriveResult(statements);
    VerbatimSql.executeAll(connection, placeholders.buildDropStatements(layout.shadowNamespace()));
    RowTrigger.disableShadowTriggers(connection, layout);
    return result;
  }

  private Result deriveResult(List<DdlStatement> statements) throws SQLException {
    List<ColumnDefinition> source = readColumns();
    // A trigger's row has no values for virtual columns.
    addGeneratedStage(source, ColumnDefinition::isVirtual);
    intermediateSchemas.recordSchema(source);
    Set<String> initialNames =
        ReservedNames.readRelationNames(connection, layout.shadowNamespace());
    Set<String> currentNames = initialNames;
    Set<String> newNames = new HashSet<>();
    List<ColumnDefinition> current = source;
    for (int index = 0; index < statements.size(); index++) {
      DdlStatement statement = statements.get(index);
      Set<String> droppedNames = new HashSet<>(currentNames);
      if (statement.kind() == DdlStatement.Kind.ALTER_TABLE) {
        current = applyAlterTable(statement, index, current);
      } else {

        executeDdl(statement.redirectTo(layout.shadowNamespace()));
      }
      if (constants.isPlanning()) {
        ConstantRoundTrip.checkDefinitions(connection, layout.getShadowTable());
      }
      currentNames = ReservedNames.readRelationNames(connection, layout.shadowNamespace());
      if (statement.kind() != DdlStatement.Kind.ALTER_INDEX) {
        droppedNames.removeAll(currentNames);
        checkSequencesUnused(statement, droppedNames);
      }
      intermediateSchemas.recordSchema(current);
      newNames.addAll(currentNames);
    }
    newNames.removeAll(initialNames);
    List<String> swapStatements =
        intermediateSchemas.addAuxiliaryColumns(getPartitionKey(source, current)).stream()
            .map(
                column ->
                    "ALTER TABLE "
                        + layout.getShadowTable()
                        + " DROP "
                        + Sql.quoteIdentifier(column))
            .toList();
    // The shadow has only a placeholder for a serial column's sequence until the swap.
    Set<String> finalNames = ReservedNames.readRelationNames(connection, layout.shadowNamespace());
    Stream<String> sequenceStatements =
        statements.stream()
            .filter(
                statement ->
                    statement.kind() == DdlStatement.Kind.ALTER_SEQUENCE
                        && finalNames.contains(statement.targets().getFirst().name()))
            .map(statement -> statement.redirectTo(layout.shadowNamespace()) + "\n");
    List<ColumnDefinition> target = readColumns();
    return new Result(
        RowMapping.deriveMapping(
            source,
            target,
            pipeline,
            constants.resolveRoutineAssertions(connection, expressions),
            buildStoredValueAssertions(source, target)),
        Stream.concat(swapStatements.stream(), sequenceStatements).toList(),
        newNames);
  }

  /** PostgreSQL keeps the values of an unaltered generated column, but the shadow computes them. */
  private List<String> buildStoredValueAssertions(
      List<ColumnDefinition> source, List<ColumnDefinition> target) {
    Set<Integer> numbers =
        target.stream()
            .filter(column -> column.isGenerated() && !column.isVirtual())
            .map(ColumnDefinition::number)
            .filter(number -> !computedNumbers.contains(number))
            .collect(Collectors.toSet());
    return source.stream()
        .filter(column -> numbers.contains(column.number()))
        .map(ColumnDefinition::buildStoredValueAssertion)
        .toList();
  }

  /**
   * The defaults of the shadow use the live sequences, so PostgreSQL does not check this.
   *
   * @param droppedNames the relations that {@code statement} has removed from the shadow
   */
  private void checkSequencesUnused(DdlStatement statement, Set<String> droppedNames)
      throws SQLException {
    boolean cascades =
        statement.actions().stream()
            .anyMatch(action -> action.tokens().containsKeywords("cascade"));
    for (String name : droppedNames) {
      for (String column :
          Jdbc.queryList(
              connection,
              QUERY_DEFAULTS_OF_SEQUENCE,
              row -> row.getString(1),
              layout.getShadowTable(),
              layout.qualifyLive(name))) {
        if (!cascades) {
          throw new SQLException(
              "cannot drop sequence %s because a default depends on it: that of column %s"
                  .formatted(name, column),
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
        }
        executeDdl(
            "ALTER TABLE %s ALTER %s DROP DEFAULT"
                .formatted(layout.getShadowTable(), Sql.quoteIdentifier(column)));
      }
    }
  }

  private void executeDdl(String sql) throws SQLException {
    ClientSearchPath.executeScript(connection, layout, sql);
  }

  private static String getPartitionKey(
      List<ColumnDefinition> source, List<ColumnDefinition> current) throws SQLException {
    List<String> partitionKey =
        ColumnDefinition.selectNames(source, ColumnDefinition::partitionKey);
    if (!partitionKey.equals(
        ColumnDefinition.selectNames(current, ColumnDefinition::partitionKey))) {
      throw SqlFailures.createRefusal(
          "partition key column %s cannot be renamed: statements are routed by it"
              .formatted(Sql.joinIdentifiers(partitionKey)));
    }
    return partitionKey.getFirst();
  }

  private List<ColumnDefinition> applyAlterTable(
      DdlStatement statement, int statementIndex, List<ColumnDefinition> before)
      throws SQLException {
    // Existing rows receive the default of ADD COLUMN, not that of a SET DEFAULT in the same
    // statement. PostgreSQL runs the latter in a later pass, so it can be a separate statement.
    List<AlterAction> defaultActions =
        statement.actions().stream().filter(AlterAction.ChangeDefault.class::isInstance).toList();
    List<AlterAction> rowActions =
        statement.actions().stream()
            .filter(action -> !(action instanceof AlterAction.ChangeDefault))
            .toList();
    boolean isSplit = !defaultActions.isEmpty() && !rowActions.isEmpty();
    if (isSplit) {
      // Of several invalid actions, the original statement decides which is reported.
      executeDdl(
          "SAVEPOINT unsplit; %s\n; ROLLBACK TO unsplit; RELEASE unsplit"
              .formatted(EmptyTableDdl.buildScript(statement, layout.shadowNamespace())));
    }
    executeDdl(
        isSplit
            ? buildAlterTable(rowActions)
            : EmptyTableDdl.buildScript(statement, layout.shadowNamespace()));
    if (isSplit && constants.isPlanning()) {
      ConstantRoundTrip.checkDefinitions(connection, layout.getShadowTable());
    }
    List<ColumnDefinition> after = readColumns();

    boolean isRename =
        rowActions.stream().anyMatch(action -> action.tokens().matchesWords(0, "rename"));
    Map<String, Term> terms = new HashMap<>();
    Set<Integer> numbers = new HashSet<>();
    for (ColumnDefinition column : after) {
      Optional<ColumnDefinition> previous =
          before.stream().filter(candidate -> candidate.number() == column.number()).findFirst();
      if (previous.isEmpty()) {
        terms.put(column.name(), buildInitialValue(column, statementIndex));
        numbers.add(column.number());
      } else if (!previous.get().name().equals(column.name())) {
        terms.put(column.name(), Term.ofColumn(previous.get().name()));
      }
      for (AlterAction action : rowActions) {
        if (action instanceof AlterAction.ChangeType change
            && change.column().equals(column.name())) {
          terms.put(column.name(), buildConversion(change, column, before).assignTo(column));
          intermediateSchemas.recordComputation(column);
          numbers.add(column.number());
        } else if (action instanceof AlterAction.ChangeExpression change
            && change.column().equals(column.name())) {
          numbers.add(column.number());
        }
      }
      if (column.isGenerated() && numbers.contains(column.number())) {
        recordExpression(requireNonNull(column.expression()), after);
      }
      if (column.isGenerated()
          && !isRename
          && !previous
              .map(ColumnDefinition::expression)
              .equals(Optional.ofNullable(column.expression()))) {
        intermediateSchemas.recordComputation(column);
      }
    }
    pipeline.addStage(terms);
    requireEqualGeneratedValues(rowActions, after);
    addGeneratedStage(
        after,
        column ->
            column.isVirtual() || (column.isGenerated() && numbers.contains(column.number())));
    computedNumbers.addAll(numbers);
    if (!isSplit) {
      return after;
    }
    executeDdl(buildAlterTable(defaultActions));
    return readColumns();
  }

  /**
   * A type change casts the stored value of a generated column, but the copy can only recompute it.
   */
  private void requireEqualGeneratedValues(
      List<AlterAction> actions, List<ColumnDefinition> columns) {
    Set<String> castColumns = new HashSet<>();
    Set<String> recomputedColumns = new HashSet<>();
    for (AlterAction action : actions) {
      switch (action) {
        case AlterAction.ChangeType change -> castColumns.add(change.column());
        case AlterAction.ChangeExpression change -> recomputedColumns.add(change.column());
        default -> {}
      }
    }
    castColumns.removeAll(recomputedColumns);
    intermediateSchemas.recordRequirements(
        columns.stream()
            .filter(
                column ->
                    column.isGenerated()
                        && !column.isVirtual()
                        && castColumns.contains(column.name()))
            .map(RowRequirement::ofGeneratedValue)
            .toList(),
        columns);
  }

  private Term buildInitialValue(ColumnDefinition column, int statementIndex) throws SQLException {
    String expression = column.expression();
    if (expression == null || column.isGenerated()) {
      return new Term("NULL", Set.of(), Kind.IMMUTABLE).assignTo(column);
    }
    Optional<String> literal = constants.resolveDefault(connection, layout, statementIndex, column);
    if (literal.isPresent()) {
      return new Term(literal.get(), Set.of(), Kind.IMMUTABLE).assignTo(column);
    }
    String frozen =
        PlanConstants.freezeRole(
            layout, constants.freezeTime(connection, TokenRange.tokenize(expression)));
    Term term = new Term(frozen, Set.of(), Kind.VOLATILE).assignTo(column);
    recordExpression(term.expression(), List.of());
    return term;
  }

  /**
   * Records that each row evaluates {@code expression}, and returns the functions that it calls.
   */
  private UserRoutines recordExpression(String expression, List<ColumnDefinition> columns)
      throws SQLException {
    String calls = UserRoutines.appendImplicitCalls(connection, layout, expression, columns);
    expressions.add(calls);
    UserRoutines routines = UserRoutines.readRoutines(connection, calls);
    if (constants.isPlanning()) {
      routines.checkNoTransactionTime();
    }
    return routines;
  }

  private Term buildConversion(
      AlterAction.ChangeType change, ColumnDefinition column, List<ColumnDefinition> before)
      throws SQLException {
    if (change.using().isEmpty()) {
      Term term = Term.ofColumn(change.column());
      return recordExpression(term.assignTo(column).expression(), before).areImmutable()
          ? term
          : new Term(term.expression(), term.inputs(), Kind.STABLE);
    }
    String expression =
        assignFields(
            PlanConstants.freezeRole(layout, constants.freezeTime(connection, change.using())),
            column);
    Kind kind =
        recordExpression(column.buildAssignmentCast(expression), before).areImmutable()
            ? Kind.IMMUTABLE
            : Kind.STABLE;
    return Term.ofExpression(
        expression, before, isDeterministic(change.using()) ? kind : Kind.VOLATILE);
  }

  /** The cast of a row constructor would truncate a field that an assignment rejects. */
  private String assignFields(String expression, ColumnDefinition column) throws SQLException {
    TokenRange tokens = TokenRange.tokenize(expression).stripParentheses();
    boolean hasKeyword = tokens.get(0).isWord("row") && tokens.sliceFrom(1).isParenthesized();
    List<TokenRange> values = (hasKeyword ? tokens.getGroupContent(1) : tokens).splitAtCommas();
    if (!hasKeyword && values.size() < 2) {
      return expression;
    }
    Optional<String> relation =
        Jdbc.queryOptional(
            connection, QUERY_COMPOSITE_RELATION, row -> row.getString(1), column.type());
    List<ColumnDefinition> fields =
        relation.isEmpty() ? List.of() : ColumnDefinition.readColumns(connection, relation.get());
    if (fields.size() != values.size()) {
      return expression;
    }
    StringJoiner constructor = new StringJoiner(", ", "ROW(", ")");
    for (int index = 0; index < fields.size(); index++) {
      ColumnDefinition field = fields.get(index);
      constructor.add(field.buildAssignmentCast(assignFields(values.get(index).getText(), field)));
    }
    return constructor.toString();
  }

  private boolean isDeterministic(TokenRange expression) throws SQLException {
    if (expression.asList().stream().anyMatch(RelativeTime::isConstant)) {
      return false;
    }
    String[] functionNames =
        IntStream.range(0, expression.size())
            .filter(
                index ->
                    expression.get(index).isIdentifier() && expression.get(index + 1).isSymbol("("))
            .mapToObj(index -> expression.get(index).value())
            .toArray(String[]::new);
    return !Jdbc.queryOne(
        connection, QUERY_VOLATILE_FUNCTION, row -> row.getBoolean(1), (Object) functionNames);
  }

  private void addGeneratedStage(
      List<ColumnDefinition> columns, Predicate<ColumnDefinition> filter) {
    pipeline.addStage(
        columns.stream()
            .filter(filter)
            .collect(
                Collectors.toMap(
                    ColumnDefinition::name,
                    column ->
                        Term.ofExpression(
                                requireNonNull(column.expression()), columns, Kind.IMMUTABLE)
                            .assignTo(column))));
  }

  private String buildAlterTable(List<AlterAction> actions) {
    return EmptyTableDdl.buildAlterTable(layout.getShadowTable(), actions);
  }

  private List<ColumnDefinition> readColumns() throws SQLException {
    return ColumnDefinition.readColumns(connection, layout.getShadowTable());
  }
}
