package dev.lockstep.sql.merge;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.merge.PlanningSession.Column;
import dev.lockstep.sql.merge.ReadPlan.ShardQuery;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;

/**
 * Chooses the cheapest exact plan for a cross-shard read. The planner has no type system of its
 * own: PostgreSQL describes each candidate, and a candidate that it rejects, or whose result types
 * differ from those of the client's query, gives way to the next more general one.
 */
public final class ReadPlanner {

  private final ResolvedQuery query;
  private final Node tree;
  private final PlanValidator validator;
  private final List<Column> outputs;
  private final PlanningSession session;

  /** Creates a planner for {@code query}, for which PostgreSQL has described {@code outputs}. */
  public ReadPlanner(ResolvedQuery query, List<Column> outputs, PlanningSession session) {
    this.query = query;
    this.tree = query.syntax().tree();
    this.validator = new PlanValidator(session);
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
        query.syntax().relations().size() == 1 && source.reference().block().node().equals(tree);
    SimpleSelect select =
        isSingleBlock
            ? SimpleSelect.parseSelect(source, outputs.stream().map(Column::name).toList(), session)
            : null;
    boolean locksRows = query.syntax().locksRows();
    if (select != null && !select.isGrouped() && (!locksRows || isLockable(select))) {
      if (tree.hasChild(NodeKind.ORDER_BY)) {
        checkSystemColumns(tree);
      }
      ReadPlan plan = new SortPlanner(select, session).planStream();
      if (plan != null) {
        return plan;
      }
    }
    if (locksRows) {
      throw SqlException.createUnsupported(
          "a cross-shard query with a locking clause cannot have ORDER BY with a row limit, joins"
              + " or subqueries",
          "Restrict the query to one partition key value.");
    }
    checkSystemColumns(tree);
    ReadPlan.Merge plan =
        select == null
            ? validator.tryCandidate(
                () ->
                    new GatherPlanner(query, session)
                        .planMerge(new SubqueryPlanner(tree, session)::planSubquery),
                outputs)
            : validator.planPushdown(select, outputs);
    return new DomainColumns(query, session).restoreDomains(plan == null ? planGather() : plan);
  }

  private ReadPlan planExplain() {
    if (query.syntax().relations().size() > 1) {
      throw SqlException.createUnsupported(
          "EXPLAIN is not supported for a cross-shard query on several relations",
          "Restrict the query to one partition key value.");
    }
    return new ReadPlan.Stream(new ShardQuery(tree.toString(), RowLimit.NONE), List.of());
  }

  /** A sorted merge reads a row of every shard, and so could lock rows beyond a limit. */
  private static boolean isLockable(SimpleSelect select) {
    return select.rowLimit().equals(RowLimit.NONE) || select.getSortItems().isEmpty();
  }

  private static void checkSystemColumns(Node node) {
    if (Expressions.isSystemColumn(node)) {
      throw SqlException.createUnsupported(
          "system column " + node.getName() + " cannot be compared across shards",
          "Use tableoid::regclass::text for the name of a row's partition.");
    } else if (!isPartitionName(node)) {
      node.getChildren().forEach(ReadPlanner::checkSystemColumns);
    }
  }

  private static boolean isPartitionName(Node node) {
    return isCastTo(node, "text")
        && isCastTo(node.getChild(0), "regclass")
        && node.getChild(0).getChild(0).getName().equals("tableoid");
  }

  private static boolean isCastTo(Node node, String typeName) {
    return node.hasKind(NodeKind.CAST) && node.getChild(1).getName().equals(typeName);
  }

  private ReadPlan.Merge planGather() {
    try {
      return validator.validatePlan(
          new GatherPlanner(query, session).planMerge(_ -> null), outputs);
    } catch (SqlException rejected) {
      throw SqlException.createUnsupported(
          "this query cannot be evaluated across shards: " + rejected.getMessage(),
          "Restrict it to one partition key value. Across shards, GROUP BY must list every"
              + " ungrouped column, and system columns and TABLESAMPLE need a single-table query.");
    }
  }
}
