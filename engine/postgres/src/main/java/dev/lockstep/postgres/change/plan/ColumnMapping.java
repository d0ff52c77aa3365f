package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Relates the live table's columns to the shadow's. The shadow starts as a clone without dropped
 * columns, so a column's position in the live table is its attnum in the shadow. Stateless.
 */
public final class ColumnMapping {
  /** The parameters are the live table and the shadow. Returns no row if there is no shadow. */
  public static final String QUERY =
      """
      SELECT source.attname AS source_name, target.attname AS target_name, target.attisdropped AS is_dropped,
        (source.atttypid, source.atttypmod, source.attcollation)
          = (target.atttypid, target.atttypmod, target.attcollation) AS keeps_type
      FROM (SELECT *, row_number() OVER (ORDER BY attnum) AS position FROM pg_attribute
            WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped) source
        JOIN pg_attribute target ON target.attrelid = to_regclass(?) AND target.attnum = source.position
      """;

  private record Column(String sourceName, String targetName, boolean dropped) {}

  private ColumnMapping() {}

  /**
   * Returns the statements that give the live columns their names in the shadow, so that dependent
   * objects deparse for the new table. Two columns may exchange their names.
   */
  public static List<String> buildRenames(Connection connection, TableLayout layout)
      throws SQLException {
    List<String> statements = new ArrayList<>();
    List<String> finalRenames = new ArrayList<>();
    for (Column column :
        Jdbc.queryList(
            connection,
            QUERY + "WHERE source.attname <> target.attname",
            row -> new Column(row.getString(1), row.getString(2), row.getBoolean(3)),
            layout.getLiveTable(),
            layout.getShadowTable())) {
      String temporaryName = layout.getTemporaryName("column_" + statements.size());
      statements.add(buildRename(layout, column.sourceName(), temporaryName));
      if (!column.dropped()) {
        finalRenames.add(buildRename(layout, temporaryName, column.targetName()));
      }
    }
    statements.addAll(finalRenames);
    return statements;
  }

  private static String buildRename(TableLayout layout, String name, String newName) {
    return "ALTER TABLE %s RENAME %s TO %s"
        .formatted(layout.getLiveTable(), quoteIdentifier(name), quoteIdentifier(newName));
  }
}
