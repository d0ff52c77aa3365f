package dev.lockstep.cluster.membership;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.backup.SequencePositions;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.definition.DeparsedSql;
import dev.lockstep.postgres.definition.OperatorSchemas;
import dev.lockstep.postgres.definition.OverloadedBuiltins;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.table.ClientRoles;
import dev.lockstep.postgres.table.SequenceStride;
import dev.lockstep.postgres.table.SharedObjects;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.postgres.table.TableInspector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives joining shards the sharded tables of shard 0, without partitions. */
record SchemaCopier(ClusterConnection cluster, SequenceAllocator sequences, Catalog catalog) {
  /** Recent versions of pg_dump enclose a script in these commands for psql. */
  private static final Pattern RESTRICT_COMMAND = Pattern.compile("(?m)^\\\\restrict (\\w+)$");

  /** The members must have their final stride, and no change may run. */
  void copySchema(List<Integer> shardIds) throws IOException, InterruptedException, SQLException {
    copySharedObjects(shardIds);
    String script = catalog.tables().isEmpty() ? "" : DeparsedSql.preserveTree(dumpTables());
    var positions = sequences.readPositions(cluster.config().listMemberIds(), catalog);
    Parallel.forEach(
        shardIds,
        shardId ->
            cluster.readFromPrimary(
                shardId,
                primary -> {
                  Jdbc.runInTransaction(
                      primary,
                      transaction -> createTables(transaction, shardId, script, positions));
                  return true;
                }));
  }

  /**
   * A gateway refuses an overload that only shard 0 can have, unless that is the only shard. Call
   * it before {@code shardId} is JOINING, when clients can still rename the routine.
   */
  static void checkOverloads(ClusterConnection cluster, int shardId)
      throws SQLException, InterruptedException {
    if (cluster.config().listMemberIds().size() > 1) {
      return;
    }
    List<String> overloads =
        cluster.readFromPrimary(
            shardId,
            target -> {
              try (Connection source = cluster.connectToPrimary(0)) {
                return SharedObjects.findUncopyableOverloads(source, target);
              }
            });
    if (!overloads.isEmpty()) {
      throw new IllegalStateException(
          ("the overload %s depends on an unpartitioned relation, so a new shard would call another"
                  + " routine: rename it or create it in PL/pgSQL, and repeat the command")
              .formatted(overloads.getFirst()));
    }
  }

  /** Copies the types, routines, extensions and roles that the shards lack. */
  private void copySharedObjects(List<Integer> shardIds) throws SQLException, InterruptedException {
    int sourceId =
        cluster.config().listMemberIds().stream().filter(id -> id != 0).findFirst().orElse(0);
    for (int shardId : shardIds) {
      cluster.readFromPrimary(
          shardId,
          target -> {
            try (Connection source = cluster.connectToPrimary(sourceId)) {
              SharedObjects.copyObjects(source, target);
              return true;
            }
          });
    }
  }

  private String dumpTables() throws IOException, InterruptedException, SQLException {
    if (!cluster.readFromPrimary(0, this::awaitCleanup)) {
      throw new IOException("shard 0 has not cleaned up after a change: see cluster status");
    }
    Path scriptFile = Files.createTempFile("lockstep-schema-", ".sql");
    try {
      List<String> arguments =
          new ArrayList<>(List.of("--schema-only", "--encoding=UTF8", "--file=" + scriptFile));
      catalog.tables().forEach(table -> arguments.add("--table=" + getDdl(table).getTable()));
      cluster
          .getPrimaryEndpoint(0)
          .runProgram(
              PostgresInstallation.findInstallation(), "pg_dump", arguments.toArray(String[]::new));
      // The server can be older than pg_dump.
      String script =
          Files.readString(scriptFile)
              .replaceFirst("(?m)^SET transaction_timeout = 0;$(?=\\nSET client_encoding)", "");
      Matcher restriction = RESTRICT_COMMAND.matcher(script);
      return restriction.find() && script.contains("\\unrestrict " + restriction.group(1))
          ? script.replaceAll("\\\\(un)?restrict " + restriction.group(1), "")
          : script;
    } finally {
      Files.delete(scriptFile);
    }
  }

  private boolean awaitCleanup(Connection shard) throws SQLException, InterruptedException {
    for (Table table : catalog.tables()) {
      if (!TableInspector.awaitCleanup(
          shard, table.tableId(), getDdl(table), MembershipEditor.STEP_TIMEOUT)) {
        return false;
      }
    }
    return true;
  }

  private void createTables(
      Connection transaction, int shardId, String script, Map<Long, Map<String, Long>> positions)
      throws SQLException {
    SequenceStride stride = sequences.getStride(shardId);
    if (!stride.widenStride(transaction, cluster.config().membership().sequenceStride())) {
      // An earlier run has committed this transaction.
      return;
    }
    for (Table table : catalog.tables()) {
      String schema = Sql.quoteIdentifier(table.getNamespace());
      Jdbc.execute(
          transaction, "CREATE SCHEMA " + schema + ";" + ClientRoles.buildSchemaGrants(schema));
      CatalogRecords.insertTable(transaction, table);
      CatalogRecords.setSchemaVersion(transaction, table);
    }
    String setSearchPath =
        OperatorSchemas.SET_SEARCH_PATH.formatted(OperatorSchemas.readSearchPath(transaction));
    VerbatimSql.executeAll(
        transaction,
        List.of(
            OverloadedBuiltins.readOverloads(transaction, List.of())
                .qualifyCalls(script)
                .replaceFirst(
                    Pattern.quote(OperatorSchemas.SET_SEARCH_PATH.formatted("")), setSearchPath)));
    stride.shiftCopiedSequences(transaction);
    for (Table table : catalog.tables()) {
      SequencePositions.applyPositions(
          transaction, table, positions.getOrDefault(table.tableId(), Map.of()));
    }
  }

  private static TableDdl getDdl(Table table) {
    return new TableDdl(table.getNamespace(), table.name());
  }
}
