package dev.lockstep.postgres.change;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The other servers that the target of a move depends on. Thread-safe. */
public interface PeerServers {
  /**
   * The servers of another shard.
   *
   * @param processorCount that of its primary's host
   */
  record ShardServers(int processorCount, List<String> standbyNames) {}

  /** Connects to the current primary of another shard, as the agent's role. */
  Connection openConnection(int shardId) throws SQLException;

  ShardServers describeServers(int shardId) throws SQLException;

  /** Connects to one of {@link ShardServers#standbyNames}, whatever its role is by now. */
  Connection openStandbyConnection(int shardId, String standbyName) throws SQLException;

  /** Returns whether a standby has confirmed every earlier commit of this shard. */
  boolean confirmReplication();
}
