package dev.lockstep.sql.route;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;

/**
 * The omitted serial and identity columns of an {@code INSERT ... SELECT ... ORDER BY}. PostgreSQL
 * draws their values in row order, so one shard must draw all of them.
 *
 * @param valueCount the number of values in a source row
 */
public record OrderedSequences(InsertTarget target, int valueCount, List<String> columns) {
  /** Has no column unless the source is ordered. One shard draws a key's values in any case. */
  public static OrderedSequences findColumns(InsertTarget target, int valueCount) {
    List<String> listedColumns = target.getColumnNames(valueCount);
    boolean isOrdered =
        hasOrderedQuery(target.insert().node())
            && listedColumns.size() == valueCount
            && !target.insert().getOverridingClause().containsKeywords("user");
    return new OrderedSequences(
        target,
        valueCount,
        target.getTable().schema().columns().stream()
            .filter(column -> isOrdered && mayOwnSequence(column))
            .map(TableSchema.Column::name)
            .filter(name -> !listedColumns.contains(name))
            .filter(name -> !target.getTable().listKeyColumns().contains(name))
            .toList());
  }

  /** The order of a WITH query or of a subquery in FROM can become that of the result. */
  private static boolean hasOrderedQuery(Node node) {
    return !node.hasKind(NodeKind.OUTPUTS)
        && !node.hasKind(NodeKind.WHERE)
        && node.containsKind(NodeKind.ORDER_BY)
        && ((QueryBlock.isStatement(node) && node.hasChild(NodeKind.ORDER_BY))
            || node.getChildren().stream().anyMatch(OrderedSequences::hasOrderedQuery));
  }

  /** The catalog does not distinguish an identity column from one without a default. */
  private static boolean mayOwnSequence(TableSchema.Column column) {
    String expression = column.defaultExpression();
    return !column.generated()
        && column.type().matches("smallint|integer|bigint")
        && (expression == null ? column.notNull() : InsertTarget.isSequenceDefault(expression));
  }

  /** Returns the INSERT that also lists {@link #columns}. Its source is a placeholder. */
  public InsertTarget extendTarget() {
    String sql =
        "INSERT INTO %s (%s, %s) %s SELECT NULL %s"
            .formatted(
                target.insert().getTarget().getText(),
                target.insert().getColumnList().isEmpty()
                    ? Sql.joinIdentifiers(target.getColumnNames(valueCount))
                    : target.insert().getColumnList().getText(),
                Sql.joinIdentifiers(columns),
                columns.stream().allMatch(column -> target.relation().findDefault(column) != null)
                    ? target.insert().getOverridingClause().getText()
                    : "OVERRIDING SYSTEM VALUE",
                target.insert().getSuffix());
    return new InsertTarget(
        InsertStatement.parseInsert(TokenRange.tokenize(sql)), target.relation());
  }

  /** Returns a query for the next {@code rowCount} values of {@code column}. */
  public String renderDrawQuery(String column, int rowCount) {
    return "SELECT %s FROM pg_catalog.generate_series(1, %d)"
        .formatted(target.renderNextValue(column), rowCount);
  }
}
