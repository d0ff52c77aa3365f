package dev.lockstep.cluster.backup;

import static java.util.Objects.requireNonNull;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.cluster.backup.BackupManifest.PartitionFile;
import dev.lockstep.cluster.backup.BackupManifest.TableEntry;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.table.TableDdl;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.postgresql.PGConnection;

/** Recreates one sharded table by repeating its DDL history, and then loads its rows. */
record TableRestorer(ClusterConnection cluster, BackupRestorer backup, TableEntry entry) {
  private static final int CONNECTIONS_PER_GATEWAY = 4;
  private static final int BUFFER_BYTES = 64 << 10;

  void restoreTable() throws SQLException, IOException, InterruptedException {
    Table table = entry.table();
    runDdl(table.definition().settings(), List.of(table.definition().createStatement()));
    for (SchemaRevision revision : table.history()) {
      runDdl(revision.plan().settings(), revision.plan().statements());
    }
    // Rows that precede a NOT VALID constraint need not satisfy it.
    runDdl(Map.of(), formatConstraintStatements("DROP CONSTRAINT %s"));
    runDdl(Map.of(), table.partitions().stream().map(this::formatCreateStatement).toList());
    loadPartitions();
    runDdl(Map.of(), formatConstraintStatements("ADD CONSTRAINT %s %s"));
    Table restored =
        cluster.metadata().query(new Query.GetCatalog()).findTable(table.name()).orElseThrow();
    Parallel.forEach(
        IntStream.range(0, cluster.config().shardCount()).boxed().toList(),
        shardId -> finishShard(shardId, restored));
  }

  /** Runs {@code statements} in one transaction block, which makes them one change. */
  private void runDdl(Map<String, String> settings, List<String> statements) throws SQLException {
    if (statements.isEmpty()) {
      return;
    }
    try (Connection gateway = cluster.getOperatorEndpoints().getFirst().openConnection()) {
      for (Map.Entry<String, String> setting : settings.entrySet()) {
        // The recorded search path contains a namespace of the source cluster.
        if (!setting.getKey().equals("search_path")) {
          Jdbc.execute(
              gateway,
              "SET %s = %s"
                  .formatted(
                      Sql.quoteIdentifier(setting.getKey()), Sql.quoteLiteral(setting.getValue())));
        }
      }
      // A statement can end with a line comment.
      Jdbc.execute(gateway, "BEGIN;" + String.join("\n;", statements) + "\n;COMMIT");
    }
  }

  /** The arguments of {@code actionFormat} are a constraint's name and its definition. */
  private List<String> formatConstraintStatements(String actionFormat) {
    return entry.unvalidatedConstraints().entrySet().stream()
        .map(
            constraint ->
                actionFormat.formatted(
                    Sql.quoteIdentifier(constraint.getKey()), constraint.getValue()))
        .map(action -> "ALTER TABLE " + getQuotedName() + " " + action)
        .toList();
  }

  private String formatCreateStatement(Partition partition) {
    return "CREATE TABLE %s PARTITION OF %s %s"
        .formatted(
            Sql.quoteIdentifier(partition.name()),
            getQuotedName(),
            TableDdl.formatBounds(partition, entry.table().keyType()));
  }

  private String getQuotedName() {
    return Sql.quoteIdentifier(entry.table().name());
  }

  private void loadPartitions() throws IOException, InterruptedException {
    Queue<Partition> pending = new ConcurrentLinkedQueue<>(entry.table().partitions());
    List<SqlEndpoint> gateways = cluster.getOperatorEndpoints();
    Parallel.forEach(
        IntStream.range(0, CONNECTIONS_PER_GATEWAY * gateways.size()).boxed().toList(),
        index -> {
          try (Connection gateway = gateways.get(index % gateways.size()).openConnection()) {
            for (Partition next = pending.poll(); next != null; next = pending.poll()) {
              loadPartition(gateway, next);
            }
          }
        });
  }

  private void loadPartition(Connection gateway, Partition partition)
      throws SQLException, IOException {
    PartitionFile rows =
        requireNonNull(backup.manifest().partitionFiles().get(partition.partitionId()));
    if (rows.rowCount() == 0) {
      return;
    }
    String sql =
        "COPY %s %s FROM STDIN"
            .formatted(getQuotedName(), BackupManifest.formatColumnList(entry.table()));
    try (InputStream input =
        new GZIPInputStream(
            Files.newInputStream(backup.directory().resolve(rows.file().name())), BUFFER_BYTES)) {
      long rowCount = gateway.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, input);
      if (rowCount != rows.rowCount()) {
        throw new IOException(
            "partition %s received %d rows; expected %d"
                .formatted(partition.name(), rowCount, rows.rowCount()));
      }
    }
  }

  private void finishShard(int shardId, Table restored) throws SQLException, IOException {
    try (Connection shard = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(shardId))) {
      SequencePositions.applyPositions(shard, restored, entry.sequencePositions());
      List<String> definition = BackupManifest.readDefinition(shard, restored);
      if (!definition.equals(entry.definition())) {
        throw new IOException(
            "shard %d has the definition %s; expected %s"
                .formatted(shardId, definition, entry.definition()));
      }
    }
  }
}
