package dev.lockstep.postgres.change;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.change.throttle.BulkGrant;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/** What a change requires from the shard on which it runs. Implementations are thread-safe. */
public interface ShardEnvironment extends ConnectionSource {
  /**
   * Returns the least free space among the shard's replicas, or {@link Long#MAX_VALUE} if it is
   * unknown.
   */
  long getFreeDiskBytes();

  /**
   * Returns the bytes that bulk work may still write on the fullest host of the shard: its copies,
   * indexes, spools and their WAL. It is about {@link Long#MAX_VALUE} if the free space is unknown.
   */
  default long getBulkDiskBytes() {
    return Math.max(0, getFreeDiskBytes() - DiskGuard.RESERVE_BYTES - DiskGuard.MIN_MARGIN_BYTES);
  }

  /**
   * Asks each host of the shard with less than {@code minFreeBytes} to remove the WAL that no
   * standby or archive needs. Returns whether one may yet free some. The caller repeats it.
   */
  default boolean reclaimWal(long minFreeBytes) {
    return false;
  }

  /** Returns a directory on the node's data disk, for large temporary files. */
  Path getSpoolDirectory();

  /** Names the node that determines {@link #getFreeDiskBytes}, for messages. */
  default String getFullestNodeName() {
    return "the primary";
  }

  /**
   * Describes the standby lag for which bulk work must wait. The caller repeats the call several
   * times per second while it has such work.
   */
  default Optional<String> findReplicationDelay(Connection connection) throws SQLException {
    return Optional.empty();
  }

  /** Declares that backend {@code pid} works for the change with {@code workNamespace}. */
  default void recordBackend(int pid, String workNamespace) {}

  /** Describes the crashes of the server that the change has caused, if they are too many. */
  default Optional<String> findRepeatedCrash(String workNamespace) {
    return Optional.empty();
  }

  /** Returns the latencies of recent client writes. The same instance outlives every change. */
  WriteLatencyMonitor getWriteLatencyMonitor();

  /** Returns the scheduler of the host on which the primary runs. */
  HostScheduler getHostScheduler();

  /** Returns the isolation of the primary's bulk backends. */
  default BackendIsolation getBackendIsolation() {
    return BackendIsolation.UNAVAILABLE;
  }

  /** Returns the least grant of the hosts of the shard's standbys, which replay its bulk work. */
  default BulkGrant requestStandbyGrant(HostScheduler.Demand demand) throws InterruptedException {
    return BulkGrant.UNLIMITED;
  }

  /**
   * Restricts a sequence that the DDL created to values that no other shard generates.
   *
   * @param sequence the quoted, qualified name of an unused sequence
   */
  void restrictSequence(Connection connection, String sequence) throws SQLException;

  /**
   * Cancels the statement of backend {@code pid}, which is deadlocked with a migration, so that its
   * gateway can repeat it. Returns false, without effect, if the backend serves no gateway.
   */
  default boolean cancelGatewayStatement(int pid) {
    return false;
  }

  /** Returns the largest number of backends that may do bulk work at once. */
  default int getMaxWorkerCount() {
    return getHostScheduler().getMaxWorkerCount();
  }
}
