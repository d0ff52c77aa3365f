package dev.lockstep.sql.merge;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.sql.merge.ReadPlan.ShardQuery;
import dev.lockstep.sql.query.Expressions;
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
  private final List<TokenRange> shardKeys;
  private final Map<String, String> partialColumns = new LinkedHashMap<>();
  private final Set<String> tableColumns = new HashSet<>();
  private boolean supported = true;

  /**
   * Creates a planner.
   *
   * @param evaluatesKeysOnShards whether the shards group by the GROUP BY expressions; otherwise
   *     they group by the columns in those expressions, which also works for grouping sets
   */
  AggregatePlanner(SimpleSelect select, PlanningSession session, boolean evaluatesKeysOnShards) {
    this.select = select;
    this.session = session;
    this.shardKeys =
        evaluatesKeysOnShards
            ? select.getClause("group").splitAtCommas().stream().map(this::resolveKey).toList()
            : List.of();
  }

  /** In GROUP BY, a table column takes precedence over an output column of the same name. */
  private TokenRange resolveKey(TokenRange key) {
    int outputIndex = isTableColumn(key) ? -1 : select.findOutputIndex(key);
    return (outputIndex < 0 ? key : select.items().get(outputIndex)).stripParentheses();
  }

  private boolean isTableColumn(TokenRange key) {
    String name = Expressions.findColumnName(key, select.source().reference().getExposedName());
    return name != null && select.source().relation().getColumnNames().contains(name);
  }

  /** Returns null if an aggregate or expression requires the individual rows. */
  ReadPlan.@Nullable Merge planMerge() {
    List<String> outputs = new ArrayList<>();
    for (TokenRange item : select.items()) {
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
    List<TokenRange> keys =
        shardKeys.isEmpty() ? select.getClause("group").splitAtCommas() : shardKeys;
    TokenRange having = select.getClause("having");
    List<String> sortItems =
        select.getSortItems().stream()
            .map(item -> rewriteSortKey(item.expression()) + " " + item.options())
            .toList();
    return SimpleSelect.renderClause(
            "GROUP BY", keys.stream().map(this::rewriteExpression).toList())
        + (having.isEmpty() ? "" : " HAVING " + rewriteExpression(having))
        + SimpleSelect.renderClause("ORDER BY", sortItems)
        + select.rowLimit().renderClauses();
  }

  private String rewriteSortKey(TokenRange key) {
    int outputIndex = select.findOutputIndex(key);
    return outputIndex < 0 ? rewriteExpression(key) : Integer.toString(outputIndex + 1);
  }

  private String rewriteExpression(TokenRange expression) {
    SqlEditor editor = new SqlEditor(expression);
    int index = 0;
    while (index < expression.size()) {
      int keyIndex = findShardKey(expression, index);
      if (keyIndex >= 0) {
        int end = index + shardKeys.get(keyIndex).size();
        editor.replaceTokens(expression.slice(index, end), " " + getKeyName(keyIndex) + " ");
        index = end;
      } else if (Functions.isAggregateCall(expression, index)) {
        AggregateCall call = AggregateCall.parseCall(expression, index);
        rewriteAggregate(call, editor);
        index = expression.size() - expression.sliceAfter(call.tokens()).size();
      } else {
        index++;
      }
    }
    TokenRange rewritten = editor.renderTokens();
    tableColumns.addAll(ColumnReferences.findColumns(rewritten, select.source()));
    supported &=
        !Expressions.containsSubquery(expression) && !Functions.containsVolatileCall(rewritten);
    return rewritten.getText();
  }

  /** A DISTINCT aggregate stays in the final query, which receives its distinct inputs. */
  private void rewriteAggregate(AggregateCall call, SqlEditor editor) {
    if (!call.isDecomposable()) {
      supported &= call.isDistinct();
      return;
    }
    String typeQuery = "SELECT " + call.tokens() + select.renderEmptySource();
    editor.replaceTokens(
        call.tokens(),
        call.decomposeCall(
            () -> Fragments.describeTypes(typeQuery, session).getFirst(),
            partial ->
                partialColumns.computeIfAbsent(
                    partial, _ -> "lockstep_partial_" + partialColumns.size())));
  }

  /**
   * Returns the index of the shard key that is a complete subexpression at {@code start}, or -1.
   */
  private int findShardKey(TokenRange expression, int start) {
    for (int keyIndex = 0; keyIndex < shardKeys.size(); keyIndex++) {
      TokenRange key = shardKeys.get(keyIndex);
      if (!expression.slice(start, start + key.size()).hasSameTokens(key) || isTableColumn(key)) {
        continue;
      }
      Token before = expression.get(start - 1);
      boolean isCall = Expressions.isCall(key, 0) && key.skipGroup(1) == key.size();
      if ((isCall && !key.get(0).isWord("not") && !before.isSymbol("."))
          || (isDelimiter(before, "(") && isDelimiter(expression.get(start + key.size()), ")"))) {
        return key.splitAtCommas().size() == 1 ? keyIndex : -1;
      }
    }
    return -1;
  }

  private static boolean isDelimiter(Token token, String parenthesis) {
    return token.kind() == Token.Kind.END || token.isSymbol(",") || token.isSymbol(parenthesis);
  }

  private static String getKeyName(int keyIndex) {
    return "lockstep_key_" + keyIndex;
  }

  private Fragment describePartialQuery() {
    List<String> columns = new ArrayList<>();
    List<String> keys = new ArrayList<>();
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
        if (!CANONICAL_TYPE.matcher(column.type()).matches()) {
          keys.add(columns.getLast() + "::text");
        }
      }
    }
    partialColumns.forEach((aggregate, name) -> columns.add(aggregate + " AS " + name));
    String selectList = "SELECT " + String.join(", ", columns);
    String grouping =
        " GROUP BY "
            + (keys.isEmpty() ? "() HAVING pg_catalog.count(*) > 0" : String.join(", ", keys));
    return Fragments.describeFragment(
        new ShardQuery(selectList + select.renderSource() + grouping, RowLimit.NONE),
        selectList + select.renderEmptySource() + grouping + " LIMIT 0",
        session);
  }
}
