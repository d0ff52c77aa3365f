package dev.lockstep.shard.repository;

import dev.lockstep.client.repository.ChunkReader;
import dev.lockstep.client.repository.ShardArchive;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.BaseBackup;
import dev.lockstep.core.recovery.WalCoverage;
import dev.lockstep.postgres.server.RestoreStaging;
import dev.lockstep.postgres.server.StagedReplay;
import dev.lockstep.postgres.server.TransferListener;
import java.io.IOException;
import java.io.InputStream;

/** Reads one position of a shard from a repository into {@code staging}. */
record ShardStager(ShardArchive archive, WalPosition position, RestoreStaging staging) {
  /** Extracts the base backup, and prepares the replay. */
  StagedReplay extractBackup(TransferListener listener) throws IOException, InterruptedException {
    BaseBackup backup = archive.selectBackup(position);
    staging.discardData();
    long freeBytes = staging.measureFreeBytes();
    if (freeBytes < backup.dataByteCount()) {
      throw new IOException(
          "the base backup requires %d bytes, but the disk has %d free"
              .formatted(backup.dataByteCount(), freeBytes));
    }
    try (InputStream data = archive.openBackupData(backup.backupId())) {
      staging.extractBackup(data, listener);
    }
    return staging.openReplay(archive.readTimeline(position.term()));
  }

  void writeWal(StagedReplay replay, TransferListener listener)
      throws IOException, InterruptedException {
    BaseBackup backup = archive.selectBackup(position);
    WalCoverage coverage = archive.readCoverage(position.term(), backup.wal().startLsn());
    new ChunkReader(archive)
        .readChunks(
            coverage.listChunks(coverage.getReplayStartLsn(backup), position.lsn()),
            (chunk, wal) -> {
              long endLsn = Math.min(coverage.getUsableEndLsn(chunk), position.lsn());
              replay.writeWal(chunk.startLsn(), endLsn, wal);
              listener.recordBytes(endLsn - chunk.startLsn());
            });
  }
}
