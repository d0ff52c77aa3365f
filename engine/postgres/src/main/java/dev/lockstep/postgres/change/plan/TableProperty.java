package dev.lockstep.postgres.change.plan;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A property of a table, or of one of its columns, indexes or identity sequences, that a statement
 * can set without writing a row. A property with its default value is not listed.
 *
 * @param resetStatement restores the default; empty if there is none
 */
public record TableProperty(String tableName, String setStatement, String resetStatement) {
  /**
   * Options with the prefix pg_, such as pg_attver, are internal and differ in every table. A
   * delegated grant sorts after the grant option on which it depends. A backup keeps the properties
   * whose statements have ONLY, which excludes row security.
   */
  private static final String QUERY =
      """
      WITH member AS MATERIALIZED (
        SELECT c.*, 'ALTER TABLE ONLY ' || relid AS alter_table
        FROM pg_partition_tree(?::regclass), LATERAL (SELECT * FROM pg_class WHERE oid = relid OFFSET 0) c),
      storage(code, name) AS (VALUES ('p', 'PLAIN'), ('e', 'EXTERNAL'), ('m', 'MAIN'), ('x', 'EXTENDED'))
      SELECT m.relname, property.* FROM member m, LATERAL (
        WITH attribute AS (
          SELECT *, format('%s ALTER %I', alter_table, attname) AS alter_column
          FROM pg_attribute WHERE attrelid = m.oid AND attnum > 0 AND NOT attisdropped AND attname !~ ?),
        index AS (
          SELECT *, (SELECT quote_ident(relname) FROM pg_class WHERE oid = indexrelid) AS name
          FROM pg_index WHERE indrelid = m.oid),
        clause(prefix, set_clause, reset_clause) AS (
          SELECT alter_table, 'OWNER TO ' || m.relowner::regrole, NULL
          UNION ALL SELECT alter_table || ' REPLICA IDENTITY', CASE m.relreplident WHEN 'f' THEN 'FULL'
            WHEN 'n' THEN 'NOTHING' ELSE (SELECT 'USING INDEX ' || name FROM index WHERE indisreplident) END, 'DEFAULT'
          UNION ALL SELECT 'ALTER TABLE ' || m.oid::regclass, 'ENABLE ROW LEVEL SECURITY', 'DISABLE ROW LEVEL SECURITY'
            WHERE m.relrowsecurity
          UNION ALL SELECT alter_table, 'CLUSTER ON ' || name, 'SET WITHOUT CLUSTER' FROM index WHERE indisclustered
          UNION ALL SELECT alter_column, setting.* FROM attribute, LATERAL (VALUES
            ('SET STATISTICS ' || nullif(attstattarget, -1), 'SET STATISTICS -1'),
            ('SET COMPRESSION ' || CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END,
              'SET COMPRESSION DEFAULT'),
            (CASE WHEN attnotnull THEN 'SET NOT NULL' END, 'DROP NOT NULL'),
            ((SELECT 'SET DEFAULT ' || pg_get_expr(adbin, adrelid) FROM pg_attrdef
              WHERE adrelid = attrelid AND adnum = attnum AND attgenerated = ''), 'DROP DEFAULT')
            UNION ALL SELECT 'SET STORAGE ' || actual.name, 'SET STORAGE ' || initial.name
            FROM pg_type, storage actual, storage initial WHERE oid = atttypid AND attstorage <> typstorage
              AND actual.code = attstorage::text AND initial.code = typstorage::text) setting
          UNION ALL SELECT prefix, format('SET (%s%s)', scope, option),
            format('RESET (%s%s)', scope, split_part(option, '=', 1))
          FROM (SELECT alter_table, '', m.reloptions
            UNION ALL SELECT alter_table, 'toast.', reloptions FROM pg_class WHERE oid = m.reltoastrelid
            UNION ALL SELECT alter_column, '', attoptions FROM attribute) list(prefix, scope, options),
            unnest(options) option WHERE NOT option ^@ 'pg_'
          UNION ALL SELECT 'COMMENT ON ' || target || ' IS', quote_literal(comment), 'NULL'
          FROM (SELECT 'TABLE ' || m.oid::regclass, obj_description(m.oid, 'pg_class')
            UNION ALL SELECT format('COLUMN %s.%I', m.oid::regclass, attname), description
              FROM attribute JOIN pg_description
              ON objoid = m.oid AND classoid = 'pg_class'::regclass AND objsubid = attnum
            UNION ALL SELECT 'INDEX ' || indexrelid::regclass, obj_description(indexrelid, 'pg_class') FROM index
            UNION ALL SELECT format('CONSTRAINT %I ON %s', conname, m.oid::regclass),
              obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = m.oid) object(target, comment))
        SELECT prefix || ' ' || set_clause, coalesce(prefix || ' ' || reset_clause, ''), 0
        FROM clause WHERE set_clause IS NOT NULL
        UNION ALL SELECT {grant}, {revoke}, CASE WHEN grantor = m.relowner THEN 0 ELSE rank + ordinality END
        FROM (SELECT 'ON ' || m.oid::regclass, m.relacl, 0
          UNION ALL SELECT format('(%I) ON %s', attname, m.oid::regclass), attacl, 1 << 30 FROM attribute
          UNION ALL SELECT 'ON SEQUENCE ' || oid::regclass, relacl, 0 FROM pg_depend JOIN pg_class ON oid = objid
            WHERE refclassid = 'pg_class'::regclass AND refobjid = m.oid AND classid = refclassid
              AND deptype = 'i' AND relkind = 'S') list(target, privileges, rank),
          aclexplode(privileges) WITH ORDINALITY
        WHERE grantee <> m.relowner) property
      ORDER BY 1, 4, 2
      """
          .replace("{grant}", Privileges.buildGrant("m.relowner", "target"))
          .replace("{revoke}", Privileges.buildRevoke("m.relowner", "target"));

  /** Reads the properties of the partitioned table {@code table} and of its partitions. */
  public static List<TableProperty> readProperties(Connection connection, String table)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row -> new TableProperty(row.getString(1), row.getString(2), row.getString(3)),
        table,
        TableLayout.EARLY_NAME_PATTERN);
  }

  /** Returns the statements that turn the properties {@code actual} into {@code expected}. */
  public static List<String> buildUpdate(List<TableProperty> actual, List<TableProperty> expected) {
    Set<TableProperty> common = new HashSet<>(actual);
    common.retainAll(new HashSet<>(expected));
    return Stream.concat(
            actual.reversed().stream()
                .filter(property -> !common.contains(property))
                .map(TableProperty::resetStatement),
            expected.stream()
                .filter(property -> !common.contains(property))
                .map(TableProperty::setStatement))
        .filter(statement -> !statement.isEmpty())
        .toList();
  }
}
