package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The dropped columns and indexes that a reverse change keeps on the live table under temporary
 * names. A table of their original names is the durable record. Each method runs in the caller's
 * transaction. Stateless.
 *
 * @param layout that of the reverse change
 */
record RetainedObjects(TableLayout layout) {
  /** Follows the prefix of a temporary or early name. */
  static final String NAME_INFIX = "retained_";

  /** The statements of the change then drop these substitutes, which have no data. */
  private static final String QUERY_SUBSTITUTES =
      """
      SELECT format('ALTER TABLE %s ADD COLUMN %I %s', attrelid::regclass, attname, format_type(atttypid, atttypmod)), 1
      FROM pg_attribute WHERE attrelid = ?::regclass AND attname = ANY (?::name[])
      UNION ALL SELECT pg_get_indexdef(oid), 2 FROM pg_index JOIN pg_class ON oid = indexrelid
      WHERE indrelid = ?::regclass AND relname = ANY (?::name[]) ORDER BY 2
      """;

  private static final String RECORD_COLUMNS =
      """
      INSERT INTO {names} SELECT ?::text || attnum, attname FROM pg_attribute
      WHERE attrelid = ?::regclass AND attname = ANY (?::name[])
      RETURNING format('ALTER TABLE %s RENAME COLUMN %I TO %I', ?::text, original_name, hidden_name)
      """;

  /** Records the named or already hidden indexes of the parent, with those of its partitions. */
  private static final String RECORD_INDEXES =
      """
      INSERT INTO {names} SELECT prefix || member.oid, member.relname
      FROM CAST(? AS text) prefix, pg_index JOIN pg_class parent ON parent.oid = indexrelid,
        pg_partition_tree(indexrelid) JOIN pg_class member ON member.oid = relid
      WHERE indrelid = ?::regclass AND (parent.relname = ANY (?::name[]) OR starts_with(parent.relname, prefix))
        AND NOT starts_with(member.relname, prefix)
      RETURNING format('ALTER INDEX %I.%I RENAME TO %I', ?::text, original_name, hidden_name)
      """;

  /** A partition that was created since can have the name of another partition's index. */
  private static final String QUERY_RESTORATION =
      """
      SELECT format('ALTER TABLE %s RENAME COLUMN %I TO %I', attrelid::regclass, attname, original_name)
      FROM {names} JOIN pg_attribute ON attname = hidden_name WHERE attrelid = ?::regclass
      UNION ALL SELECT format('ALTER INDEX %s RENAME TO %I', c.oid::regclass,
        CASE WHEN EXISTS (SELECT FROM pg_class WHERE (relname, relnamespace) = (original_name, c.relnamespace))
               OR count(*) OVER (PARTITION BY original_name) > 1
          THEN concat('index_', c.oid) ELSE original_name END)
      FROM {names} JOIN pg_class c ON relname = hidden_name WHERE relnamespace = ?::regnamespace
      """;

  private static final String QUERY_PARENT_INDEXES =
      """
      SELECT 'DROP INDEX ' || oid::regclass FROM pg_index JOIN pg_class ON oid = indexrelid
      WHERE indrelid = to_regclass(?) AND starts_with(relname, ?)
      """;

  /** A column's size is estimated from its statistics. Nothing here waits for a table's lock. */
  private static final String QUERY_BYTES =
      """
      SELECT (SELECT coalesce(sum(greatest(relpages, 0)::bigint), 0) * current_setting('block_size')::int
              FROM pg_class WHERE relnamespace = live AND starts_with(relname, ?))
        + (SELECT coalesce(sum(greatest(reltuples, 0) * (1 - null_frac) * avg_width), 0)::bigint
           FROM pg_stats JOIN pg_class ON relname = tablename
           WHERE relnamespace = live AND relkind = 'r' AND schemaname = ? AND starts_with(attname, ?))
      FROM to_regnamespace(?) live
      """;

  /** Must precede the statements of the retained change in its swap. */
  void hideObjects(Connection connection, HiddenObjects objects) throws SQLException {
    String table = layout.getLiveTable();
    Object columns = objects.columns().toArray(String[]::new);
    List<String> substitutes =
        listStatements(
            connection,
            QUERY_SUBSTITUTES,
            table,
            columns,
            table,
            objects.indexes().toArray(String[]::new));
    Jdbc.execute(
        connection,
        "CREATE SCHEMA %s; CREATE TABLE %s (hidden_name name PRIMARY KEY, original_name name NOT NULL)"
            .formatted(quoteIdentifier(getNamespace()), getNameTable()));
    hideIndexes(connection, objects.indexes());
    VerbatimSql.executeAll(
        connection,
        listStatements(connection, RECORD_COLUMNS, getColumnPrefix(), table, columns, table));
    VerbatimSql.executeAll(connection, substitutes);
  }

  /** Hides the indexes that new partitions have inherited from hidden ones. */
  void hideInheritedIndexes(Connection connection) throws SQLException {
    if (hasObjects(connection)) {
      hideIndexes(connection, List.of());
    }
  }

  private void hideIndexes(Connection connection, List<String> names) throws SQLException {
    VerbatimSql.executeAll(
        connection,
        listStatements(
            connection,
            RECORD_INDEXES,
            getIndexPrefix(),
            layout.getLiveTable(),
            names.toArray(String[]::new),
            layout.liveNamespace()));
  }

  /** Must follow the statements of the reverse change in its swap. */
  void restoreObjects(Connection connection) throws SQLException {
    if (hasObjects(connection)) {
      VerbatimSql.executeAll(
          connection,
          listStatements(
              connection,
              QUERY_RESTORATION,
              layout.getLiveTable(),
              quoteIdentifier(layout.liveNamespace())));
      dropNames(connection);
    }
  }

  /** Returns the statements that drop the hidden indexes. The columns are early columns. */
  List<String> listIndexDrops(Connection connection) throws SQLException {
    return listStatements(
        connection, QUERY_PARENT_INDEXES, layout.getLiveTable(), getIndexPrefix());
  }

  void dropNames(Connection connection) throws SQLException {
    Jdbc.execute(
        connection, "DROP SCHEMA IF EXISTS " + quoteIdentifier(getNamespace()) + " CASCADE");
  }

  /** Returns the size of the objects as of the last VACUUM or ANALYZE. */
  long estimateBytes(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        QUERY_BYTES,
        row -> row.getLong(1),
        getIndexPrefix(),
        layout.liveNamespace(),
        getColumnPrefix(),
        quoteIdentifier(layout.liveNamespace()));
  }

  private boolean hasObjects(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), getNameTable());
  }

  private List<String> listStatements(Connection connection, String query, Object... parameters)
      throws SQLException {
    return Jdbc.queryList(
        connection, query.replace("{names}", getNameTable()), row -> row.getString(1), parameters);
  }

  String getColumnPrefix() {
    return layout.getEarlyName(NAME_INFIX);
  }

  private String getIndexPrefix() {
    return layout.getTemporaryName(NAME_INFIX);
  }

  private String getNamespace() {
    return layout.getTemporaryName("names");
  }

  private String getNameTable() {
    return qualifyName(getNamespace(), "original_name_v1");
  }
}
