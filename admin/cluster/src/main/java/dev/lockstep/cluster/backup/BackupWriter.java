package dev.lockstep.cluster.backup;

import static java.util.Objects.requireNonNull;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.backup.BackupManifest.PartitionFile;
import dev.lockstep.cluster.backup.BackupManifest.TableEntry;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.table.RoutineFlags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * A consistent snapshot of a running cluster, which can be written to a directory. Until it is
 * closed, it holds the locks and the snapshot of a long query on every primary. Not thread-safe.
 */
public final class BackupWriter implements AutoCloseable {
  private static final int MAX_ATTEMPTS = 10;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Each attempt may pause commits for this much longer than the one before. */
  private static final Duration PAUSE_TIMEOUT_STEP = Duration.ofMillis(300);

  private final ClusterSnapshot snapshot;
  private final List<TableEntry> tables;
  private final Path directory;

  private BackupWriter(ClusterSnapshot snapshot, List<TableEntry> tables, Path directory) {
    this.snapshot = snapshot;
    this.tables = tables;
    this.directory = directory;
  }

  /** Creates {@code directory} unless it exists and is empty, and takes the snapshot. */
  public static BackupWriter takeSnapshot(ClusterConnection cluster, Path directory)
      throws IOException, InterruptedException {
    checkSupervised(cluster);
    createEmptyDirectory(directory);
    for (int attempt = 1; ; attempt++) {
      ClusterSnapshot snapshot = new ClusterSnapshot(cluster);
      try {
        snapshot.takeSnapshots(PAUSE_TIMEOUT_STEP.multipliedBy(attempt));
        return new BackupWriter(snapshot, describeTables(cluster, snapshot), directory);
      } catch (IOException | SQLException failure) {
        snapshot.close();
        if (attempt == MAX_ATTEMPTS) {
          throw new IOException(
              "no snapshot was taken in " + attempt + " attempts: " + failure.getMessage(),
              failure);
        }
      } catch (InterruptedException | RuntimeException failure) {
        snapshot.close();
        throw failure;
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  static void checkSupervised(ClusterConnection cluster) {
    if (cluster.config().externalShards()) {
      throw new IllegalArgumentException(
          "backup and restore do not support adopted servers, whose direct clients Lockstep cannot"
              + " pause; use the backup procedure of those servers");
    }
  }

  private static void createEmptyDirectory(Path directory) throws IOException {
    if (Files.isRegularFile(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new IOException(directory + " is not empty");
      }
    }
  }

  /** Sequences and PostgreSQL's deparsing functions ignore snapshots, so this reads the present. */
  private static List<TableEntry> describeTables(
      ClusterConnection cluster, ClusterSnapshot snapshot)
      throws SQLException, IOException, InterruptedException {
    List<Connection> shards = snapshot.getConnections();
    List<TableEntry> entries = new ArrayList<>();
    for (Table table : snapshot.getCatalog().tables()) {
      TableScript script =
          new TableScriptReader(
                  shards.getFirst(), table, cluster.config().membership().sequenceStride())
              .readScript();
      entries.add(
          new TableEntry(
              table,
              script.description().listStructure(),
              script,
              SequencePositions.readPositions(shards, table)));
    }
    Catalog current = cluster.metadata().query(new Query.GetCatalog());
    if (snapshot.getCatalog().tables().stream()
        .anyMatch(
            table ->
                current
                    .findTable(table.tableId())
                    .filter(newer -> newer.schemaVersion() == table.schemaVersion())
                    .isEmpty())) {
      throw new IOException("DDL changed the catalog during the snapshot");
    }
    return entries;
  }

  /** Returns an upper bound of the time for which the successful attempt paused commits. */
  public Duration getPauseDuration() {
    return snapshot.getPauseDuration();
  }

  /** Writes all files durably, the manifest last. Call it once. */
  public BackupManifest writeFiles() throws IOException, InterruptedException {
    checkRestorable();
    ShardSnapshot homeShard = snapshot.getShards().getFirst();
    BackupFile unshardedObjects =
        new UnshardedObjects(PostgresInstallation.findInstallation(), directory)
            .dumpObjects(homeShard.getEndpoint(), homeShard.getSnapshotId());
    List<String> privilegeStatements = homeShard.readPrivilegeStatements();
    List<RoutineFlags.Flag> routineFlags = homeShard.readRoutineFlags();
    Map<Long, BackupManifest.UnshardedFile> unshardedFiles =
        homeShard.copyUnshardedTables(directory);
    Map<Long, PartitionFile> partitionFiles = new ConcurrentSkipListMap<>();
    Parallel.forEach(snapshot.getShards(), shard -> writePartitions(shard, partitionFiles));
    BackupManifest manifest =
        new BackupManifest(
            BackupManifest.FORMAT_VERSION,
            snapshot.getTime().toString(),
            tables,
            unshardedObjects,
            privilegeStatements,
            routineFlags,
            true,
            partitionFiles,
            unshardedFiles);
    manifest.writeFile(directory);
    return manifest;
  }

  /** Throws if a restore would lack data of the snapshot, or could not create a table. */
  private void checkRestorable() throws IOException, InterruptedException {
    Parallel.forEach(
        snapshot.getShards(),
        shard -> {
          shard.checkNoOmittedData(snapshot.getCatalog());
          shard.checkNoShardedReferences();
        });
    for (TableEntry entry : tables) {
      // Closing the connection rolls the transaction back.
      try (Connection shard =
          ShardSnapshot.openConnection(snapshot.getShards().getFirst().getEndpoint())) {
        shard.setAutoCommit(false);
        requireNonNull(entry.script()).validateStatements(shard, entry.table().name());
      } catch (SQLException failure) {
        throw new IOException(
            "a restore could not create table \"%s\": %s"
                .formatted(entry.table().name(), failure.getMessage()),
            failure);
      }
    }
  }

  private void writePartitions(ShardSnapshot shard, Map<Long, PartitionFile> files)
      throws IOException {
    try (shard) {
      for (Table table : snapshot.getCatalog().tables()) {
        for (Partition partition : table.getPartitionsOnShard(shard.getShardId())) {
          files.put(partition.partitionId(), shard.copyPartition(table, partition, directory));
        }
      }
    } catch (SQLException failure) {
      throw new IOException(
          "the backup is incomplete: reading shard %d failed: %s"
              .formatted(shard.getShardId(), failure.getMessage()),
          failure);
    }
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
