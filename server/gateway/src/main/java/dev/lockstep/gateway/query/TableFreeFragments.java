package dev.lockstep.gateway.query;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.merge.ReadPlan;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;
import java.util.StringJoiner;

/**
 * Replaces the empty queries of a merge by ones that name no table. {@link MergeTables} run them
 * outside the client's transaction, where they would wait for the locks of its TRUNCATE.
 */
final class TableFreeFragments {
  private TableFreeFragments() {}

  static ReadPlan.Merge convertPlan(ReadPlan.Merge merge, CrossShardRead read) {
    ShardSession session = read.context().getSession(read.route().getMergeShardId(), true);
    return new ReadPlan.Merge(
        merge.fragments().stream()
            .map(
                fragment ->
                    new Fragment(
                        fragment.shardQuery(),
                        buildEmptyQuery(fragment, session, read.createBinder()),
                        fragment.typeOids()))
            .toList(),
        merge.finalQuery());
  }

  private static String buildEmptyQuery(
      Fragment fragment, ShardSession session, StatementBinder binder) {
    var description =
        session.describeStatement(binder.createTemplate(fragment.emptyQuery(), Access.READ, false));
    description.awaitCompletion();
    List<Field> fields = ShardPlanningSession.readFields(description);
    if (fields.isEmpty()) {
      return "SELECT WHERE false";
    }
    StringJoiner expressions = new StringJoiner(", ");
    StringJoiner aliases = new StringJoiner(", ");
    for (int index = 0; index < fields.size(); index++) {
      aliases.add("c" + index);
      expressions.add(buildColumnExpression(index, fields.get(index)));
    }
    String sql =
        "SELECT pg_catalog.array_to_string(ARRAY[%s], ', ') FROM (SELECT) one LEFT JOIN (%s) f (%s) ON false"
            .formatted(expressions, fragment.emptyQuery(), aliases);
    return "SELECT %s WHERE false"
        .formatted(ShardPortal.queryText(session, binder.bindStatement(sql, Formats.TEXT)));
  }

  /** The expression yields the text of a NULL with the type, collation and name of one column. */
  private static String buildColumnExpression(int index, Field field) {
    return """
    (SELECT pg_catalog.concat('NULL::', pg_catalog.format_type(t.oid, CASE WHEN t.typtype = 'd' THEN -1 ELSE %2$d END),
       CASE WHEN t.typcollation <> 0
         THEN ' COLLATE ' OPERATOR(pg_catalog.||) pg_catalog.pg_collation_for(f.c%1$d::pg_catalog.text) END,
       ' AS ', %3$s)
     FROM pg_catalog.pg_type t WHERE t.oid = pg_catalog.pg_typeof(f.c%1$d))
    """
        .formatted(
            index, field.typeModifier(), Sql.quoteLiteral(Sql.quoteIdentifier(field.name())));
  }
}
