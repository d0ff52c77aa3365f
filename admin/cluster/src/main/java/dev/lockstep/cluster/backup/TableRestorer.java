package dev.lockstep.cluster.backup;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.ChangeRequest;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.ShardConnections;
import dev.lockstep.cluster.backup.BackupManifest.PartitionFile;
import dev.lockstep.cluster.backup.BackupManifest.TableEntry;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.RestoreSetting;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.definition.DeparsedSql;
import dev.lockstep.postgres.definition.OverloadedBuiltins;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.BoundCodec;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recreates one sharded table from its final definition, loads its rows and checks the result. */
record TableRestorer(
    ClusterConnection cluster,
    BackupRestorer backup,
    TableEntry entry,
    TableScript script,
    SuspendedChecks sharedChecks,
    OverloadedBuiltins builtins) {
  private static final int LOAD_CONNECTION_COUNT = 16;
  private static final Duration SWAP_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_STRIDE = 2 * ClusterLayout.MAX_SHARD_COUNT;

  void createParent() throws SQLException, IOException, InterruptedException {
    runDdl(List.of(NewerKeywords.quoteNames(script.createStatement())));
    if (!script.serialSequences().isEmpty()) {
      Table created = readRestoredTable();
      Parallel.forEach(listShardIds(), shardId -> renameSequences(shardId, created));
    }
    runChanges(script.changeStatements().stream().filter(sql -> !isAddCheck(sql)).toList());
  }

  /** Returns whether {@code sql} is {@code ALTER TABLE name ADD CONSTRAINT name CHECK ...}. */
  private static boolean isAddCheck(String sql) {
    TokenRange tokens = TokenRange.tokenize(sql);
    int index = tokens.findKeywords("add", "constraint");
    return tokens.matchesWords(0, "alter", "table") && tokens.get(index + 3).isWord("check");
  }

  void restoreRows() throws SQLException, IOException, InterruptedException {
    runDdl(entry.table().partitionedRanges().stream().map(this::formatCreateStatement).toList());
    runDdl(entry.table().partitions().stream().map(this::formatCreateStatement).toList());
    loadPartitions();
  }

  /**
   * Adds the CHECK constraints and triggers, once all tables have their rows.
   *
   * @return the differences between the restored definition and the backup's
   */
  List<String> finishTable() throws SQLException, IOException, InterruptedException {
    for (List<String> change :
        splitIntoChanges(
            script.changeStatements().stream().filter(TableRestorer::isAddCheck).toList())) {
      addChecks(change);
    }
    UnshardedPrivileges.grantTriggerFunctions(
        cluster.getOperatorEndpoints().getFirst(), String.join(";", script.finalStatements()));
    runChanges(script.finalStatements());
    Table restored = readRestoredTable();
    Map<String, Long> positions = findPositions(restored);
    return Parallel.map(listShardIds(), shardId -> finishShard(shardId, restored, positions))
        .stream()
        .flatMap(List::stream)
        .distinct()
        .map(difference -> "table \"%s\": %s".formatted(restored.name(), difference))
        .toList();
  }

  /** Rows can violate a validated constraint that depends on the time or a replaced function. */
  private void addChecks(List<String> statements) throws SQLException {
    try {
      runDdl(statements);
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      } else if (statements.size() == 1) {
        runDdl(List.of(statements.getFirst() + " NOT VALID"));
      } else {
        for (String statement : statements) {
          addChecks(List.of(statement));
        }
      }
    }
  }

  private Table readRestoredTable() {
    return cluster
        .metadata()
        .query(new Query.GetCatalog())
        .findTable(entry.table().name())
        .orElseThrow();
  }

  private List<Integer> listShardIds() {
    return cluster.config().listMemberIds();
  }

  private void runChanges(List<String> statements) throws SQLException {
    for (List<String> change : splitIntoChanges(statements)) {
      runDdl(change);
    }
  }

  /** Returns {@code statements} in order, in groups that are within the limits of one change. */
  private static List<List<String>> splitIntoChanges(List<String> statements) {
    List<List<String>> changes = new ArrayList<>();
    List<String> change = new ArrayList<>();
    int characterCount = 0;
    for (String statement : NewerKeywords.quoteNames(statements)) {
      if (change.size() == DdlStatement.MAX_STATEMENT_COUNT
          || characterCount + statement.length() > ChangeRequest.MAX_CHARACTER_COUNT) {
        changes.add(change);
        change = new ArrayList<>();
        characterCount = 0;
      }
      change.add(statement);
      characterCount += statement.length();
    }
    changes.add(change);
    return changes;
  }

  /** Runs {@code statements} in one transaction block, which makes them one change. */
  private void runDdl(List<String> statements) throws SQLException {
    if (statements.isEmpty()) {
      return;
    }
    try (Connection gateway = cluster.getOperatorEndpoints().getFirst().openConnection()) {
      Jdbc.execute(gateway, "SET TimeZone = 'UTC'; SET " + RestoreSetting.NAME + " = on");
      Jdbc.execute(
          gateway, "BEGIN;" + builtins.qualifyCalls(String.join(";", statements)) + ";COMMIT");
    }
  }

  private void renameSequences(int shardId, Table table) throws SQLException {
    try (Connection shard = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(shardId))) {
      script.renameSequences(shard, new TableDdl(table.getNamespace(), table.name()));
    }
  }

  private String formatCreateStatement(PartitionedRange range) {
    return "CREATE TABLE %s PARTITION OF %s %s PARTITION BY %s"
        .formatted(
            Sql.quoteIdentifier(range.name()),
            getQuotedName(),
            BoundCodec.formatRange(entry.table().keyType(), range.lowerBound(), range.upperBound()),
            range.key().formatClause());
  }

  private String formatCreateStatement(Partition partition) {
    PartitionedRange parent = partition.parent();
    return "CREATE TABLE %s PARTITION OF %s %s"
        .formatted(
            Sql.quoteIdentifier(partition.name()),
            parent == null ? getQuotedName() : Sql.quoteIdentifier(parent.name()),
            BoundCodec.formatDeclaredBound(entry.table().keyType(), partition));
  }

  private String getQuotedName() {
    return Sql.quoteIdentifier(entry.table().name());
  }

  /** Writes directly to the primaries, because a gateway limits the size of a row. */
  private void loadPartitions() throws IOException, InterruptedException {
    Table restored = readRestoredTable();
    Map<String, Integer> shardIds =
        restored.partitions().stream()
            .collect(Collectors.toMap(Partition::name, Partition::shardId));
    Queue<Partition> pending = new ConcurrentLinkedQueue<>(entry.table().partitions());
    Parallel.forEach(
        IntStream.range(0, LOAD_CONNECTION_COUNT).boxed().toList(),
        _ -> {
          for (Partition next = pending.poll(); next != null; next = pending.poll()) {
            int shardId = requireNonNull(shardIds.get(next.name()));
            try {
              loadPartition(restored, next, shardId);
            } catch (SQLException failure) {
              // After a lost connection, the rows can have been committed.
              if (SqlFailures.isTransient(failure) || !sharedChecks.dropChecks()) {
                throw failure;
              }
              loadPartition(restored, next, shardId);
            }
          }
        });
  }

  private void loadPartition(Table restored, Partition partition, int shardId)
      throws SQLException, IOException, InterruptedException {
    PartitionFile rows =
        requireNonNull(backup.manifest().partitionFiles().get(partition.partitionId()));
    if (rows.rowCount() == 0) {
      return;
    }
    try (Connection shard = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(shardId))) {
      awaitSchema(shard, restored, shardId);
      new RowLoader(backup.directory())
          .loadRows(
              shard,
              Sql.qualifyName(restored.getNamespace(), partition.name()),
              BackupManifest.listColumns(entry.table(), false),
              rows);
    }
  }

  /** A shard can swap after its change has been reported as committed. */
  private static void awaitSchema(Connection shard, Table table, int shardId)
      throws SQLException, IOException, InterruptedException {
    if (!Polling.waitUntil(
        SWAP_TIMEOUT,
        Duration.ofMillis(100),
        () ->
            Jdbc.queryOne(
                shard,
                "SELECT schema_version = ? FROM lockstep.managed_table WHERE table_id = ?",
                row -> row.getBoolean(1),
                table.schemaVersion(),
                table.tableId()))) {
      throw new IOException(
          "shard %d has not applied schema version %d".formatted(shardId, table.schemaVersion()));
    }
  }

  private Map<String, Long> findPositions(Table restored)
      throws SQLException, IOException, InterruptedException {
    if (backup.manifest().hasExactPositions()) {
      return entry.sequencePositions();
    }
    try (ShardConnections shards = new ShardConnections(cluster, listShardIds())) {
      return new StoredIds(shards.getConnections(), restored, MAX_STRIDE)
          .extendPositions(entry.sequencePositions());
    }
  }

  private List<String> finishShard(int shardId, Table restored, Map<String, Long> positions)
      throws SQLException {
    try (Connection shard = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(shardId))) {
      SequencePositions.applyPositions(shard, restored, positions);
      RelationDescription actual =
          NewerKeywords.removeQuotes(TableScriptReader.readDescription(shard, restored));
      List<String> structure = actual.listStructure();
      return Stream.concat(
              NewerKeywords.removeQuotes(script.description()).findDifferences(actual).stream(),
              entry.definition().stream()
                  .map(NewerKeywords::removeQuotes)
                  .map(
                      line -> line.startsWith("property ") ? line : DeparsedSql.normalizeText(line))
                  .filter(line -> !structure.contains(line))
                  .map(line -> "missing " + line))
          .toList();
    }
  }
}
