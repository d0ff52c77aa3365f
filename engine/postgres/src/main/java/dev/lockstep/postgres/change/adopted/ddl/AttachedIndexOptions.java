package dev.lockstep.postgres.change.adopted.ddl;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.TableProperty;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The storage parameters of the shadow's indexes that are attached to a partitioned index. Such an
 * index cannot be dropped, so its parameters are altered in place. Immutable.
 */
record AttachedIndexOptions(Map<IndexKey, TableProperty> properties) {
  /** The access method determines which parameters an index accepts. */
  record IndexKey(String name, long accessMethodOid) {}

  private static final String QUERY =
      """
      SELECT c.relname, c.relam, t.relname, coalesce(options.set_statement, ''), coalesce(options.reset_statement, '')
      FROM pg_partition_tree(?::regclass) JOIN pg_class t ON t.oid = relid
        JOIN pg_index ON indrelid = relid JOIN pg_class c ON c.oid = indexrelid,
        LATERAL (SELECT
          'ALTER INDEX ' || indexrelid::regclass::text || ' SET ('
            || string_agg(format('%I = %L', option_name, option_value), ', ' ORDER BY ordinality) || ')',
          'ALTER INDEX ' || indexrelid::regclass::text || ' RESET ('
            || string_agg(quote_ident(option_name), ', ' ORDER BY ordinality) || ')'
          FROM pg_options_to_table(c.reloptions) WITH ORDINALITY) options(set_statement, reset_statement)
      WHERE c.relkind = 'i' AND c.relispartition
      """;

  static AttachedIndexOptions readOptions(Connection connection, TableLayout layout)
      throws SQLException {
    return new AttachedIndexOptions(
        Jdbc.queryList(
                connection,
                QUERY,
                row ->
                    Map.entry(
                        new IndexKey(row.getString(1), row.getLong(2)),
                        new TableProperty(row.getString(3), row.getString(4), row.getString(5))),
                layout.getShadowTable())
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  /**
   * Returns the statements that give each index the parameters that it has in {@code expected}. An
   * index that {@code difference} keeps has them already, possibly under another name.
   */
  List<String> buildUpdate(AttachedIndexOptions expected, IndexDifference difference) {
    return properties.entrySet().stream()
        .filter(entry -> !difference.keepsIndex(entry.getKey().name()))
        .flatMap(
            entry -> {
              TableProperty target = expected.properties.get(entry.getKey());
              return target == null
                  ? Stream.<String>empty()
                  : TableProperty.buildUpdate(List.of(entry.getValue()), List.of(target)).stream();
            })
        .toList();
  }
}
