package dev.lockstep.shard.repository;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods.ArchiveState;
import dev.lockstep.client.repository.ShardArchive;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.Timeline;
import dev.lockstep.core.recovery.WalCoverage;
import dev.lockstep.core.recovery.WalRange;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.server.WalDirectory;
import dev.lockstep.shard.replica.AdminSession;
import dev.lockstep.shard.replica.StandbyRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the WAL of one primary in one term to one repository. A replication slot retains what is
 * not archived, up to max_slot_wal_keep_size. Beyond that the archive has a gap, and continues from
 * the last checkpoint. Thread-safe.
 */
final class WalArchiver {
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(WalArchiver.class);
  private static final String SLOT_NAME = "repository";
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /** The slot advances after this many chunks, because each advance writes a file. */
  private static final int CHUNKS_PER_ADVANCE = 16;

  private static final int COMPARED_BYTES = 64 << 10;

  private record ServerWal(long term, long flushedLsn, long redoLsn, long segmentBytes) {}

  private final PostgresServer server;
  private final int shardId;
  private final long term;
  private final String location;
  private final String clusterId;
  private volatile ArchiveState state = new ArchiveState(0, false, null);
  private volatile long progressNanos;
  private boolean running;
  private boolean passRequested;

  /** The archived WAL after the last gap. Only the thread of a pass uses it. */
  private @Nullable WalRange archived;

  private boolean hasBackup;

  WalArchiver(PostgresServer server, int shardId, long term, String location, String clusterId) {
    this.server = server;
    this.shardId = shardId;
    this.term = term;
    this.location = location;
    this.clusterId = clusterId;
  }

  /** Lets a primary or standby remove the WAL before {@code archivedLsn}, and no other. */
  static void retainWal(AdminSession session, long archivedLsn) throws SQLException {
    StandbyRegistry.createSlot(session, SLOT_NAME);
    session.execute(
        """
        SELECT pg_replication_slot_advance(slot_name, '0/0'::pg_lsn + %2$d)
        FROM pg_replication_slots WHERE slot_name = %1$s AND restart_lsn - '0/0' < %2$d
        """
            .formatted(Sql.quoteLiteral(SLOT_NAME), archivedLsn));
  }

  boolean isFor(long otherTerm, String otherLocation) {
    return term == otherTerm && location.equals(otherLocation);
  }

  synchronized ArchiveState getState() {
    return running && System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()
        ? new ArchiveState(
            state.archivedLsn(),
            false,
            "%s has accepted no WAL for %d s".formatted(location, STALL_TIMEOUT.toSeconds()))
        : state;
  }

  /** Requests a pass that starts after this call. */
  synchronized void requestPass() {
    passRequested = true;
    if (!running) {
      running = true;
      progressNanos = System.nanoTime();
      // A virtual thread that blocks on a hung file system would take a carrier from the data path.
      Thread.ofPlatform().daemon().name("wal-archiver-" + shardId).start(this::runPasses);
    }
  }

  private synchronized boolean pollPassRequest() {
    running = passRequested;
    passRequested = false;
    return running;
  }

  private void runPasses() {
    while (pollPassRequest()) {
      try (AdminSession session = new AdminSession(server, QUERY_TIMEOUT)) {
        archiveWal(session);
      } catch (Exception | LinkageError failure) {
        String problem = Repository.describeFailure(failure);
        if (state.problem() == null) {
          LOG.warn("shard={} cannot archive its WAL: {}", shardId, problem);
        }
        state = new ArchiveState(state.archivedLsn(), false, problem);
        // The storage that returns can be an older copy.
        archived = null;
        hasBackup = false;
      }
      progressNanos = System.nanoTime();
    }
  }

  private void archiveWal(AdminSession session)
      throws IOException, SQLException, InterruptedException {
    retainWal(session, 0);
    ServerWal wal = readServerWal(session);
    WalDirectory directory = server.getWalDirectory();
    Timeline timeline = new Timeline(term, wal.segmentBytes(), directory.readHistory(term));
    ShardArchive archive = Repository.openOwned(location, clusterId).getShard(shardId);
    WalRange range = findResumptionRange(archive, timeline, wal);
    if (!state.continuesArchive()) {
      state = new ArchiveState(range.endLsn(), false, null);
    }
    for (int chunkCount = 1; range.endLsn() < wal.flushedLsn(); chunkCount++) {
      long startLsn = range.endLsn();
      long endLsn =
          Math.min(wal.flushedLsn(), timeline.getSegmentStartLsn(startLsn) + wal.segmentBytes());
      archive.writeChunk(
          new WalRange(term, startLsn, endLsn),
          output -> {
            directory.copyRange(timeline, startLsn, endLsn, output);
            // After a deposition, a rewind or clone can replace the files.
            var _ = readServerWal(session);
          });
      range = new WalRange(term, range.startLsn(), endLsn);
      progressNanos = System.nanoTime();
      if (chunkCount % CHUNKS_PER_ADVANCE == 0) {
        retainWal(session, endLsn);
      }
    }
    archived = range;
    retainWal(session, range.endLsn());
    long rangeStartLsn = range.startLsn();
    hasBackup =
        hasBackup
            || new WalCoverage(timeline, List.of())
                .findNewestBackup(archive.listBackups(), Long.MAX_VALUE)
                .filter(backup -> backup.wal().startLsn() >= rangeStartLsn)
                .isPresent();
    state = new ArchiveState(range.endLsn(), !hasBackup, null);
  }

  /** Returns the archived range that this server can continue. It is empty after a gap. */
  private WalRange findResumptionRange(ShardArchive archive, Timeline timeline, ServerWal wal)
      throws IOException, InterruptedException {
    Optional<WalRange> last = Optional.ofNullable(archived);
    if (last.isEmpty()) {
      archive.writeTimeline(timeline);
      WalCoverage coverage = archive.readCoverage(term, 0);
      last = coverage.findLastInterval();
      if (!coverage.getTimeline().equals(timeline)
          || (last.isPresent() && !hasArchivedTail(archive, coverage, last.get().endLsn(), wal))) {
        throw new IOException(
            "the repository has WAL that this shard lacks, as after a rollback of the whole"
                + " cluster; run repository init with a new location");
      }
    }
    if (last.isPresent()) {
      long endLsn = last.get().endLsn();
      if (endLsn >= wal.redoLsn()
          || Files.exists(server.getWalDirectory().resolveSegment(timeline, endLsn))) {
        return last.get();
      }
      LOG.warn(
          "shard={} has removed the WAL at {}, so the repository has a gap",
          shardId,
          new WalPosition(term, endLsn));
    }
    hasBackup = false;
    // A base backup of a standby starts at the primary's last checkpoint.
    long startLsn = timeline.getSegmentStartLsn(wal.redoLsn());
    return new WalRange(term, startLsn, startLsn);
  }

  /** Compares the last archived bytes with the server's, unless it has removed them. */
  private boolean hasArchivedTail(
      ShardArchive archive, WalCoverage coverage, long endLsn, ServerWal wal) throws IOException {
    if (endLsn > wal.flushedLsn()) {
      return false;
    }
    WalRange chunk = coverage.listChunks(endLsn - 1, endLsn).getFirst();
    long startLsn = Math.max(chunk.startLsn(), endLsn - COMPARED_BYTES);
    ByteArrayOutputStream local = new ByteArrayOutputStream();
    try {
      server.getWalDirectory().copyRange(coverage.getTimeline(), startLsn, endLsn, local);
    } catch (NoSuchFileException _) {
      return true;
    }
    try (InputStream stored = archive.openChunk(chunk)) {
      stored.skipNBytes(startLsn - chunk.startLsn());
      return Arrays.equals(stored.readNBytes(local.size()), local.toByteArray());
    }
  }

  /** Throws unless the server is the primary of the term. */
  private ServerWal readServerWal(AdminSession session) throws IOException {
    ServerWal wal;
    try {
      wal =
          session.queryOne(
              """
              SELECT pg_walfile_name(pg_current_wal_insert_lsn()), pg_current_wal_flush_lsn() - '0/0',
                redo_lsn - '0/0', bytes_per_wal_segment
              FROM pg_control_init(), pg_control_checkpoint()
              """,
              row ->
                  new ServerWal(
                      Long.parseLong(row.getString(1), 0, 8, 16),
                      row.getLong(2),
                      row.getLong(3),
                      row.getLong(4)));
    } catch (SQLException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
    if (wal.term() != term) {
      throw new IOException("term %d has replaced term %d".formatted(wal.term(), term));
    }
    return wal;
  }
}
