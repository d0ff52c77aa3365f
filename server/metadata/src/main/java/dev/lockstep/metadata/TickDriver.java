package dev.lockstep.metadata;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.failover.ShardRecovery;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.TickPlanner;
import dev.lockstep.core.metadata.TimerCommand;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Topology;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a replica's {@link TickPlanner} on real clocks and connections. Thread-safe. */
final class TickDriver implements AutoCloseable {
  private static final RpcMethod<String, Boolean> HAS_CLIENTS =
      new RpcMethod<>("HasClients", String.class, Boolean.class, Set.of(NodeRole.METADATA));
  private static final Duration INTERVAL = Duration.ofMillis(ProtocolTimeouts.TICK_INTERVAL_MILLIS);
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(TickPlanner.PROBE_TIMEOUT_MILLIS);

  /** Replicas report no replay position, so this bounds a recovery that makes no progress. */
  private static final Duration MAX_RECOVERY_TIME = Duration.ofMinutes(30);

  private final NodeContext context;
  private final Supplier<RaftReplica> replica;
  private final TickPlanner planner = new TickPlanner();
  private final List<PeriodicTask> tasks =
      List.of(
          new PeriodicTask("tick", INTERVAL, this::sendTick),
          new PeriodicTask("format survey", INTERVAL, this::surveyFormatVersions),
          new PeriodicTask("shard probe", INTERVAL, this::probeShards));
  private final Map<Integer, Long> recoveringSinceMillis = new ConcurrentHashMap<>();
  private final Map<String, Integer> formatVersions = new ConcurrentHashMap<>();
  private volatile long lastQueryMillis = Long.MIN_VALUE;

  TickDriver(NodeContext context, Supplier<RaftReplica> replica) {
    this.context = context;
    this.replica = replica;
  }

  void start() {
    context
        .rpcServer()
        .register(
            HAS_CLIENTS, _ -> lastQueryMillis > getMonotonicMillis() - CALL_TIMEOUT.toMillis());
    tasks.forEach(PeriodicTask::start);
  }

  /** Records that a query of another process has reached this replica. */
  void recordQuery() {
    lastQueryMillis = getMonotonicMillis();
  }

  void recordRenewal(LeaseCommand.RenewLease renewal) {
    planner.recordRenewal(renewal, getMonotonicMillis());
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }

  private void sendTick() throws Exception {
    RaftReplica local = replica.get();
    CoordinatorView view = local.queryAppliedState(new Query.GetCoordinatorView());
    planner.observeView(view, getMonotonicMillis());
    Optional<TimerCommand.ReportUnreachable> startupReport = local.pollStartupReport();
    if (view.listUndecidedChanges().isEmpty()
        || (startupReport.isEmpty() && !local.isLeader())
        || !isTickSupported(view)) {
      return;
    }
    if (startupReport.isPresent()) {
      new MetadataClient(context.cluster(), context.rpcClient())
          .execute(startupReport.get(), CALL_TIMEOUT);
      return;
    }
    long nowMillis = getMonotonicMillis();
    TimerCommand.QuorumTick tick =
        planner.planTick(view, nowMillis, System.currentTimeMillis()).orElse(null);
    if (tick != null
        && local.executeCommand(isUpgraded(view) ? tick : tick.tick())
            instanceof CommandResult.Accepted) {
      planner.recordAcceptance(tick, nowMillis);
    }
  }

  /** A tick stops a replica of the previous release, so the first one waits until none answers. */
  private boolean isTickSupported(CoordinatorView view) {
    return view.quorumClockMillis() > 0
        || context
            .rpcClient()
            .collectReplies(
                context.cluster().getNodes(NodeRole.METADATA),
                DiskVerifier.GET_STATUS,
                context.node().name(),
                CALL_TIMEOUT)
            .stream()
            .allMatch(status -> status.formatVersion() >= MetadataSnapshot.TICK_FORMAT_VERSION);
  }

  /** Returns whether the log has the current format, or every replica can apply it. */
  private boolean isUpgraded(CoordinatorView view) {
    return view.formatVersion() >= MetadataSnapshot.MOVE_FORMAT_VERSION
        || listOlderReplicas().isEmpty();
  }

  private List<NodeConfig> listOlderReplicas() {
    return context.cluster().getNodes(NodeRole.METADATA).stream()
        .filter(
            node ->
                formatVersions.getOrDefault(node.name(), 0) < MetadataSnapshot.MOVE_FORMAT_VERSION)
        .toList();
  }

  private void surveyFormatVersions() {
    context
        .rpcClient()
        .collectRepliesByNode(
            listOlderReplicas(), DiskVerifier.GET_STATUS, context.node().name(), CALL_TIMEOUT)
        .forEach((name, status) -> formatVersions.put(name, status.formatVersion()));
  }

  private void probeShards() throws IOException, InterruptedException {
    RaftReplica local = replica.get();
    CoordinatorView view = local.queryAppliedState(new Query.GetCoordinatorView());
    long startMillis = getMonotonicMillis();
    List<Integer> shardIds =
        local.isLeader() ? planner.listSuspectedShardIds(view, startMillis) : List.of();
    recoveringSinceMillis.keySet().retainAll(shardIds);
    if (shardIds.isEmpty()) {
      return;
    }
    Topology topology = local.queryAppliedState(new Query.GetTopology());
    String changeId = view.listUndecidedChanges().getFirst().change().changeId();
    List<CompletableFuture<Boolean>> clients =
        shardIds.size() == view.listMemberIds().size() ? probeClients() : List.of();
    Map<Integer, Boolean> reachability = new ConcurrentHashMap<>();
    Parallel.forEach(
        shardIds,
        shardId -> reachability.put(shardId, probeShard(topology.getShard(shardId), changeId)));
    planner.recordRound(
        new TickPlanner.ProbeRound(
            startMillis,
            reachability,
            reachability.containsValue(true)
                || clients.stream().anyMatch(CompletableFuture::join)));
  }

  /** Asks whether a gateway answers, or a client has recently queried a replica. */
  private List<CompletableFuture<Boolean>> probeClients() {
    return Stream.concat(
            context.cluster().getNodes(NodeRole.METADATA).stream()
                .map(
                    node ->
                        callNode(node.name(), HAS_CLIENTS, node.name())
                            .thenApply(reply -> reply.orElse(false))),
            context.cluster().getNodes(NodeRole.GATEWAY).stream()
                .map(
                    node ->
                        callNode(node.name(), NodeHealth.METHOD, node.name())
                            .thenApply(Optional::isPresent)))
        .toList();
  }

  private boolean probeShard(ShardPlacement placement, String changeId) {
    int shardId = placement.shardId();
    var probes =
        placement.replicas().stream()
            .collect(
                Collectors.toMap(
                    Function.identity(),
                    name -> callNode(name, ReplicaMethods.PROBE, ReplicaProbe.STATUS_ONLY)));
    String primary = placement.primary();
    if (primary != null
        && callNode(
                primary, ShardMethods.GET_REPORT, new ShardMethods.ReportRequest(shardId, changeId))
            .join()
            .isPresent()) {
      recoveringSinceMillis.remove(shardId);
      return true;
    }
    Map<String, ReplicaStatus> statuses = new HashMap<>();
    probes.forEach(
        (name, probe) ->
            probe
                .join()
                .flatMap(response -> response.findReplica(shardId))
                .ifPresent(status -> statuses.put(name, status)));
    long nowMillis = getMonotonicMillis();
    return ShardRecovery.isRecovering(placement, statuses)
        && nowMillis - recoveringSinceMillis.computeIfAbsent(shardId, _ -> nowMillis)
            < MAX_RECOVERY_TIME.toMillis();
  }

  private <Q, R> CompletableFuture<Optional<R>> callNode(
      String nodeName, RpcMethod<Q, R> method, Q request) {
    return context
        .rpcClient()
        .callAsync(nodeName, method, request, CALL_TIMEOUT)
        .handle((reply, _) -> Optional.ofNullable(reply));
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
