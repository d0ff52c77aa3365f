package dev.lockstep.sql.route;

import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.query.ClockFunctions;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Writes column defaults into an {@code INSERT ... VALUES}, where the gateway can evaluate them.
 */
final class InsertDefaults {
  private final InsertTarget target;
  private final List<List<Node>> rows;
  private final List<String> columns;
  private final List<String> keyColumns;

  InsertDefaults(InsertTarget target) {
    this.target = target;
    this.rows = target.insert().rows();
    this.columns = target.getColumnNames(rows.getFirst().size());
    this.keyColumns = target.getTable().listKeyColumns();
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
    return keyColumns.stream()
        .anyMatch(
            column ->
                (usesDefault(column) && target.relation().findDefault(column) == null)
                    || containsValue(
                        column,
                        key ->
                            !key.hasKind(NodeKind.DEFAULT)
                                && !ClockFunctions.containsCall(key)
                                && !new KeyExpression(key).isConstant()));
  }

  /** Returns whether a key has one of the parameters with {@code numbers}. */
  boolean hasKeyParameter(Set<Integer> numbers) {
    return keyColumns.stream()
        .anyMatch(
            column ->
                containsValue(
                    column,
                    key ->
                        key.getTokens().asList().stream()
                            .filter(token -> token.kind() == Token.Kind.PARAMETER)
                            .map(ParameterMapper::parseNumber)
                            .anyMatch(numbers::contains)));
  }

  boolean isKeyClockDependent() {
    return keyColumns.stream()
        .anyMatch(column -> containsValue(column, ClockFunctions::containsCall));
  }

  private boolean containsValue(String column, Predicate<Node> predicate) {
    int index = columns.indexOf(column);
    for (List<Node> row : rows) {
      if (index >= 0 && predicate.test(row.get(index))) {
        return true;
      }
    }
    return false;
  }

  private boolean usesDefault(String column) {
    return !columns.contains(column)
        || containsValue(column, value -> value.hasKind(NodeKind.DEFAULT));
  }

  boolean usesKeyDefault() {
    return keyColumns.stream().anyMatch(this::usesDefault);
  }

  void expandKeyDefault(SqlEditor editor) {
    Map<String, String> expressions = new LinkedHashMap<>();
    keyColumns.stream()
        .filter(this::usesDefault)
        .forEach(column -> expressions.put(column, target.getKeyDefault(column)));
    expandDefaults(expressions, editor);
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
    if (target.insert().getOverridingClause().isEmpty()
        && addedColumns.stream().noneMatch(target::mayBeIdentityKey)
        && expressions.keySet().stream()
            .anyMatch(
                column ->
                    target.mayBeIdentityKey(column)
                        && !containsValue(column, value -> !value.hasKind(NodeKind.DEFAULT)))) {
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
