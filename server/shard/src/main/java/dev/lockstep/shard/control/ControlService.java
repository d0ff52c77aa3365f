package dev.lockstep.shard.control;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.lockstep.client.DropVote;
import dev.lockstep.client.DryRunMethods;
import dev.lockstep.client.MaintenanceMethods;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MoveMethods;
import dev.lockstep.client.OfferMethods;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.participant.BlockedOperation;
import dev.lockstep.postgres.change.SortMemory;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.postgres.change.throttle.MachineQueue;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.postgres.external.ExternalDisk;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.table.SequenceStride;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.rpc.RpcServer;
import dev.lockstep.shard.data.DataServer;
import dev.lockstep.shard.isolation.BulkIsolation;
import dev.lockstep.shard.isolation.MachineMemory;
import dev.lockstep.shard.policy.PolicyAgent;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import dev.lockstep.shard.primary.Replication;
import dev.lockstep.shard.replica.StandbyLagMonitor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Starts the primaries of one node, and routes {@link ShardMethods} calls to them. */
public final class ControlService implements PrimaryLifecycle {
  /** More workers would exceed what one WAL can take, and use too many connections. */
  private static final int MAX_WORKER_COUNT = 32;

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final MetadataClient metadata;
  private final DataServer dataServer;
  private final HostScheduler localScheduler;
  private final BulkIsolation isolation;
  private final StandbyGrants standbyGrants;
  private final CrashHistory crashHistory;
  private final Map<Integer, ShardPrimary> primaries = new ConcurrentHashMap<>();
  private final Map<Integer, Replication> replications = new ConcurrentHashMap<>();

  public ControlService(
      NodeContext context,
      MetadataClient metadata,
      DataServer dataServer,
      BulkIsolation isolation) {
    this.context = context;
    this.metadata = metadata;
    this.dataServer = dataServer;
    this.localScheduler =
        new HostScheduler(
            computeWorkerCount(context),
            context.cluster().shardCount(),
            joinMachineQueue(context),
            System::nanoTime);
    this.isolation = isolation;
    this.standbyGrants = new StandbyGrants(context, localScheduler, isolation);
    this.crashHistory = new CrashHistory(context);
    RpcServer server = context.rpcServer();
    server.register(
        ShardMethods.APPLY_STEP,
        request -> getPrimary(request.shardId()).getSteps().applyStep(request.step()));
    server.register(
        ShardMethods.GET_REPORT,
        request -> {
          localScheduler.recordBuildingShards(request.changeId(), request.buildingShardCount());
          return getPrimary(request.shardId()).getSteps().getReport(request.changeId());
        });
    server.register(
        ShardMethods.PLAN_CHANGE,
        request -> getPrimary(request.shardId()).getPreflight().planChange(request));
    server.register(
        ShardMethods.ESTIMATE_CHANGE,
        request -> getPrimary(request.shardId()).getPreflight().estimateChange(request));
    server.register(
        DryRunMethods.COMPARE_SCHEMAS,
        request -> getPrimary(request.shardId()).getPreflight().compareSchemas(request));
    server.register(
        DryRunMethods.POLL_DATA_CHECK,
        request -> getPrimary(request.shardId()).getPreflight().pollDataCheck(request));
    server.register(
        MoveMethods.START_MEASUREMENT,
        shardId -> {
          getPrimary(shardId).getPreflight().meter().startMeasurement();
          return true;
        });
    server.register(
        MoveMethods.MEASURE_PARTITIONS,
        shardId -> getPrimary(shardId).getPreflight().measurePartitions());
    server.register(
        OfferMethods.OFFER_PARTITIONS,
        request -> getPrimary(request.shardId()).getPreflight().offerPartitions(request));
    server.register(
        MoveMethods.CHECK_MOVES,
        request -> getPrimary(request.shardId()).getPreflight().checkMoves(request));
    server.register(
        MoveMethods.DRAIN_SOURCE, request -> getPrimary(request.shardId()).drainSource(request));
    server.register(
        MoveMethods.JOIN_HANDOFF,
        request -> getPrimary(request.leader().shardId()).joinHandoff(request));
    server.register(
        MoveMethods.REFRESH_VIEW,
        shardId -> {
          getPrimary(shardId).renewLease();
          return true;
        });
    server.register(
        MaintenanceMethods.POLL_STATEMENT,
        request -> getPrimary(request.shardId()).getMaintenance().pollStatement(request));
    server.register(
        MaintenanceMethods.RELEASE_STATEMENT,
        request -> getPrimary(request.shardId()).getMaintenance().releaseStatement(request));
    server.register(
        ShardMethods.VALIDATE_TABLE,
        request -> getPrimary(request.shardId()).getPreflight().validateTable(request));
    server.register(
        ShardMethods.VALIDATE_KEY,
        request -> getPrimary(request.shardId()).getPreflight().validateKey(request));
    server.register(
        ShardMethods.SYNC_CATALOG, request -> getPrimary(request.shardId()).syncCatalog(request));
    server.register(
        DropVote.METHOD,
        request -> getPrimary(request.shardId()).getDropVoter().voteOnDrop(request));
    server.register(
        ShardMethods.FOLLOW_PARTITIONS,
        request -> getPrimary(request.shardId()).followPartitions());
    PolicyAgent.registerMethods(context, shardId -> getPrimary(shardId).getPolicyAgent());
    server.register(ShardMethods.EXPORT_STATE, request -> exportState(request.shardId()));
  }

  /** A deposed primary that has not learned of its successor cannot replicate, and declines. */
  private ShardMethods.ExportedState exportState(int shardId)
      throws SQLException, InterruptedException {
    ShardPrimary primary = getPrimary(shardId);
    if (!requireNonNull(replications.get(shardId)).confirmReplication(CONFIRMATION_TIMEOUT)) {
      throw new RequestDeclinedException("no standby acknowledges commits of shard " + shardId);
    }
    return primary.exportState();
  }

  /** The launcher of a local cluster limits each JVM's processors, and passes the host's count. */
  private static int getHostProcessorCount() {
    return Integer.getInteger(
        "lockstep.hostProcessorCount", Runtime.getRuntime().availableProcessors());
  }

  private static MachineQueue joinMachineQueue(NodeContext context) {
    if (context.cluster().externalShards()) {
      return MachineQueue.createUnshared();
    }
    return new MachineQueue(
        MachineMemory.openCounters(
            context.cluster().clusterId(), "bulk-queue.v1", MachineQueue.COUNTER_COUNT),
        context.cluster().nodes().stream()
            .map(NodeConfig::name)
            .toList()
            .indexOf(context.node().name()),
        getHostProcessorCount(),
        System::nanoTime);
  }

  private static int computeWorkerCount(NodeContext context) {
    int jvmProcessorCount = Runtime.getRuntime().availableProcessors();
    long nodeCount =
        context.cluster().nodes().stream()
            .filter(node -> node.host().equals(context.node().host()) && !node.shardIds().isEmpty())
            .count();
    int busyNodeCount = Math.clamp(nodeCount, 1, context.cluster().shardCount());
    int processorCount = Math.max(jvmProcessorCount, getHostProcessorCount() / busyNodeCount);
    // The JVM reports the limit of its cgroup, if that is below the machine's memory.
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return SortMemory.limitWorkerCount(
        Math.clamp(processorCount, 2, MAX_WORKER_COUNT), memoryBytes / busyNodeCount);
  }

  @Override
  public AutoCloseable start(PrimaryContext primaryContext) throws SQLException, IOException {
    int shardId = primaryContext.shardId();
    // An adopted server has a host of its own, whose size is unknown.
    HostScheduler scheduler =
        primaryContext.isExternal()
            ? new HostScheduler(HostScheduler.RESERVED_WORKER_COUNT, context.cluster().shardCount())
            : localScheduler;
    PrimaryEnvironment environment =
        new PrimaryEnvironment(
            primaryContext,
            new SequenceStride(shardId, context.cluster().membership().initialShardCount()),
            new WriteLatencyMonitor(),
            scheduler,
            primaryContext.isExternal()
                ? BackendIsolation.UNAVAILABLE
                : isolation.getBackendIsolation(shardId),
            standbyGrants,
            new StandbyLagMonitor(),
            createDiskSampler(primaryContext),
            crashHistory.createMonitor(primaryContext),
            context.dataDirectory(),
            dataServer);
    StateStore store = new StateStore(environment);
    MovePeers peers = new MovePeers(context, primaryContext, metadata);
    try {
      ShardPrimary primary =
          new ShardPrimary(
              context.cluster().clusterId(), environment, store, metadata, peers, dataServer);
      replications.put(shardId, primaryContext.replication());
      primaries.put(shardId, primary);
      scheduler.addMonitor(shardId, environment.latencyMonitor());
      return () -> {
        primaries.remove(shardId, primary);
        environment.crashMonitor().inspectLog();
        scheduler.removeMonitor(shardId, environment.latencyMonitor());
        peers.close();
        primary.close();
      };
    } catch (SQLException | IOException | RuntimeException failure) {
      peers.close();
      store.close();
      throw failure;
    }
  }

  @Override
  public boolean isIdle(int shardId) {
    ShardPrimary primary = primaries.get(shardId);
    return primary != null && primary.isIdle();
  }

  /** Returns the decisions that the primaries of this node cannot apply at present. */
  public List<BlockedOperation> listBlockedOperations() {
    return primaries.values().stream()
        .flatMap(primary -> primary.listBlockedOperations().stream())
        .toList();
  }

  private LongSupplier createDiskSampler(PrimaryContext primary) {
    Path directory = primary.dataDirectory();
    if (directory != null) {
      return directory.toFile()::getUsableSpace;
    }
    Path credentials = context.credentials().getDirectory();
    return new ExternalDisk(
            primary.agentLogin(),
            () ->
                Fleet.readStored(credentials).servers().get(primary.shardId()).diskCapacityBytes())
        ::getFreeBytes;
  }

  private ShardPrimary getPrimary(int shardId) {
    ShardPrimary primary = primaries.get(shardId);
    if (primary == null) {
      throw new RequestDeclinedException(
          context.node().name() + " is not the primary of shard " + shardId);
    }
    return primary;
  }

  public HostScheduler getScheduler() {
    return localScheduler;
  }
}
