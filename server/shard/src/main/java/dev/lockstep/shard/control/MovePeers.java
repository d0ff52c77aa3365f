package dev.lockstep.shard.control;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ShardClient;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.replica.PeerLogins;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;

/** A primary's access to the other shards of a move, and to the metadata. Thread-safe. */
final class MovePeers implements PeerServers {
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);

  /** Bounds how long a target that is cut off holds a snapshot or a lock on its source. */
  private static final String SOURCE_SESSION_SETUP =
      "SET idle_in_transaction_session_timeout = '20s'; SET tcp_user_timeout = '20s'";

  private static final Map<String, String> DRIVER_TIMEOUTS =
      Map.of("connectTimeout", "3", "socketTimeout", "20");

  private final NodeContext node;
  private final PrimaryContext primary;
  private final MetadataClient metadata;
  private final CatalogCache cache;
  private final ShardClient shards;

  MovePeers(NodeContext node, PrimaryContext primary, MetadataClient metadata) {
    this.node = node;
    this.primary = primary;
    this.metadata = metadata;
    this.cache = new CatalogCache(metadata);
    this.shards = new ShardClient(node.rpcClient(), cache);
  }

  MetadataClient getMetadata() {
    return metadata;
  }

  ShardClient getShards() {
    return shards;
  }

  @Override
  public Connection openConnection(int shardId) throws SQLException {
    try {
      String nodeName = cache.refreshTopology().getShard(shardId).primary();
      if (nodeName == null) {
        throw new SQLException("it has no primary");
      }
      NodeConfig peer = node.cluster().getNode(nodeName);
      return new PeerLogins(node.credentials())
          .getAgentLogin(peer.host(), peer.getPostgresPort(shardId))
          .withConnectScript(SOURCE_SESSION_SETUP)
          .openConnection(DRIVER_TIMEOUTS);
    } catch (SQLException | MetadataUnavailableException failure) {
      throw new SQLException(
          "cannot connect to shard " + shardId + ": " + failure.getMessage(),
          SqlState.UNABLE_TO_ESTABLISH_CONNECTION,
          failure);
    }
  }

  @Override
  public boolean confirmReplication() {
    return primary.replication().confirmReplication(REPLICATION_TIMEOUT);
  }
}
