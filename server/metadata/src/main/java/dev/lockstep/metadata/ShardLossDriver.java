package dev.lockstep.metadata;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.coordinator.CoordinatorEnvironment;
import dev.lockstep.core.coordinator.ShardLossMonitor;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Topology;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a replica's {@link ShardLossMonitor} on real clocks and connections. Thread-safe. */
final class ShardLossDriver implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(ShardLossMonitor.POLL_INTERVAL_MILLIS);
  private static final Duration PROBE_TIMEOUT =
      Duration.ofMillis(ShardLossMonitor.PROBE_TIMEOUT_MILLIS);
  private static final Duration COMMAND_TIMEOUT =
      Duration.ofMillis(CoordinatorEnvironment.METADATA_TIMEOUT_MILLIS);

  private final NodeContext context;
  private final Supplier<RaftReplica> replica;
  private final MetadataClient metadata;
  private final ShardLossMonitor monitor = new ShardLossMonitor(System::currentTimeMillis);
  private final List<PeriodicTask> tasks =
      List.of(
          new PeriodicTask("shard loss monitor", INTERVAL, this::processView),
          new PeriodicTask(
              "shard probe",
              INTERVAL,
              () -> monitor.findProbedChangeId().ifPresent(this::probeShards)));
  private volatile long lastQueryMillis = Long.MIN_VALUE;

  ShardLossDriver(NodeContext context, Supplier<RaftReplica> replica) {
    this.context = context;
    this.replica = replica;
    this.metadata = new MetadataClient(context.cluster(), context.rpcClient());
  }

  void start() {
    tasks.forEach(PeriodicTask::start);
  }

  /** Records that a query of another process has reached this replica. */
  void recordQuery() {
    lastQueryMillis = getMonotonicMillis();
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }

  private void processView() {
    if (replica.get().isCaughtUp()) {
      CoordinatorView view = replica.get().executeQuery(new Query.GetCoordinatorView());
      for (Command command : monitor.observeView(view, getMonotonicMillis())) {
        metadata.execute(command, COMMAND_TIMEOUT);
      }
    }
  }

  private void probeShards(String changeId) {
    Topology topology = replica.get().executeQuery(new Query.GetTopology());
    long startMillis = getMonotonicMillis();
    var peers = callNodes(NodeRole.METADATA, DiskVerifier.GET_STATUS);
    var gateways = callNodes(NodeRole.GATEWAY, NodeHealth.METHOD);
    SortedSet<Integer> unreachableShardIds = findUnreachableShards(topology, changeId);
    // During a rolling upgrade, AdvanceClock would stop the replicas of release 0.1.0.
    if (streamReplies(peers).allMatch(ReplicaSurvey.Status::supportsAdvanceClock)) {
      boolean clientReachable =
          lastQueryMillis > startMillis - PROBE_TIMEOUT.toMillis()
              || streamReplies(gateways).findAny().isPresent();
      monitor.recordRound(
          new ShardLossMonitor.ProbeRound(startMillis, unreachableShardIds, clientReachable));
    }
  }

  private SortedSet<Integer> findUnreachableShards(Topology topology, String changeId) {
    var reports =
        topology.shards().stream()
            .map(
                shard ->
                    callNode(
                        shard.primary(),
                        ShardMethods.GET_REPORT,
                        new ShardMethods.ReportRequest(shard.shardId(), changeId)))
            .toList();
    return IntStream.range(0, reports.size())
        .filter(shardId -> reports.get(shardId).join().isEmpty())
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private <R> List<CompletableFuture<Optional<R>>> callNodes(
      NodeRole role, RpcMethod<String, R> method) {
    return context.cluster().getNodes(role).stream()
        .map(node -> callNode(node.name(), method, node.name()))
        .toList();
  }

  private <Q, R> CompletableFuture<Optional<R>> callNode(
      @Nullable String nodeName, RpcMethod<Q, R> method, Q request) {
    return nodeName == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : context
            .rpcClient()
            .callAsync(nodeName, method, request, PROBE_TIMEOUT)
            .handle((reply, _) -> Optional.ofNullable(reply));
  }

  private static <R> Stream<R> streamReplies(List<CompletableFuture<Optional<R>>> calls) {
    return calls.stream().map(CompletableFuture::join).flatMap(Optional::stream);
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
