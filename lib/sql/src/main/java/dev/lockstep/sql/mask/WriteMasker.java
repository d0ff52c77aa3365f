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

  /** A row with fewer values than columns is valid only without a column list. */
  private void limitColumns(Node insert) {
    Node query = findQuery(insert).orElse(null);
    if (query != null && !insert.hasChild(NodeKind.TARGET_COLUMNS) && mayExceedColumns(query)) {
      int offset =
          Objects.requireNonNullElse(insert.findChild(NodeKind.OVERRIDING), query)
              .getTokens()
              .getStartOffset();
      editor.replaceText(offset, offset, "(" + Sql.joinIdentifiers(mask.columns()) + ") ");
    }
  }

  private static Optional<Node> findQuery(Node parent) {
    return parent.getChildren().stream().filter(QueryBlock::isStatement).findFirst();
  }

  private boolean mayExceedColumns(Node query) {
    return switch (query.getKind()) {
      case VALUES -> mayExceedColumns(query.getClauseItems(NodeKind.ROW));
      case SELECT ->
          mayExceedColumns(
              query.getClauseItems(NodeKind.OUTPUTS).stream()
                  .map(output -> output.getChild(0))
                  .toList());
      default -> findQuery(query).map(this::mayExceedColumns).orElse(true);
    };
  }

  private boolean mayExceedColumns(List<Node> values) {
    return values.size() > mask.columns().size()
        || values.stream().anyMatch(value -> value.hasKind(NodeKind.WILDCARD));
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
