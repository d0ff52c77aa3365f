package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * PostgreSQL records a dependency without locking its target, so a concurrent DROP of a type or a
 * function does not see it. pg_get_object_address takes that lock.
 */
public final class DependencyLocks {
  /**
   * The address of an object whose DROP has committed is null, or names its successor. That of a
   * prefix operator is not valid input for pg_get_object_address.
   */
  private static final String QUERY_DROPPED_COUNT =
      """
      WITH part(classid, objid) AS (
        SELECT 'pg_class'::regclass::oid, ?::regclass::oid
        UNION SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ?::regclass),
      referenced AS MATERIALIZED (
        SELECT DISTINCT refclassid, refobjid FROM part JOIN pg_depend USING (classid, objid) WHERE refobjid >= 16384
          AND refclassid = ANY ('{pg_type,pg_proc,pg_operator,pg_collation,pg_opclass,pg_ts_config,pg_ts_dict}'::regclass[])
          AND NOT EXISTS (SELECT FROM pg_operator WHERE (tableoid, oid) = (refclassid, refobjid) AND oprleft = 0))
      SELECT count(*) FROM referenced, pg_identify_object_as_address(refclassid, refobjid, 0)
      WHERE refobjid IS DISTINCT FROM (pg_get_object_address(type, object_names, object_args)).objid
      """;

  private DependencyLocks() {}

  /**
   * Locks the user-defined objects that the shadow of {@code layout} uses, until the transaction
   * that has created it ends. Throws 55P03 while a DROP is open, and class 42 once it has
   * committed.
   */
  public static void lockObjects(Connection connection, TableLayout layout) throws SQLException {
    // The agent of an adopted server can lack the USAGE privilege that the lookup requires.
    if (layout.sharesNamespace()) {
      return;
    }
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    String table = layout.getShadowTable();
    if (Jdbc.queryOne(connection, QUERY_DROPPED_COUNT, row -> row.getLong(1), table, table) > 0) {
      throw new SQLException(
          "an object that table \"%s\" would use was dropped concurrently"
              .formatted(layout.tableName()),
          SqlState.UNDEFINED_OBJECT);
    }
  }
}
