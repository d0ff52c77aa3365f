package dev.lockstep.sql.merge;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.merge.PlanningSession.Column;
import dev.lockstep.sql.merge.ReadPlan.ShardQuery;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cheapest exact plan for a cross-shard read. The planner has no type system of its
 * own: PostgreSQL describes each candidate, and a candidate that it rejects, or whose result types
 * differ from those of the client's query, gives way to the next more general one.
 */
public final class ReadPlanner {

  private static final TokenRange PARTITION_NAME = TokenRange.tokenize("tableoid::regclass::text");

  private final ResolvedQuery query;
  private final TokenRange tokens;
  private final List<Column> outputs;
  private final PlanningSession session;

  /** Creates a planner for {@code query}, for which PostgreSQL has described {@code outputs}. */
  public ReadPlanner(ResolvedQuery query, List<Column> outputs, PlanningSession session) {
    this.query = query;
    this.tokens = query.syntax().tokens();
    this.outputs = outputs;
    this.session = session;
  }

  /**
   * Returns the plan.
   *
   * @throws SqlException 0A000 if no plan gives the result of one PostgreSQL
   */
  public ReadPlan planRead() {
    if (query.sources().isEmpty()) {
      return new GatherPlanner(query, session).planMerge(_ -> null);
    } else if (query.syntax().isExplain()) {
      return planExplain();
    }
    Source source = query.sources().getFirst();
    boolean isSingleBlock =
        query.syntax().relations().size() == 1
            && source.reference().block().tokens().size() == tokens.size();
    SimpleSelect select =
        isSingleBlock ? SimpleSelect.parseSelect(source, getNames(outputs)) : null;
    boolean locksRows = query.syntax().locksRows();
    if (select != null && !select.isGrouped() && (!locksRows || isLockable(select))) {
      checkSystemColumns(select.getClause("order").isEmpty() ? tokens.slice(0, 0) : tokens);
      ReadPlan plan = new SortPlanner(select, session).planStream();
      if (plan != null) {
        return plan;
      }
    }
    if (locksRows) {
      throw SqlException.createUnsupported(
          "a cross-shard query with a locking clause cannot have LIMIT, OFFSET, joins or"
              + " subqueries",
          "Restrict the query to one partition key value.");
    }
    checkSystemColumns(tokens);
    ReadPlan plan =
        select == null
            ? tryCandidate(
                () -> new GatherPlanner(query, session).planMerge(this::planSubquery), outputs)
            : planPushdown(select, outputs);
    return plan == null ? planGather() : plan;
  }

  private static List<String> getNames(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }

  /** Plans an uncorrelated single-table subquery, if the shards can reduce its rows. */
  private ReadPlan.@Nullable Merge planSubquery(Source source) {
    TokenRange block = source.reference().block().tokens();
    int start = tokens.sliceBefore(block).size();
    if (!tokens.get(start - 1).isSymbol("(")
        || !tokens.get(start + block.size()).isSymbol(")")
        || hasOuterSortClause(start - 1, start + block.size())
        || Expressions.containsSubquery(block)
        || block.containsKeywords("collate")) {
      return null;
    }
    List<Column> columns;
    try {
      columns = session.describeQuery(ResolvedQuery.renderWithParents(block, List.of(source)));
    } catch (SqlException correlated) {
      return null;
    }
    SimpleSelect select = SimpleSelect.parseSelect(source, getNames(columns));
    if (select == null) {
      return null;
    } else if (select.isGrouped()
        || select.isDistinct()
        || !select.rowLimit().equals(RowLimit.NONE)) {
      return planPushdown(select, columns);
    }
    return tokens.get(start - 2).isWord("exists")
        ? planPushdown(
            new SimpleSelect(source, select.items(), select.names(), RowLimit.ONE_ROW), columns)
        : null;
  }

  /** PostgreSQL reads {@code (SELECT ... LIMIT 1) ORDER BY x} as one query, which sorts first. */
  private boolean hasOuterSortClause(int beforeIndex, int afterIndex) {
    Token before = tokens.get(beforeIndex);
    if (before.isSymbol("(") && tokens.get(afterIndex).isSymbol(")")) {
      return hasOuterSortClause(beforeIndex - 1, afterIndex + 1);
    }
    return tokens.get(afterIndex).isWord("order")
        && (beforeIndex < 0 || before.isSymbol("(") || before.isSymbol(")"));
  }

  private ReadPlan planExplain() {
    if (query.syntax().relations().size() > 1) {
      throw SqlException.createUnsupported(
          "EXPLAIN is not supported for a cross-shard query on several relations",
          "Restrict the query to one partition key value.");
    }
    return new ReadPlan.Stream(new ShardQuery(tokens.getText(), RowLimit.NONE), List.of());
  }

  /** With a row limit, the shards would lock rows that the client does not receive. */
  private static boolean isLockable(SimpleSelect select) {
    return select.rowLimit().equals(RowLimit.NONE);
  }

  private static void checkSystemColumns(TokenRange range) {
    for (int index = 0; index < range.size(); index++) {
      if (range.get(index).isAnyWord(ColumnReferences.SYSTEM_COLUMNS)
          && !range.slice(index, index + PARTITION_NAME.size()).hasSameTokens(PARTITION_NAME)) {
        throw SqlException.createUnsupported(
            "system column " + range.get(index).value() + " cannot be compared across shards",
            "Use tableoid::regclass::text for the name of a row's partition.");
      }
    }
  }

  private ReadPlan.@Nullable Merge planPushdown(SimpleSelect select, List<Column> columns) {
    if (!select.isGrouped()) {
      return tryCandidate(() -> new SortPlanner(select, session).planMerge(), columns);
    }
    ReadPlan.Merge plan =
        tryCandidate(() -> new AggregatePlanner(select, session, true).planMerge(), columns);
    return plan == null && !select.getClause("group").isEmpty()
        ? tryCandidate(() -> new AggregatePlanner(select, session, false).planMerge(), columns)
        : plan;
  }

  private ReadPlan.@Nullable Merge tryCandidate(
      Supplier<ReadPlan.@Nullable Merge> planner, List<Column> columns) {
    try {
      ReadPlan.Merge plan = planner.get();
      return plan == null ? null : validatePlan(plan, columns);
    } catch (SqlException rejected) {
      return null;
    }
  }

  private ReadPlan planGather() {
    try {
      return validatePlan(new GatherPlanner(query, session).planMerge(_ -> null), outputs);
    } catch (SqlException rejected) {
      throw SqlException.createUnsupported(
          "this query cannot be evaluated across shards: " + rejected.getMessage(),
          "Restrict it to one partition key value. Across shards, GROUP BY must list every"
              + " ungrouped column, and system columns and TABLESAMPLE need a single-table query.");
    }
  }

  private ReadPlan.Merge validatePlan(ReadPlan.Merge plan, List<Column> columns) {
    List<String> emptySources =
        plan.fragments().stream().map(fragment -> "(" + fragment.emptyQuery() + ")").toList();
    List<Integer> typeOids =
        Fragments.describeTypes(plan.finalQuery().apply(emptySources), session);
    if (!typeOids.equals(columns.stream().map(Column::typeOid).toList())) {
      throw SqlException.createUnsupported(
          "a result column has the row type of a table", "Select the columns individually.");
    }
    return plan;
  }
}
