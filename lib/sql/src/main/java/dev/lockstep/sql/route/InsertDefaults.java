package dev.lockstep.sql.route;

import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.query.ClockFunctions;
import dev.lockstep.sql.query.ParsedQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * Writes the defaults that routing depends on into an {@code INSERT ... VALUES}: the default of the
 * partition key and, if the key reads the clock, every other default that does, so that all columns
 * of a row get the same time.
 */
final class InsertDefaults {
  private final InsertTarget target;
  private final List<List<TokenRange>> rows;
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

  private void checkValueCount(List<TokenRange> row) {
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
    return (usesDefault(keyColumn) && target.findDeclaredDefault(keyColumn) == null)
        || (keyIndex >= 0
            && rows.stream()
                .map(row -> row.get(keyIndex))
                .anyMatch(
                    key ->
                        !key.isEmpty()
                            && !isDefault(key)
                            && !ClockFunctions.containsCall(key)
                            && !new KeyExpression(key).isConstant()));
  }

  boolean isKeyClockDependent() {
    return (usesDefault(keyColumn) && isDefaultClockDependent(keyColumn))
        || (keyIndex >= 0
            && rows.stream().anyMatch(row -> ClockFunctions.containsCall(row.get(keyIndex))));
  }

  /** Returns the columns whose defaults must be written into the statement. */
  List<String> findColumnsToExpand() {
    if (!isKeyClockDependent()) {
      return usesDefault(keyColumn) ? List.of(keyColumn) : List.of();
    }
    return target.relation().getColumnNames().stream()
        .filter(column -> column.equals(keyColumn) || isDefaultClockDependent(column))
        .filter(this::usesDefault)
        .toList();
  }

  private boolean usesDefault(String column) {
    int index = columns.indexOf(column);
    return index < 0 || rows.stream().anyMatch(row -> isDefault(row.get(index)));
  }

  private static boolean isDefault(TokenRange value) {
    TokenRange content = value.stripParentheses();
    return content.size() == 1 && content.get(0).isWord("default");
  }

  private boolean isDefaultClockDependent(String column) {
    return ClockFunctions.containsCall(TokenRange.tokenize(target.getDefaultExpression(column)));
  }

  /** Returns {@code query} with explicit values for {@code expandedColumns}. */
  TokenRange expandDefaults(ParsedQuery query, List<String> expandedColumns) {
    List<String> addedColumns =
        expandedColumns.stream().filter(column -> !columns.contains(column)).toList();
    String header = target.renderHeader(columns.size(), addedColumns);
    if (keyIndex >= 0
        && target.insert().overriding().isEmpty()
        && target.findDeclaredDefault(keyColumn) == null
        && rows.stream().allMatch(row -> isDefault(row.get(keyIndex)))) {
      header += "OVERRIDING SYSTEM VALUE";
    }
    StringJoiner text = new StringJoiner("), (", header + " VALUES (", ")");
    for (List<TokenRange> row : rows) {
      List<String> values = new ArrayList<>();
      for (int index = 0; index < row.size(); index++) {
        String column = columns.get(index);
        boolean isExpanded = isDefault(row.get(index)) && expandedColumns.contains(column);
        values.add(isExpanded ? target.getDefaultExpression(column) : row.get(index).getText());
      }
      addedColumns.forEach(column -> values.add(target.getDefaultExpression(column)));
      text.add(String.join(", ", values));
    }
    SqlEditor editor = new SqlEditor(query.tokens());
    editor.replaceText(
        target.insert().tokens().getStartOffset(),
        target.insert().source().getEndOffset(),
        text.toString());
    return editor.renderTokens();
  }
}
