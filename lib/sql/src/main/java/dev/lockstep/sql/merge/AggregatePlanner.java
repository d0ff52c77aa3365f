package dev.lockstep.sql.merge;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.sql.merge.ReadPlan.ShardQuery;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Plans a grouped SELECT as partial aggregates on each shard and a final query that combines them.
 * The final query is the client's text, with aggregate calls and grouping keys replaced by columns
 * of the partial result. Each table column that it still references becomes an additional grouping
 * key on the shards; finer groups do not change the combined result. Single-use.
 */
final class AggregatePlanner {
  /** Types whose equal values are identical, unlike the numeric values 1.0 and 1.00. */
  private static final Pattern CANONICAL_TYPE =
      Pattern.compile("smallint|integer|bigint|boolean|date|timestamp.*|uuid|text|character var.*");

  private final SimpleSelect select;
  private final PlanningSession session;
  private final List<Node> shardKeys;
  private final Map<String, String> partialColumns = new LinkedHashMap<>();
  private final Set<String> tableColumns = new HashSet<>();
  private boolean supported;

  /**
   * Creates a planner.
   *
   * @param evaluatesKeysOnShards whether the shards group by the GROUP BY expressions; otherwise
   *     they group by the columns in those expressions, which also works for grouping sets
   */
  AggregatePlanner(SimpleSelect select, PlanningSession session, boolean evaluatesKeysOnShards) {
    this.select = select;
    this.session = session;
    this.shardKeys = evaluatesKeysOnShards ? resolveKeys() : List.of();
    // PostgreSQL evaluates equivalent keys once, even if their texts differ.
    this.supported =
        shardKeys.stream().noneMatch(AggregatePlanner::isKeyList)
            && shardKeys.stream().filter(Calls::containsVolatileCall).count() <= 1;
  }

  private static boolean isKeyList(Node key) {
    return key.hasKind(NodeKind.GROUPING_SET) || key.hasKind(NodeKind.ROW);
  }

  private List<Node> resolveKeys() {
    return select.getClauseItems(NodeKind.GROUP_BY).stream().map(this::resolveKey).toList();
  }

  /** In GROUP BY, a table column takes precedence over an output column of the same name. */
  private Node resolveKey(Node key) {
    int outputIndex = isTableColumn(key) ? -1 : select.findOutputIndex(key);
    return outputIndex < 0 ? key : select.items().get(outputIndex);
  }

  private boolean isTableColumn(Node key) {
    return ColumnReferences.isTableColumn(key, select.source());
  }

  /** Returns null if an aggregate or expression requires the individual rows. */
  ReadPlan.@Nullable Merge planMerge() {
    List<String> outputs = new ArrayList<>();
    for (Node item : select.items()) {
      outputs.add(
          rewriteExpression(item)
              + " AS "
              + Sql.quoteIdentifier(select.names().get(outputs.size())));
    }
    String prefix =
        select.renderSelectKeyword(
                select.getDistinctKeys().stream().map(this::rewriteSortKey).toList())
            + String.join(", ", outputs);
    String alias = Sql.quoteIdentifier(select.source().reference().getExposedName());
    String suffix = renderFinalClauses();
    return supported
        ? new ReadPlan.Merge(
            List.of(describePartialQuery()),
            sources -> prefix + " FROM " + sources.getFirst() + " AS " + alias + suffix)
        : null;
  }

  private String renderFinalClauses() {
    List<Node> keys = shardKeys.isEmpty() ? select.getClauseItems(NodeKind.GROUP_BY) : shardKeys;
    List<String> sortItems =
        select.getSortItems().stream()
            .map(item -> rewriteSortKey(item.getKey()) + " " + item.renderOptions())
            .toList();
    return renderClause("GROUP BY", keys)
        + renderClause("HAVING", select.getClauseItems(NodeKind.HAVING))
        + SimpleSelect.renderClause("ORDER BY", sortItems)
        + select.rowLimit().renderClauses();
  }

  private String renderClause(String keywords, List<Node> expressions) {
    return SimpleSelect.renderClause(
        keywords, expressions.stream().map(this::rewriteExpression).toList());
  }

  private String rewriteSortKey(Node key) {
    int outputIndex = select.findOutputIndex(key);
    return outputIndex < 0 ? rewriteExpression(key) : Integer.toString(outputIndex + 1);
  }

  private String rewriteExpression(Node expression) {
    String replacement = findReplacement(expression);
    if (replacement != null) {
      return replacement;
    }
    SqlEditor editor = new SqlEditor(expression.getTokens());
    retainNode(expression, editor);
    return editor.renderText();
  }

  /** Returns the expression on the partial result that has the value of {@code node}, or null. */
  private @Nullable String findReplacement(Node node) {
    for (int keyIndex = 0; keyIndex < shardKeys.size(); keyIndex++) {
      if (shardKeys.get(keyIndex).hasSameTokens(node) && !isTableColumn(node)) {
        return getKeyName(keyIndex);
      }
    }
    AggregateCall call = new AggregateCall(node);
    if (!Calls.isAggregate(node) || !call.isDecomposable()) {
      return null;
    }
    return call.decomposeCall(
        () ->
            Fragments.describeTypes("SELECT " + node + select.renderEmptySource(), session)
                .getFirst(),
        partial ->
            partialColumns.computeIfAbsent(
                partial, _ -> "lockstep_partial_" + partialColumns.size()));
  }

  /**
   * Keeps {@code node} in the final query, and replaces what the shards compute of its children.
   */
  private void retainNode(Node node, SqlEditor editor) {
    if (Calls.isAggregate(node)) {
      // A DISTINCT aggregate receives the distinct values of the columns that it reads.
      supported &=
          new AggregateCall(node).isDistinct()
              && !node.containsNode(part -> !isValidInFinalQuery(part));
      node.findNodes(NodeKind.COLUMN).forEach(column -> tableColumns.add(column.getName()));
      return;
    } else if (node.hasKind(NodeKind.COLUMN)) {
      tableColumns.add(node.getName());
    }
    supported &= isValidInFinalQuery(node);
    for (Node child : node.getChildren()) {
      // A literal takes its type from its context, and only equals a key that is a whole item.
      String replacement =
          child.getChildren().isEmpty() && !Calls.isCall(child) ? null : findReplacement(child);
      if (replacement == null) {
        retainNode(child, editor);
      } else {
        // A column's collation is implicit, and no longer overrides that of another operand.
        supported &= !child.containsKind(NodeKind.COLLATE);
        editor.replaceTokens(child.getTokens(), " " + replacement + " ");
      }
    }
  }

  /**
   * Returns whether it is irrelevant that {@code node} is evaluated per group instead of per row.
   */
  private boolean isValidInFinalQuery(Node node) {
    if (node.hasKind(NodeKind.SUBQUERY)
        || ColumnReferences.mayReadWholeRow(node, select.source())) {
      return false;
    }
    Calls.Dependency dependency = Calls.getDependency(node);
    return (dependency == Calls.Dependency.VOLATILE || Calls.returnsSet(node))
        ? node.containsNode(Calls::isAggregate)
        : dependency == Calls.Dependency.NONE;
  }

  private static String getKeyName(int keyIndex) {
    return "lockstep_key_" + keyIndex;
  }

  private Fragment describePartialQuery() {
    List<String> columns = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    boolean regroupsColumns =
        shardKeys.isEmpty()
            || select
                .getBlock()
                .containsNode(
                    node -> Calls.isAggregate(node) && new AggregateCall(node).isDistinct());
    for (int keyIndex = 0; keyIndex < shardKeys.size(); keyIndex++) {
      if (!isTableColumn(shardKeys.get(keyIndex))) {
        columns.add("(" + shardKeys.get(keyIndex) + ") AS " + getKeyName(keyIndex));
        keys.add(Integer.toString(columns.size()));
      }
    }
    for (TableSchema.Column column : select.source().relation().table().schema().columns()) {
      if (tableColumns.contains(column.name())) {
        columns.add(Sql.quoteIdentifier(column.name()));
        keys.add(Integer.toString(columns.size()));
        // A nondeterministic collation equates strings that an expression can distinguish.
        if (!CANONICAL_TYPE.matcher(column.type()).matches()
            || (regroupsColumns && column.type().matches("text|character.*"))) {
          keys.add(columns.getLast() + "::text COLLATE \"C\"");
        }
      }
    }
    partialColumns.forEach((aggregate, name) -> columns.add(aggregate + " AS " + name));
    String selectList = "SELECT " + String.join(", ", columns);
    String grouping =
        " GROUP BY "
            + (keys.isEmpty() ? "() HAVING pg_catalog.count(*) > 0" : String.join(", ", keys));
    // With only HAVING, PostgreSQL does not read the table.
    boolean readsRows =
        !columns.isEmpty()
            || select.getBlock().hasChild(NodeKind.GROUP_BY)
            || select.getBlock().containsNode(Calls::isAggregate);
    String source = readsRows ? select.renderSource() : select.renderEmptySource();
    return Fragments.describeFragment(
        new ShardQuery(selectList + source + grouping, RowLimit.NONE),
        selectList + select.renderEmptySource() + grouping + " LIMIT 0",
        session);
  }
}
