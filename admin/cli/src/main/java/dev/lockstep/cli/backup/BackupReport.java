package dev.lockstep.cli.backup;

import dev.lockstep.cluster.backup.BackupFile;
import dev.lockstep.cluster.backup.BackupManifest;

/** The output of {@code backup} and {@code restore}. The counts cover the sharded tables. */
record BackupReport(
    String snapshotTime, int tableCount, int partitionCount, long rowCount, long byteCount) {
  static BackupReport fromManifest(BackupManifest manifest) {
    return new BackupReport(
        manifest.snapshotTime(),
        manifest.tables().size(),
        manifest.partitionFiles().size(),
        manifest.getRowCount(),
        manifest.getFiles().stream().mapToLong(BackupFile::byteCount).sum());
  }

  void printText(String action) {
    System.out.printf(
        "%s the backup of %s: %d sharded tables, %d partitions, %d rows, %d bytes%n",
        action, snapshotTime, tableCount, partitionCount, rowCount, byteCount);
  }
}
