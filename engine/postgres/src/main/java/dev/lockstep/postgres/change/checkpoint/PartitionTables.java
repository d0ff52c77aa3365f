package dev.lockstep.postgres.change.checkpoint;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The quoted, qualified names of one partition's objects. {@code oid} is that of the live
 * partition.
 */
public record PartitionTables(TableLayout layout, long oid, String liveNamespace, String name) {
  public static final String FUNCTION_PREFIX = "capture_";

  public PartitionTables(TableLayout layout, RelationDefinition partition) {
    this(layout, partition.oid(), partition.namespace(), partition.name());
  }

  public static long readBlockCount(Connection connection, String table) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT pg_relation_size(?::regclass) / current_setting('block_size')::integer",
        row -> row.getLong(1),
        table);
  }

  /** Returns whether the live partition has out-of-line values. */
  public boolean hasToast(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT pg_relation_size(nullif(reltoastrelid, 0)) > 0 FROM pg_class WHERE oid ="
            + " ?::regclass",
        row -> row.getBoolean(1),
        getLiveTable());
  }

  /** Hides the keys in {@code logSegment} of an adopted table from members of pg_read_all_data. */
  public void enableRowSecurity(Connection connection, String logSegment) throws SQLException {
    if (layout.sharesNamespace()
        && Jdbc.queryOne(
            connection,
            "SELECT NOT relrowsecurity FROM pg_class WHERE oid = ?::regclass",
            row -> row.getBoolean(1),
            logSegment)) {
      Jdbc.execute(connection, "ALTER TABLE " + logSegment + " ENABLE ROW LEVEL SECURITY");
    }
  }

  public String getLiveTable() {
    return Sql.qualifyName(liveNamespace, name);
  }

  public String getShadowTable() {
    return layout.qualifyShadow(name);
  }

  /** Returns the change log. A statement without ONLY covers its alternate segment too. */
  public String getLogTable() {
    return layout.qualifyWork("log_" + oid);
  }

  public String getAlternateLogTable() {
    return layout.qualifyWork("log_" + oid + "_alternate");
  }

  /** Returns a trigger function that only a change prepared by an earlier release can have. */
  public String getStatementFunction() {
    return layout.qualifyWork(FUNCTION_PREFIX + oid + "_statement");
  }

  public String getTriggerFunction() {
    return layout.qualifyWork(FUNCTION_PREFIX + oid);
  }
}
