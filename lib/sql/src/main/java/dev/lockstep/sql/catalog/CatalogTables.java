package dev.lockstep.sql.catalog;

import dev.lockstep.sql.QualifiedName;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Subqueries that replace the system tables which identify relations by OID. They show the live
 * namespaces as {@code public} and the routine role's relations as the client's, and omit
 * Lockstep's own objects.
 */
final class CatalogTables {
  /** The tables that get rows for the relations of other shards. */
  static final Set<String> EXTENDED_TABLES =
      Set.of("pg_class", "pg_attribute", "pg_index", "pg_inherits", "pg_constraint", "pg_attrdef");

  private static final Map<String, String> RELATION_COLUMNS =
      Map.of(
          "pg_class", "oid",
          "pg_attribute", "lockstep_oid",
          "pg_index", "indexrelid",
          "pg_inherits", "inhrelid",
          "pg_attrdef", "adrelid",
          "pg_constraint", "conrelid",
          "pg_partitioned_table", "partrelid",
          "pg_sequence", "seqrelid",
          "pg_trigger", "tgrelid");

  /** A condition on the pg_class row {@code hidden}. */
  private static final String IS_HIDDEN =
      """
      (hidden.relnamespace = ANY (ARRAY(
        SELECT oid FROM pg_catalog.pg_namespace WHERE nspname ~ '^lockstep($|_(?!t[0-9]+$))'))
        OR hidden.relkind IN ('i', 'I') AND pg_catalog.starts_with(hidden.relname, 'lockstep_'))
      """;

  /**
   * An SQL literal that matches the columns and constraints which an in-place change adds early.
   */
  static final String EARLY_NAME = "'^lockstep_t[0-9]+_w[0-9]+_early_'";

  private CatalogTables() {}

  static boolean isInPgCatalog(QualifiedName name) {
    return name.name().startsWith("pg_")
        && (name.schema() == null || name.schema().equals("pg_catalog"));
  }

  static boolean isCatalogTable(QualifiedName name) {
    return isInPgCatalog(name)
        && (RELATION_COLUMNS.containsKey(name.name()) || name.name().equals("pg_namespace"));
  }

  /**
   * Returns {@code column}, without early objects if it is a count in the pg_class row {@code
   * alias}.
   */
  static String renderVisibleValue(String alias, String column) {
    String source =
        switch (column) {
          case "relnatts" -> "pg_attribute WHERE attrelid = " + alias + ".oid AND attname";
          case "relchecks" ->
              "pg_constraint WHERE conrelid = " + alias + ".oid AND contype = 'c' AND conname";
          default -> null;
        };
    return source == null
        ? column
        : "(%s - (SELECT pg_catalog.count(*)::int2 FROM pg_catalog.%s ~ %s))"
            .formatted(column, source, EARLY_NAME);
  }

  /** Returns an expression that replaces the names of live namespaces in {@code text}. */
  static String renameNamespaces(String text) {
    return "pg_catalog.regexp_replace(" + text + ", '\\mlockstep_t[0-9]+\\M', 'public', 'g')";
  }

  /**
   * Returns the subquery for {@code table}.
   *
   * @param remoteRelations an expression for the jsonb of {@link RemoteRelations}, or null
   * @param hasTextBounds whether relpartbound is text, because pg_node_tree has no input function
   * @param rowEstimate the expression for reltuples
   */
  static String renderSource(
      String table,
      @Nullable String remoteRelations,
      SequenceOptions sequences,
      boolean hasTextBounds,
      String rowEstimate) {
    boolean isExtended =
        remoteRelations != null && (EXTENDED_TABLES.contains(table) || table.equals("pg_type"));
    String remoteSource =
        """
         FROM (SELECT key::oid AS oid, pg_catalog.to_regclass(value ->> 'parent') AS parent, e.*
           FROM pg_catalog.jsonb_each(%s),
           pg_catalog.jsonb_to_record(value) AS e (name name, kind "char", partition oid, owner name,
             method name, tablespace name, toast oid, class_row jsonb, index_row jsonb,
             namespace text, bound text, attribute_rows jsonb, constraints jsonb) OFFSET 0) AS r
        """
            .formatted(remoteRelations);
    return "("
        + renderLocalRows(table, sequences, hasTextBounds, rowEstimate)
        + (isExtended ? " UNION ALL " + renderRemoteRows(table, remoteSource, hasTextBounds) : "")
        + ")";
  }

  /**
   * The columns of pg_constraint and pg_attribute differ between PostgreSQL versions, so the
   * replaced column is renamed by position and remains as an additional column.
   */
  private static String renderLocalRows(
      String table, SequenceOptions sequences, boolean hasTextBounds, String rowEstimate) {
    String filter =
        " WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_class hidden WHERE hidden.oid = %s AND %s)"
            .formatted(
                table.equals("pg_type") ? "p.typrelid" : RELATION_COLUMNS.get(table), IS_HIDDEN);
    return switch (table) {
      case "pg_namespace" ->
          "SELECT * FROM pg_catalog.pg_namespace WHERE nspname !~ '^lockstep($|_)'";
      case "pg_class" ->
          """
          SELECT oid, relname, %s AS relnamespace, reltype, reloftype,
            CASE relowner WHEN (SELECT pg_catalog.to_regrole('lockstep_routine')::oid)
              THEN pg_catalog.to_regrole('operator')::oid ELSE relowner END AS relowner,
            relam, relfilenode,
            reltablespace, relpages, %s AS reltuples, relallvisible, reltoastrelid, relhasindex,
            relisshared, relpersistence, relkind, %s AS relnatts, %s AS relchecks, relhasrules, relhastriggers,
            relhassubclass, relrowsecurity, relforcerowsecurity, relispopulated, relreplident,
            relispartition, relrewrite, relfrozenxid, relminmxid, relacl, reloptions, relpartbound%s
          FROM pg_catalog.pg_class hidden WHERE NOT %s
          """
              .formatted(
                  mapNamespace("relnamespace"),
                  rowEstimate,
                  renderVisibleValue("hidden", "relnatts"),
                  renderVisibleValue("hidden", "relchecks"),
                  hasTextBounds ? "::text" : "",
                  IS_HIDDEN);
      case "pg_constraint" ->
          "SELECT *, %s AS connamespace FROM pg_catalog.pg_constraint c (oid, conname, lockstep_oid)%s"
              .formatted(mapNamespace("lockstep_oid"), filter + " AND conname !~ " + EARLY_NAME);
      case "pg_attrdef" ->
          "SELECT * FROM pg_catalog.pg_attrdef"
              + filter
              + " AND (SELECT attname FROM pg_catalog.pg_attribute WHERE (attrelid, attnum) ="
              + " (adrelid, adnum)) !~ "
              + EARLY_NAME;
      case "pg_attribute" ->
          "SELECT lockstep_oid AS attrelid, * FROM pg_catalog.pg_attribute a (lockstep_oid)"
              + filter
              + " AND attname !~ "
              + EARLY_NAME;
      case "pg_sequence" ->
          "SELECT s.* FROM (SELECT * FROM pg_catalog.pg_sequence%s) AS v, %s AS s"
              .formatted(filter, sequences.renderRow(table, "v::pg_catalog.pg_sequence"));
      case "pg_type" ->
          """
          SELECT t.* FROM pg_catalog.pg_type p,
            pg_catalog.jsonb_populate_record(p, pg_catalog.jsonb_build_object('typnamespace', %s)) AS t%s
          """
              .formatted(mapNamespace("p.typnamespace"), filter);
      case "pg_trigger" ->
          "SELECT * FROM pg_catalog.pg_trigger" + filter + " AND tgname !~ '^lockstep_'";
      default -> "SELECT * FROM pg_catalog." + table + filter;
    };
  }

  private static String mapNamespace(String column) {
    return """
    CASE WHEN %1$s = ANY (ARRAY(
      SELECT oid FROM pg_catalog.pg_namespace WHERE nspname ~ '^lockstep_t[0-9]+$'))
    THEN 'public'::regnamespace::oid ELSE %1$s END
    """
        .formatted(column);
  }

  /**
   * A remote row is that of its parent, which every shard has, with its own {@link StoredColumns}.
   */
  private static String renderRemoteRows(String table, String remoteSource, boolean hasTextBounds) {
    return switch (table) {
      case "pg_class" ->
          """
          SELECT r.oid, r.name, pg_catalog.to_regnamespace(r.namespace)::oid,
            CASE r.kind WHEN 'r' THEN r.oid ELSE 0 END, 0::oid,
            COALESCE((SELECT oid FROM pg_catalog.pg_roles WHERE rolname = r.owner), p.relowner),
            (SELECT oid FROM pg_catalog.pg_am WHERE amname = COALESCE(r.method, 'heap')), c.relfilenode,
            COALESCE((SELECT oid FROM pg_catalog.pg_tablespace WHERE spcname = r.tablespace), 0),
            c.relpages, c.reltuples, c.relallvisible, COALESCE(r.toast, 0), c.relhasindex, false,
            COALESCE(c.relpersistence, 'p'), r.kind, c.relnatts, c.relchecks, c.relhasrules, c.relhastriggers,
            false, c.relrowsecurity, c.relforcerowsecurity, true, c.relreplident, p.oid IS NOT NULL,
            0::oid, c.relfrozenxid, c.relminmxid, c.relacl, c.reloptions, %s
          %s LEFT JOIN pg_catalog.pg_class p ON p.oid = r.parent,
            pg_catalog.jsonb_populate_record(p, r.class_row) AS c
          """
              .formatted(hasTextBounds ? "r.bound" : "p.relpartbound", remoteSource);
      case "pg_type" ->
          """
          SELECT t.* %s JOIN pg_catalog.pg_type p ON typrelid = r.parent,
            pg_catalog.jsonb_populate_record(p, pg_catalog.jsonb_build_object('oid', r.oid, 'typrelid', r.oid,
              'typname', r.name, 'typnamespace', pg_catalog.to_regnamespace(r.namespace)::oid, 'typarray', 0)) AS t
          """
              .formatted(remoteSource);
      case "pg_index" ->
          """
          SELECT i.* %s LEFT JOIN pg_catalog.pg_index p ON indexrelid = r.parent,
            pg_catalog.jsonb_populate_record(p,
              r.index_row || pg_catalog.jsonb_build_object('indexrelid', r.oid, 'indrelid', r.partition)) AS i
          WHERE r.kind = 'i'
          """
              .formatted(remoteSource);
      case "pg_attribute" ->
          """
          SELECT r.oid, a.* %s JOIN pg_catalog.pg_attribute p
            ON attrelid = r.parent AND COALESCE(pg_catalog.jsonb_exists(r.attribute_rows, attname), true),
            pg_catalog.jsonb_populate_record(p, r.attribute_rows -> p.attname::text) AS a
          WHERE p.attname !~ %s
          """
              .formatted(remoteSource, EARLY_NAME);
      case "pg_attrdef" ->
          """
          SELECT d.oid, r.oid, COALESCE((r.attribute_rows -> attname::text ->> 'attnum')::int2, adnum), adbin
          %s JOIN pg_catalog.pg_attrdef d ON adrelid = r.parent
            JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attname !~ %s
          """
              .formatted(remoteSource, EARLY_NAME);
      case "pg_constraint" ->
          """
          SELECT k.*, pg_catalog.to_regnamespace(r.namespace)::oid %s
          CROSS JOIN pg_catalog.jsonb_each(r.constraints) AS entry (key, document)
          LEFT JOIN pg_catalog.pg_constraint p
            ON p.conrelid = r.parent AND p.conname = document ->> 'parent_name',
          pg_catalog.jsonb_populate_record(p, document || pg_catalog.jsonb_build_object('oid', key,
            'conparentid', CASE document ->> 'conparentid' WHEN '0' THEN 0 ELSE p.oid END)) AS k
          WHERE k.conname !~ %s
          """
              .formatted(remoteSource, EARLY_NAME);
      default ->
          "SELECT r.oid, r.parent::oid, 1, false" + remoteSource + " WHERE r.parent IS NOT NULL";
    };
  }
}
