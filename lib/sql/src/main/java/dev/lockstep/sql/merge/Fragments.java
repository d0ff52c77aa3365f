package dev.lockstep.sql.merge;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.sql.merge.ReadPlan.ShardQuery;
import java.util.List;
import java.util.Set;

/** Determines the column types of a fragment and checks that its values can be copied. */
final class Fragments {
  /** record, record[] and void have no input function. */
  private static final Set<Integer> NON_TRANSFERABLE_TYPE_OIDS = Set.of(2249, 2287, 2278);

  private Fragments() {}

  static Fragment describeFragment(ShardQuery query, String emptyQuery, PlanningSession session) {
    List<Integer> typeOids = describeTypes(emptyQuery, session);
    if (typeOids.stream()
        .anyMatch(
            oid ->
                NON_TRANSFERABLE_TYPE_OIDS.contains(oid)
                    || ObjectIdentifierTypes.isShardLocal(oid))) {
      throw SqlException.createUnsupported(
          "values of type record, void, regclass or another object identifier cannot be merged"
              + " across shards",
          "Cast the value to text.");
    }
    return new Fragment(query, emptyQuery, typeOids);
  }

  static List<Integer> describeTypes(String sql, PlanningSession session) {
    return session.describeQuery(sql).stream().map(PlanningSession.Column::typeOid).toList();
  }
}
