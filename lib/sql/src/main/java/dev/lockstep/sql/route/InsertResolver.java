package dev.lockstep.sql.route;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Routes {@code INSERT ... VALUES} by the key of each row. A key that is not a constant, such as
 * {@code nextval(...)}, is evaluated once and replaced by its value.
 */
final class InsertResolver implements RouteResolver {
  /** The single-row statement that all rows share, and each row's indexes into the parameters. */
  private record RowTemplate(String sql, List<List<Integer>> parameterIndexes) {}

  private final ResolvedQuery query;
  private final InsertTarget target;
  private final InsertStatement insert;
  private final SourceFilters filters;
  private final String sql;
  private final List<String> keyColumns;
  private final List<Integer> keyIndexes;

  /** The expressions of all rows, for each key column. */
  private final List<List<KeyExpression>> keys;

  private final boolean keysConstant;

  /** The quoted names of the user-defined routines that must not return sets. */
  private final String routineNames;

  private volatile @Nullable RowTemplate rowTemplate;

  InsertResolver(ResolvedQuery query, InsertTarget target) {
    this.query = query;
    this.target = target;
    this.insert = target.insert();
    this.filters = SourceFilters.createForInsert(query, insert);
    this.sql = query.syntax().tokens().getSource();
    this.keyColumns = target.getTable().listKeyColumns();
    List<String> columns = target.getColumnNames(insert.rows().getFirst().size());
    this.keyIndexes = keyColumns.stream().map(columns::indexOf).toList();
    this.keys = keyIndexes.stream().map(index -> parseKeys(index, columns.get(index))).toList();
    this.keysConstant = keys.stream().flatMap(List::stream).allMatch(KeyExpression::isConstant);
    // PostgreSQL accepts a set-returning function only in a single row.
    List<Node> calls =
        keysConstant || insert.rows().size() > 1
            ? List.of()
            : insert.rows().getFirst().stream().flatMap(Calls::streamOwnCalls).toList();
    if (calls.stream().anyMatch(Calls::returnsSet)) {
      throw createSetFunctionError();
    }
    this.routineNames =
        calls.stream()
            .filter(Calls::isUnknown)
            .map(call -> Sql.quoteLiteral(call.getName()))
            .collect(Collectors.joining(", "));
  }

  private static SqlException createSetFunctionError() {
    return SqlException.createUnsupported(
        "a set-returning function in VALUES is not supported with a computed partition key",
        "Use INSERT ... SELECT.");
  }

  /** The result is not cached, because no version changes when a routine is created. */
  private void checkScalarRoutines(RoutingContext context) {
    if (!routineNames.isEmpty()
        && !context
            .evaluateVolatileQuery(
                "SELECT proname FROM pg_catalog.pg_proc WHERE proretset AND proname IN ("
                    + routineNames
                    + ")",
                List.of())
            .isEmpty()) {
      throw createSetFunctionError();
    }
  }

  /** Without a default, the first row's key shows whether the column is an identity column. */
  private List<KeyExpression> parseKeys(int valueIndex, String column) {
    String ownedValue = target.renderOwnedValue(column);
    boolean hasDefault = target.relation().findDefault(column) != null;
    KeyExpression nextValue = null;
    List<KeyExpression> expressions = new ArrayList<>();
    for (List<Node> row : insert.rows()) {
      Node value = row.get(valueIndex);
      if (value.hasKind(NodeKind.CALL)
          && (hasDefault || nextValue == null)
          && value.toString().equals(ownedValue)) {
        if (nextValue == null) {
          nextValue = new KeyExpression(Parser.parseExpression(target.renderNextValue(column)));
        }
        expressions.add(nextValue);
      } else {
        expressions.add(parseKey(value));
      }
    }
    return expressions;
  }

  private static KeyExpression parseKey(Node value) {
    if (value.containsKind(NodeKind.SUBQUERY) || value.containsNode(Calls::returnsSet)) {
      throw SqlException.createUnsupported(
          "a subquery or set-returning function is not supported as the partition key in VALUES",
          "Use INSERT ... SELECT.");
    }
    return new KeyExpression(value);
  }

  @Override
  public boolean maySplitComputedKeys() {
    return !keysConstant && insert.rows().size() > 1;
  }

  @Override
  public Route resolveRoute(List<Parameter> parameters, RoutingContext context) {
    checkScalarRoutines(context);
    KeyEvaluator evaluator = new KeyEvaluator(parameters, context);
    BitSet shardIds = filters.combineShards(filters.findShards(evaluator, context));
    List<RoutedRow> rows = RoutedRow.routeKeys(target, evaluator, keys, context);
    for (RoutedRow row : rows) {
      shardIds.set(row.getShardId());
    }
    if (shardIds.cardinality() == 1) {
      return new Route.SingleShard(
          keysConstant
              ? new ShardStatement(rows.getFirst().getShardId(), sql, parameters)
              : renderStatement(rows, new ParameterMapper(parameters)));
    }
    SplitWriteChecker.checkWrite(query, shardIds, context);
    Route.MultiShardWrite write =
        RoutedRow.splitRows(
            insert, rows, shardRows -> renderStatement(shardRows, new ParameterMapper(parameters)));
    if (!insert.getSuffix().isEmpty()) {
      return write;
    }
    return new Route.MultiShardWrite(
        write.statements(),
        write.rowIndexes(),
        null,
        new SplitInsert(
            rows.stream().map(row -> row.partition().lowerBound()).collect(Collectors.toSet()),
            () ->
                findRowTemplate(rows, parameters)
                    .map(template -> bindRows(template, rows, parameters))
                    .orElse(write.statements())));
  }

  private Optional<RowTemplate> findRowTemplate(List<RoutedRow> rows, List<Parameter> parameters) {
    if (rowTemplate == null && keysConstant) {
      String rowSql = renderStatement(rows.subList(0, 1), new ParameterMapper(parameters)).sql();
      List<List<Integer>> indexes = new ArrayList<>(Collections.nCopies(rows.size(), List.of()));
      for (RoutedRow row : rows) {
        ParameterMapper mapper = new ParameterMapper(parameters);
        if (!renderStatement(List.of(row), mapper).sql().equals(rowSql)) {
          return Optional.empty();
        }
        indexes.set(row.index(), mapper.getSourceIndexes());
      }
      rowTemplate = new RowTemplate(rowSql, indexes);
    }
    return Optional.ofNullable(rowTemplate);
  }

  private static List<ShardStatement> bindRows(
      RowTemplate template, List<RoutedRow> rows, List<Parameter> parameters) {
    List<ShardStatement> statements = new ArrayList<>(rows.size());
    for (RoutedRow row : rows) {
      List<Parameter> values = new ArrayList<>();
      template
          .parameterIndexes()
          .get(row.index())
          .forEach(index -> values.add(parameters.get(index)));
      statements.add(new ShardStatement(row.getShardId(), template.sql(), values));
    }
    return statements;
  }

  private ShardStatement renderStatement(List<RoutedRow> rows, ParameterMapper mapper) {
    TokenRange tokens = query.syntax().tokens();
    String prefix = mapper.renderText(tokens.sliceBefore(insert.query().getTokens()));
    StringJoiner text = new StringJoiner(", ", prefix + " VALUES ", " ");
    rows.forEach(row -> text.add(renderRow(row, mapper)));
    String suffix = mapper.renderText(tokens.sliceAfter(insert.query().getTokens()));
    return new ShardStatement(
        rows.getFirst().getShardId(), (text + suffix).stripTrailing(), mapper.getParameters());
  }

  private String renderRow(RoutedRow row, ParameterMapper mapper) {
    List<Node> values = insert.rows().get(row.index());
    StringJoiner text = new StringJoiner(", ", "(", ")");
    for (int index = 0; index < values.size(); index++) {
      int keyNumber = keyIndexes.indexOf(index);
      if (keyNumber < 0 || keys.get(keyNumber).get(row.index()).isConstant()) {
        text.add(mapper.renderText(values.get(index).getTokens()));
      } else {
        text.add(row.key().formatConstant(target.getTable(), keyColumns.get(keyNumber)));
      }
    }
    return text.toString();
  }
}
