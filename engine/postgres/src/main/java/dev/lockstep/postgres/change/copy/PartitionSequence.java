package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.ColumnMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A serial sequence that a partition owns, as after a plain table was attached to a new parent.
 *
 * @param name its quoted, qualified name
 * @param newOwner the quoted, qualified column that owns it after the swap
 */
record PartitionSequence(String name, String newOwner) {
  /** The sequence of a dropped column is omitted, so the cleanup drops it. */
  private static final String QUERY =
      """
      WITH mapping AS ({mapping})
      SELECT nspname, s.relname, t.relname, target_name FROM pg_partition_tree(?::regclass)
      JOIN pg_depend ON (classid, refclassid, refobjid, deptype) = ('pg_class'::regclass, 'pg_class'::regclass, relid, 'a')
      JOIN pg_class s ON s.oid = objid AND s.relkind = 'S'
      JOIN pg_class t ON t.oid = relid
      JOIN pg_namespace n ON n.oid = t.relnamespace
      JOIN pg_attribute ON (attrelid, attnum) = (relid, refobjsubid)
      JOIN mapping ON source_name = attname
      WHERE level > 0 AND NOT is_dropped
      """
          .replace("{mapping}", ColumnMapping.QUERY);

  /** Reads the live partitions' sequences. The live columns must still have their old names. */
  static List<PartitionSequence> readSequences(Connection connection, TableLayout layout)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new PartitionSequence(
                Sql.qualifyName(row.getString(1), row.getString(2)),
                Sql.qualifyName(row.getString(1), row.getString(3))
                    + "."
                    + Sql.quoteIdentifier(row.getString(4))),
        layout.getLiveTable(),
        layout.getShadowTable(),
        layout.getLiveTable());
  }

  /** Keeps the sequence in its namespace when the old partition moves. */
  String buildReleaseStatement() {
    return "ALTER SEQUENCE " + name + " OWNED BY NONE";
  }

  String buildOwnerStatement() {
    return "ALTER SEQUENCE " + name + " OWNED BY " + newOwner;
  }
}
