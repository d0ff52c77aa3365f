package dev.lockstep.coordinator;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.OfferMethods;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.coordinator.CoordinatorEnvironment;
import dev.lockstep.core.coordinator.HolderStatus;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the metadata group and the shard primaries over RPC. */
public final class RpcTransport implements CoordinatorTransport {
  private static final Logger LOG = LoggerFactory.getLogger(RpcTransport.class);
  private static final Duration METADATA_TIMEOUT =
      Duration.ofMillis(CoordinatorEnvironment.METADATA_TIMEOUT_MILLIS);
  private static final Duration SHARD_TIMEOUT =
      Duration.ofMillis(CoordinatorEnvironment.SHARD_TIMEOUT_MILLIS);

  private static final Duration PROBE_TIMEOUT =
      Duration.ofMillis(CoordinatorEnvironment.PROBE_TIMEOUT_MILLIS);

  /** The shard that is asked for offers is a slow one. */
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(30);

  private final RpcClient rpc;
  private final ClusterConfig cluster;
  private final MetadataClient metadata;
  private final ShardClient shards;

  public RpcTransport(NodeContext context) {
    rpc = context.rpcClient();
    cluster = context.cluster();
    metadata = new MetadataClient(cluster, context.rpcClient());
    shards = new ShardClient(context.rpcClient(), new CatalogCache(metadata));
  }

  /** Also creates the topology of a new cluster from the cluster file. */
  @Override
  public CoordinatorView readView() {
    CoordinatorView view = metadata.query(new Query.GetCoordinatorView(), METADATA_TIMEOUT);
    if (view.shardCount() == 0) {
      executeCommand(
          new PlacementCommand.InitializeTopology(
              IntStream.range(0, cluster.shardCount())
                  .mapToObj(
                      shardId ->
                          cluster.getReplicas(shardId).stream().map(NodeConfig::name).toList())
                  .toList()));
    }
    return view;
  }

  @Override
  public HolderStatus probeHolder(String nodeName) {
    try {
      return rpc.call(nodeName, NodeHealth.METHOD, nodeName, PROBE_TIMEOUT).leader()
          ? HolderStatus.ACTIVE
          : HolderStatus.STOPPED;
    } catch (RpcException failure) {
      if (failure.getKind() == RpcException.Kind.NOT_EXECUTED) {
        return HolderStatus.STOPPED;
      }
      throw failure;
    }
  }

  @Override
  public CommandResult executeCommand(Command command) {
    // The attempts of a call lengthen as it ages, and a lease must outlast an overload.
    CommandResult result =
        metadata.execute(
            command,
            command instanceof LeaseCommand.RenewLease
                ? MetadataClient.DEFAULT_TIMEOUT
                : METADATA_TIMEOUT);
    if (result instanceof CommandResult.ChangeResult(Change change)) {
      LOG.info(
          "change={} epoch={} command={} phase={} decision={}",
          change.changeId(),
          change.epoch(),
          command.getClass().getSimpleName(),
          change.phase(),
          change.decision());
    } else if (result instanceof CommandResult.Rejected rejection) {
      LOG.info(
          "command={} rejected: {} {}",
          command.getClass().getSimpleName(),
          rejection.code(),
          rejection.message());
    }
    return result;
  }

  @Override
  public StepResult sendStep(int shardId, Step step) {
    StepResult result =
        shards.call(
            shardId,
            ShardMethods.APPLY_STEP,
            new ShardMethods.StepRequest(shardId, step),
            SHARD_TIMEOUT);
    if (result instanceof StepResult.StaleEpoch || result instanceof StepResult.Refused) {
      LOG.warn("epoch={} shard={} step={} rejected: {}", step.epoch(), shardId, step, result);
    }
    return result;
  }

  @Override
  public ShardReport requestReport(int shardId, String changeId, int buildingShardCount) {
    return shards.call(
        shardId,
        ShardMethods.GET_REPORT,
        new ShardMethods.ReportRequest(shardId, changeId, buildingShardCount),
        SHARD_TIMEOUT);
  }

  @Override
  public List<PartitionLoad> requestOffers(int shardId, String changeId, List<Long> partitionIds) {
    return shards
        .call(
            shardId,
            OfferMethods.OFFER_PARTITIONS,
            new OfferMethods.OfferRequest(shardId, changeId, partitionIds),
            OFFER_TIMEOUT)
        .partitions();
  }
}
