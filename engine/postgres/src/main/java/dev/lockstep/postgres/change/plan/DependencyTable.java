package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * An empty table with the definition that a change gives. It depends on the user-defined objects
 * that the swap statements name, which protects them until the live table does. Each method is
 * idempotent, and runs in the caller's transaction.
 */
public record DependencyTable(TableLayout layout, ChangePlan plan, String namespace) {
  /**
   * Most DDL on a type or function takes no lock, but leaves its transaction id in the object's
   * catalog row. A transaction that is prepared with DDL on a table awaits its own change.
   */
  private static final String QUERY_OPEN_DDL =
      """
      WITH referenced AS (
        SELECT root, refclassid, refobjid FROM unnest(ARRAY[to_regclass(?), ?::regclass]) WITH ORDINALITY tables(relid, root),
          LATERAL (SELECT 'pg_class'::regclass::oid, relid::oid UNION SELECT classid, objid FROM pg_depend
            WHERE refclassid = 'pg_class'::regclass AND refobjid = relid) part(classid, objid)
          JOIN pg_depend USING (classid, objid)),
      added AS (SELECT refclassid, refobjid FROM referenced GROUP BY 1, 2 HAVING max(root) = 1),
      used(classid, objid) AS (
        TABLE added UNION SELECT refclassid, typelem FROM added JOIN pg_type t ON (t.tableoid, oid) = (refclassid, refobjid))
      SELECT pg_describe_object(classid, objid, 0) FROM used, LATERAL (
        SELECT xmax FROM pg_type WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT xmax FROM pg_enum WHERE classid = 'pg_type'::regclass AND enumtypid = objid
        UNION ALL SELECT xmax FROM pg_proc WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT xmax FROM pg_operator WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT xmax FROM pg_opclass WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT xmax FROM pg_collation WHERE (tableoid, oid) = (classid, objid)
        UNION ALL SELECT xmax FROM pg_ts_config WHERE (tableoid, oid) = (classid, objid)) version(writer)
      WHERE CASE WHEN writer <> '0' THEN
          pg_xact_status(greatest(3, pg_current_xact_id()::text::bigint - age(writer))::text::xid8) = 'in progress' END
        AND NOT EXISTS (SELECT FROM pg_prepared_xacts WHERE transaction = writer AND gid LIKE 'lockstep:2:%')
      """;

  public void createTable(Connection connection) throws SQLException {
    if (plan.statements().isEmpty()) {
      return;
    }
    if (Jdbc.queryOne(
        connection,
        "SELECT to_regnamespace(?) IS NOT NULL",
        row -> row.getBoolean(1),
        quoteIdentifier(namespace))) {
      return;
    }
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    HierarchyDefinition.readParent(connection, layout.withShadowNamespace(namespace))
        .createShadow(connection);
    VerbatimSql.executeAll(
        connection,
        ReservedNames.readFrom(plan.constants())
            .findMissing(connection, namespace)
            .buildCreateStatements(namespace));
    for (DdlStatement statement : DdlStatement.parseStatements(plan.statements(), layout)) {
      ClientSearchPath.executeScript(connection, layout, statement.redirectTo(namespace));
    }
    DependencyLocks.lockObjects(connection, layout.withShadowNamespace(namespace));
  }

  /**
   * Throws 55P03 while an open transaction has modified an object that only this table uses. Such
   * DDL can precede this table, and commit after the vote.
   */
  public void checkNoOpenDdl(Connection connection) throws SQLException {
    // age() counts from the transaction's id only if it has one.
    Jdbc.execute(connection, "SELECT pg_current_xact_id()");
    List<String> objects =
        Jdbc.queryList(
            connection,
            QUERY_OPEN_DDL,
            row -> row.getString(1),
            layout.withShadowNamespace(namespace).getShadowTable(),
            layout.getLiveTable());
    if (!objects.isEmpty()) {
      throw new SQLException(
          "an open transaction has modified " + objects.getFirst(), SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  public void dropTable(Connection connection) throws SQLException {
    Jdbc.execute(connection, "DROP SCHEMA IF EXISTS " + quoteIdentifier(namespace) + " CASCADE");
  }
}
