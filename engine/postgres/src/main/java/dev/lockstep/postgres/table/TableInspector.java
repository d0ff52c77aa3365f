package dev.lockstep.postgres.table;

import dev.lockstep.core.Namespaces;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Reads what a shard's PostgreSQL holds of a partitioned table, ignoring the agent's records. */
public final class TableInspector {
  /**
   * The parent or a partition.
   *
   * @param definition its columns in order, then its constraints and indexes without their names
   */
  public record Relation(String name, List<String> definition) {}

  /** A row count and a checksum that depends neither on row order nor on placement. */
  public record Contents(long rowCount, long checksum) {
    public Contents add(Contents other) {
      return new Contents(rowCount + other.rowCount, checksum ^ other.checksum);
    }
  }

  private static final String QUERY_RELATIONS =
      """
      SELECT c.relname,
        ARRAY(SELECT concat_ws(' ', 'column', quote_ident(attname), format_type(atttypid, atttypmod),
                'COLLATE ' || nullif(nullif(attcollation, 0), 100)::regcollation,
                CASE WHEN attnotnull THEN 'NOT NULL' END,
                CASE attgenerated WHEN '' THEN 'DEFAULT ' ELSE 'GENERATED ' END || pg_get_expr(adbin, adrelid))
              FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
              WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
        || ARRAY(SELECT 'constraint ' || pg_get_constraintdef(oid) FROM pg_constraint
                 WHERE conrelid = c.oid AND contype <> 'n' ORDER BY 1)
        || ARRAY(SELECT concat(CASE WHEN NOT indisvalid THEN 'invalid ' END,
                   CASE WHEN indisunique THEN 'unique ' END,
                   'index', substring(pg_get_indexdef(indexrelid) FROM ' USING .*'))
                 FROM pg_index JOIN pg_class i ON i.oid = indexrelid
                 WHERE indrelid = c.oid AND i.relname !~ ? ORDER BY 1)
      FROM pg_partition_tree(to_regclass(?)) JOIN pg_class c ON c.oid = relid ORDER BY level, 1
      """;

  private static final String QUERY_LEFTOVERS =
      """
      SELECT 'namespace ' || nspname FROM pg_namespace WHERE starts_with(nspname, ?)
      UNION SELECT 'trigger ' || tgname FROM pg_trigger
        WHERE tgname ~ ? AND tgrelid IN (SELECT relid FROM pg_partition_tree(to_regclass(?)))
      UNION SELECT 'index ' || relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        WHERE relname ~ ? AND indrelid IN (SELECT relid FROM pg_partition_tree(to_regclass(?)))
      UNION SELECT 'the marker of change ' || change_id FROM lockstep.change_state
        WHERE marked AND (record -> 'intent' ->> 'tableId')::bigint = ?
      """;

  private TableInspector() {}

  /** Returns the parent and then its partitions, or nothing if the table does not exist. */
  public static List<Relation> readRelations(Connection connection, TableDdl table)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_RELATIONS,
        row -> new Relation(row.getString(1), List.of((String[]) row.getArray(2).getArray())),
        TableLayout.TEMPORARY_NAME_PATTERN,
        table.getTable());
  }

  /** Scans the table. */
  public static Contents readContents(Connection connection, TableDdl table) throws SQLException {
    Jdbc.execute(connection, "SET TimeZone = 'UTC'");
    return Jdbc.queryOne(
        connection,
        "SELECT count(*), coalesce(bit_xor(hashtextextended((t.*)::text, 0)), 0) FROM %s t"
            .formatted(table.getTable()),
        row -> new Contents(row.getLong(1), row.getLong(2)));
  }

  /** Describes the objects and markers that changes of the table have not removed. */
  public static List<String> findLeftovers(Connection connection, long tableId, TableDdl table)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_LEFTOVERS,
        row -> row.getString(1),
        Namespaces.getLive(tableId) + "_",
        TableLayout.TEMPORARY_NAME_PATTERN,
        table.getTable(),
        TableLayout.TEMPORARY_NAME_PATTERN,
        table.getTable(),
        tableId);
  }
}
