package dev.lockstep.gateway.query;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lets the client's session bind a final query, and so take its snapshot, before the other shards
 * have returned their rows. The query reads those rows from a transaction-local setting, as a JSON
 * array of fragments, rows and text values.
 */
final class EarlyFinalQuery {
  private final List<Fragment> fragments;
  private final ShardSession session;
  private final String settingName;

  EarlyFinalQuery(List<Fragment> fragments, QueryContext context, int shardId) {
    this.fragments = fragments;
    this.session = context.getSession(shardId, true);
    // A suspended portal can read its setting after later statements.
    this.settingName = "lockstep.fragments_" + context.getStatementNumber();
  }

  /** Returns a subquery for each fragment, which yields the rows of {@link #storeRows}. */
  List<String> buildSources() {
    return IntStream.range(0, fragments.size()).mapToObj(this::buildSource).toList();
  }

  private String buildSource(int fragmentIndex) {
    Fragment fragment = fragments.get(fragmentIndex);
    String columnsQuery =
        """
        SELECT COALESCE(pg_catalog.string_agg(pg_catalog.format('(cells ->> %%s)::%%s',
          number - 1, pg_catalog.format_type(type_oid, -1)), ', ' ORDER BY number), '')
        FROM pg_catalog.unnest(ARRAY%s::pg_catalog.oid[]) WITH ORDINALITY AS types (type_oid, number)
        """
            .formatted(session.getTypeTranslator().toShardOids(fragment.typeOids()));
    return """
    ((%s) UNION ALL SELECT %s FROM pg_catalog.json_array_elements(
      (SELECT pg_catalog.current_setting('%s')::pg_catalog.json -> %s)) AS f (cells))
    """
        .formatted(
            fragment.emptyQuery(),
            ShardPortal.queryText(session, BoundStatement.ofSql(columnsQuery)),
            settingName,
            fragmentIndex);
  }

  /** Stores the rows of {@code sources}, one subquery per fragment, in the setting. */
  void storeRows(List<String> sources, StatementBinder binder) {
    String sql =
        IntStream.range(0, sources.size())
            .mapToObj(
                index -> buildJsonQuery(sources.get(index), fragments.get(index).typeOids().size()))
            .collect(Collectors.joining(", ", "SELECT pg_catalog.to_json(ARRAY[", "])"));
    // The client's output settings can round floats and abbreviate time zones.
    session.executeSql("SAVEPOINT lockstep_fragments");
    session.executeSql("SET LOCAL extra_float_digits = 3");
    session.executeSql("SET LOCAL DateStyle = ISO");
    Parameter json =
        Parameter.ofText(ShardPortal.queryText(session, binder.bindStatement(sql, Formats.TEXT)));
    session.executeSql("ROLLBACK TO lockstep_fragments");
    session.executeSql("RELEASE lockstep_fragments");
    String assignment = "SELECT pg_catalog.set_config('" + settingName + "', $1, true) IS NULL";
    session
        .executeStatement(BoundStatement.ofSql(assignment, List.of(json), Formats.TEXT))
        .awaitCompletion();
  }

  /** Unlike a cast to text, format uses the output function of every type. */
  private static String buildJsonQuery(String source, int columnCount) {
    StringJoiner aliases = new StringJoiner(", ", "(", ")").setEmptyValue("");
    StringJoiner cells = new StringJoiner(", ");
    for (int index = 0; index < columnCount; index++) {
      aliases.add("c" + index);
      cells.add(
          "CASE pg_catalog.num_nulls(c%1$s) WHEN 0 THEN pg_catalog.format('%%s', c%1$s) END"
              .formatted(index));
    }
    return "(SELECT COALESCE(pg_catalog.json_agg(ARRAY[%s]::pg_catalog.text[]), '[]') FROM %s AS f %s)"
        .formatted(cells, source, aliases);
  }
}
