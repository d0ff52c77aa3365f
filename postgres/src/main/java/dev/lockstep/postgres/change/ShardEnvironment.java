package dev.lockstep.postgres.change;

import dev.lockstep.postgres.ConnectionSource;
import java.sql.Connection;
import java.sql.SQLException;

/** What a change requires from the shard on which it runs. Implementations are thread-safe. */
public interface ShardEnvironment extends ConnectionSource {
  /** Returns the free space of the data volume, or {@link Long#MAX_VALUE} if it is unknown. */
  long getFreeDiskBytes();

  /** Returns the latencies of recent client writes. The same instance outlives every change. */
  WriteLatencyMonitor getWriteLatencyMonitor();

  /**
   * Restricts a sequence that the DDL created to values that no other shard generates.
   *
   * @param sequence the quoted, qualified name of an unused sequence
   */
  void restrictSequence(Connection connection, String sequence) throws SQLException;

  /** Returns the largest number of backends that may do bulk work at once. */
  default int getMaxWorkerCount() {
    return 8;
  }
}
