package dev.lockstep.sql.query;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of an INSERT. A part that is absent is an empty range.
 *
 * @param query VALUES, DEFAULT VALUES or another query
 * @param rows the values of each row of a plain VALUES list; one empty row for DEFAULT VALUES; no
 *     rows for any other query
 */
public record InsertStatement(Node node, Node query, List<List<Node>> rows) {
  /** Parses {@code tokens}; throws 42601 unless they start with INSERT. */
  public static InsertStatement parseInsert(TokenRange tokens) {
    new TokenCursor(tokens).expectWords("insert");
    return fromNode(Parser.parseStatement(tokens));
  }

  public static InsertStatement fromNode(Node insert) {
    for (Node child : insert.getChildren()) {
      if (QueryBlock.isStatement(child)) {
        return new InsertStatement(insert, child, findRows(child));
      }
    }
    throw new IllegalArgumentException("node of kind " + insert.getKind() + " has no query");
  }

  private static List<List<Node>> findRows(Node query) {
    List<List<Node>> rows = new ArrayList<>(query.getChildren().size());
    for (Node row : query.getChildren()) {
      if (!row.hasKind(NodeKind.ROW) || row.hasChild(NodeKind.WILDCARD)) {
        return List.of();
      }
      rows.add(row.getChildren());
    }
    return rows;
  }

  private TokenRange getClause(NodeKind kind) {
    return new QueryBlock(node).getClause(kind);
  }

  /** Returns the table name and its alias. */
  public TokenRange getTarget() {
    return getClause(NodeKind.RELATION);
  }

  /** Returns the content of the column list. */
  public TokenRange getColumnList() {
    return getClause(NodeKind.TARGET_COLUMNS);
  }

  /**
   * Returns the columns of {@code table} that a row of {@code valueCount} values is assigned to.
   */
  public List<String> getColumnNames(Table table, int valueCount) {
    List<Node> columns = node.getClauseItems(NodeKind.TARGET_COLUMNS);
    return columns.isEmpty()
        ? table.schema().columns().stream().limit(valueCount).map(TableSchema.Column::name).toList()
        : columns.stream().map(Node::getName).toList();
  }

  public TokenRange getOverridingClause() {
    return getClause(NodeKind.OVERRIDING);
  }

  /** Returns the ON CONFLICT and RETURNING clauses. */
  public TokenRange getSuffix() {
    return node.getTokens().sliceAfter(query.getTokens());
  }

  public List<Node> getSuffixClauses() {
    List<Node> children = node.getChildren();
    return children.subList(children.indexOf(query) + 1, children.size());
  }

  /** Returns {@code nothing}, {@code update} or, without ON CONFLICT, an empty string. */
  public String getConflictAction() {
    Node clause = node.findChild(NodeKind.ON_CONFLICT);
    return clause == null ? "" : clause.getName();
  }

  /** Returns the query without its parentheses and the clauses outside them. */
  public Node getQueryBlock() {
    Node block = query;
    while (block.hasKind(NodeKind.NESTED_QUERY)) {
      block =
          block.getChildren().stream().filter(QueryBlock::isStatement).findFirst().orElseThrow();
    }
    return block;
  }

  /**
   * Returns the outputs of the query that can give the column at {@code index} of {@code count}. A
   * set operation has none, because it resolves the types of its constants itself.
   */
  public List<Node> findOutputs(int index, int count) {

    List<Node> outputs =
        getQueryBlock().getClauseItems(NodeKind.OUTPUTS).stream()
            .map(output -> output.getChild(0))
            .toList();
    List<NodeKind> kinds = outputs.stream().map(Node::getKind).toList();
    int firstWildcard = kinds.indexOf(NodeKind.WILDCARD);
    int lastWildcard = kinds.lastIndexOf(NodeKind.WILDCARD);
    int shiftedIndex = index - count + outputs.size();
    if (outputs.isEmpty()) {
      return outputs;
    } else if (firstWildcard < 0 || index < firstWildcard) {
      return List.of(outputs.get(index));
    }
    return shiftedIndex > lastWildcard
        ? List.of(outputs.get(shiftedIndex))
        : outputs.subList(firstWildcard, lastWildcard + 1);
  }

  /**
   * Returns whether only the description of the query shows which columns are assigned. False if a
   * parameter needs the INSERT for its type.
   */
  public boolean hasUnknownColumnCount() {
    return getColumnList().isEmpty()
        && query.findNodes(NodeKind.OUTPUT).stream()
            .noneMatch(output -> output.hasChild(NodeKind.PARAMETER))
        && getSuffixClauses().stream().noneMatch(clause -> clause.containsKind(NodeKind.PARAMETER))
        && (query.hasKind(NodeKind.TABLE)
            || query.findNodes(NodeKind.OUTPUT).stream()
                .anyMatch(output -> output.hasChild(NodeKind.WILDCARD)));
  }

  /** Requires a statement without a column list. */
  public String renderWithColumns(List<String> columns) {
    SqlEditor editor = new SqlEditor(node.getTokens());
    editor.insertAfter(getTarget(), " (" + Sql.joinIdentifiers(columns) + ") ");
    return editor.renderText();
  }

  public boolean hasReturning() {
    return node.hasChild(NodeKind.OUTPUTS);
  }
}
