package dev.lockstep.sql.route;

import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.query.ClockFunctions;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Writes column defaults into an {@code INSERT ... VALUES}, where the gateway can evaluate them.
 */
final class InsertDefaults {
  private final InsertTarget target;
  private final List<List<Node>> rows;
  private final List<String> columns;
  private final String keyColumn;
  private final int keyIndex;

  InsertDefaults(InsertTarget target) {
    this.target = target;
    this.rows = target.insert().rows();
    this.columns = target.getColumnNames(rows.getFirst().size());
    this.keyColumn = target.getTable().keyColumn();
    this.keyIndex = columns.indexOf(keyColumn);
    rows.forEach(this::checkValueCount);
  }

  private void checkValueCount(List<Node> row) {
    if (row.size() != rows.getFirst().size()) {
      throw SqlException.createSyntaxError("VALUES lists must all be the same length");
    } else if (row.size() > columns.size()) {
      throw SqlException.createSyntaxError("INSERT has more expressions than target columns");
    } else if (row.size() < columns.size()) {
      throw SqlException.createSyntaxError("INSERT has more target columns than expressions");
    }
  }

  /** Returns whether routing can replace the key of a row by a value that it has computed. */
  boolean hasComputedKey() {
    return (usesKeyDefault() && target.relation().findDefault(keyColumn) == null)
        || containsKey(
            key ->
                !key.hasKind(NodeKind.DEFAULT)
                    && !ClockFunctions.containsCall(key)
                    && !new KeyExpression(key).isConstant());
  }

  boolean isKeyClockDependent() {
    return containsKey(ClockFunctions::containsCall);
  }

  private boolean containsKey(Predicate<Node> predicate) {
    for (List<Node> row : rows) {
      if (keyIndex >= 0 && predicate.test(row.get(keyIndex))) {
        return true;
      }
    }
    return false;
  }

  boolean usesKeyDefault() {
    return keyIndex < 0 || containsKey(key -> key.hasKind(NodeKind.DEFAULT));
  }

  void expandKeyDefault(SqlEditor editor) {
    expandDefaults(Map.of(keyColumn, target.getKeyDefault()), editor);
  }

  /** Gives the columns in {@code expressions} those values wherever a row uses their default. */
  void expandDefaults(Map<String, String> expressions, SqlEditor editor) {
    List<String> addedColumns =
        expressions.keySet().stream().filter(column -> !columns.contains(column)).toList();
    Node query = target.insert().query();
    if (expressions.isEmpty()
        || (addedColumns.isEmpty() && !query.containsKind(NodeKind.DEFAULT))) {
      return;
    }
    String header = target.renderHeader(columns.size(), addedColumns);
    if (expressions.containsKey(keyColumn)
        && keyIndex >= 0
        && target.insert().getOverridingClause().isEmpty()
        && target.relation().findDefault(keyColumn) == null
        && !containsKey(key -> !key.hasKind(NodeKind.DEFAULT))) {
      header += "OVERRIDING SYSTEM VALUE";
    }
    TokenRange beforeTarget =
        target.insert().node().getTokens().sliceBefore(target.insert().getTarget());
    editor.replaceText(
        beforeTarget.get(beforeTarget.size() - 2).start(),
        query.getTokens().getStartOffset(),
        header + " ");
    String addedValues =
        addedColumns.stream().map(expressions::get).collect(Collectors.joining(", "));
    if (columns.isEmpty()) {
      editor.replaceTokens(query.getTokens(), "VALUES (" + addedValues + ")");
      return;
    }
    for (Node row : query.getChildren()) {
      for (int index = 0; index < columns.size(); index++) {
        String expression = expressions.get(columns.get(index));
        if (expression != null && row.getChild(index).hasKind(NodeKind.DEFAULT)) {
          editor.replaceTokens(row.getChild(index).getTokens(), expression);
        }
      }
      if (!addedColumns.isEmpty()) {
        editor.replaceToken(row.getTokens().asList().getLast(), ", " + addedValues + ")");
      }
    }
  }
}
