package dev.lockstep.sql.merge;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.merge.PlanningSession.Column;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accepts a candidate plan only if PostgreSQL gives its final query the expected column types. */
record PlanValidator(PlanningSession session) {
  ReadPlan.@Nullable Merge planPushdown(SimpleSelect select, List<Column> columns) {
    if (!select.isGrouped()) {
      return tryCandidate(() -> new SortPlanner(select, session).planMerge(), columns);
    }
    ReadPlan.Merge plan =
        tryCandidate(() -> new AggregatePlanner(select, session, true).planMerge(), columns);
    return plan == null && select.getBlock().hasChild(NodeKind.GROUP_BY)
        ? tryCandidate(() -> new AggregatePlanner(select, session, false).planMerge(), columns)
        : plan;
  }

  ReadPlan.@Nullable Merge tryCandidate(
      Supplier<ReadPlan.@Nullable Merge> planner, List<Column> columns) {
    try {
      ReadPlan.Merge plan = planner.get();
      return plan == null ? null : validatePlan(plan, columns);
    } catch (SqlException rejected) {
      return null;
    }
  }

  ReadPlan.Merge validatePlan(ReadPlan.Merge plan, List<Column> columns) {
    // The sources differ, as they do when the query runs.
    List<String> emptySources =
        IntStream.range(0, plan.fragments().size())
            .mapToObj(
                index -> "(" + plan.fragments().get(index).emptyQuery() + " OFFSET " + index + ")")
            .toList();
    List<Integer> typeOids =
        Fragments.describeTypes(plan.finalQuery().apply(emptySources), session);
    if (!typeOids.equals(columns.stream().map(Column::typeOid).toList())) {
      throw SqlException.createUnsupported(
          "a result column has the row type of a table", "Select the columns individually.");
    }
    return plan;
  }
}
