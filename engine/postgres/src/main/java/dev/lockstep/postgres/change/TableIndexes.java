package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Catalog operations on the indexes of one table, whose name is quoted and qualified. */
public final class TableIndexes {
  private static final String QUERY_KEY_COLUMNS =
      """
      SELECT attname FROM pg_constraint, unnest(conkey) WITH ORDINALITY key(number, position), pg_attribute
      WHERE conrelid = ?::regclass AND contype = 'p' AND attrelid = conrelid AND attnum = number ORDER BY position
      """;

  private static final String QUERY_DROP_STATEMENTS =
      """
      SELECT CASE WHEN conname IS NULL THEN 'DROP INDEX ' || indexrelid::regclass
        ELSE format('ALTER TABLE %s DROP CONSTRAINT %I', indrelid::regclass, conname) END
      FROM pg_index LEFT JOIN pg_constraint ON conindid = indexrelid AND contype <> 'f'
      WHERE indrelid = ?::regclass
      """;

  private TableIndexes() {}

  /** Returns the columns of the primary key in key order, without its INCLUDE columns. */
  public static List<String> readKeyColumns(Connection connection, String table)
      throws SQLException {
    return Jdbc.queryList(connection, QUERY_KEY_COLUMNS, row -> row.getString(1), table);
  }

  /** Returns a detached {@code table} to its state before the copy: no rows and no indexes. */
  public static void truncateAndDropIndexes(Connection connection, String table)
      throws SQLException {
    Jdbc.execute(connection, "TRUNCATE " + table);
    VerbatimSql.executeAll(
        connection,
        Jdbc.queryList(connection, QUERY_DROP_STATEMENTS, row -> row.getString(1), table));
  }
}
