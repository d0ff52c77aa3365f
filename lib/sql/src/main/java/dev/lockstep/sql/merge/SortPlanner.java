package dev.lockstep.sql.merge;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.sql.merge.ReadPlan.ShardQuery;
import dev.lockstep.sql.merge.SimpleSelect.SortItem;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans an ungrouped SELECT. Each shard applies DISTINCT, ORDER BY and the row limit first. */
final class SortPlanner {

  private final SimpleSelect select;
  private final PlanningSession session;

  SortPlanner(SimpleSelect select, PlanningSession session) {
    this.select = select;
    this.session = session;
  }

  /** Returns null if the query has DISTINCT or a sort key that only PostgreSQL can compare. */
  ReadPlan.@Nullable Stream planStream() {
    if (select.isDistinct()) {
      return null;
    }
    List<Node> columns = new ArrayList<>(select.items());
    List<String> order = new ArrayList<>();
    for (SortItem item : select.getSortItems()) {
      int outputIndex = select.findOutputIndex(item.getKey());
      Node key = outputIndex < 0 ? item.getKey() : columns.get(outputIndex);
      if (item.hasOperator() || (outputIndex >= 0 && Calls.containsVolatileCall(key))) {
        return null;
      }
      columns.add(key);
      order.add(columns.size() + " " + item.renderOptions());
    }
    String selectList = "SELECT " + renderColumns(columns);
    List<SortKey> sortKeys =
        order.isEmpty() ? List.of() : findSortKeys(selectList + select.renderEmptySource());
    String locking =
        select.getBlock().getChildren(NodeKind.LOCKING).stream()
            .map(clause -> " " + clause)
            .collect(Collectors.joining());
    String sql =
        selectList + select.renderSource() + SimpleSelect.renderClause("ORDER BY", order) + locking;
    return sortKeys == null
        ? null
        : new ReadPlan.Stream(new ShardQuery(sql, select.rowLimit()), sortKeys);
  }

  private @Nullable List<SortKey> findSortKeys(String emptyQuery) {
    List<PlanningSession.Column> columns = session.describeQuery(emptyQuery);
    List<SortKey> sortKeys = new ArrayList<>();
    for (SortItem item : select.getSortItems()) {
      int index = select.items().size() + sortKeys.size();
      SortKey.Encoding encoding = SortKey.Encoding.findByTypeOid(columns.get(index).typeOid());
      if (encoding == null
          || (encoding == SortKey.Encoding.TEXT && !hasByteOrder(emptyQuery, index + 1))) {
        return null;
      }
      sortKeys.add(new SortKey(encoding, item.isDescending(), item.isNullsFirst()));
    }
    return sortKeys;
  }

  private boolean hasByteOrder(String emptyQuery, int columnNumber) {
    return session.evaluateCondition(
        """
        SELECT CASE pg_catalog.pg_collation_for(keys.c%d)
          WHEN '"C"' THEN true
          WHEN '"default"' THEN d.datcollate = 'C' AND d.datlocprovider = 'c'
          ELSE false END
        FROM pg_catalog.pg_database d LEFT JOIN (%s) AS keys ON true
        WHERE d.datname = pg_catalog.current_database()
        """
            .formatted(columnNumber, emptyQuery));
  }

  ReadPlan.@Nullable Merge planMerge() {
    if (!select.getDistinctKeys().isEmpty() && select.containsOutput(Calls::returnsSet)) {
      // A second DISTINCT ON would remove rows of the set-returning function.
      return null;
    }
    List<Node> columns = new ArrayList<>(select.items());
    String keyword = renderKeyword(columns, "c");
    String order = renderOrder(columns, "c");
    String selectList = keyword + renderColumns(columns);
    Fragment fragment =
        Fragments.describeFragment(
            new ShardQuery(selectList + select.renderSource() + order, select.rowLimit()),
            selectList + select.renderEmptySource(),
            session);
    String outputs =
        IntStream.rangeClosed(1, select.items().size())
            .mapToObj(
                number ->
                    "c" + number + " AS " + Sql.quoteIdentifier(select.names().get(number - 1)))
            .collect(Collectors.joining(", "));
    String prefix = renderKeyword(columns, "fragment.c") + outputs;
    String suffix =
        " AS fragment" + renderOrder(columns, "fragment.c") + select.rowLimit().renderClauses();
    return new ReadPlan.Merge(
        List.of(fragment), sources -> prefix + " FROM " + sources.getFirst() + suffix);
  }

  private String renderKeyword(List<Node> columns, String namePrefix) {
    return select.renderSelectKeyword(
        select.getDistinctKeys().stream()
            .map(key -> namePrefix + addKeyColumn(columns, key))
            .toList());
  }

  private String renderOrder(List<Node> columns, String namePrefix) {
    return SimpleSelect.renderClause(
        "ORDER BY",
        select.getSortItems().stream()
            .map(
                item ->
                    namePrefix + addKeyColumn(columns, item.getKey()) + " " + item.renderOptions())
            .toList());
  }

  /** Returns the number of the column that holds {@code key}, appending one if necessary. */
  private int addKeyColumn(List<Node> columns, Node key) {
    int index = select.findOutputIndex(key);
    if (index < 0) {
      index = select.items().size();
      while (index < columns.size() && !columns.get(index).hasSameTokens(key)) {
        index++;
      }
    }
    if (index == columns.size()) {
      columns.add(key);
    }
    return index + 1;
  }

  private static String renderColumns(List<Node> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> columns.get(index) + " AS c" + (index + 1))
        .collect(Collectors.joining(", "));
  }
}
