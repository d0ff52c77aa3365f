package dev.lockstep.postgres.change.cutover;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.ColumnMapping;
import dev.lockstep.postgres.change.plan.DependentObject;
import dev.lockstep.postgres.change.plan.ForeignKey;
import dev.lockstep.postgres.change.plan.Privileges;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Swaps a table that shares its namespace by moving each relation between namespaces. Clients may
 * connect directly, past the gate, so the swap also excludes readers: a statement that waits for
 * its lock resolves the name again and finds the new table.
 */
public final class RenameSwap implements SwapMethod {
  private static final Duration READER_GRACE = Duration.ofSeconds(3);

  @Override
  public String getLockMode() {
    return "ACCESS EXCLUSIVE";
  }

  @Override
  public Duration getBlockerGrace() {
    return READER_GRACE;
  }

  @Override
  public void exchangeTables(Connection connection, TableLayout layout) throws SQLException {
    List<PartitionSequence> sequences =
        new ArrayList<>(PartitionSequence.readSequences(connection, layout));
    List<DependentObject> dependents = DependentObject.readObjects(connection, layout);
    List<ForeignKey> keys = ForeignKey.readKeys(connection, layout);
    if (!dependents.isEmpty() || !keys.isEmpty()) {
      sequences.addAll(PartitionSequence.restoreNamedSequences(connection, layout));
      VerbatimSql.executeAll(connection, ColumnMapping.buildRenames(connection, layout));
      dependents = DependentObject.readForShadow(connection, layout);
      keys = ForeignKey.readKeys(connection, layout);
    }
    List<String> statements =
        new ArrayList<>(new RowSecurity(layout).readSwapStatements(connection));
    keys.forEach(key -> statements.add(key.dropStatement()));
    sequences.forEach(sequence -> statements.add(sequence.buildReleaseStatement()));
    statements.add("CREATE SCHEMA " + Sql.quoteIdentifier(layout.retiredNamespace()));
    statements.addAll(
        buildMoves(
            connection,
            layout.getLiveTable(),
            PartitionNamespaces.ofSingleNamespace(layout.retiredNamespace())));
    statements.addAll(
        buildMoves(
            connection,
            layout.getShadowTable(),
            PartitionNamespaces.readNamespaces(connection, layout)));
    sequences.forEach(sequence -> statements.add(sequence.buildOwnerStatement()));
    dependents.forEach(dependent -> statements.add(dependent.script()));
    if (!keys.isEmpty()) {
      keys.forEach(key -> statements.addAll(key.reserveStatements()));
      keys.forEach(key -> statements.addAll(key.addStatements()));
      statements.addAll(ForeignKeyValidation.buildCheckpoint(layout, keys));
    }
    statements.addAll(Privileges.readSwapStatements(connection, layout));
    VerbatimSql.executeAll(connection, statements);
  }

  /** Indexes, constraints and owned sequences move with their table. */
  private static List<String> buildMoves(
      Connection connection, String table, PartitionNamespaces targets) throws SQLException {
    return Jdbc.queryList(
        connection,
        "SELECT format('%s.%I', relnamespace::regnamespace, relname), relname FROM"
            + " pg_partition_tree(?::regclass) JOIN pg_class ON oid = relid",
        row ->
            "ALTER TABLE %s SET SCHEMA %s"
                .formatted(
                    row.getString(1), Sql.quoteIdentifier(targets.getNamespace(row.getString(2)))),
        table);
  }
}
