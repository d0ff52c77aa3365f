package dev.lockstep.postgres.change;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The other servers that the target of a move depends on. Thread-safe. */
public interface PeerServers {
  /** Bound how long a paused or unreachable target holds a snapshot or a lock on its source. */
  Map<String, String> SOURCE_TIMEOUTS =
      Map.of("idle_in_transaction_session_timeout", "20s", "tcp_user_timeout", "20s");

  /**
   * The servers of another shard.
   *
   * @param processorCount that of its primary's host
   */
  record ShardServers(int processorCount, List<String> standbyNames) {}

  /** Connects to the current primary of another shard, as the agent's role. */
  Connection openConnection(int shardId) throws SQLException;

  /** Returns a pool for the current primary of another shard. The caller closes it. */
  default ChangeConnections createConnections(
      int shardId, TableLayout layout, SessionSettings planSettings) {
    Map<String, String> settings = new HashMap<>(planSettings.values());
    settings.putAll(SOURCE_TIMEOUTS);
    return new ChangeConnections(
        () -> openConnection(shardId), layout, new SessionSettings(settings));
  }

  ShardServers describeServers(int shardId) throws SQLException;

  /** Connects to one of {@link ShardServers#standbyNames}, whatever its role is by now. */
  Connection openStandbyConnection(int shardId, String standbyName) throws SQLException;

  /** Returns whether a standby has confirmed every earlier commit of this shard. */
  boolean confirmReplication();
}
