package dev.lockstep.gateway.query;

import dev.lockstep.sql.merge.ReadPlan;
import dev.lockstep.sql.merge.ReadPlanner;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.link.Response;
import java.util.List;

/**
 * A plan with the parameter types and result columns that PostgreSQL gives the client's query.
 *
 * @param repeated whether the query has run before, so that the shards should keep it prepared
 */
record PreparedRead(
    ReadPlan plan,
    List<Integer> parameterTypes,
    List<Field> fields,
    RoutineCalls routineCalls,
    boolean repeated) {
  PreparedRead asRepeated() {
    return new PreparedRead(plan, parameterTypes, fields, routineCalls, true);
  }

  /** Plans {@code query}. An invalid query fails here, with PostgreSQL's error for its text. */
  static PreparedRead prepareRead(ResolvedQuery query, ShardPlanningSession untyped) {
    Response description = untyped.describeStatement(query.renderWithParents());
    List<Integer> parameterTypes = description.getParameterTypes();
    List<Field> fields = ShardPlanningSession.readFields(description);
    ShardPlanningSession typed =
        new ShardPlanningSession(
            untyped.session(),
            untyped.binder().withParameterTypes(parameterTypes),
            untyped.inTransaction(),
            untyped.descriptions());
    ReadPlanner planner = new ReadPlanner(query, ShardPlanningSession.toColumns(fields), typed);
    return new PreparedRead(
        planner.planRead(),
        parameterTypes,
        fields,
        RoutineCalls.analyzeQuery(query.syntax()),
        false);
  }
}
