package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * An empty table with the definition that a change gives. It depends on the user-defined objects
 * that the swap statements name, which protects them until the live table does. Each method is
 * idempotent, and runs in the caller's transaction.
 */
public record DependencyTable(TableLayout layout, ChangePlan plan, String namespace) {
  public void createTable(Connection connection) throws SQLException {
    if (Jdbc.queryOne(
        connection,
        "SELECT to_regnamespace(?) IS NOT NULL",
        row -> row.getBoolean(1),
        quoteIdentifier(namespace))) {
      return;
    }
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    HierarchyDefinition.readHierarchy(connection, layout.withShadowNamespace(namespace))
        .withoutPartitions()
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

  public void dropTable(Connection connection) throws SQLException {
    Jdbc.execute(connection, "DROP SCHEMA IF EXISTS " + quoteIdentifier(namespace) + " CASCADE");
  }
}
