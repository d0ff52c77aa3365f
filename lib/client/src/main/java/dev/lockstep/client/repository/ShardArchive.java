package dev.lockstep.client.repository;

import dev.lockstep.client.repository.DirectoryStore.ContentWriter;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.BaseBackup;
import dev.lockstep.core.recovery.Timeline;
import dev.lockstep.core.recovery.WalCoverage;
import dev.lockstep.core.recovery.WalRange;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a repository. An instance lists the WAL and the backups at most once, and
 * does not see later ones. Not thread-safe.
 */
public final class ShardArchive {
  private static final String DESCRIPTOR_SUFFIX = ".json";

  private final DirectoryStore store;
  private final int shardId;
  private final Map<Long, WalCoverage> coverages = new HashMap<>();
  private @Nullable List<WalRange> chunks;
  private @Nullable List<BaseBackup> backups;

  ShardArchive(DirectoryStore store, int shardId) {
    this.store = store;
    this.shardId = shardId;
  }

  /** Stores {@code timeline}, unless its term has one. */
  public void writeTimeline(Timeline timeline) throws IOException, InterruptedException {
    if (!store.hasObject(formatTimelineKey(timeline.term()))) {
      store.writeJson(formatTimelineKey(timeline.term()), timeline);
    }
  }

  /** Stores a chunk, which lies in one segment. */
  public void writeChunk(WalRange chunk, ContentWriter writer)
      throws IOException, InterruptedException {
    var _ = store.writeObject(formatChunkKey(chunk), writer);
  }

  public InputStream openChunk(WalRange chunk) throws IOException {
    return store.openObject(formatChunkKey(chunk));
  }

  /** Stores the tar archive of a backup, which counts from {@link #writeBackup} on. */
  public long writeBackupData(String backupId, ContentWriter writer)
      throws IOException, InterruptedException {
    return store.writeObject(formatBackupKey(backupId, ".tar"), writer);
  }

  public InputStream openBackupData(String backupId) throws IOException {
    return store.openObject(formatBackupKey(backupId, ".tar"));
  }

  public void writeBackup(BaseBackup backup) throws IOException, InterruptedException {
    store.writeJson(formatBackupKey(backup.backupId(), DESCRIPTOR_SUFFIX), backup);
  }

  public void deleteBackup(String backupId) throws IOException {
    store.deleteObject(formatBackupKey(backupId, DESCRIPTOR_SUFFIX));
    store.deleteObject(formatBackupKey(backupId, ".tar"));
  }

  public List<BaseBackup> listBackups() throws IOException {
    if (backups == null) {
      List<BaseBackup> found = new ArrayList<>();
      for (String name : store.listNames(formatKey("base"))) {
        if (name.endsWith(DESCRIPTOR_SUFFIX)) {
          found.add(store.readJson(formatKey("base/" + name), BaseBackup.class));
        }
      }
      backups = List.copyOf(found);
    }
    return backups;
  }

  /** Returns the archived WAL of {@code term} and its ancestors. */
  public WalCoverage readCoverage(long term) throws IOException {
    WalCoverage coverage = coverages.get(term);
    if (coverage == null) {
      coverage =
          new WalCoverage(store.readJson(formatTimelineKey(term), Timeline.class), listChunks());
      coverages.put(term, coverage);
    }
    return coverage;
  }

  /**
   * Returns the backup from which a restore reaches {@code position}.
   *
   * @throws IOException that names the missing backup or WAL
   */
  public BaseBackup selectBackup(WalPosition position) throws IOException {
    WalCoverage coverage = readCoverage(position.term());
    BaseBackup backup =
        coverage
            .findNewestBackup(listBackups(), position.lsn())
            .orElseThrow(() -> new IOException("shard " + shardId + " has no earlier base backup"));
    Optional<WalRange> gap = coverage.findGap(coverage.getReplayStartLsn(backup), position.lsn());
    if (gap.isPresent()) {
      throw new IOException(
          "%s lacks the WAL from %016X to %016X"
              .formatted(
                  store.root().resolve(formatKey("wal")),
                  gap.get().startLsn(),
                  gap.get().endLsn()));
    }
    return backup;
  }

  /** Reads the backup and the WAL that a restore of {@code position} requires. */
  void verifyChecksums(WalPosition position) throws IOException {
    BaseBackup backup = selectBackup(position);
    WalCoverage coverage = readCoverage(position.term());
    store.verifyChecksum(formatBackupKey(backup.backupId(), ".tar"));
    for (WalRange chunk : coverage.listChunks(coverage.getReplayStartLsn(backup), position.lsn())) {
      store.verifyChecksum(formatChunkKey(chunk));
    }
  }

  /** Deletes the backups and WAL that no position from {@code oldest} on requires. */
  void deleteHistoryBefore(WalPosition oldest) throws IOException {
    BaseBackup retained = selectBackup(oldest);
    for (BaseBackup backup : listBackups()) {
      if (backup.wal().endLsn() < retained.wal().endLsn()
          && backup.wal().startLsn() <= retained.wal().startLsn()
          && backup.wal().term() <= retained.wal().term()) {
        deleteBackup(backup.backupId());
      }
    }
    long startLsn = readCoverage(oldest.term()).getReplayStartLsn(retained);
    for (WalRange chunk : listChunks()) {
      if (chunk.endLsn() <= startLsn) {
        store.deleteObject(formatChunkKey(chunk));
      }
    }
  }

  private List<WalRange> listChunks() throws IOException {
    if (chunks == null) {
      chunks =
          store.listNames(formatKey("wal")).stream()
              .map(name -> name.split("-", -1))
              .map(
                  fields ->
                      new WalRange(
                          Long.parseLong(fields[0], 16),
                          Long.parseLong(fields[1], 16),
                          Long.parseLong(fields[2], 16)))
              .toList();
    }
    return chunks;
  }

  private String formatChunkKey(WalRange chunk) {
    return formatKey(
        "wal/%08X-%016X-%016X".formatted(chunk.term(), chunk.startLsn(), chunk.endLsn()));
  }

  private String formatTimelineKey(long term) {
    return formatKey("timelines/%08X.json".formatted(term));
  }

  private String formatBackupKey(String backupId, String suffix) {
    return formatKey("base/" + backupId + suffix);
  }

  private String formatKey(String name) {
    return "shard-" + shardId + "/" + name;
  }
}
