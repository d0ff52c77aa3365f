package dev.lockstep.shard;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.control.ControlService;
import dev.lockstep.shard.data.DataServer;
import dev.lockstep.shard.external.ExternalShard;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import dev.lockstep.shard.replica.HostedReplicas;
import java.io.IOException;

/** The shard agent: its replicas, and the services that run on those that are primaries. */
public final class ShardNode {
  private ShardNode() {}

  /** Starts the agent. Closing the result stops its PostgreSQL servers. */
  public static AutoCloseable start(NodeContext context) throws IOException {
    MetadataClient metadata = MetadataClient.createWithWitness(context);
    DataServer dataServer = new DataServer(context);
    ShardMetrics metrics = new ShardMetrics(context);
    PrimaryLifecycle lifecycle =
        metrics.observePrimaries(new ControlService(context, metadata, dataServer));
    if (context.cluster().externalShards()) {
      ExternalShard external = new ExternalShard(context, metadata, lifecycle);
      return () -> {
        try (dataServer) {
          external.close();
        }
      };
    }
    HostedReplicas replicas = HostedReplicas.start(context, metadata, lifecycle);
    metrics.registerGauges(replicas);
    dataServer.setProblemSource(replicas::findProblem);
    return () -> {
      try (dataServer) {
        replicas.close();
      }
    };
  }
}
