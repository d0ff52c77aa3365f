package dev.lockstep.postgres.change.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.RowPipeline.Term;
import dev.lockstep.sql.RelativeTime;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs a change's statements on the empty shadow, and derives their effect on rows from the catalog
 * before and after each. Only USING expressions, which the catalog does not retain, come from the
 * statement text. An instance is used once, by one thread.
 */
public final class ShadowDdl {
  private static final String QUERY_VOLATILE_FUNCTION =
      "SELECT EXISTS (SELECT FROM pg_proc WHERE proname = ANY (?::name[]) AND provolatile = 'v')";

  private final Connection connection;
  private final TableLayout layout;
  private final PlanConstants constants;
  private final RowPipeline pipeline;

  private ShadowDdl(Connection connection, TableLayout layout, PlanConstants constants) {
    this.connection = connection;
    this.layout = layout;
    this.constants = constants;
    this.pipeline = new RowPipeline(layout.tableName());
  }

  /**
   * Applies {@code statements} to the shadow of {@code layout}, inside the caller's transaction.
   */
  public static RowMapping applyStatements(
      Connection connection,
      TableLayout layout,
      List<DdlStatement> statements,
      PlanConstants constants)
      throws SQLException {
    return new ShadowDdl(connection, layout, constants).deriveMapping(statements);
  }

  private RowMapping deriveMapping(List<DdlStatement> statements) throws SQLException {
    List<ColumnDefinition> source = readColumns();
    // A trigger's row has no values for virtual columns.
    addGeneratedStage(source, ColumnDefinition::isVirtual);
    List<ColumnDefinition> current = source;
    for (int index = 0; index < statements.size(); index++) {
      DdlStatement statement = statements.get(index);
      if (statement.kind() == DdlStatement.Kind.ALTER_TABLE) {
        current = applyAlterTable(statement, index, current);
      } else {
        Jdbc.execute(connection, statement.redirectTo(layout.shadowNamespace()));
      }
    }
    List<String> partitionKey =
        ColumnDefinition.selectNames(source, ColumnDefinition::partitionKey);
    if (!partitionKey.equals(
        ColumnDefinition.selectNames(current, ColumnDefinition::partitionKey))) {
      throw SqlFailures.createRefusal(
          "partition key column %s cannot be renamed: statements are routed by it"
              .formatted(Sql.joinIdentifiers(partitionKey)));
    }
    return RowMapping.deriveMapping(source, current, pipeline);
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
    Jdbc.execute(
        connection,
        isSplit ? buildAlterTable(rowActions) : statement.redirectTo(layout.shadowNamespace()));
    List<ColumnDefinition> after = readColumns();

    Map<String, Term> terms = new HashMap<>();
    for (ColumnDefinition column : after) {
      Optional<ColumnDefinition> previous =
          before.stream().filter(candidate -> candidate.number() == column.number()).findFirst();
      if (previous.isEmpty()) {
        terms.put(column.name(), buildInitialValue(column, statementIndex));
      } else if (!previous.get().name().equals(column.name())) {
        terms.put(column.name(), Term.ofColumn(previous.get().name()));
      }
      for (AlterAction action : rowActions) {
        if (action instanceof AlterAction.ChangeType change
            && change.column().equals(column.name())) {
          terms.put(column.name(), buildConversion(change, before).assignTo(column));
        }
      }
    }
    pipeline.addStage(terms);
    addGeneratedStage(after, ColumnDefinition::isGenerated);
    if (!isSplit) {
      return after;
    }
    Jdbc.execute(connection, buildAlterTable(defaultActions));
    return readColumns();
  }

  private Term buildInitialValue(ColumnDefinition column, int statementIndex) throws SQLException {
    String expression = column.expression();
    if (expression == null || column.isGenerated()) {
      return new Term("NULL", Set.of(), true).assignTo(column);
    }
    Optional<String> literal = constants.resolveDefault(connection, layout, statementIndex, column);
    return new Term(literal.orElse(expression), Set.of(), literal.isPresent()).assignTo(column);
  }

  private Term buildConversion(AlterAction.ChangeType change, List<ColumnDefinition> before)
      throws SQLException {
    return change.using().isEmpty()
        ? Term.ofColumn(change.column())
        : Term.ofExpression(
            constants.freezeTime(connection, change.using()),
            before,
            isDeterministic(change.using()));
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
                        Term.ofExpression(requireNonNull(column.expression()), columns, true)
                            .assignTo(column))));
  }

  private String buildAlterTable(List<AlterAction> actions) {
    return "ALTER TABLE "
        + layout.getShadowTable()
        + " "
        + actions.stream().map(action -> action.tokens().getText()).collect(joining(", "));
  }

  private List<ColumnDefinition> readColumns() throws SQLException {
    return ColumnDefinition.readColumns(connection, layout.getShadowTable());
  }
}
