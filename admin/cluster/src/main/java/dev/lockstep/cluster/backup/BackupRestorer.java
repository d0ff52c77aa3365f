package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.backup.BackupManifest.TableEntry;
import dev.lockstep.cluster.policy.PolicyControl;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.definition.OverloadedBuiltins;
import dev.lockstep.postgres.server.PostgresInstallation;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Loads a verified backup into an empty cluster of any shard count. */
public record BackupRestorer(Path directory, BackupManifest manifest) {
  /** Reads the manifest in {@code directory}, and verifies the checksum of every file. */
  public static BackupRestorer verifyBackup(Path directory)
      throws IOException, InterruptedException {
    BackupManifest manifest = BackupManifest.readFile(directory);
    Parallel.forEach(manifest.getFiles(), file -> file.verifyChecksum(directory));
    return new BackupRestorer(directory, manifest);
  }

  /** Restores all objects, and passes a description of each step to {@code progress}. */
  public void restoreInto(ClusterConnection cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    BackupWriter.checkSupervised(cluster);
    var _ = cluster.metadata().refreshMembership();
    List<Table> existing = cluster.metadata().query(new Query.GetCatalog()).tables();
    if (!existing.isEmpty()) {
      throw new IllegalStateException(
          "a restore requires an empty cluster, but table \"%s\" exists"
              .formatted(existing.getFirst().name()));
    }
    checkShardCount(cluster.config().listMemberIds().size());
    progress.accept("restoring unsharded objects");
    List<String> privileges = Objects.requireNonNullElse(manifest.privilegeStatements(), List.of());
    // Policies name roles.
    List<String> roles =
        privileges.stream().takeWhile(sql -> sql.startsWith("CREATE ROLE")).toList();
    UnshardedPrivileges.executeStatements(cluster.getOperatorEndpoints().getFirst(), roles);
    List<String> differences = restoreObjects(cluster, progress);
    // CREATE TRIGGER requires a privilege on its function, which can have been revoked later.
    UnshardedPrivileges.revokeTriggerFunctions(cluster.getOperatorEndpoints().getFirst());
    UnshardedPrivileges.executeStatements(
        cluster.getOperatorEndpoints().getFirst(),
        privileges.subList(roles.size(), privileges.size()));
    UnshardedPrivileges.restoreRoutineFlags(cluster, manifest.routineFlags());
    for (TableEntry entry : manifest.tables()) {
      PolicyState state = entry.table().policy();
      if (state != null) {
        new PolicyControl(cluster, entry.table().name()).restorePolicy(state.policy());
      }
    }
    if (!differences.isEmpty()) {
      throw new IOException(
          "all tables and privileges were restored, but these objects differ from the backup: "
              + String.join("; ", differences));
    }
  }

  /** Returns the differences between the restored objects and the backup's. */
  private List<String> restoreObjects(ClusterConnection cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    SuspendedChecks checks = new SuspendedChecks(cluster);
    try {
      List<String> differences =
          new ArrayList<>(
              new UnshardedObjects(PostgresInstallation.findInstallation(), directory)
                  .restoreObjects(
                      cluster.getOperatorEndpoints().getFirst(),
                      cluster.getPrimaryEndpoint(0),
                      manifest.unshardedFiles(),
                      checks));
      differences.addAll(restoreTables(cluster, checks, progress));
      differences.addAll(checks.restoreChecks());
      return differences;
    } catch (SQLException failure) {
      throw new IOException(
          "CHECK constraints were not restored; repeat the restore on an empty cluster: "
              + failure.getMessage(),
          failure);
    }
  }

  /** A shard can hold only one leaf of a partitioned range. */
  private void checkShardCount(int shardCount) {
    for (TableEntry entry : manifest.tables()) {
      for (PartitionedRange range : entry.table().partitionedRanges()) {
        long leafCount =
            entry.table().partitions().stream().filter(leaf -> range.equals(leaf.parent())).count();
        if (leafCount > shardCount) {
          throw new IllegalArgumentException(
              "the leaves of range \"%s\" require %d shards, but the cluster has %d"
                  .formatted(range.name(), leafCount, shardCount));
        }
      }
    }
  }

  /**
   * Creates all parents first, so that no partition's generated index name displaces a given one.
   */
  private List<String> restoreTables(
      ClusterConnection cluster, SuspendedChecks checks, Consumer<String> progress)
      throws SQLException, IOException, InterruptedException {
    OverloadedBuiltins builtins;
    try (Connection shard = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(0))) {
      builtins = OverloadedBuiltins.readOverloads(shard, List.of());
    }
    String name = "";
    try {
      List<TableRestorer> restorers = new ArrayList<>();
      for (TableEntry entry : manifest.tables()) {
        name = entry.table().name();
        TableScript script =
            entry.script() != null
                ? entry.script()
                : Version1Converter.deriveScript(cluster, entry.table());
        restorers.add(new TableRestorer(cluster, this, entry, script, checks, builtins));
      }
      for (TableRestorer restorer : restorers) {
        name = restorer.entry().table().name();
        progress.accept("creating table " + name);
        restorer.createParent();
      }
      for (TableRestorer restorer : restorers) {
        name = restorer.entry().table().name();
        progress.accept("restoring table " + name);
        restorer.restoreRows();
      }
      List<String> differences = new ArrayList<>();
      for (TableRestorer restorer : restorers) {
        name = restorer.entry().table().name();
        differences.addAll(restorer.finishTable());
      }
      return differences;
    } catch (SQLException | IOException failure) {
      throw new IOException(
          "the restore is incomplete at table \"%s\"; repeat it on an empty cluster: %s"
              .formatted(name, failure.getMessage()),
          failure);
    }
  }
}
