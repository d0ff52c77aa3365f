package dev.lockstep.postgres.change;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The namespaces of a table's partitions and of their indexes. Partition names are unique within a
 * table, so they identify a partition both before and after a swap.
 *
 * @param otherNamespaces by partition name, the namespaces that differ from {@code tableNamespace}
 */
public record PartitionNamespaces(String tableNamespace, Map<String, String> otherNamespaces) {
  private static final String QUERY =
      """
      SELECT relname, nspname FROM pg_catalog.pg_inherits JOIN pg_catalog.pg_class c ON c.oid = inhrelid
        JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE inhparent = pg_catalog.to_regclass(?) AND nspname <> ?::name
      """;

  public static PartitionNamespaces ofSingleNamespace(String namespace) {
    return new PartitionNamespaces(namespace, Map.of());
  }

  /** Reads the live table. Only an adopted one can have partitions in other namespaces. */
  public static PartitionNamespaces readNamespaces(Connection connection, TableLayout layout)
      throws SQLException {
    return layout.sharesNamespace()
        ? readNamespaces(connection, layout.liveNamespace(), layout.tableName())
        : ofSingleNamespace(layout.liveNamespace());
  }

  public static PartitionNamespaces readNamespaces(
      Connection connection, String namespace, String tableName) throws SQLException {
    return new PartitionNamespaces(
        namespace,
        Jdbc.queryList(
                connection,
                QUERY,
                row -> Map.entry(row.getString(1), row.getString(2)),
                Sql.qualifyName(namespace, tableName),
                namespace)
            .stream()
            .collect(
                Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first)));
  }

  /** Returns the namespace of the table itself or of its partition {@code relationName}. */
  public String getNamespace(String relationName) {
    return otherNamespaces.getOrDefault(relationName, tableNamespace);
  }

  /** Returns the quoted, qualified name of the table or of its partition {@code relationName}. */
  public String qualifyRelation(String relationName) {
    return Sql.qualifyName(getNamespace(relationName), relationName);
  }
}
