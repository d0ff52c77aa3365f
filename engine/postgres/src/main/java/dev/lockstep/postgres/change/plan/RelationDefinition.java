package dev.lockstep.postgres.change.plan;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The live parent table or one live partition, with the statements that copy it to the shadow
 * namespace.
 *
 * @param bound the FOR VALUES clause of a partition, or null for the parent
 * @param storageClauses the PARTITION BY, USING, WITH and TABLESPACE clauses
 * @param columnSignature changes whenever a column's name, type, nullability or default changes
 * @param tableStatements copy the owner, privileges, comment, replica identity and row security.
 *     Until the swap adds the policies, that hides every row from other roles than the owner
 * @param columnStatements copy the privileges, statistics targets and options of columns
 */
public record RelationDefinition(
    long oid,
    String namespace,
    String name,
    @Nullable String bound,
    String storageClauses,
    String columnSignature,
    List<String> tableStatements,
    List<String> columnStatements) {

  private static final String QUERY =
      """
      SELECT c.oid::bigint, c.relname, (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace),
        pg_get_expr(c.relpartbound, c.oid) AS bound,
        concat(' PARTITION BY ' || pg_get_partkeydef(c.oid),
          (SELECT format(' USING %I', amname) FROM pg_am WHERE oid = c.relam),
          ' WITH (' || nullif(concat_ws(', ', array_to_string(c.reloptions, ', '),
            (SELECT 'toast.' || array_to_string(reloptions, ', toast.') FROM pg_class
             WHERE oid = c.reltoastrelid)), '') || ')',
          (SELECT format(' TABLESPACE %I', spcname) FROM pg_tablespace
           WHERE oid = c.reltablespace)) AS storage_clauses,
        concat((SELECT string_agg(concat_ws(' ', attname, atttypid, atttypmod, attcollation,
                                            attnotnull, attidentity), ',' ORDER BY attnum)
                FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attname !~ '{early name}'),
          ARRAY(SELECT oid FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
            WHERE adrelid = c.oid AND attname !~ '{early name}' ORDER BY adnum)) AS signature,
        {default revocations} || array_remove(ARRAY[
          CASE WHEN pg_get_userbyid(c.relowner) <> current_user
               THEN format('ALTER TABLE %s OWNER TO %s', copy, c.relowner::regrole) END,
          (SELECT format('COMMENT ON TABLE %s IS %L', copy, description) FROM pg_description
           WHERE objoid = c.oid AND classoid = c.tableoid AND objsubid = 0),
          CASE WHEN c.relrowsecurity THEN 'ALTER TABLE ' || copy || ' ENABLE ROW LEVEL SECURITY' END,
          'ALTER TABLE ' || copy || ' REPLICA IDENTITY '
            || CASE c.relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' END], NULL)
          || {table grants} AS table_statements,
        ARRAY(SELECT unnest(array_remove(ARRAY[
                format('ALTER TABLE ONLY %s ALTER %I SET STATISTICS ', copy, attname)
                  || nullif(attstattarget, -1),
                format('ALTER TABLE ONLY %s ALTER %I SET (', copy, attname)
                  || array_to_string(attoptions, ', ') || ')'], NULL) || {column grants})
              FROM pg_attribute
              WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attname !~ '{early name}'
                AND (attstattarget >= 0 OR attoptions IS NOT NULL OR attacl IS NOT NULL)
              ORDER BY 1) AS column_statements
      FROM pg_class c, format('%I.%I', ?::text, c.relname) copy
      WHERE c.oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass) WHERE level <= ?))
      ORDER BY c.relispartition, c.oid
      """
          .replace(
              "{default revocations}",
              Privileges.buildDefaultRevokeArray(
                  "quote_ident(current_user)::regrole", "'r'", "copy"))
          .replace("{early name}", TableLayout.EARLY_NAME_PATTERN)
          .replace(
              "{table grants}",
              Privileges.buildGrantArray("c.relacl", "c.relowner", "'ON ' || copy"))
          .replace(
              "{column grants}",
              Privileges.buildGrantArray(
                  "attacl", "c.relowner", "format('(%I) ON %s', attname, copy)"));

  /** Reads the live relation {@code name} and then its partitions. */
  public static List<RelationDefinition> readRelations(
      Connection connection, TableLayout layout, String name) throws SQLException {
    return readRelations(connection, layout, name, Integer.MAX_VALUE);
  }

  /** A {@code maxLevel} of 0 omits the partitions. */
  static List<RelationDefinition> readRelations(
      Connection connection, TableLayout layout, String name, int maxLevel) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new RelationDefinition(
                row.getLong("oid"),
                row.getString("nspname"),
                row.getString("relname"),
                row.getString("bound"),
                row.getString("storage_clauses"),
                row.getString("signature"),
                VerbatimSql.getStrings(row, "table_statements"),
                VerbatimSql.getStrings(row, "column_statements")),
        layout.shadowNamespace(),
        layout.qualifyLive(name),
        maxLevel);
  }

  /**
   * Returns the statements that create the shadow relation and attach it if it is a partition.
   *
   * @param likeClause the table that supplies the columns, with any further LIKE options
   */
  public List<String> buildCreateStatements(TableLayout layout, String likeClause) {
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE TABLE %s (LIKE %s INCLUDING DEFAULTS INCLUDING GENERATED INCLUDING STORAGE INCLUDING COMPRESSION)%s"
            .formatted(layout.qualifyShadow(name), likeClause, storageClauses));
    statements.addAll(Privileges.allowGrantors(layout, tableStatements));
    if (layout.sharesNamespace()) {
      // Members of pg_read_all_data need no grant, and the live table can get row security any
      // time.
      statements.add("ALTER TABLE " + layout.qualifyShadow(name) + " ENABLE ROW LEVEL SECURITY");
    }
    if (bound != null) {
      statements.add(
          "ALTER TABLE %s ATTACH PARTITION %s %s"
              .formatted(layout.getShadowTable(), layout.qualifyShadow(name), bound));
    }
    return statements;
  }
}
