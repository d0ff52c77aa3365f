package dev.lockstep.sql.mask;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a write from assigning a hidden column by position, and from using an uncommitted arbiter.
 */
record WriteMasker(TableMask mask, SqlEditor editor) {
  private static final String INVALID_COLUMN_REFERENCE = "42P10";

  void maskWrite(Node statement) {
    if (statement.getTokens().containsKeywords("returning", "with")) {
      throw TableMask.createRefusal("RETURNING WITH");
    } else if (statement.hasKind(NodeKind.INSERT)) {
      limitColumns(statement);
      statement.getChildren(NodeKind.ON_CONFLICT).forEach(this::restrictArbiter);
    } else if (statement.hasKind(NodeKind.MERGE)) {
      statement.getChildren(NodeKind.OTHER).forEach(this::limitColumns);
    }
  }

  /** A row with fewer values than columns is valid only with as many names, or with none. */
  private void limitColumns(Node insert) {
    Node query = findQuery(insert).orElse(null);
    if (query == null || insert.hasChild(NodeKind.TARGET_COLUMNS)) {
      return;
    }
    int valueCount = countValues(query);
    if (valueCount > mask.columns().size() || (mask.hasRetainedColumns() && valueCount > 0)) {
      int offset =
          Objects.requireNonNullElse(insert.findChild(NodeKind.OVERRIDING), query)
              .getTokens()
              .getStartOffset();
      List<String> columns = mask.columns().stream().limit(valueCount).toList();
      editor.replaceText(offset, offset, "(" + Sql.joinIdentifiers(columns) + ") ");
    }
  }

  private static Optional<Node> findQuery(Node parent) {
    return parent.getChildren().stream().filter(QueryBlock::isStatement).findFirst();
  }

  /** Returns the maximum if the text does not show the number. */
  private static int countValues(Node query) {
    return switch (query.getKind()) {
      case VALUES -> countValues(query.getClauseItems(NodeKind.ROW));
      case SELECT ->
          countValues(
              query.getClauseItems(NodeKind.OUTPUTS).stream()
                  .map(output -> output.getChild(0))
                  .toList());
      default -> findQuery(query).map(WriteMasker::countValues).orElse(Integer.MAX_VALUE);
    };
  }

  private static int countValues(List<Node> values) {
    return values.stream().anyMatch(value -> value.hasKind(NodeKind.WILDCARD))
        ? Integer.MAX_VALUE
        : values.size();
  }

  private void restrictArbiter(Node conflictClause) {
    Node arbiter = conflictClause.getChild(0);
    if (!mask.isKeyOnlyArbiter() || arbiter.getTokens().matchesWords(2, "on", "constraint")) {
      return;
    }
    Set<String> keys =
        arbiter.getChildren().stream()
            .filter(key -> !key.hasKind(NodeKind.WHERE))
            .map(key -> key.hasKind(NodeKind.COLLATE) ? key.getChild(0) : key)
            .map(key -> key.hasKind(NodeKind.COLUMN) ? key.getName() : "")
            .collect(Collectors.toSet());
    if (keys.isEmpty()) {
      if (conflictClause.getName().equals("nothing")) {
        editor.insertAfter(
            arbiter.getTokens(), " (" + Sql.joinIdentifiers(mask.primaryKey()) + ")");
      }
    } else if (!keys.equals(Set.copyOf(mask.primaryKey()))
        && keys.stream().allMatch(key -> key.isEmpty() || mask.columns().contains(key))) {
      throw new SqlException(
          INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification",
          null);
    }
  }
}
