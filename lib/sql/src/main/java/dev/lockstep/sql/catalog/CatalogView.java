package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.RelationReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A reference to a system view that identifies relations by name. Rows pass through JSON, so one
 * expression renames and hides namespaces in every view of every PostgreSQL version.
 */
final class CatalogView {
  private static final Set<String> OTHER_VIEWS = Words.parseSet("pg_sequences pg_views");

  /** Before version 18, the name of a NOT NULL constraint has the number of its column. */
  private static final String EXCLUDE_EARLY_NOT_NULL =
      """
       AND constraint_name::text NOT IN (
        SELECT pg_catalog.concat_ws('_', relnamespace, attrelid, attnum, 'not_null')
        FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class ON oid = attrelid WHERE attname ~ %s)
      """
          .formatted(CatalogTables.EARLY_NAME);

  private final String viewName;
  private final String relationName;
  private final SequenceOptions sequences;
  private final @Nullable String tableColumn;
  private final List<String> tableNames;
  private final @Nullable StatisticsColumns statistics;

  CatalogView(
      RelationReference reference,
      List<Parameter> parameters,
      SequenceOptions sequences,
      @Nullable StatisticsColumns statistics) {
    QualifiedName name = reference.name();
    this.statistics = statistics;
    this.sequences = sequences;
    this.relationName = name.name();
    this.viewName =
        Sql.qualifyName(name.schema() == null ? "pg_catalog" : name.schema(), name.name());
    this.tableColumn = findTableColumn(name);
    this.tableNames = findTableNames(reference, parameters);
  }

  /** Returns the tables to which the query restricts a view; empty if it has no such condition. */
  static List<String> findTableNames(RelationReference reference, List<Parameter> parameters) {
    // Only the replacement of check_constraints has a table column.
    String column =
        reference.name().name().equals("check_constraints")
            ? null
            : findTableColumn(reference.name());
    return NameCondition.findConditions(reference.getFilter(), parameters).stream()
        .filter(
            condition ->
                column != null
                    && column.equals(
                        Expressions.findColumnName(condition.column(), reference.getExposedName())))
        .map(NameCondition::values)
        .findFirst()
        .orElse(List.of());
  }

  static boolean isCatalogView(QualifiedName name) {
    return "information_schema".equals(name.schema())
        || findTableColumn(name) != null
        || (CatalogTables.isInPgCatalog(name) && OTHER_VIEWS.contains(name.name()));
  }

  static boolean listsPartitions(QualifiedName name) {
    return findTableColumn(name) != null;
  }

  /** Returns the column that names a table, or null if the view has no rows for partitions. */
  private static @Nullable String findTableColumn(QualifiedName view) {
    if ("information_schema".equals(view.schema())) {
      return InformationSchema.findTableColumn(view.name());
    } else if (!CatalogTables.isInPgCatalog(view)) {
      return null;
    } else if (view.name().matches("pg_(tables|indexes|stats)")) {
      return "tablename";
    }
    return hasRelationOids(view.name()) ? "relname" : null;
  }

  static boolean hasRelationOids(String viewName) {
    return viewName.matches("pg_stat(io)?_(all|user)_(tables|indexes)");
  }

  /** Returns, as a JSON array, the rows for the partitions that are not on {@code localShardId}. */
  String readRemoteRows(Catalog catalog, int localShardId, CatalogContext context) {
    Map<Integer, List<String>> namesByShardId =
        catalog.tables().stream()
            .flatMap(table -> table.partitions().stream())
            .filter(partition -> tableColumn != null && partition.shardId() != localShardId)
            .filter(partition -> tableNames.isEmpty() || tableNames.contains(partition.name()))
            .collect(
                Collectors.groupingBy(
                    Partition::shardId, Collectors.mapping(Partition::name, Collectors.toList())));
    if (statistics != null) {
      statistics.checkPartitionCount(namesByShardId.values().stream().mapToInt(List::size).sum());
    }
    Map<Integer, String> queries = new HashMap<>();
    namesByShardId.forEach(
        (shardId, names) ->
            queries.put(
                shardId,
                renderJsonQuery(
                    names,
                    hasRelationOids(relationName) || InformationSchema.hasNotNullRows(relationName)
                        ? renderVirtualOidRow(catalog, shardId)
                        : renderRow(new SequenceOptions(shardId, sequences.stride())))));
    return "[" + String.join(",", context.queryShards(queries)) + "]";
  }

  /** Returns the row {@code v} of a view with the OIDs of {@link RemoteRelations}. */
  private String renderVirtualOidRow(Catalog catalog, int shardId) {
    List<String> namesAndOids = new ArrayList<>();
    for (Table table : catalog.tables()) {
      for (Partition partition : table.getPartitionsOnShard(shardId)) {
        namesAndOids.add(table.getNamespace() + "." + partition.name());
        namesAndOids.add(Long.toString(RemoteRelations.getVirtualOid(partition)));
      }
    }
    String oidsByName =
        "pg_catalog.jsonb_object(%s::text[])"
            .formatted(Sql.quoteLiteral(Sql.formatArray(namesAndOids)));
    if (!hasRelationOids(relationName)) {
      return InformationSchema.renderRowWithVirtualOid(oidsByName);
    }
    String indexOid =
        relationName.endsWith("indexes")
            ? ", 'indexrelid', virtual_oid - 1 + pg_catalog.array_position(%s, v.indexrelid)"
                .formatted(RemoteRelations.renderMemberArray("v.relid"))
            : "";
    return """
    (SELECT pg_catalog.jsonb_populate_record(v, pg_catalog.jsonb_build_object('relid', virtual_oid%s))
     FROM CAST(%s ->> (v.schemaname || '.' || v.relname) AS int8) AS virtual_oid)
    """
        .formatted(indexOid, oidsByName);
  }

  private String renderRow(SequenceOptions shardSequences) {
    return statistics == null
        ? shardSequences.renderRow(relationName, "v")
        : statistics.renderRow("v");
  }

  /** Returns a subquery with the local rows and those of the JSON array {@code remoteRows}. */
  String renderSource(String remoteRows) {
    if (statistics != null) {
      return statistics.renderSource(renderJsonQuery(tableNames, renderRow(sequences)), remoteRows);
    }
    return InformationSchema.removeDuplicates(
        relationName,
        """
        (SELECT v.* FROM (%1$s) AS local (document),
           pg_catalog.json_populate_record(NULL::%2$s, document::json) AS v
         UNION ALL SELECT * FROM pg_catalog.json_populate_recordset(NULL::%2$s, %3$s))
        """
            .formatted(renderJsonQuery(tableNames, renderRow(sequences)), viewName, remoteRows));
  }

  private String renderJsonQuery(List<String> names, String row) {
    String nameList = names.stream().map(Sql::quoteLiteral).collect(Collectors.joining(", "));
    return """
    SELECT document FROM (SELECT %s FROM %s AS v WHERE %s OFFSET 0) AS renamed (document)
    WHERE document !~ '(schema|schema_?name)":"lockstep["_]|(index|indexrel|trigger_)name":"lockstep_|lockstep_t[0-9]+_w[0-9]+_early_'
    """
        .formatted(
            CatalogTables.renameNamespaces(
"""
pg_catalog.replace(pg_catalog.json_strip_nulls(pg_catalog.to_json(%s))::text,
  'owner":"lockstep_routine"', 'owner":"operator"')
"""
                    .formatted(row)),
            InformationSchema.findReplacement(relationName).orElse(viewName),
            renderVisibilityFilter()
                + (names.isEmpty() ? "" : " AND " + tableColumn + " IN (" + nameList + ")"));
  }

  /**
   * Excludes internal objects before their definitions are computed, which fails for one that a
   * cleanup is dropping.
   */
  private String renderVisibilityFilter() {
    if (tableColumn == null) {
      return viewName.endsWith("schemata\"") ? "schema_name !~ '^lockstep_'" : "true";
    }
    return (tableColumn.contains("_")
            ? tableColumn.replaceFirst("_(name|table)$", "_schema")
            : "schemaname")
        + " !~ '^lockstep_t[0-9]+_'"
        + (statistics == null ? "" : " AND tablename !~ '^lockstep_t[0-9]+_'")
        + (viewName.endsWith("pg_indexes\"") ? " AND indexname !~ '^lockstep_'" : "")
        + (relationName.equals("table_constraints") ? EXCLUDE_EARLY_NOT_NULL : "");
  }
}
