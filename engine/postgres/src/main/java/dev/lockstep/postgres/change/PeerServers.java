package dev.lockstep.postgres.change;

import java.sql.Connection;
import java.sql.SQLException;

/** The other servers that the target of a move depends on. Thread-safe. */
public interface PeerServers {
  /** Connects to the current primary of another shard, as the agent's role. */
  Connection openConnection(int shardId) throws SQLException;

  /** Returns whether a standby has confirmed every earlier commit of this shard. */
  boolean confirmReplication();
}
