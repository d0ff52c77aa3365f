package dev.lockstep.client;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.Json;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.Topology;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends commands and linearizable queries to the metadata group. Commands are idempotent, so a call
 * rotates through the replicas until one answers. It throws {@link MetadataUnavailableException}
 * after its timeout or an interrupt. Thread-safe.
 */
public final class MetadataClient {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  /** Close to the election timeout, so that a paused leader costs one attempt. */
  private static final long FIRST_ATTEMPT_NANOS = Duration.ofMillis(700).toNanos();

  private static final long MAX_ATTEMPT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long MIN_ROTATION_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_ROTATION_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long NO_OUTAGE = Long.MIN_VALUE;

  /** How long commands go through a follower first, after the leader has not answered one. */
  private static final long FORWARDING_NANOS = Duration.ofSeconds(5).toNanos();

  private record ReplicaResponse<R>(int replicaIndex, R value) {}

  private final RpcClient rpc;
  private final List<NodeConfig> replicas;
  private final SilentReplicas silentReplicas;
  private final AtomicInteger preferredIndex = new AtomicInteger();

  private final AtomicInteger leaderIndex = new AtomicInteger();
  private final AtomicLong outageStartNanos = new AtomicLong(NO_OUTAGE);
  private final @Nullable MetadataWitness witness;
  private final Duration defaultTimeout;
  private volatile long forwardingEndNanos = System.nanoTime();
  private volatile long lastResultNanos = System.nanoTime();

  public MetadataClient(ClusterConfig cluster, RpcClient rpc) {
    this(cluster, rpc, DEFAULT_TIMEOUT);
  }

  /** Creates a client whose calls without a timeout argument use {@code defaultTimeout}. */
  public MetadataClient(ClusterConfig cluster, RpcClient rpc, Duration defaultTimeout) {
    this(cluster, rpc, defaultTimeout, null);
  }

  private MetadataClient(
      ClusterConfig cluster,
      RpcClient rpc,
      Duration defaultTimeout,
      @Nullable MetadataWitness witness) {
    this.defaultTimeout = defaultTimeout;
    this.witness = witness;
    this.rpc = rpc;
    this.replicas = cluster.getNodes(NodeRole.METADATA);
    this.silentReplicas = new SilentReplicas(rpc, replicas);
  }

  /** Creates the client of a shard node, whose views pass through its {@link MetadataWitness}. */
  public static MetadataClient createWithWitness(NodeContext context) throws IOException {
    DecisionWitness.registerMethods(context);
    MetadataClient client =
        new MetadataClient(
            context.cluster(), context.rpcClient(), DEFAULT_TIMEOUT, new MetadataWitness(context));
    // Shards send most of the queries, so they start at different replicas.
    client.preferredIndex.set(
        context.cluster().nodes().indexOf(context.node()) % client.replicas.size());
    return client;
  }

  Duration getDefaultTimeout() {
    return defaultTimeout;
  }

  public CommandResult execute(Command command) {
    return execute(command, defaultTimeout);
  }

  public CommandResult execute(Command command, Duration timeout) {
    // The leader may be reachable only through a follower. Release 0.2.0 does not forward.
    List<RpcMethod<Command, CommandResult>> methods =
        List.of(MetadataMethods.EXECUTE, MetadataMethods.FORWARD);
    return callGroup(
        isForwardingPreferred() ? methods.reversed() : methods, command, timeout, false);
  }

  private boolean isForwardingPreferred() {
    return System.nanoTime() - forwardingEndNanos < 0;
  }

  public <R> R query(Query<R> query) {
    return query(query, defaultTimeout);
  }

  public <R> R query(Query<R> query, Duration timeout) {
    long minimumPosition = witness == null ? 0 : witness.getPosition();
    R result =
        Json.MAPPER.convertValue(
            callGroup(
                List.of(MetadataMethods.QUERY),
                new MetadataMethods.QueryRequest(query),
                timeout,
                true),
            query.resultType());
    lastResultNanos = System.nanoTime();
    if (query instanceof Query.GetShardView request && result instanceof ShardView view) {
      witnessView(request, view, minimumPosition);
    } else if (result instanceof Topology topology) {
      // The caller may go on to call any node that the topology names.
      rpc.applyMembership(topology.membership());
    }
    return result;
  }

  /** Finds the replicas that do not answer in the background, so that later calls skip them. */
  public void checkReplicas() {
    silentReplicas.startChecks();
  }

  /** See {@link MetadataMethods#AWAIT_DECISION}. */
  public ShardView awaitDecision(String changeId, Query.GetShardView query) {
    long minimumPosition = witness == null ? 0 : witness.getPosition();
    ShardView view =
        callLeader(
            MetadataMethods.AWAIT_DECISION, new MetadataMethods.DecisionRequest(changeId, query));
    witnessView(query, view, minimumPosition);
    return view;
  }

  /** Returns the newest catalog. See {@link MetadataMethods#AWAIT_CATALOG}. */
  public Catalog awaitCatalog(Catalog known) {
    return callLeader(MetadataMethods.AWAIT_CATALOG, known.version()).applyTo(known);
  }

  private void witnessView(Query.GetShardView query, ShardView view, long minimumPosition) {
    if (witness != null) {
      if (view.position() < minimumPosition) {
        throw new MetadataUnavailableException(view.position(), minimumPosition);
      }
      witness.recordView(query.shardId(), view);
    }
  }

  /** Tries each replica once, because the callers can also poll. */
  private <Q, R> R callLeader(RpcMethod<Q, R> method, Q request) {
    Duration timeout = MetadataMethods.MAX_WAIT.plusNanos(FIRST_ATTEMPT_NANOS);
    int firstIndex = leaderIndex.get();
    for (int attempt = 0; ; attempt++) {
      int index = (firstIndex + attempt) % replicas.size();
      String nodeName = replicas.get(index).name();
      try {
        if (silentReplicas.isSkipped(nodeName)) {
          throw new RpcException(RpcException.Kind.NOT_EXECUTED, nodeName + " does not answer");
        }
        R response = rpc.call(nodeName, method, request, timeout);
        leaderIndex.set(index);
        return response;
      } catch (RpcException failure) {
        if (attempt + 1 == replicas.size() || Thread.currentThread().isInterrupted()) {
          throw new MetadataUnavailableException(timeout, failure);
        }
      }
    }
  }

  /** Returns the time since the group last answered a query, or since this client's creation. */
  public Duration getLastResultAge() {
    return Duration.ofNanos(System.nanoTime() - lastResultNanos);
  }

  /**
   * Returns a lower bound of the time since a primary of {@code shardId} last requested a serving
   * lease. The future fails unless all replicas answer, or a majority with its leader.
   */
  public CompletableFuture<Duration> readLeaseAge(int shardId) {
    // The caller is a new primary, whose first command follows shortly.
    silentReplicas.startChecks();
    return LeaseAgeReader.readLeaseAge(rpc, replicas, shardId, DEFAULT_TIMEOUT);
  }

  /** Grows with the outage, because the retries of every node can saturate a restarting replica. */
  private long computeRotationDelayNanos() {
    long nowNanos = System.nanoTime();
    long startNanos = outageStartNanos.updateAndGet(start -> start == NO_OUTAGE ? nowNanos : start);
    return Math.clamp(
        (nowNanos - startNanos) / 8, MIN_ROTATION_DELAY_NANOS, MAX_ROTATION_DELAY_NANOS);
  }

  /**
   * If {@code hedged} is true, an attempt stays open while the next ones run. Each replica delays a
   * final state by 2 s if a shard node is paused, which is longer than an attempt. Each rotation
   * through the replicas uses the next of {@code methods}.
   */
  private <Q, R> R callGroup(
      List<RpcMethod<Q, R>> methods, Q request, Duration timeout, boolean hedged) {
    HedgedCall<ReplicaResponse<R>> call = new HedgedCall<>();
    long deadline = System.nanoTime() + timeout.toNanos();
    int firstIndex = preferredIndex.get();
    for (int attempt = 0; ; attempt++) {
      int index = (firstIndex + attempt) % replicas.size();
      RpcMethod<Q, R> method = methods.get(attempt / replicas.size() % methods.size());
      long remainingNanos = deadline - System.nanoTime();
      long attemptNanos =
          computeAttemptNanos(
              timeout,
              timeout.toNanos() - remainingNanos,
              hedged && attempt + 1 < replicas.size() ? replicas.size() : 1);
      try {
        Duration attemptTimeout = Duration.ofNanos(Math.min(attemptNanos, remainingNanos));
        Duration responseTimeout =
            hedged ? Duration.ofNanos(Math.min(MAX_ATTEMPT_NANOS, remainingNanos)) : attemptTimeout;
        String nodeName = replicas.get(index).name();
        if (silentReplicas.isSkipped(nodeName)) {
          throw new RpcException(RpcException.Kind.NOT_EXECUTED, nodeName + " does not answer");
        }
        ReplicaResponse<R> response =
            call.awaitResponse(
                nodeName,
                rpc.callAsync(nodeName, method, request, responseTimeout)
                    .thenApply(value -> new ReplicaResponse<>(index, value)),
                attemptTimeout);
        preferredIndex.set(response.replicaIndex());
        outageStartNanos.set(NO_OUTAGE);
        if (method.equals(MetadataMethods.FORWARD) && !isForwardingPreferred()) {
          forwardingEndNanos = System.nanoTime() + FORWARDING_NANOS;
        }
        return response.value();
      } catch (RpcException failure) {
        if (failure.getKind() == RpcException.Kind.OUTCOME_UNKNOWN) {
          silentReplicas.startChecks();
        }
        if ((attempt + 1) % replicas.size() == 0) {
          LockSupport.parkNanos(
              Math.min(computeRotationDelayNanos(), deadline - System.nanoTime()));
        }
        if (System.nanoTime() - deadline >= 0 || Thread.currentThread().isInterrupted()) {
          preferredIndex.compareAndSet(index, (index + 1) % replicas.size());
          throw new MetadataUnavailableException(timeout, failure);
        }
      }
    }
  }

  /**
   * Returns how long an attempt that starts {@code elapsedNanos} into a call delays the next one.
   * Attempts lengthen as the call ages, so that an overloaded group can answer. But {@code
   * rotationLength} of them must start within {@code timeout}: on slow disks every follower lags,
   * and only the leader answers a query at once.
   */
  static long computeAttemptNanos(Duration timeout, long elapsedNanos, int rotationLength) {
    long nanos = Math.clamp(elapsedNanos / 2, FIRST_ATTEMPT_NANOS, MAX_ATTEMPT_NANOS);
    return rotationLength == 1 ? nanos : Math.min(nanos, timeout.toNanos() / (rotationLength + 1));
  }

  /** Updates the membership of the RPC client if the metadata has a newer one, and returns it. */
  public Membership refreshMembership() {
    if (query(new Query.GetSummary()).membershipVersion()
        > rpc.getCluster().membership().version()) {
      var _ = query(new Query.GetTopology());
    }
    return rpc.getCluster().membership();
  }
}
