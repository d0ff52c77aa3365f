package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.RelationReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A reference to a system view that identifies relations by name. Rows pass through JSON, so one
 * expression renames and hides namespaces in every view of every PostgreSQL version.
 */
final class CatalogView {
  private static final Set<String> OTHER_VIEWS = Words.parseSet("pg_sequences pg_views");
  private static final Set<String> INFORMATION_SCHEMA_TABLE_VIEWS =
      Words.parseSet(
          """
          tables columns table_constraints key_column_usage constraint_column_usage
          table_privileges column_privileges role_table_grants role_column_grants
          """);

  /** The other views of information_schema that sharding does not affect, or that are rewritten. */
  private static final Pattern SUPPORTED_INFORMATION_SCHEMA_VIEW =
      Pattern.compile(
          "schemata|sequences|views|routines|parameters|triggers|referential_constraints|attributes"
              + "|element_types|character_sets|information_schema_catalog_name|user_defined_types"
              + "|(collation|domain|foreign_|sql_|user_mapping|view_).*|.*_(roles|authorizations)"
              + "|(role_)?(routine|udt|usage)_(grants|privileges)");

  /** Before version 18, the name of a NOT NULL constraint has the number of its column. */
  private static final String EXCLUDE_EARLY_NOT_NULL =
      """
       AND constraint_name::text NOT IN (
        SELECT pg_catalog.concat_ws('_', relnamespace, attrelid, attnum, 'not_null')
        FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class ON oid = attrelid WHERE attname ~ %s)
      """
          .formatted(CatalogTables.EARLY_NAME);

  /** The view shows a table only to its owner, which is no login for a sharded table. */
  private static final String CONSTRAINT_COLUMNS =
      """
      (SELECT * FROM information_schema.constraint_column_usage UNION ALL
      SELECT pg_catalog.current_database(), nspname, relname, attname, pg_catalog.current_database(), nspname, conname
      FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_class c ON c.oid = conrelid
        JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
      WHERE nspname ~ '^lockstep_t[0-9]+$' AND contype IN ('p', 'u', 'c', 'n') AND conname !~ '^lockstep_'
        AND pg_catalog.pg_has_role(pg_catalog.to_regrole('operator'), 'USAGE')
        AND NOT pg_catalog.pg_has_role(relowner, 'USAGE'))
      """;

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
    String column = findTableColumn(reference.name());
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

  /** Throws 0A000 if the system view {@code name} would omit sharded tables or their partitions. */
  static void checkSupported(QualifiedName name) {
    if ("information_schema".equals(name.schema())
        && !listsPartitions(name)
        && !SUPPORTED_INFORMATION_SCHEMA_VIEW.matcher(name.name()).matches()) {
      throw SqlException.createUnsupported(
          "view " + name + " cannot describe sharded tables",
          "Use information_schema.columns, or pg_constraint with pg_get_constraintdef(oid).");
    }
  }

  static boolean listsPartitions(QualifiedName name) {
    return findTableColumn(name) != null;
  }

  /** Returns the column that names a table, or null if the view has no rows for partitions. */
  private static @Nullable String findTableColumn(QualifiedName view) {
    if ("information_schema".equals(view.schema())) {
      return INFORMATION_SCHEMA_TABLE_VIEWS.contains(view.name()) ? "table_name" : null;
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
                    hasRelationOids(relationName)
                        ? renderVirtualOidRow(catalog, shardId)
                        : renderRow(new SequenceOptions(shardId, sequences.stride())))));
    return "[" + String.join(",", context.queryShards(queries)) + "]";
  }

  /** Returns the row {@code v} of a statistics view with the OIDs of {@link RemoteRelations}. */
  private String renderVirtualOidRow(Catalog catalog, int shardId) {
    List<String> namesAndOids = new ArrayList<>();
    for (Table table : catalog.tables()) {
      for (Partition partition : table.getPartitionsOnShard(shardId)) {
        namesAndOids.add(table.getNamespace() + "." + partition.name());
        namesAndOids.add(Long.toString(RemoteRelations.getVirtualOid(partition)));
      }
    }
    String indexOid =
        relationName.endsWith("indexes")
            ? ", 'indexrelid', virtual_oid - 1 + pg_catalog.array_position(%s, v.indexrelid)"
                .formatted(RemoteRelations.renderMemberArray("v.relid"))
            : "";
    return """
    (SELECT pg_catalog.jsonb_populate_record(v, pg_catalog.jsonb_build_object('relid', virtual_oid%s))
     FROM CAST(pg_catalog.jsonb_object(%s::text[]) ->> (v.schemaname || '.' || v.relname) AS int8) AS virtual_oid)
    """
        .formatted(indexOid, Sql.quoteLiteral(Sql.formatArray(namesAndOids)));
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
    return """
    (SELECT v.* FROM (%1$s) AS local (document),
       pg_catalog.json_populate_record(NULL::%2$s, document::json) AS v
     UNION ALL SELECT * FROM pg_catalog.json_populate_recordset(NULL::%2$s, %3$s))
    """
        .formatted(renderJsonQuery(tableNames, renderRow(sequences)), viewName, remoteRows);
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
            relationName.equals("constraint_column_usage") ? CONSTRAINT_COLUMNS : viewName,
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
    return (tableColumn.equals("table_name") ? "table_schema" : "schemaname")
        + " !~ '^lockstep_t[0-9]+_'"
        + (statistics == null ? "" : " AND tablename !~ '^lockstep_t[0-9]+_'")
        + (viewName.endsWith("pg_indexes\"") ? " AND indexname !~ '^lockstep_'" : "")
        + (relationName.equals("table_constraints") ? EXCLUDE_EARLY_NOT_NULL : "");
  }
}
