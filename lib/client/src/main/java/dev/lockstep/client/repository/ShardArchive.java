package dev.lockstep.client.repository;

import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.BaseBackup;
import dev.lockstep.core.recovery.Timeline;
import dev.lockstep.core.recovery.WalCoverage;
import dev.lockstep.core.recovery.WalRange;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a repository. An instance caches its listings, and need not see later
 * objects. Not thread-safe.
 */
public final class ShardArchive {
  private static final String DESCRIPTOR_SUFFIX = ".json";
  private static final String DATA_SUFFIX = ".tar";

  /** On the reading thread, compression would limit a base backup to about 320 MB/s. */
  private static final int BACKUP_THREAD_COUNT = 2;

  private final ObjectStore store;
  private final int shardId;
  private final Map<Long, Timeline> timelines = new HashMap<>();
  private @Nullable List<BaseBackup> backups;

  /** The archived WAL from {@code rangesStartLsn} on, with adjacent chunks merged. */
  private List<WalRange> ranges = List.of();

  private long rangesStartLsn = Long.MAX_VALUE;

  ShardArchive(ObjectStore store, int shardId) {
    this.store = store;
    this.shardId = shardId;
  }

  /** Stores {@code timeline}, unless its term has one. */
  public void writeTimeline(Timeline timeline) throws IOException, InterruptedException {
    if (store.findJson(formatTimelineKey(timeline.term()), Timeline.class).isEmpty()) {
      store.writeJson(formatTimelineKey(timeline.term()), timeline);
    }
  }

  public static String createBackupId() {
    return ObjectStore.createId(System.currentTimeMillis());
  }

  /** Stores a chunk, which lies in one segment. */
  public void writeChunk(WalRange chunk, ContentWriter writer)
      throws IOException, InterruptedException {
    var _ = store.writeObject(formatChunkKey(chunk), writer);
  }

  /** Thread-safe. */
  public InputStream openChunk(WalRange chunk) throws IOException {
    return store.openObject(formatChunkKey(chunk));
  }

  /** Stores the tar archive of a backup, which counts from {@link #writeBackup} on. */
  public long writeBackupData(String backupId, ContentWriter writer)
      throws IOException, InterruptedException {
    return store.writeObject(formatBackupKey(backupId, DATA_SUFFIX), BACKUP_THREAD_COUNT, writer);
  }

  public InputStream openBackupData(String backupId) throws IOException {
    return store.openObject(formatBackupKey(backupId, DATA_SUFFIX));
  }

  public void writeBackup(BaseBackup backup) throws IOException, InterruptedException {
    store.writeJson(formatBackupKey(backup.backupId(), DESCRIPTOR_SUFFIX), backup);
  }

  public void deleteBackup(String backupId) throws IOException {
    store.deleteObjects(formatKey("base"), List.of(backupId + DESCRIPTOR_SUFFIX));
    store.deleteObjects(formatKey("base"), List.of(backupId + DATA_SUFFIX));
  }

  public List<BaseBackup> listBackups() throws IOException {
    if (backups == null) {
      List<BaseBackup> found = new ArrayList<>();
      for (String name : store.listNamesWhile(formatKey("base"), _ -> true)) {
        if (name.endsWith(DESCRIPTOR_SUFFIX)) {
          // It can have expired since the listing.
          store.findJson(formatKey("base/" + name), BaseBackup.class).ifPresent(found::add);
        }
      }
      backups = List.copyOf(found);
    }
    return backups;
  }

  public Timeline readTimeline(long term) throws IOException {
    Timeline timeline = timelines.get(term);
    if (timeline == null) {
      timeline = store.readJson(formatTimelineKey(term), Timeline.class);
      timelines.put(term, timeline);
    }
    return timeline;
  }

  /** Lists the chunks of {@code term} and its ancestors from the segment of {@code startLsn} on. */
  public WalCoverage readCoverage(long term, long startLsn) throws IOException {
    Timeline timeline = readTimeline(term);
    List<WalRange> chunks = new ArrayList<>();
    visitChunks(timeline.getSegmentStartLsn(startLsn), chunks::add);
    return new WalCoverage(timeline, chunks);
  }

  /** Returns the newest backup that is consistent before {@code position}. */
  Optional<BaseBackup> findBackup(WalPosition position) throws IOException {
    return new WalCoverage(readTimeline(position.term()), List.of())
        .findNewestBackup(listBackups(), position.lsn());
  }

  /**
   * Returns the backup from which a restore reaches {@code position}.
   *
   * @throws IOException that names the missing backup or WAL
   */
  public BaseBackup selectBackup(WalPosition position) throws IOException {
    BaseBackup backup =
        findBackup(position)
            .orElseThrow(() -> new IOException("shard " + shardId + " has no earlier base backup"));
    Optional<WalRange> gap = findGap(backup, position);
    if (gap.isPresent()) {
      throw new IOException(
          "%s lacks the WAL from %016X to %016X"
              .formatted(
                  store.storage().formatLocation(formatKey("wal")),
                  gap.get().startLsn(),
                  gap.get().endLsn()));
    }
    return backup;
  }

  /** Returns the first WAL between {@code backup} and {@code position} that is not archived. */
  Optional<WalRange> findGap(BaseBackup backup, WalPosition position) throws IOException {
    Timeline timeline = readTimeline(position.term());
    long startLsn = timeline.getSegmentStartLsn(backup.wal().startLsn());
    if (startLsn < rangesStartLsn) {
      List<WalRange> merged = new ArrayList<>();
      visitChunks(startLsn, chunk -> appendRange(merged, chunk));
      ranges = merged;
      rangesStartLsn = startLsn;
    }
    return new WalCoverage(timeline, ranges).findGap(startLsn, position.lsn());
  }

  private static void appendRange(List<WalRange> merged, WalRange chunk) {
    WalRange last = merged.isEmpty() ? null : merged.getLast();
    if (last != null && last.term() == chunk.term() && last.endLsn() == chunk.startLsn()) {
      merged.set(merged.size() - 1, new WalRange(last.term(), last.startLsn(), chunk.endLsn()));
    } else {
      merged.add(chunk);
    }
  }

  /** Reads the backup and the WAL that a restore of {@code position} requires. */
  void verifyChecksums(WalPosition position) throws IOException, InterruptedException {
    BaseBackup backup = selectBackup(position);
    WalCoverage coverage = readCoverage(position.term(), backup.wal().startLsn());
    store.verifyChecksum(formatBackupKey(backup.backupId(), DATA_SUFFIX));
    new ChunkReader(this)
        .readChunks(
            coverage.listChunks(coverage.getReplayStartLsn(backup), position.lsn()), (_, _) -> {});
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
    long startLsn = readTimeline(oldest.term()).getSegmentStartLsn(retained.wal().startLsn());
    store.deleteObjectsWhile(formatKey("wal"), name -> parseChunkName(name).endLsn() <= startLsn);
  }

  /** Deletes every object of a shard that no remaining point includes. */
  void deleteHistory() throws IOException {
    for (String directory : List.of("base", "wal", "timelines")) {
      store.deleteObjectsWhile(formatKey(directory), _ -> true);
    }
  }

  /** Deletes the data of the backups that started before {@code time}, and have no descriptor. */
  public void deleteUnfinishedBackups(Instant time) throws IOException {
    List<String> names = store.listNamesWhile(formatKey("base"), _ -> true);
    store.deleteObjects(
        formatKey("base"),
        names.stream()
            .filter(name -> name.compareTo(ObjectStore.formatTime(time.toEpochMilli())) < 0)
            .filter(name -> !names.contains(name.replace(DATA_SUFFIX, DESCRIPTOR_SUFFIX)))
            .toList());
  }

  /** Visits the chunks that start at or after {@code startLsn}, in ascending order. */
  private void visitChunks(long startLsn, Consumer<WalRange> visitor) throws IOException {
    store.visitNames(
        formatKey("wal"),
        "%016X".formatted(startLsn),
        name -> {
          visitor.accept(parseChunkName(name));
          return true;
        });
  }

  private static WalRange parseChunkName(String name) {
    String[] fields = name.split("-", -1);
    return new WalRange(
        Long.parseLong(fields[2], 16),
        Long.parseLong(fields[0], 16),
        Long.parseLong(fields[1], 16));
  }

  private String formatChunkKey(WalRange chunk) {
    return formatKey(
        "wal/%016X-%016X-%08X".formatted(chunk.startLsn(), chunk.endLsn(), chunk.term()));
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
