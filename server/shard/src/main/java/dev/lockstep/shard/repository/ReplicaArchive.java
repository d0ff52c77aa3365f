package dev.lockstep.shard.repository;

import dev.lockstep.client.repository.PointMethods;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods.ArchiveState;
import dev.lockstep.client.repository.RepositoryMethods.BackupRequest;
import dev.lockstep.client.repository.RepositoryMethods.JobState;
import dev.lockstep.client.repository.RepositoryMethods.StageRequest;
import dev.lockstep.client.repository.ShardArchive;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.recovery.BaseBackup;
import dev.lockstep.core.recovery.WalRange;
import dev.lockstep.postgres.server.BaseBackupStream;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.server.RestoreStaging;
import dev.lockstep.postgres.server.StagedReplay;
import dev.lockstep.postgres.server.TransferListener;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.shard.replica.AdminSession;
import dev.lockstep.shard.replica.ShardReplica;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The work of one local replica for a repository. Thread-safe. */
final class ReplicaArchive {
  private static final Duration DISCARD_TIMEOUT = Duration.ofMinutes(10);

  private final NodeContext context;
  private final int shardId;
  private final ShardReplica replica;
  private final PostgresServer server;
  private final ShardHost host;
  private final JobSlot backups;
  private final JobSlot restores;
  private final PointMarker marker;
  private final AdminSession session;

  private @Nullable WalArchiver archiver;

  ReplicaArchive(NodeContext context, int shardId, ShardReplica replica, ShardHost host) {
    this.host = host;
    this.context = context;
    this.shardId = shardId;
    this.replica = replica;
    this.server = replica.getServer();
    this.backups = new JobSlot("base-backup-" + shardId);
    this.restores = new JobSlot("restore-" + shardId);
    this.marker = new PointMarker(shardId, server);
    this.session = new AdminSession(server, WalArchiver.QUERY_TIMEOUT);
  }

  synchronized ArchiveState getArchiveState(String location) {
    return getArchiver(location).getState();
  }

  synchronized void startArchiving(String location) {
    getArchiver(location).requestPass();
  }

  synchronized void retainWal(long archivedLsn) throws SQLException {
    if (replica.getStatus().state() == ReplicaState.STREAMING) {
      WalArchiver.retainWal(session, archivedLsn);
    }
  }

  /** Returns the shard's write rate. */
  double preparePoint(PointMethods.PrepareRequest request) throws SQLException {
    marker.preparePoint(request.pauseId(), host.getAdmission(shardId));
    return host.dataServer().getWriteRate(shardId);
  }

  PointMethods.Mark markPoint(PointMethods.MarkRequest request)
      throws SQLException, InterruptedException {
    return marker.markPoint(request, host.getAdmission(shardId), getPrimaryTerm());
  }

  PointMethods.Outcomes finishPoint(PointMethods.FinishRequest request) throws SQLException {
    return marker.finishPoint(request, host.getAdmission(shardId));
  }

  JobState pollBackup(BackupRequest request) throws InterruptedException {
    return backups.pollJob(request.jobId(), () -> takeBackup(request.location()));
  }

  JobState pollRestore(StageRequest request) throws InterruptedException {
    return restores.pollJob(request.restoreId(), () -> stageRestore(request));
  }

  void discardRestore() throws IOException, InterruptedException {
    if (cancelRestore(DISCARD_TIMEOUT)) {
      server.getRestoreStaging().discardData();
    }
  }

  boolean cancelRestore(Duration timeout) throws InterruptedException {
    return restores.cancelJob(timeout);
  }

  private WalArchiver getArchiver(String location) {
    long term = getPrimaryTerm();
    if (archiver == null || !archiver.isFor(term, location)) {
      archiver = new WalArchiver(server, shardId, term, location, context.cluster().clusterId());
    }
    return archiver;
  }

  private long getPrimaryTerm() {
    ReplicaStatus status = replica.getStatus();
    if (status.state() != ReplicaState.PRIMARY) {
      throw new RequestDeclinedException("the replica of shard " + shardId + " is not the primary");
    }
    return status.term();
  }

  /** Returns the term in whose history all of the server's WAL lies. */
  private long getCaughtUpTerm() throws IOException {
    ReplicaStatus status = replica.getStatus();
    if (!status.caughtUp()
        || (status.state() != ReplicaState.PRIMARY && status.state() != ReplicaState.STREAMING)) {
      throw new IOException("the replica has not caught up; its state is " + status.state());
    }
    return status.term();
  }

  private void takeBackup(String location) throws IOException, SQLException, InterruptedException {
    var _ = getCaughtUpTerm();
    ShardArchive archive =
        Repository.openOwned(location, context.cluster().clusterId()).getShard(shardId);
    String backupId = ShardArchive.createBackupId();
    AtomicLong startLsn = new AtomicLong();
    // The term that is read afterwards applies only if no rewind or clone has replaced the data.
    try (AdminSession backupSession = new AdminSession(server, WalArchiver.QUERY_TIMEOUT);
        BaseBackupStream stream = server.openBaseBackup()) {
      String startTimeQuery = "SELECT pg_postmaster_start_time()::text";
      String serverStartTime = backupSession.queryOne(startTimeQuery, row -> row.getString(1));
      BulkPacer pacer = host.createPacer(shardId);
      AtomicLong dataByteCount = new AtomicLong();
      TransferListener listener =
          count -> {
            if (dataByteCount.getAndAdd(count) == 0) {
              isolateSender(backupSession);
            }
            pacer.awaitAdmission(count);
          };
      long byteCount =
          archive.writeBackupData(
              backupId, output -> startLsn.set(stream.copyArchive(output, listener)));
      long endLsn =
          backupSession.queryOne(
              """
              SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
                ELSE pg_current_wal_flush_lsn() END - '0/0'
              """,
              row -> row.getLong(1));
      long term = getCaughtUpTerm();
      if (!serverStartTime.equals(
          backupSession.queryOne(startTimeQuery, row -> row.getString(1)))) {
        throw new IOException("PostgreSQL restarted during the backup");
      }
      archive.writeBackup(
          new BaseBackup(
              backupId,
              context.node().name(),
              System.currentTimeMillis(),
              new WalRange(term, startLsn.get(), endLsn),
              byteCount,
              dataByteCount.get()));
    } catch (IOException | SQLException failure) {
      archive.deleteBackup(backupId);
      throw failure;
    }
  }

  /** The other processes of a backup wait for the one that reads the files. */
  private void isolateSender(AdminSession backupSession) throws IOException {
    try {
      int pid =
          backupSession.queryOne(
              "SELECT coalesce(max(pid), 0) FROM pg_stat_activity WHERE application_name = ?",
              row -> row.getInt(1),
              BaseBackupStream.APPLICATION_NAME);
      if (pid != 0) {
        host.isolation().getBackendIsolation(shardId).addBackend(pid);
      }
    } catch (SQLException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  private void stageRestore(StageRequest request) throws IOException, InterruptedException {
    RestoreStaging staging = server.getRestoreStaging();
    ShardStager stager =
        new ShardStager(
            Repository.open(request.location()).getShard(shardId), request.position(), staging);
    try (StagedReplay replay = stager.extractBackup(_ -> {})) {
      stager.writeWal(replay, _ -> {});
      staging.completeStaging(request.restoreId(), replay, request.position());
    }
  }
}
