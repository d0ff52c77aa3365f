package dev.lockstep.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One connection to the primary of each of several shards. */
public final class ShardConnections implements AutoCloseable {
  private final List<Connection> connections = new ArrayList<>();

  public ShardConnections(ClusterConnection cluster, List<Integer> shardIds) throws SQLException {
    try {
      for (int shardId : shardIds) {
        connections.add(cluster.connectToPrimary(shardId));
      }
    } catch (SQLException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  public List<Connection> getConnections() {
    return connections;
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }
}
