package dev.lockstep.client.repository;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.rpc.RpcMethod;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The methods for archiving and restoring. No call waits for the repository, unless it says so. */
public final class RepositoryMethods {
  private static final Set<NodeRole> RECORDER = Set.of(NodeRole.METADATA);

  /** Fails unless a shard or metadata node can read this cluster's repository at a location. */
  public static final RpcMethod<String, Boolean> CHECK_ACCESS =
      new RpcMethod<>("CheckRepositoryAccess", String.class, Boolean.class, Set.of());

  /** Returns the problems that the metadata leader has seen in its last round. */
  public static final RpcMethod<String, Problems> GET_PROBLEMS =
      new RpcMethod<>("GetRepositoryProblems", String.class, Problems.class, Set.of());

  /** Returns the state of a primary's archiver. */
  public static final RpcMethod<ShardRequest, ArchiveState> GET_ARCHIVE_STATE =
      new RpcMethod<>("GetArchiveState", ShardRequest.class, ArchiveState.class, RECORDER);

  /** Makes a primary archive the WAL that it has flushed. */
  public static final RpcMethod<ShardRequest, Boolean> START_ARCHIVING =
      new RpcMethod<>("StartArchiving", ShardRequest.class, Boolean.class, RECORDER);

  /** Makes a standby retain the WAL that it would have to archive after a promotion. */
  public static final RpcMethod<RetainRequest, Boolean> RETAIN_WAL =
      new RpcMethod<>("RetainWal", RetainRequest.class, Boolean.class, RECORDER);

  /** Starts a base backup of a replica, or polls it. */
  public static final RpcMethod<BackupRequest, JobState> TAKE_BACKUP =
      new RpcMethod<>("TakeBaseBackup", BackupRequest.class, JobState.class, RECORDER);

  /** Starts staging the data of a restore on a replica, or polls it. */
  public static final RpcMethod<StageRequest, JobState> STAGE_RESTORE =
      new RpcMethod<>("StageRestore", StageRequest.class, JobState.class, Set.of());

  /** Ends the staging on the replica of a shard, and deletes its data. */
  public static final RpcMethod<Integer, Boolean> DISCARD_RESTORE =
      new RpcMethod<>("DiscardRestore", Integer.class, Boolean.class, Set.of());

  /** Returns what a shard node has for {@link #EXPORT_PARTITION}. */
  public static final RpcMethod<String, Capacity> GET_CAPACITY =
      new RpcMethod<>("GetRestoreCapacity", String.class, Capacity.class, Set.of());

  /** Takes one step of reading a partition from a repository. Never repeat a call. */
  public static final RpcMethod<ExportRequest, ExportState> EXPORT_PARTITION =
      new RpcMethod<>("ExportPartition", ExportRequest.class, ExportState.class, Set.of());

  private RepositoryMethods() {}

  public record Problems(List<String> descriptions) {}

  public record ShardRequest(int shardId, String location) {}

  /**
   * The result of an archiver's last pass.
   *
   * @param archivedLsn the end of the archived WAL, or 0 if it is unknown
   * @param lacksBackup whether no base backup starts after the last gap of the archived WAL
   */
  public record ArchiveState(long archivedLsn, boolean lacksBackup, @Nullable String problem) {
    /** Returns whether the primary has checked that the archived WAL is its own. */
    public boolean continuesArchive() {
      return archivedLsn > 0;
    }
  }

  public record RetainRequest(int shardId, long archivedLsn) {}

  /** Requests with the same {@code jobId} share one backup. */
  public record BackupRequest(int shardId, String location, String jobId) {}

  public record StageRequest(
      int shardId, String location, String restoreId, WalPosition position) {}

  /** {@code failure} is null while the job runs, and after its success. */
  public record JobState(boolean finished, @Nullable String failure) {}

  /** {@code writesPerSecond} is the sum over the node's primaries. */
  public record Capacity(long freeBytes, double writesPerSecond) {}

  /**
   * A leaf partition at a restore point.
   *
   * @param shardId its owner at the point
   * @param committedIds the prepared transactions to commit
   */
  public record ExportedPartition(
      String location,
      int shardId,
      WalPosition position,
      Set<String> committedIds,
      String namespace,
      long partitionId,
      List<String> columns) {}

  /** WAIT repeats until the export is ready, and READ until it has a total row count. */
  public enum ExportStep {
    START,
    WAIT,
    READ,
    CANCEL
  }

  public record ExportRequest(UUID exportId, ExportStep step, ExportedPartition partition) {}

  /**
   * The progress of an export, with its next rows.
   *
   * @param base64Rows the next whole rows in the text format of COPY; can be empty
   * @param totalRowCount null before the last rows
   */
  public record ExportState(
      boolean ready, String base64Rows, @Nullable Long totalRowCount, @Nullable String failure) {}
}
