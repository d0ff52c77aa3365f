package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * PostgreSQL records a dependency without locking its target, so a concurrent DROP of a type or a
 * function does not see it. pg_get_object_address takes that lock.
 */
public final class DependencyLocks {
  /**
   * The objects that the shadow uses and the live table does not; no DROP can miss the others. The
   * address of a prefix operator is not valid input for pg_get_object_address.
   */
  private static final String NEW_OBJECTS =
      """
      WITH relation(oid, is_live) AS (VALUES (?::regclass::oid, false), (?::regclass::oid, true)),
      part(classid, objid, is_live) AS (
        SELECT 'pg_class'::regclass::oid, oid, is_live FROM relation
        UNION SELECT classid, objid, is_live FROM relation JOIN pg_depend ON refobjid = oid
        WHERE refclassid = 'pg_class'::regclass AND deptype <> 'n'),
      referenced AS MATERIALIZED (
        SELECT refclassid, refobjid FROM part JOIN pg_depend USING (classid, objid) WHERE refobjid >= 16384
          AND refclassid = ANY ('{pg_type,pg_proc,pg_operator,pg_collation,pg_opclass,pg_ts_config,pg_ts_dict}'::regclass[])
          AND NOT EXISTS (SELECT FROM pg_operator WHERE (tableoid, oid) = (refclassid, refobjid) AND oprleft = 0)
        GROUP BY refclassid, refobjid HAVING NOT bool_or(is_live))
      """;

  /** The address of an object whose DROP has committed is null, or names its successor. */
  private static final String QUERY_DROPPED_COUNT =
      NEW_OBJECTS
          + """
          SELECT count(*) FROM referenced, pg_identify_object_as_address(refclassid, refobjid, 0)
          WHERE refobjid IS DISTINCT FROM (pg_get_object_address(type, object_names, object_args)).objid
          """;

  /** The transaction of a migration keeps its locks until its change has ended. */
  private static final String QUERY_OBJECT_OF_MIGRATION =
      NEW_OBJECTS
          + """
          SELECT pg_describe_object(refclassid, refobjid, 0)
          FROM referenced JOIN pg_locks held ON (held.classid, held.objid) = (refclassid, refobjid)
            JOIN pg_locks own USING (virtualtransaction) JOIN pg_prepared_xacts ON transaction = own.transactionid
          WHERE held.mode = 'AccessExclusiveLock' AND own.granted AND starts_with(gid, 'lockstep:2:change:')
          LIMIT 1
          """;

  private DependencyLocks() {}

  /**
   * Locks the user-defined objects that the shadow of {@code layout} uses, until the transaction
   * that has created it ends. Throws 55P03 while a DROP is open, and class 42 once it has
   * committed. Throws 0A000 if the lock would wait for a migration, which can be its own.
   */
  public static void lockObjects(Connection connection, TableLayout layout) throws SQLException {
    // The agent of an adopted server can lack the USAGE privilege that the lookup requires.
    if (layout.sharesNamespace()) {
      return;
    }
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    String table = layout.getShadowTable();
    String liveTable = layout.getLiveTable();
    Optional<String> lockedObject =
        Jdbc.queryOptional(
            connection, QUERY_OBJECT_OF_MIGRATION, row -> row.getString(1), table, liveTable);
    if (lockedObject.isPresent()) {
      throw SqlFailures.createRefusal(
          "the change makes table \"%s\" use %s, which an uncommitted migration replaces or drops: do that in a transaction of its own"
              .formatted(layout.tableName(), lockedObject.get()));
    }
    if (Jdbc.queryOne(connection, QUERY_DROPPED_COUNT, row -> row.getLong(1), table, liveTable)
        > 0) {
      throw new SQLException(
          "an object that table \"%s\" would use was dropped concurrently"
              .formatted(layout.tableName()),
          SqlState.UNDEFINED_OBJECT);
    }
  }
}
