package dev.lockstep.sql.route;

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
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;

/**
 * Routes {@code INSERT ... VALUES} by the key of each row. A key that is not a constant, such as
 * {@code nextval(...)}, is evaluated once and replaced by its value.
 */
final class InsertResolver implements RouteResolver {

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

  InsertResolver(ResolvedQuery query, InsertTarget target) {
    this.query = query;
    this.target = target;
    this.insert = target.insert();
    this.filters = SourceFilters.createForInsert(query, insert);
    this.sql = query.syntax().tokens().getSource();
    this.keyColumns = target.getTable().listKeyColumns();
    List<String> columns = target.getColumnNames(insert.rows().getFirst().size());
    this.keyIndexes = keyColumns.stream().map(columns::indexOf).toList();
    this.keys =
        keyIndexes.stream()
            .map(index -> insert.rows().stream().map(row -> parseKey(row.get(index))).toList())
            .toList();
    this.keysConstant = keys.stream().flatMap(List::stream).allMatch(KeyExpression::isConstant);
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
    KeyEvaluator evaluator = new KeyEvaluator(parameters, context);
    BitSet shardIds = filters.combineShards(filters.findShards(evaluator, context));
    List<RoutedRow> rows = RoutedRow.routeKeys(target, evaluator, keys, context);
    for (RoutedRow row : rows) {
      shardIds.set(row.shardId());
    }
    if (shardIds.cardinality() == 1) {
      return new Route.SingleShard(
          keysConstant
              ? new ShardStatement(rows.getFirst().shardId(), sql, parameters)
              : renderStatement(rows, parameters));
    }
    SplitWriteChecker.checkWrite(query, shardIds.cardinality());
    return RoutedRow.splitRows(insert, rows, shardRows -> renderStatement(shardRows, parameters));
  }

  private ShardStatement renderStatement(List<RoutedRow> rows, List<Parameter> parameters) {
    ParameterMapper mapper = new ParameterMapper(parameters);
    TokenRange tokens = query.syntax().tokens();
    String prefix = mapper.renderText(tokens.sliceBefore(insert.query().getTokens()));
    StringJoiner text = new StringJoiner(", ", prefix + " VALUES ", " ");
    rows.forEach(row -> text.add(renderRow(row, mapper)));
    String suffix = mapper.renderText(tokens.sliceAfter(insert.query().getTokens()));
    return new ShardStatement(
        rows.getFirst().shardId(), (text + suffix).stripTrailing(), mapper.getParameters());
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
