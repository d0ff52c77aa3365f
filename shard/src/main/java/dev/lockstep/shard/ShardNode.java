package dev.lockstep.shard;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.replica.HostedReplicas;
import java.io.IOException;

/** The shard agent: its replicas, and the services that run on those that are primaries. */
public final class ShardNode {
  private ShardNode() {}

  /** Starts the agent. Closing the result stops its PostgreSQL servers. */
  public static AutoCloseable start(NodeContext context) throws IOException {
    MetadataClient metadata = MetadataClient.createWithWitness(context);
    PrimaryLifecycle lifecycle = _ -> () -> {};
    return HostedReplicas.start(context, metadata, lifecycle);
  }
}
