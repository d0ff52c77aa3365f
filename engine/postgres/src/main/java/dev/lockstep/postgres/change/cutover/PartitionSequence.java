package dev.lockstep.postgres.change.cutover;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.ColumnMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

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

  private static final String QUERY_NAMED_SEQUENCES =
      """
      SELECT relname, attname FROM pg_depend JOIN pg_class s ON (s.tableoid, s.oid) = (classid, objid)
      JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
      WHERE refclassid = classid AND refobjid = ?::regclass AND deptype = 'a' AND relkind = 'S'
        AND EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (s.tableoid, s.oid)
          AND classid = ANY ('{pg_rewrite,pg_trigger,pg_statistic_ext,pg_policy}'::regclass[]))
      """;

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

  /**
   * Returns to the live namespace each of the parent's serial sequences that the swap's statements
   * have moved to the shadow and that a dependent object names, so that the object deparses with
   * the sequence's final name. The swap then treats it like a partition's.
   */
  static List<PartitionSequence> restoreNamedSequences(Connection connection, TableLayout layout)
      throws SQLException {
    List<PartitionSequence> sequences = new ArrayList<>();
    for (Map.Entry<String, String> columnByName :
        Jdbc.queryList(
            connection,
            QUERY_NAMED_SEQUENCES,
            row -> Map.entry(row.getString(1), row.getString(2)),
            layout.getShadowTable())) {
      Jdbc.execute(
          connection,
          "ALTER SEQUENCE %1$s OWNED BY NONE; ALTER SEQUENCE %1$s SET SCHEMA %2$s"
              .formatted(
                  layout.qualifyShadow(columnByName.getKey()),
                  Sql.quoteIdentifier(layout.liveNamespace())));
      sequences.add(
          new PartitionSequence(
              layout.qualifyLive(columnByName.getKey()),
              layout.getLiveTable() + "." + Sql.quoteIdentifier(columnByName.getValue())));
    }
    return sequences;
  }

  /** Keeps the sequence in its namespace when the old partition moves. */
  String buildReleaseStatement() {
    return "ALTER SEQUENCE " + name + " OWNED BY NONE";
  }

  String buildOwnerStatement() {
    return "ALTER SEQUENCE " + name + " OWNED BY " + newOwner;
  }
}
