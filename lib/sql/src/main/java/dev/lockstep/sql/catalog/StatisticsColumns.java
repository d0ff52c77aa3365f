package dev.lockstep.sql.catalog;

import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The columns of pg_stats, for a {@link CatalogView}. JSON cannot fill a column of type anyarray,
 * so those become text arrays.
 *
 * @param definitions the name and type of each column, which depend on the PostgreSQL version
 * @param readArrays the names of the array columns that the query can read; the others are NULL
 */
record StatisticsColumns(List<String> definitions, List<String> readArrays) {
  /** The arrays of one column have several KiB, and the gateway buffers the remote rows. */
  private static final int MAX_PARTITION_COUNT = 100;

  private static final String VIEW_NAME = "pg_stats";
  private static final String DEFINITION_QUERY =
      """
      SELECT attname || ' ' || pg_catalog.replace(pg_catalog.format_type(atttypid, NULL), 'anyarray', 'text[]')
      FROM pg_catalog.pg_attribute WHERE attrelid = 'pg_catalog.pg_stats'::pg_catalog.regclass ORDER BY attnum
      """;

  static boolean isStatisticsView(QualifiedName name) {
    return CatalogTables.isInPgCatalog(name) && name.name().equals(VIEW_NAME);
  }

  static StatisticsColumns readColumns(StoredColumns columns, CatalogContext context) {
    List<String> definitions =
        context.evaluateQuery(DEFINITION_QUERY, List.of(), false).stream()
            .map(String::valueOf)
            .toList();
    return new StatisticsColumns(
        definitions,
        definitions.stream()
            .filter(definition -> definition.endsWith("[]"))
            .map(StatisticsColumns::getName)
            .filter(name -> columns.readsColumn(VIEW_NAME, name))
            .toList());
  }

  private static String getName(String definition) {
    return definition.substring(0, definition.indexOf(' '));
  }

  /** Throws 0A000 if the arrays of {@code remoteCount} partitions could exhaust the memory. */
  void checkPartitionCount(int remoteCount) {
    if (remoteCount > MAX_PARTITION_COUNT && !readArrays.isEmpty()) {
      throw SqlException.createUnsupported(
          "a query cannot read the arrays of pg_stats for more than %d partitions of other shards"
              .formatted(MAX_PARTITION_COUNT),
          "Restrict tablename by = or IN, or omit the array columns.");
    }
  }

  /** Returns an expression for the row {@code alias}, with the arrays in their text form. */
  String renderRow(String alias) {
    return definitions.stream()
        .filter(
            definition -> !definition.endsWith("[]") || readArrays.contains(getName(definition)))
        .map(
            definition ->
                alias + "." + getName(definition) + (definition.endsWith("[]") ? "::text" : ""))
        .collect(Collectors.joining(", ", "(SELECT converted FROM (SELECT ", ") AS converted)"));
  }

  /**
   * Returns a subquery with the JSON rows of {@code localQuery} and the array {@code remoteRows}.
   */
  String renderSource(String localQuery, String remoteRows) {
    return """
    (SELECT v.* FROM (%1$s) AS local (document), pg_catalog.json_to_record(document::json) AS v (%2$s)
     UNION ALL SELECT * FROM pg_catalog.json_to_recordset(%3$s) AS v (%2$s))
    """
        .formatted(localQuery, String.join(", ", definitions), remoteRows);
  }
}
