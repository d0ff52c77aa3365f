package dev.lockstep.sql.catalog;

import dev.lockstep.sql.Words;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The views of information_schema that have rows for partitions. */
final class InformationSchema {
  private static final Set<String> VIEWS_WITH_TABLE_NAME =
      Words.parseSet(
          """
          tables columns table_constraints key_column_usage constraint_column_usage
          table_privileges column_privileges role_table_grants role_column_grants check_constraints
          column_column_usage column_domain_usage column_udt_usage constraint_table_usage
          """);

  private static final String SERVER_VERSION =
      "pg_catalog.current_setting('server_version_num')::int4";

  /** No login owns a sharded table, so the members of operator count as its owners. */
  private static final String IS_SHARDED_TABLE_OF_OPERATOR =
      """
      (nspname ~ '^lockstep_t[0-9]+$' AND pg_catalog.pg_has_role(pg_catalog.to_regrole('operator'), 'USAGE')
        AND NOT pg_catalog.pg_has_role(relowner, 'USAGE'))
      """;

  private static final String CONSTRAINT_COLUMNS =
      """
      (SELECT * FROM information_schema.constraint_column_usage UNION ALL
      SELECT pg_catalog.current_database(), nspname, relname, attname, pg_catalog.current_database(), nspname, conname
      FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_class c ON c.oid = conrelid
        JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
      WHERE contype IN ('p', 'u', 'c', 'n') AND conname !~ '^lockstep_' AND %s)
      """
          .formatted(IS_SHARDED_TABLE_OF_OPERATOR);

  private static final String CONSTRAINT_TABLES =
      """
      (SELECT * FROM information_schema.constraint_table_usage UNION ALL
      SELECT pg_catalog.current_database(), nspname, relname, pg_catalog.current_database(), nspname, conname
      FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_class c ON c.oid = conrelid
        JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE contype IN ('p', 'u') AND conname !~ '^lockstep_' AND %s)
      """
          .formatted(IS_SHARDED_TABLE_OF_OPERATOR);

  private static final String GENERATED_COLUMNS =
      """
      (SELECT * FROM information_schema.column_column_usage UNION
      SELECT pg_catalog.current_database(), nspname, relname, source.attname, generated.attname
      FROM pg_catalog.pg_attrdef d JOIN pg_catalog.pg_class c ON c.oid = adrelid
        JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        JOIN pg_catalog.pg_attribute generated ON (generated.attrelid, generated.attnum) = (adrelid, adnum)
        JOIN pg_catalog.pg_depend ON (classid, objid, refclassid, refobjid) = (d.tableoid, d.oid, c.tableoid, c.oid)
        JOIN pg_catalog.pg_attribute source ON (source.attrelid, source.attnum) = (adrelid, refobjsubid)
      WHERE generated.attgenerated <> '' AND refobjsubid <> adnum AND %s)
      """
          .formatted(IS_SHARDED_TABLE_OF_OPERATOR);

  /**
   * Also has the table's name, which selects the rows of a shard's partitions. Version 17 has
   * changed the format of check_clause, and version 18 stores NOT NULL in pg_constraint.
   */
  private static final String CHECK_CONSTRAINTS =
      """
      (SELECT pg_catalog.current_database() AS constraint_catalog, nspname AS constraint_schema,
        conname AS constraint_name, nspname AS table_schema, relname AS table_name,
        CASE WHEN contype = 'n' THEN COALESCE(attname, 'VALUE') || ' IS NOT NULL'
          WHEN %1$s < 170000 THEN pg_catalog.substr(pg_catalog.pg_get_constraintdef(k.oid), 7)
          ELSE pg_catalog.pg_get_expr(conbin, conrelid) END AS check_clause
      FROM pg_catalog.pg_constraint k JOIN pg_catalog.pg_namespace n ON n.oid = connamespace
        LEFT JOIN pg_catalog.pg_class c ON c.oid = conrelid LEFT JOIN pg_catalog.pg_type t ON t.oid = contypid
        LEFT JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
      WHERE contype IN ('c', 'n') AND conname !~ '^lockstep_'
        AND (pg_catalog.pg_has_role(COALESCE(relowner, typowner), 'USAGE') OR %2$s)
      UNION ALL
      SELECT pg_catalog.current_database(), nspname,
        pg_catalog.concat_ws('_', n.oid, c.oid, attnum, 'not_null'), nspname, relname, attname || ' IS NOT NULL'
      FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid
        JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE %1$s < 180000 AND attnotnull AND attnum > 0 AND relkind IN ('r', 'p')
        AND (pg_catalog.pg_has_role(relowner, 'USAGE') OR %2$s))
      """
          .formatted(SERVER_VERSION, IS_SHARDED_TABLE_OF_OPERATOR);

  private static final Map<String, String> REPLACEMENTS =
      Map.of(
          "constraint_column_usage", CONSTRAINT_COLUMNS,
          "constraint_table_usage", CONSTRAINT_TABLES,
          "column_column_usage", GENERATED_COLUMNS,
          "check_constraints", CHECK_CONSTRAINTS);

  private InformationSchema() {}

  /** Returns the column that names a table, or null if the view has no rows for partitions. */
  static @Nullable String findTableColumn(String viewName) {
    return switch (viewName) {
      case "triggers", "triggered_update_columns" -> "event_object_table";
      case "element_types", "data_type_privileges" -> "object_name";
      default -> VIEWS_WITH_TABLE_NAME.contains(viewName) ? "table_name" : null;
    };
  }

  /** Returns the subquery for a view that shows a table only to its owner. */
  static Optional<String> findReplacement(String viewName) {
    return Optional.ofNullable(REPLACEMENTS.get(viewName));
  }

  static boolean hasNotNullRows(String viewName) {
    return viewName.equals("table_constraints") || viewName.equals("check_constraints");
  }

  /**
   * Returns the row {@code v} of a view with NOT NULL constraints. Before version 18 their names
   * contain the table's OID, which another shard can have too. It is replaced by the value for
   * "schema.table" in the jsonb object {@code oidsByName}.
   */
  static String renderRowWithVirtualOid(String oidsByName) {
    return """
    pg_catalog.to_jsonb(v) || pg_catalog.jsonb_build_object('constraint_name',
      pg_catalog.regexp_replace(constraint_name, '(?<=^[0-9]+_)[0-9]+(?=_[0-9]+_not_null$)',
        COALESCE(%s ->> (table_schema || '.' || table_name), '\\&')))
    """
        .formatted(oidsByName);
  }

  /** Before version 18, check_constraints has one row for the equal constraints of all tables. */
  static String removeDuplicates(String viewName, String subquery) {
    return viewName.equals("check_constraints")
        ? """
        (SELECT DISTINCT ON (v, CASE WHEN %s >= 180000 THEN pg_catalog.row_number() OVER () END) v.* FROM %s AS v)
        """
            .formatted(SERVER_VERSION, subquery)
        : subquery;
  }
}
