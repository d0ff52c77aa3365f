package dev.lockstep.rpc;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Polling;
import dev.lockstep.core.model.Membership;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.net.ConnectException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Calls nodes by name over mutual TLS, with one connection per node. Thread-safe. */
public final class RpcClient implements AutoCloseable {
  private static final int COMMAND_THREAD_COUNT = 4;
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(500);

  private volatile ClusterConfig cluster;
  private final ChannelCredentials tls;
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();

  /** Null selects the event loops that gRPC shares within the process. */
  private final @Nullable EventLoopGroup eventLoops;

  public RpcClient(ClusterConfig cluster, Credentials credentials) {
    this(cluster, credentials, null);
  }

  /**
   * Creates a client whose threads end when it closes. gRPC's shared threads remain in a system
   * call, for which an exiting JVM waits 300 ms.
   */
  public static RpcClient createForCommand(ClusterConfig cluster, Credentials credentials) {
    return new RpcClient(
        cluster,
        credentials,
        new MultiThreadIoEventLoopGroup(
            COMMAND_THREAD_COUNT,
            Thread.ofPlatform().daemon().name("rpc-client-", 0).factory(),
            NioIoHandler.newFactory()));
  }

  private RpcClient(
      ClusterConfig cluster, Credentials credentials, @Nullable EventLoopGroup eventLoops) {
    this.eventLoops = eventLoops;
    this.cluster = cluster;
    this.tls =
        TlsChannelCredentials.newBuilder()
            .keyManager(credentials.getKeyManagers())
            .trustManager(credentials.getTrustManagers())
            .build();
  }

  /**
   * Calls {@code method} once and waits for its response.
   *
   * @throws RpcException also after an interrupt, whose status stays set
   */
  public <Q, R> R call(String nodeName, RpcMethod<Q, R> method, Q request, Duration timeout) {
    try {
      return callAsync(nodeName, method, request, timeout).get();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new RpcException(RpcException.Kind.OUTCOME_UNKNOWN, "interrupted", interruption);
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof RpcException local && local.getCause() == null) {
        throw local;
      }
      throw translateFailure(nodeName, method, failure);
    }
  }

  /** Calls {@code method} once. The future fails with {@link RpcException}. */
  public <Q, R> CompletableFuture<R> callAsync(
      String nodeName, RpcMethod<Q, R> method, Q request, Duration timeout) {
    ManagedChannel channel;
    try {
      channel = channels.computeIfAbsent(nodeName, this::openChannel);
    } catch (IllegalArgumentException unknownNode) {
      // The node was removed after the caller selected it, or this process has not learned of it.
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcException.Kind.NOT_EXECUTED, String.valueOf(unknownNode.getMessage())));
    }
    if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      // gRPC backs off for up to two minutes; callers limit their own retry rate.
      channel.resetConnectBackoff();
    }
    CompletableFuture<R> response = new CompletableFuture<>();
    StreamObserver<R> observer =
        new StreamObserver<>() {
          @Override
          public void onNext(R value) {
            response.complete(value);
          }

          @Override
          public void onError(Throwable failure) {
            response.completeExceptionally(translateFailure(nodeName, method, failure));
          }

          @Override
          public void onCompleted() {}
        };
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout);
    // A call made by a handler must not inherit the deadline of the call that it serves.
    Context.ROOT.run(
        () ->
            ClientCalls.asyncUnaryCall(
                channel.newCall(method.toDescriptor(), options), request, observer));
    return response;
  }

  /**
   * Calls {@code method} on all {@code nodes} concurrently, and returns the responses of those that
   * answer.
   */
  public <Q, R> List<R> collectReplies(
      List<NodeConfig> nodes, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return List.copyOf(collectRepliesByNode(nodes, method, request, timeout).values());
  }

  /** Like {@link #collectReplies}, by node name. */
  public <Q, R> Map<String, R> collectRepliesByNode(
      List<NodeConfig> nodes, RpcMethod<Q, R> method, Q request, Duration timeout) {
    List<CompletableFuture<Optional<R>>> calls =
        nodes.stream()
            .map(
                node ->
                    callAsync(node.name(), method, request, timeout)
                        .handle((response, _) -> Optional.ofNullable(response)))
            .toList();
    Map<String, R> replies = new LinkedHashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      String nodeName = nodes.get(index).name();
      calls.get(index).join().ifPresent(reply -> replies.put(nodeName, reply));
    }
    return replies;
  }

  /** Returns the cluster file's content, with the current address of every node. */
  public ClusterConfig getCluster() {
    return cluster;
  }

  /** Directs later calls to the new addresses. Returns whether any address changed. */
  public synchronized boolean relocateNodes(NodeRelocation relocation) {
    ClusterConfig previous = cluster;
    cluster = relocation.applyToCluster(previous);
    for (NodeConfig node : relocation.nodes()) {
      ManagedChannel stale = previous.nodes().contains(node) ? null : channels.remove(node.name());
      if (stale != null) {
        stale.shutdownNow();
      }
    }
    return !cluster.equals(previous);
  }

  /** Adds and removes nodes, unless {@code membership} is outdated. */
  public synchronized void applyMembership(Membership membership) {
    cluster = cluster.withMembership(membership);
  }

  private ManagedChannel openChannel(String nodeName) {
    NodeConfig node = cluster.getNode(nodeName);
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(node.host(), node.getRpcPort(), tls);
    if (eventLoops != null) {
      builder.eventLoopGroup(eventLoops).channelType(NioSocketChannel.class);
    }
    return builder
        .overrideAuthority(nodeName)
        .executor(Thread::startVirtualThread)
        .maxInboundMessageSize(RpcMethod.MAX_MESSAGE_BYTES)
        .keepAliveTime(10, TimeUnit.SECONDS)
        .keepAliveTimeout(5, TimeUnit.SECONDS)
        .disableRetry()
        .build();
  }

  private static RpcException translateFailure(
      String nodeName, RpcMethod<?, ?> method, Throwable failure) {
    Status status = Status.fromThrowable(failure);
    RpcException.Kind kind =
        switch (status.getCode()) {
          case FAILED_PRECONDITION, UNIMPLEMENTED -> RpcException.Kind.NOT_EXECUTED;
          case ABORTED -> RpcException.Kind.HANDLER_FAILED;
          default ->
              status.getCause() instanceof ConnectException
                  ? RpcException.Kind.NOT_EXECUTED
                  : RpcException.Kind.OUTCOME_UNKNOWN;
        };
    Throwable cause = status.getCause();
    String detail =
        cause == null || cause.getMessage() == null ? status.getDescription() : cause.getMessage();
    if (status.getCode() == Status.Code.UNIMPLEMENTED) {
      detail = "the node is still starting, or runs an earlier release";
    }
    return new RpcException(kind, method.name() + " on " + nodeName + ": " + detail, failure);
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
    if (eventLoops != null) {
      stopEventLoops(eventLoops);
    }
  }

  private void stopEventLoops(EventLoopGroup group) {
    try {
      // A channel that is still closing would log the tasks that a stopped event loop rejects.
      Polling.waitUntil(
          CLOSE_TIMEOUT,
          Duration.ofMillis(1),
          () -> channels.values().stream().allMatch(ManagedChannel::isTerminated));
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
    group
        .shutdownGracefully(0, 0, TimeUnit.MILLISECONDS)
        .awaitUninterruptibly(CLOSE_TIMEOUT.toMillis());
  }
}
