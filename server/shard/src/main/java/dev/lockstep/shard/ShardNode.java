package dev.lockstep.shard;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.core.participant.BlockedOperation;
import dev.lockstep.rpc.BlockedOperationSource;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.control.ControlService;
import dev.lockstep.shard.data.DataServer;
import dev.lockstep.shard.external.ExternalShard;
import dev.lockstep.shard.host.HostMonitor;
import dev.lockstep.shard.isolation.BulkIsolation;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import dev.lockstep.shard.replica.HostedReplicas;
import dev.lockstep.shard.repository.RepositoryService;
import dev.lockstep.shard.repository.ShardHost;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shard agent: its replicas, and the services that run on those that are primaries. */
public final class ShardNode {
  private record RunningNode(
      ControlService control,
      DataServer dataServer,
      BulkIsolation isolation,
      HostMonitor host,
      AutoCloseable servers,
      @Nullable RepositoryService repository)
      implements AutoCloseable, BlockedOperationSource {
    @Override
    public List<BlockedOperation> listBlockedOperations() {
      return control.listBlockedOperations();
    }

    @Override
    public void close() throws Exception {
      try (dataServer;
          host;
          repository) {
        isolation.close();
        servers.close();
      }
    }
  }

  private ShardNode() {}

  /** Starts the agent. Closing the result stops its PostgreSQL servers. */
  public static AutoCloseable start(NodeContext context) throws IOException {
    MetadataClient metadata = MetadataClient.createWithWitness(context);
    DataServer dataServer = new DataServer(context);
    ShardMetrics metrics = new ShardMetrics(context);
    BulkIsolation isolation =
        new BulkIsolation(context.cluster().clusterId(), context.dataDirectory());
    HostMonitor host = new HostMonitor(context.dataDirectory(), dataServer::readWriteDelayMillis);
    isolation.setSuspension(host::suspendsBulkWork);
    ControlService control = new ControlService(context, metadata, dataServer, isolation);
    metrics.registerBlockedGauge(control);
    PrimaryLifecycle observed = metrics.observePrimaries(control);
    PrimaryLifecycle lifecycle =
        new PrimaryLifecycle() {
          @Override
          public AutoCloseable start(PrimaryContext primary) throws Exception {
            return observed.start(primary);
          }

          @Override
          public void stopCommits(int shardId) throws InterruptedException {
            dataServer.stopCommits(shardId);
          }

          @Override
          public boolean isIdle(int shardId) {
            return control.isIdle(shardId);
          }
        };
    if (context.cluster().externalShards()) {
      ExternalShard external = new ExternalShard(context, metadata, lifecycle);
      return new RunningNode(control, dataServer, isolation, host, external, null);
    }
    HostedReplicas replicas =
        HostedReplicas.start(context, metadata, lifecycle, dataServer::getWriteRate, host);
    isolation.start(replicas.getServers());
    host.start(replicas.getServers().values());
    metrics.registerSlownessGauge(host);
    metrics.registerGauges(replicas);
    RepositoryService repository =
        RepositoryService.registerMethods(
            context, replicas, new ShardHost(dataServer, control.getScheduler(), isolation));
    dataServer.setProblemSource(replicas::findProblem);
    return new RunningNode(control, dataServer, isolation, host, replicas, repository);
  }
}
