package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;

/** The values of the empty copy whose changes show what a statement would do to the live table. */
record CopyCounters(
    long scanCount,
    long fileNodeSum,
    long sequenceOidSum,
    int columnCount,
    Set<String> relationNames) {
  static final String SCAN_REASON =
      "the change reads every row to validate a constraint or rebuild an index";

  /** Every rewrite, validation and index build starts a heap scan, even of an empty table. */
  private static final String QUERY =
      """
      SELECT coalesce(sum(pg_stat_get_xact_numscans(oid)) FILTER (WHERE relkind = 'r'), 0),
        coalesce(sum(relfilenode::bigint) FILTER (WHERE relkind = 'r'), 0),
        coalesce(sum(oid::bigint) FILTER (WHERE relkind = 'S'), 0),
        max(relnatts) FILTER (WHERE relkind = 'p'), array_agg(relname::text) AS names
      FROM pg_class WHERE oid = ANY (ARRAY(
        SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
          AND refobjid = ?::regnamespace AND classid = 'pg_class'::regclass
        UNION SELECT indexrelid FROM pg_index
          WHERE indrelid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass)))))
      """;

  static CopyCounters readCounters(Connection connection, TableLayout layout) throws SQLException {
    return Jdbc.queryOne(
        connection,
        QUERY,
        row ->
            new CopyCounters(
                row.getLong(1),
                row.getLong(2),
                row.getLong(3),
                row.getInt(4),
                Set.copyOf(VerbatimSql.getStrings(row, "names"))),
        quoteIdentifier(layout.shadowNamespace()),
        layout.getShadowTable());
  }
}
