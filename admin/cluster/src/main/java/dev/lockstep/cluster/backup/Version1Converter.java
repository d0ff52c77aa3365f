package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.table.SequenceStride;
import dev.lockstep.postgres.table.TableDdl;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Derives the final definition that a backup of format version 1 lacks. The table's DDL history
 * runs in a namespace of its own, where no other table's names can affect it, and is rolled back.
 */
final class Version1Converter {
  private Version1Converter() {}

  /** Requires a cluster without sharded tables, so that the original namespace is unused. */
  static TableScript deriveScript(ClusterConnection cluster, Table table) throws SQLException {
    String namespace = table.getNamespace();
    TableLayout layout =
        TableLayout.ofManagedTable(table.tableId(), table.name(), table.schemaVersion());
    // Closing the connection rolls the transaction back.
    try (Connection shard = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(0))) {
      shard.setAutoCommit(false);
      TableDefinition definition = table.definition();
      Jdbc.execute(shard, new SessionSettings(definition.settings()).buildApplyStatement());
      new TableDdl(namespace, table.name())
          .createTable(
              shard,
              definition.createStatement(),
              new SequenceStride(0, 1),
              ReservedNames.readFrom(definition.settings()));
      for (SchemaRevision revision : table.history()) {
        ChangePlan plan = revision.plan();
        Jdbc.execute(shard, new SessionSettings(plan.settings()).buildApplyStatement());
        ReservedNames reserved =
            ReservedNames.readFrom(plan.constants()).findMissing(shard, namespace);
        VerbatimSql.executeAll(shard, reserved.buildCreateStatements(namespace));
        for (DdlStatement statement : DdlStatement.parseStatements(plan.statements(), layout)) {
          Jdbc.execute(shard, statement.redirectTo(namespace));
        }
        VerbatimSql.executeAll(shard, reserved.buildDropStatements(namespace));
      }
      Jdbc.execute(shard, "RESET ALL");
      return new TableScriptReader(shard, table, 1).readScript();
    }
  }
}
