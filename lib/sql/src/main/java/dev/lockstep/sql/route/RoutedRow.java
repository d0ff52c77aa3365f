package dev.lockstep.sql.route;

import dev.lockstep.core.model.Partition;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.key.RowKey;
import dev.lockstep.sql.query.InsertStatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** The row at {@code index} of an INSERT, with its partition key and its partition. */
record RoutedRow(int index, RowKey key, Partition partition) {
  int getShardId() {
    return partition.shardId();
  }

  /**
   * Returns a mutable list. {@code keyColumns} has the expressions of all rows for each key column.
   */
  static List<RoutedRow> routeKeys(
      InsertTarget target,
      KeyEvaluator evaluator,
      List<List<KeyExpression>> keyColumns,
      RoutingContext context) {
    List<RoutedRow> rows = new ArrayList<>(keyColumns.getFirst().size());
    for (RowKey key : RowKey.evaluateRows(target.getTable(), keyColumns, evaluator)) {
      rows.add(new RoutedRow(rows.size(), key, target.findPartition(key, context)));
    }
    return rows;
  }

  /** Reorders {@code rows}, and renders one statement for each run that has the same shard. */
  static Route.MultiShardWrite splitRows(
      InsertStatement insert,
      List<RoutedRow> rows,
      Function<List<RoutedRow>, ShardStatement> renderer) {
    // DO UPDATE needs all rows of a shard in one statement, to reject a key that occurs twice.
    // DO NOTHING omits rows from RETURNING, so only sending them in order preserves their order.
    if (!insert.hasReturning() || !insert.getConflictAction().equals("nothing")) {
      rows.sort(Comparator.comparingInt(RoutedRow::getShardId));
    }
    List<ShardStatement> statements = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= rows.size(); end++) {
      if (end == rows.size() || rows.get(end).getShardId() != rows.get(start).getShardId()) {
        statements.add(renderer.apply(rows.subList(start, end)));
        start = end;
      }
    }
    return new Route.MultiShardWrite(
        statements, rows.stream().map(RoutedRow::index).toList(), null, null);
  }
}
